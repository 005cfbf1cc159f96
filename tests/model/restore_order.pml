/* Incarnations order one write and the restores of its table, as docs/snapshots.md specifies. snapshots.pml
 * checks what a restore does to the rows.
 *
 * Each d_step is one action, and no action is ever forced, so each attempt of the write and each step of a
 * restore can be delayed for any time. Restore n begins incarnation n. The row has version 0 in the snapshot.
 * The write is a compare-and-set that expects version 0, and any number of its attempts can arrive.
 *
 * Options:
 * - RESTORES: The number of restores (3). One can begin before the previous one has ended. */

#include "common.pml"

#define REFUSE_EARLIER 1    /* A primary refuses a write that names an earlier incarnation than its own. */
#define DEFER_LATER 2       /* It accepts no write that names a later one. */
#define RETRY_LATER 3       /* The client repeats such a write, and does not report a stale handle. */
#define CHECK_BEFORE_EDIT 4 /* A primary repeats the check when a queued write has its turn. */
#define PAUSE_WRITES 5      /* It starts no write while its catalog has an unfinished restore. */
#define NAME_AT_CALL 6      /* All attempts name the incarnation that the handle had at the call. */

#ifndef RESTORES
#define RESTORES 3
#endif

#define NONE 255

/* The catalog in etcd. */
byte catalog_incarnation;
bool is_catalog_restoring;

/* The row's group. Its primary gets the catalog in a view. */
byte primary_incarnation;
bool is_primary_restoring;
byte switched_incarnation;
byte row_version;
byte queued_incarnation = NONE;

/* The writing client. */
byte handle_incarnation;
byte call_incarnation = NONE;

/* Only the properties read these. */
bool is_applied;
bool has_mismatch;

hidden byte named_incarnation, is_refused, is_earlier_write_ended, is_later_write_kept, is_mismatch_permanent,
            is_refused_handle_stale;

active proctype run_restores() {
  do
  :: d_step { catalog_incarnation < RESTORES -> catalog_incarnation++; is_catalog_restoring = true }
  :: d_step { primary_incarnation = catalog_incarnation; is_primary_restoring = is_catalog_restoring }
  :: d_step { /* The group switches to the snapshot. */
       switched_incarnation < primary_incarnation ->
       switched_incarnation = primary_incarnation;
       row_version = 0
     }
  :: d_step { switched_incarnation == catalog_incarnation -> is_catalog_restoring = false }
  od
}

active proctype run_other_writer() {
  do
  :: d_step { !is_primary_restoring -> row_version = 1 }
  od
}

active proctype run_writer() {
  do
  :: d_step { handle_incarnation = catalog_incarnation } /* refresh_info, at any step of a restore. */
  :: d_step { call_incarnation == NONE -> call_incarnation = handle_incarnation }
  :: d_step { /* An attempt reaches the primary, directly or through a relay. */
       call_incarnation != NONE && queued_incarnation == NONE ->
       named_incarnation = (HAS_RULE(NAME_AT_CALL) -> call_incarnation : handle_incarnation);
       is_refused = (HAS_RULE(REFUSE_EARLIER) && named_incarnation < primary_incarnation) ||
                    (!HAS_RULE(RETRY_LATER) && named_incarnation > primary_incarnation);
       is_refused_handle_stale = !is_refused || named_incarnation < catalog_incarnation;
       assert(is_refused_handle_stale);
       IF(!is_refused && REQUIRE(DEFER_LATER, named_incarnation <= primary_incarnation))
         queued_incarnation = named_incarnation
       END
     }
  od
}

active proctype run_primary() {
  do
  :: d_step {
       queued_incarnation != NONE && REQUIRE(PAUSE_WRITES, !is_primary_restoring) ->
       is_refused = HAS_RULE(REFUSE_EARLIER) && HAS_RULE(CHECK_BEFORE_EDIT) &&
                    queued_incarnation < primary_incarnation;
       if
       :: is_applied || is_refused /* The write history answers a repeated attempt. */
       :: !is_applied && !is_refused && row_version != 0 -> has_mismatch = true
       :: else ->
          is_earlier_write_ended = call_incarnation >= switched_incarnation;
          is_later_write_kept = call_incarnation <= switched_incarnation;
          is_mismatch_permanent = !has_mismatch;
          assert(is_earlier_write_ended);
          assert(is_later_write_kept);
          assert(is_mismatch_permanent);
          is_applied = true;
          row_version = 1
       fi;
       queued_incarnation = NONE
     }
  od
}
