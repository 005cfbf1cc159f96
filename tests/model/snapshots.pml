/* One snapshot of one row, and its restore, as docs/snapshots.md specifies them. docs/model.md lists the
 * abstractions.
 *
 * Each d_step is one action. No action is ever forced, so every process can stall at any point.
 *
 * Options:
 * - WRITES, SKIP_LIMIT: The number of deltas (2), and w (0).
 * - RESTORE: The table is restored once the snapshot is published.
 * - EVICTIONS, REPAIRS: How many times a holder is evicted and catches up (0), and repairs the symbol at
 *   an arbitrary time (0).
 * - OUTAGES: How many times a holder becomes unreachable, and returns without a catch-up (0). */

#include "common.pml"

#define COPY_BEFORE_FOLD 1     /* A fold past the cut copies the shared symbol first. */
#define COPY_IF_CAUGHT_UP 2    /* A member that is catching up copies nothing. */
#define COPY_WITH_WHOLE_LOG 3  /* Neither does one that has not applied the commit log into the cut's epoch. */
#define COPY_BEFORE_REPAIR 4   /* An in-sync member also copies before a repair. */
#define MARK_LOSS 5            /* Without a copy, the snapshot's symbol is marked as lost. */
#define REPAIR_WITHIN_VIEW 6   /* A repair installs no version from an epoch that the server has not seen. */
#define KEEP_LOSS 7            /* The loss stays reported until its repair, which waits for the publication. */
#define COUNT_INCOMPLETE 8     /* Members that report a loss count towards the eviction limit. */
#define PUBLISH_IF_STABLE 9    /* The snapshot is published once the commits before its cut are stable. */
#define RESTORE_IF_STABLE 10   /* A restore is final once the commits that it rolls back are stable. */
#define RESTORE_PAUSES 11      /* Nothing commits between the two views of a restore. */
#define READ_AWAITS_RESTORE 12 /* A server with a pending restore refuses the plans of later epochs. */
#define ERASE_ROLLED_BACK 13   /* The final view erases the deltas that are rolled back. */
#define READ_RESTORED 14       /* A stored symbol that is rolled back stands for the snapshot's. */
#define REFUSE_SUPERSEDED 15   /* A holder does not acknowledge a PREPARE that it drops. */
#define REFUSE_OLD_PLAN 16     /* A server that has switched refuses the plans of earlier epochs. */
#define DROP_BLOCKED 17        /* The final view drops the commits that wait for an unreachable holder. */
#define ERASE_AT_RETURN 18     /* An unreachable holder applies the final view that it has missed. */

#ifndef OUTAGES
#define OUTAGES 0
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifndef EVICTIONS
#define EVICTIONS 0
#endif
#ifndef REPAIRS
#define REPAIRS 0
#endif
#ifndef SKIP_LIMIT
#define SKIP_LIMIT 0
#endif

#define HOLDER_COUNT 3
#define ALL_HOLDERS 7
#define FAULT_LIMIT 1
#define FOR_EACH_HOLDER(h) for (h : 0 .. HOLDER_COUNT - 1)
/* Version v is the result of delta v, and version 0 is the initial one. Sets of deltas are bit masks. */
#define FOR_EACH_DELTA(d) for (d : 1 .. WRITES)
#define SHARED 14
#define LOST 15
#define REFUSED 15

/* An epoch is named by the last cut that its view has. */
#define BEFORE_CUT 0
#define CUT 1
#define RESTORE_PENDING 2
#define RESTORE_FINAL 3
#define IS_ROLLED_BACK(version) (epochs[version] == CUT || epochs[version] == RESTORE_PENDING)

typedef Holder {
  byte epoch;         /* Of its view. */
  byte applied_epoch; /* It has every commit from before this epoch in `committed`, or has folded it. */
  byte symbol;        /* The stored version of the table. */
  byte copy = SHARED; /* That of the snapshot. */
  byte deltas;        /* Those whose bytes it has. */
  byte committed;
  bool is_loss_reported
}

Holder holders[HOLDER_COUNT];
byte base_versions[WRITES + 1];
byte epochs[WRITES + 1];
byte delta_count;
byte in_flight; /* The delta, or 0. */
byte acknowledgements;

/* The leader. */
byte epoch;
byte in_sync = ALL_HOLDERS;
byte active_holders = ALL_HOLDERS;
byte unreachable; /* In sync, but not active. */
byte unstable;
byte commit_history;
byte current_version;
byte snapshot_version;
byte discarded_version; /* The current one just before the final view. */
bool is_published;
byte outage_count;
byte eviction_count;
byte repair_count;

hidden byte d, i, loaded, target, result, count, missing, holder_count, folded, is_copyable;
hidden byte has_right_row, has_right_snapshot, is_snapshot_durable, is_commit_durable, is_intact_copy_kept,
            has_no_hidden_loss, has_side_of_plan;

#define HOLDER holders[h]
#define IS_FOLLOWING (CONTAINS(active_holders, h) && HOLDER.epoch == epoch)
#define CAN_CATCH_UP (!CONTAINS(in_sync, h) && IS_FOLLOWING && unstable == 0)

inline load_symbol(h) {
  loaded = HOLDER.symbol;
  IF(HAS_RULE(READ_RESTORED) && HOLDER.epoch == RESTORE_FINAL && IS_ROLLED_BACK(loaded))
    loaded = (HOLDER.copy >= SHARED -> REFUSED : HOLDER.copy)
  END
}

/* Sets `result` to `loaded` advanced to `target`, or REFUSED. A newer version stays. */
inline advance_symbol(h) {
  result = target;
  do
  :: result > loaded && CONTAINS(HOLDER.deltas, result) -> result = base_versions[result]
  :: else -> break
  od;
  result = (target <= loaded -> loaded : (result == loaded -> target : REFUSED))
}

inline find_newest_version(delta_set, end_epoch) {
  target = 0;
  FOR_EACH_DELTA(d) {
    IF(CONTAINS(delta_set, d) && epochs[d] < end_epoch) target = d END
  }
}

/* The table's symbol with the deltas before the cut. */
inline advance_to_cut(h) {
  load_symbol(h);
  find_newest_version(HOLDER.committed, CUT);
  advance_symbol(h);
  IF(result != REFUSED && epochs[result] >= CUT) result = REFUSED END
}

inline read_snapshot(h) {
  if
  :: HOLDER.copy == SHARED -> advance_to_cut(h)
  :: else -> result = HOLDER.copy
  fi
}

inline copy_symbol(h) {
  IF(HOLDER.copy == SHARED && HOLDER.epoch >= CUT && REQUIRE(COPY_IF_CAUGHT_UP, CONTAINS(in_sync, h)) &&
     REQUIRE(COPY_WITH_WHOLE_LOG, HOLDER.applied_epoch >= CUT))
    advance_to_cut(h);
    IF(result != REFUSED) HOLDER.copy = result END
  END
}

inline install_symbol(h, version) {
  IF(HAS_RULE(MARK_LOSS) && HOLDER.copy == SHARED && HOLDER.epoch >= CUT && epochs[version] >= CUT)
    HOLDER.copy = LOST;
    HOLDER.is_loss_reported = true
  END;
  HOLDER.symbol = version;
  FOR_EACH_DELTA(d) {
    IF(d <= version && !CONTAINS(unstable, d) && CONTAINS(commit_history, d))
      ERASE(HOLDER.committed, d);
      ERASE(HOLDER.deltas, d)
    END
  }
}

inline find_missing_deltas(h, delta_set) {
  missing = 0;
  FOR_EACH_DELTA(d) {
    IF(CONTAINS(delta_set, d) && !CONTAINS(HOLDER.deltas, d) && d > HOLDER.symbol) INSERT(missing, d) END
  }
}

inline erase_rolled_back_deltas(h) {
  FOR_EACH_DELTA(d) {
    IF(HAS_RULE(ERASE_ROLLED_BACK) && HOLDER.epoch == RESTORE_FINAL && IS_ROLLED_BACK(d))
      ERASE(HOLDER.committed, d);
      ERASE(HOLDER.deltas, d)
    END
  }
}

proctype run_holder(byte h) {
  do
  :: d_step { /* The next view. */
       CONTAINS(active_holders, h) && HOLDER.epoch < epoch ->
       HOLDER.epoch++;
       erase_rolled_back_deltas(h);
       skip
     }
  :: d_step { /* A heartbeat. */
       IS_FOLLOWING ->
       HOLDER.committed = HOLDER.committed | unstable;
       HOLDER.applied_epoch = epoch
     }
  :: d_step { /* A PREPARE, which may precede the views of its epoch. */
       in_flight != 0 && CONTAINS(active_holders, h) ->
       find_newest_version(HOLDER.committed, RESTORE_FINAL + 1);
       IF(target <= base_versions[in_flight]) INSERT(HOLDER.deltas, in_flight) END;
       IF(REQUIRE(REFUSE_SUPERSEDED, CONTAINS(HOLDER.deltas, in_flight))) INSERT(acknowledgements, h) END;
       skip
     }
  :: d_step { /* A fetch. */
       IS_FOLLOWING ->
       count = holders[0].deltas | holders[1].deltas | holders[2].deltas;
       HOLDER.deltas = HOLDER.deltas | (HOLDER.committed & count)
     }
  :: d_step { /* A fold. */
       IS_FOLLOWING && (HOLDER.committed & ~unstable) != 0 ->
       load_symbol(h);
       find_newest_version(HOLDER.committed & ~unstable, RESTORE_FINAL + 1);
       advance_symbol(h);
       IF(result != REFUSED)
         folded = result;
         IF(HAS_RULE(COPY_BEFORE_FOLD) && epochs[folded] >= CUT) copy_symbol(h) END;
         install_symbol(h, folded)
       END;
       skip
     }
  :: d_step { /* A repair. It may have started in an earlier epoch, and ends a catch-up. */
       CONTAINS(active_holders, h) && (repair_count < REPAIRS || CAN_CATCH_UP) &&
           REQUIRE(REPAIR_WITHIN_VIEW, epochs[current_version] <= HOLDER.epoch) &&
           (epoch < RESTORE_FINAL || HOLDER.epoch == epoch) ->
       advance_to_cut(h);
       is_copyable = CONTAINS(in_sync, h) && HOLDER.copy == SHARED && HOLDER.applied_epoch >= CUT &&
                     result != REFUSED;
       IF(HAS_RULE(COPY_BEFORE_REPAIR)) copy_symbol(h) END;
       install_symbol(h, current_version);
       is_intact_copy_kept = !is_copyable || HOLDER.copy != LOST;
       if
       :: CAN_CATCH_UP ->
          INSERT(in_sync, h);
          HOLDER.applied_epoch = epoch
       :: else -> repair_count++
       fi;
       assert(is_intact_copy_kept)
     }
  :: d_step { /* The repair of a lost snapshot symbol. */
       CONTAINS(active_holders, h) && HOLDER.is_loss_reported && (is_published || !HAS_RULE(KEEP_LOSS)) ->
       IF(is_published) HOLDER.copy = snapshot_version END;
       HOLDER.is_loss_reported = false
     }
  :: d_step { /* The restore copies the symbol back. */
       IS_FOLLOWING && HOLDER.epoch == RESTORE_FINAL && IS_ROLLED_BACK(HOLDER.symbol) && HOLDER.copy < SHARED ->
       HOLDER.symbol = HOLDER.copy
     }
  :: d_step { /* An eviction. */
       eviction_count < EVICTIONS && CONTAINS(in_sync, h) ->
       count = 0;
       FOR_EACH_HOLDER(i) {
         IF(i != h && CONTAINS(in_sync, i) && REQUIRE(COUNT_INCOMPLETE, !holders[i].is_loss_reported)) count++ END
       };
       IF(count > FAULT_LIMIT + SKIP_LIMIT)
         eviction_count++;
         ERASE(in_sync, h);
         ERASE(unreachable, h);
         ERASE(active_holders, h);
         ERASE(acknowledgements, h)
       END;
       skip
     }
  :: d_step { /* A return, with the old disk. The catch-up finds the deltas that this discards. */
       !CONTAINS(active_holders | unreachable, h) ->
       INSERT(active_holders, h);
       HOLDER.epoch = epoch;
       HOLDER.committed = 0;
       HOLDER.deltas = 0
     }
  :: d_step { /* A failure without an eviction. */
       outage_count < OUTAGES && CONTAINS(in_sync & active_holders, h) ->
       outage_count++;
       INSERT(unreachable, h);
       ERASE(active_holders, h)
     }
  :: d_step { /* The return of an unreachable holder, which gets only the newest view. */
       CONTAINS(unreachable, h) ->
       ERASE(unreachable, h);
       INSERT(active_holders, h);
       HOLDER.epoch = epoch;
       IF(HAS_RULE(ERASE_AT_RETURN)) erase_rolled_back_deltas(h) END;
       skip
     }
  od
}

/* Each view with a cut aborts the delta in flight. */
inline start_epoch() {
  epoch++;
  in_flight = 0;
  acknowledgements = 0
}

proctype run_leader() {
  do
  :: d_step { /* A primary prepares a delta. */
       in_flight == 0 && delta_count < WRITES ->
       delta_count++;
       in_flight = delta_count;
       base_versions[in_flight] = current_version;
       epochs[in_flight] = epoch
     }
  :: d_step { /* A commit. */
       in_flight != 0 && COUNT_BITS((active_holders | unreachable) & ~acknowledgements) <= SKIP_LIMIT &&
           REQUIRE(RESTORE_PAUSES, epoch != RESTORE_PENDING) ->
       INSERT(unstable, in_flight);
       INSERT(commit_history, in_flight);
       current_version = in_flight;
       in_flight = 0;
       acknowledgements = 0
     }
  :: d_step { /* The stable index advances to the end of the log. */
       unstable != 0 && unreachable == 0 ->
       count = 0;
       FOR_EACH_HOLDER(i) {
         find_missing_deltas(i, unstable);
         IF(CONTAINS(active_holders, i) && (missing != 0 || !IS_SUBSET(unstable, holders[i].committed))) count++ END
       };
       IF(count == 0) unstable = 0 END;
       skip
     }
  :: d_step { epoch == BEFORE_CUT -> snapshot_version = current_version; start_epoch() }
  :: d_step { /* The publication. */
       epoch == CUT && !is_published && unreachable == 0 ->
       count = 0;
       FOR_EACH_HOLDER(i) {
         find_missing_deltas(i, holders[i].committed & (BIT(snapshot_version + 1) - 1));
         IF(CONTAINS(active_holders, i) && (holders[i].applied_epoch < CUT || missing != 0)) count++ END
       };
       is_published = REQUIRE(PUBLISH_IF_STABLE, count == 0)
     }
#ifdef RESTORE
  :: d_step { epoch == CUT && is_published -> start_epoch() }
  :: d_step { /* The final view of the restore. */
       epoch == RESTORE_PENDING ->
       count = 0;
       FOR_EACH_HOLDER(i) {
         find_missing_deltas(i, holders[i].committed);
         IF(CONTAINS(active_holders, i) && (holders[i].applied_epoch < RESTORE_PENDING || missing != 0)) count++ END
       };
       IF(REQUIRE(RESTORE_IF_STABLE, count == 0))
         IF(count == 0 && (unreachable == 0 || HAS_RULE(DROP_BLOCKED)))
           FOR_EACH_DELTA(d) { IF(epochs[d] < RESTORE_PENDING) ERASE(unstable, d) END }
         END;
         discarded_version = current_version;
         current_version = snapshot_version;
         start_epoch()
       END;
       skip
     }
#endif
  od
}

/* Any in-sync server may be named by a plan of the current epoch, which pins the unstable commits. */
inline check_properties() {
  has_right_row = true;
  has_side_of_plan = true;
  has_no_hidden_loss = true;
  has_right_snapshot = true;
  count = 0;
  holder_count = 0;
  FOR_EACH_HOLDER(i) {
    IF(CONTAINS(in_sync, i))
      load_symbol(i);
      IF(!CONTAINS(unreachable, i) && epoch == RESTORE_FINAL && REQUIRE(REFUSE_OLD_PLAN, holders[i].epoch < epoch))
        /* A plan from before the final view. */
        find_newest_version(holders[i].committed | BIT(discarded_version), RESTORE_FINAL);
        advance_symbol(i);
        has_side_of_plan = has_side_of_plan && (result == REFUSED || result == discarded_version)
      END;
      find_newest_version(holders[i].committed | unstable, RESTORE_FINAL + 1);
      advance_symbol(i);
      IF(!CONTAINS(unreachable, i) &&
         REQUIRE(READ_AWAITS_RESTORE, holders[i].epoch != RESTORE_PENDING || epoch == RESTORE_PENDING))
        has_right_row = has_right_row && (result == REFUSED || result == current_version)
      END;
      IF(CONTAINS(holders[i].deltas, current_version) || holders[i].symbol == current_version) holder_count++ END;
      IF(holders[i].copy == SHARED && epochs[holders[i].symbol] >= CUT) has_no_hidden_loss = false END;
      read_snapshot(i);
      IF(is_published && holders[i].epoch >= CUT)
        has_right_snapshot = has_right_snapshot && (result == REFUSED || result == snapshot_version)
      END;
      IF(holders[i].copy != LOST && (result != REFUSED || !is_published)) count++ END
    END
  };
  is_snapshot_durable = count + repair_count > FAULT_LIMIT; /* A repair on an in-sync member is a fault. */
  is_commit_durable = !CONTAINS(unstable, current_version) || holder_count > FAULT_LIMIT;
  assert(has_right_row);
  assert(has_side_of_plan);
  assert(has_right_snapshot);
  assert(is_snapshot_durable);
  assert(is_commit_durable);
  assert(has_no_hidden_loss)
}

init {
  atomic {
    run run_leader();
    byte holder;
    FOR_EACH_HOLDER(holder) { run run_holder(holder) }
  }
  do
  :: d_step { check_properties(); skip }
  od
}
