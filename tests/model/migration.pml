/* The end of a migration loses no write, applies none twice, and keeps the row linearizable.
 *
 * There is one row, whose value is the set of the adds that it includes. The source group and the destination group
 * apply the stored catalog at any later time. An attempt of an add can be delayed for any time, and its reply can be
 * lost. A delta that was prepared and never committed can be rolled forward by any later leader. The lease of the
 * pause can expire at any step. */

#include "common.pml"

#define FINAL_CUT 1         /* The last copy follows a cut that is final. */
#define SEAL_IN_PAUSE 2     /* The seal requires the pause in which the last copy was made. */
#define DROP_WITH_PAUSE 3   /* A sealed destination is dropped if its pause ends. */
#define KEEP_CUT 4          /* The final cut stays as long as the source. */
#define AWAIT_SOURCE 5      /* The destination takes writes only once the source group serves no lookup. */
#define CHECK_HISTORY 6     /* The source refuses an attempt only if it has not applied the add. */
#define SETTLED_REDIRECT 7  /* A client sends an add to the destination only if no attempt is in doubt. */
#define RAISE_EPOCH 8       /* The destination's versions are above the source's. */

#define ADD_COUNT 2
#define PAUSE_LIMIT 2
#define NO_ADD ADD_COUNT

/* The steps of the catalog. Those from PAUSED to SEALED pause the source. */
#define COPYING 0
#define PAUSED 1
#define SEALED 2
#define SWITCHING 3
#define MOVED 4
#define SOURCE_DROPPED 5
#define ABANDONED 6

#define IS_PAUSING(step) ((step) == PAUSED || (step) == SEALED)
#define HAS_MOVED(step) ((step) >= SWITCHING && (step) <= SOURCE_DROPPED)

byte stored_step;
byte stored_pause; /* Numbers the pauses. */

byte source_step;
byte source_pause;
bool has_final_cut;
byte source_value;
byte source_version;
byte pending_add = NO_ADD; /* Prepared in the source group. */
bool is_pending_aborted;   /* Then only a roll-forward commits it. */

byte destination_step;
byte destination_value;
byte destination_version;
byte destination_counter;
byte copied_pause; /* The pause in which the last copy was made. */

byte source_attempts; /* The adds that have been sent to the source. Any may still arrive. */
byte doubtful_adds;
byte redirected_adds;
byte acknowledged_adds;

bool is_lookup_fresh = true;
bool is_applied_once = true;
bool is_version_new = true;

inline commit_pending_add() {
  INSERT(source_value, pending_add);
  source_version++;
  is_applied_once = !CONTAINS(destination_value, pending_add);
  assert(is_applied_once);
  pending_add = NO_ADD
}

inline look_up(value) {
  is_lookup_fresh = IS_SUBSET(acknowledged_adds, value);
  assert(is_lookup_fresh)
}

#define ADD _pid

active [ADD_COUNT] proctype writer() {
  do
  :: d_step {
      !CONTAINS(acknowledged_adds | redirected_adds, ADD) ->
      INSERT(source_attempts, ADD);
      INSERT(doubtful_adds, ADD)
    }
  :: d_step { /* The source's primary prepares an attempt. */
      CONTAINS(source_attempts, ADD) && !CONTAINS(source_value, ADD) && pending_add == NO_ADD &&
      !IS_PAUSING(source_step) && !HAS_MOVED(source_step) ->
      pending_add = ADD;
      is_pending_aborted = false
    }
  :: d_step { /* It answers from its history. */
      CONTAINS(doubtful_adds & source_value, ADD) && source_step != SOURCE_DROPPED ->
      ERASE(doubtful_adds, ADD);
      INSERT(acknowledged_adds, ADD)
    }
  :: d_step { /* It answers that the table has moved. */
      CONTAINS(doubtful_adds, ADD) && (source_step == SWITCHING || source_step == MOVED) &&
      REQUIRE(CHECK_HISTORY, !CONTAINS(source_value, ADD)) ->
      ERASE(doubtful_adds, ADD)
    }
  :: d_step {
      HAS_MOVED(stored_step) && !CONTAINS(acknowledged_adds, ADD) &&
      REQUIRE(SETTLED_REDIRECT, !CONTAINS(doubtful_adds, ADD)) ->
      INSERT(redirected_adds, ADD)
    }
  :: d_step {
      CONTAINS(redirected_adds, ADD) && !CONTAINS(acknowledged_adds, ADD) && HAS_MOVED(destination_step) &&
      REQUIRE(AWAIT_SOURCE, destination_step != SWITCHING) ->
      is_applied_once = !CONTAINS(destination_value, ADD);
      assert(is_applied_once);
      destination_counter++;
      is_version_new = destination_counter > destination_version;
      assert(is_version_new);
      destination_version = destination_counter;
      INSERT(destination_value, ADD);
      INSERT(acknowledged_adds, ADD)
    }
  od
}

active proctype source_group() {
  do
  :: d_step {
      IF(IS_PAUSING(stored_step) && source_pause != stored_pause) is_pending_aborted = true; has_final_cut = false END;
      IF(!IS_PAUSING(stored_step) && !(HAS_RULE(KEEP_CUT) && HAS_MOVED(stored_step))) has_final_cut = false END;
      source_step = stored_step;
      IF(IS_PAUSING(stored_step)) source_pause = stored_pause END
    }
  :: d_step { IS_PAUSING(source_step) -> has_final_cut = true }
  :: d_step { pending_add != NO_ADD && !is_pending_aborted -> commit_pending_add() }
  :: d_step { pending_add != NO_ADD && !has_final_cut -> commit_pending_add() } /* A roll-forward ignores a pause. */
  :: d_step { pending_add != NO_ADD && is_pending_aborted -> pending_add = NO_ADD }
  :: d_step { !HAS_MOVED(source_step) -> look_up(source_value) }
  od
}

active proctype destination_group() {
  do
  :: d_step {
      destination_step = stored_step;
      IF(HAS_RULE(RAISE_EPOCH) && stored_step >= SEALED) RAISE_TO(destination_counter, destination_version) END
    }
  :: d_step { HAS_MOVED(stored_step) && destination_step >= SEALED -> look_up(destination_value) }
  od
}

active proctype migration() {
  do
  :: d_step { stored_step == COPYING && stored_pause < PAUSE_LIMIT -> stored_step = PAUSED; stored_pause++ }
  :: d_step { /* The caller has seen the pause published. The pause may have ended since. */
      stored_step <= PAUSED && stored_pause != 0 && source_pause == stored_pause && IS_PAUSING(source_step) &&
      REQUIRE(FINAL_CUT, has_final_cut) ->
      destination_value = source_value;
      destination_version = source_version;
      copied_pause = stored_pause
    }
  :: d_step { stored_step == PAUSED -> stored_step = COPYING }
  :: d_step {
      stored_step == PAUSED && copied_pause != 0 && REQUIRE(SEAL_IN_PAUSE, copied_pause == stored_pause) ->
      stored_step = SEALED
    }
  :: d_step { stored_step == SEALED && HAS_RULE(DROP_WITH_PAUSE) -> stored_step = ABANDONED }
  :: d_step { stored_step == SEALED && !HAS_RULE(DROP_WITH_PAUSE) -> source_step = COPYING; has_final_cut = false }
  :: d_step { stored_step == SEALED && destination_step == SEALED -> stored_step = SWITCHING }
  :: d_step { stored_step == SWITCHING && source_step == SWITCHING -> stored_step = MOVED }
  :: d_step { stored_step == MOVED -> stored_step = SOURCE_DROPPED }
  od
}
