/* One write and the restores of its table are ordered by the times of their calls, as docs/snapshots.md
 * specifies. snapshots.pml checks what a restore does to the rows.
 *
 * Time is discrete, and all clocks have the same rate. Each d_step is one action, and no action is ever forced,
 * so the write, a view and each step of a restore can be delayed for any time. Restore n has generation n.
 *
 * Options:
 * - RESTORES, TAKEOVERS: The number of consecutive restores (1), and of takeovers (0).
 * - OTHER_TABLE: The second restore is of a table that is not written.
 * - END_TIME: The last tick (7). */

#include "common.pml"

#define DELAY_RESTORE 1      /* A restore changes the catalog more than MAX_VIEW_DELAY after its call. */
#define LIMIT_GENERATION 2   /* A write names only restores known to have begun by MAX_VIEW_DELAY after its call. */
#define USE_CALL_TIME 3      /* That time is of the call, also if the write starts later. */
#define AGE_OF_LAST 4        /* Each restore resets the age that the leader reports. */
#define AGE_AFTER_TAKEOVER 5 /* A new leader keeps the age only if a server had all restores of its catalog. */
#define CHECK_GENERATION 6   /* A primary refuses a write that names a generation before its table's restore. */
#define REPORT_AGE 7         /* The client subtracts the age from the view's arrival time. */
#define REQUIRE_FRESH_VIEW 8 /* A write uses a view that was requested at most VIEW_LIFETIME before its call. */
#define AWAIT_VIEW_EXPIRY 9  /* A restore returns more than VIEW_LIFETIME after its switch. */
#define REPORT_EARLIER_AGE 10 /* A view also has the age of the previous restore. */

#ifndef RESTORES
#define RESTORES 1
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 0
#endif
#ifndef END_TIME
#define END_TIME 7
#endif

/* The generation of the written table's last restore. */
#ifdef OTHER_TABLE
#define OWN(generation) (generation > 1 -> 1 : generation)
#else
#define OWN(generation) generation
#endif

#define MAX_VIEW_DELAY 1
#define VIEW_LIFETIME 2
#define NEVER 255

byte now;

/* The restores. Each is called, changes the catalog, is served by the leader and the primary, and returns. */
byte called_generation;
byte catalog_generation;
byte served_generation;
byte returned_generation;
byte step_time; /* Of the current restore's call, and then of its switch. */

/* The leader. */
byte leader_generation;
byte restore_time;
byte earlier_restore_time = NEVER;
byte takeover_count;

/* The view request and its reply. */
byte request_time = NEVER;
byte reply_time = NEVER;
byte reply_generation;
byte reply_age;
byte reply_earlier_age;

/* The writing client. */
byte view_time = NEVER;
byte view_generation;
byte begin_times[RESTORES + 1] = NEVER; /* By when each restore is known to have begun. */
byte call_time = NEVER;
byte write_generation = NEVER;

/* Only the properties read these. */
byte called_before_write;
byte returned_before_write;
bool may_cancel_write; /* The documented limit: the view was slow in transit, or a new leader sent it. */

hidden byte i, begin_time, is_applied, is_earlier_write_ended, is_later_write_applied;

active proctype run_clock() {
  do
  :: d_step { now < END_TIME -> now++ }
  od
}

active proctype run_restores() {
  do
  :: d_step {
       returned_generation == called_generation && called_generation < RESTORES ->
       called_generation++;
       step_time = now
     }
  :: d_step {
       catalog_generation < called_generation && REQUIRE(DELAY_RESTORE, now > step_time + MAX_VIEW_DELAY) ->
       catalog_generation++
     }
  :: d_step { served_generation < leader_generation -> served_generation++; step_time = now }
  :: d_step {
       returned_generation < served_generation && REQUIRE(AWAIT_VIEW_EXPIRY, now > step_time + VIEW_LIFETIME) ->
       returned_generation++;
       step_time = 0
     }
  od
}

active proctype run_leader() {
  do
  :: d_step { /* It installs the catalog. */
       leader_generation < catalog_generation ->
       IF(leader_generation > 0) earlier_restore_time = restore_time END;
       leader_generation++;
       restore_time = (HAS_RULE(AGE_OF_LAST) || leader_generation == 1 -> now : restore_time)
     }
  :: d_step {
       takeover_count < TAKEOVERS ->
       takeover_count++;
       earlier_restore_time = NEVER;
       leader_generation = catalog_generation;
       restore_time = now
     }
  :: d_step { /* The successor saw the servers' catalog as soon as they had it. */
       takeover_count < TAKEOVERS && REQUIRE(AGE_AFTER_TAKEOVER, leader_generation == catalog_generation) ->
       takeover_count++;
       earlier_restore_time = NEVER;
       leader_generation = catalog_generation
     }
  :: d_step {
       request_time != NEVER && reply_time == NEVER ->
       reply_time = now;
       reply_generation = leader_generation;
       reply_earlier_age = (earlier_restore_time != NEVER && HAS_RULE(REPORT_EARLIER_AGE) -> now - earlier_restore_time : 0);
       reply_age = now - restore_time
     }
  od
}

active proctype run_writer() {
  do
  :: d_step { request_time == NEVER && write_generation == NEVER -> request_time = now }
  :: d_step { /* The view arrives. */
       reply_time != NEVER && write_generation == NEVER ->
       view_time = request_time;
       view_generation = reply_generation;
       begin_time = now - (HAS_RULE(REPORT_AGE) -> reply_age : 0);
       for (i : 1 .. reply_generation) {
         IF(begin_time < begin_times[i]) begin_times[i] = begin_time END
       };
       begin_time = now - reply_earlier_age;
       for (i : 1 .. reply_generation - 1) {
         IF(begin_time < begin_times[i]) begin_times[i] = begin_time END
       };
       may_cancel_write = now > reply_time + VIEW_LIFETIME + MAX_VIEW_DELAY || takeover_count > 0;
       request_time = NEVER;
       reply_time = NEVER;
       reply_generation = 0;
       reply_earlier_age = 0;
       reply_age = 0
     }
  :: d_step {
       call_time == NEVER ->
       call_time = now;
       called_before_write = called_generation;
       returned_before_write = returned_generation
     }
  :: d_step { /* The write starts, and chooses the generation for all its attempts. */
       call_time != NEVER && write_generation == NEVER && view_time != NEVER &&
           REQUIRE(REQUIRE_FRESH_VIEW, view_time + VIEW_LIFETIME >= call_time) ->
       write_generation = 0;
       begin_time = (HAS_RULE(USE_CALL_TIME) -> call_time : now) + MAX_VIEW_DELAY;
       for (i : 1 .. view_generation) {
         IF(REQUIRE(LIMIT_GENERATION, begin_times[i] <= begin_time)) write_generation = i END
       };
       skip
     }
  :: d_step { /* An attempt reaches the primary, directly or through a relay. */
       write_generation != NEVER ->
       is_applied = REQUIRE(CHECK_GENERATION, write_generation >= OWN(served_generation));
       is_earlier_write_ended = !is_applied || OWN(served_generation) <= called_before_write;
       is_later_write_applied = is_applied || may_cancel_write || OWN(called_generation) > returned_before_write;
       assert(is_earlier_write_ended);
       assert(is_later_write_applied)
     }
  od
}
