/* The replication of one row, as docs/protocol.md specifies it. docs/model.md lists the abstractions.
 *
 * Each d_step is one action. No action is ever forced, so every process can stall at any point.
 *
 * Options:
 * - HOLDER_COUNT, EVICTED_HOLDER, WRITES: The holders (4), one that is out from the start (none), and the
 *   number of deltas (1).
 * - VIEWS: The views, in order: TAKEOVER, NO_CHANGE, MOVE_PRIMARY, LOWER_W, EVICT(h), MARK_UNREACHABLE(h),
 *   MARK_REACHABLE(h), REJOIN(h), PROMOTE(h) or ANY.
 * - SIMPLEX7: The four holders are a row's in simplex7. EVICT(4) to EVICT(6) evict its other positions.
 * - CHECKS_QUORUM: At most w holders may lack a commit, which shows a loss before any eviction causes it.
 * - FIRST_VIEW_CONDITION: An expression that must hold before the first of them.
 * - OLD_LEADER: The predecessor keeps running after a takeover.
 * - OLD_DISK: RESTARTING_HOLDER restarts once, with an empty disk or a copy from any earlier time.
 * - UNMOUNTED_DISK: With OLD_DISK, its real disk may return until it has joined, so only that one counts as a copy.
 * - VIEWS_IN_DOUBT: The leader learns late that its write to etcd succeeded.
 * - PARTIAL_HEARTBEATS: A heartbeat can carry a prefix of the commit log.
 * - DECODES: A holder can decode a missing delta instead of fetching it.
 * - FULL_LOGS: The set of holders that sync in a separate step, and lack log space at each FENCE (none).
 * - BLIND_PUTS: Up to this epoch, a primary can write without reading the row, so that nobody knows the delta's base.
 * - DELAYED_READS: One plan is executed at every later time. */

#include "common.pml"

#define COMMIT_QUORUM 1         /* A commit skips at most w holders. */
#define COMMIT_EPOCH 2          /* The leader accepts only commit requests of the current epoch. */
#define COMMIT_UNSETTLED 3      /* The leader commits no delta of a settled epoch. */
#define CONTINUOUS_PRIMARY 4    /* A delta stays in flight only if its sender was the primary in every view. */
#define PRIMARY_LOG 5           /* A primary first applies the commit log into the current epoch. */
#define PREPARE_TERM 6          /* A holder refuses the PREPAREs of earlier terms. */
#define PREPARE_SESSION 7       /* A restarted holder refuses PREPAREs until it is fenced. */
#define PREPARE_INDEX 8         /* A holder refuses a PREPARE that is older than a commit that it has folded. */
#define KEEP_PENDING 9          /* A PREPARE replaces no pending delta. */
#define DURABLE_BYTES 10        /* The durable index stops before a commit whose bytes are missing. */
#define STABLE_ON_ALL 11        /* The stable index includes the holders that a commit may skip. */
#define STABLE_REACHABLE 12     /* No commit of a row with an unreachable holder becomes stable. */
#define ANNOUNCE_ON_RETURN 13   /* Such a commit is announced again when a member becomes active. */
#define COMPLETE_LOG 14         /* A holder folds and discards only when it has the leader's whole log. */
#define EVICTION_LIMIT 15       /* Evictions leave more than w + f holders in sync. */
#define LOWER_AFTER_FETCH 16    /* w is lowered only when every unstable commit satisfies the new value. */
#define BOTH_QUORUMS 17         /* A commit also satisfies the view whose write is in doubt. */
#define COVER_SKIPPED 18        /* Coverage needs more than w reports. */
#define COVER_RESTARTED 19      /* Coverage needs one more report for each restarted reporter, up to f. */
#define ROLL_FORWARD 20         /* A pending delta that may have been acknowledged is rolled forward. */
#define HIGHEST_EPOCH 21        /* Of two such deltas, the one prepared in the higher epoch is chosen. */
#define IGNORE_LATE_REPORT 22   /* A report that arrives after the row is covered causes no roll-forward. */
#define ABANDON_IF_COVERED 23   /* A roll-forward is abandoned only if holders without the delta cover the row. */
#define DISK_CHECK 24           /* A disk below its required index is not current. */
#define CATCH_UP_CHECK 25       /* Neither is a disk that lacks the end of its latest catch-up. */
#define RESET_DURABLE_INDEX 26  /* A report replaces the durable index that the leader has for the member. */
#define JOIN_IF_COVERED 27      /* A restarted server joins only when its rows are covered. */
#define JOIN_WITH_WHOLE_LOG 28  /* Its durable index advances only when it has the leader's whole log. */
#define FENCE_AFTER_VIEW 29     /* A FENCE needs a connection that is older than the leader's view. */
#define PLAN_TERM 30            /* A server serves only the plans of its session's term. */
#define REJOIN_DISCARDS 31      /* A member keeps no pending delta from before its joined epoch. */
#define REJOIN_NOT_COUNTED 32   /* The leader does not count its acknowledgement of such a delta. */
#define PROMOTE_WITH_COMMITS 33 /* A promoted member has every commit that was announced again. */
#define PROMOTE_WITH_PENDING 34 /* It also has the delta that is being rolled forward. */
#define REFUSE_UNSYNCED 35      /* A holder acknowledges no PREPARE whose delta its report has omitted. */
#define REPORT_SYNCED 36        /* It omits no delta that it also has from a synced PREPARE. */
#define PREPARE_CHECKED 37      /* A fenced holder refuses PREPAREs until its disk has passed a check. */
#define RESIDUAL_DISTANCE 38    /* Evictions leave more than w + f positions of every codeword in sync. */
#define LOWER_AFTER_PREPARE 39  /* w is lowered during a roll-forward only when its PREPAREs satisfy the new value. */
#define BLIND_AFTER_SETTLE 40   /* A blind put waits until all earlier epochs are settled. */
#define BLIND_AFTER_STABLE 41   /* It also waits until a later commit is stable, so that all holders know that. */
#define BLIND_ON_STABLE_BASE 42 /* Its primary retains no committed delta of the row. */
#define PREPARE_UNSETTLED 43    /* A holder refuses the PREPAREs of settled epochs. */

#include "replication_state.pml"
#include "replication_holder.pml"
#include "replication_leader.pml"

init {
  d_step {
    stored_epoch = 1;
    stored_required_index = GET_FIRST_INDEX(1);
    views[1].term = 1;
    views[1].in_sync = ALL_HOLDERS;
#ifdef EVICTED_HOLDER
    ERASE(views[1].in_sync, EVICTED_HOLDER);
#endif
    views[1].skip_limit = INITIAL_SKIP_LIMIT;
    start_leader(0);
    leaders[0].row_state = OPEN;
    leaders[0].stable_index = GET_FIRST_INDEX(1);
    FOR_EACH_HOLDER(i) {
      sessions[i].term = 1;
      sessions[i].epoch = 1;
      sessions[i].is_joined = true;
      disks[i].applied_index = GET_FIRST_INDEX(1);
      disks[i].durable_index = GET_FIRST_INDEX(1);
      disks[i].required_index = GET_FIRST_INDEX(1);
      leaders[0].durable_indexes[i] = GET_FIRST_INDEX(1)
    }
    sessions[0].can_write = true
  }
  atomic {
    run run_leader(0);
    run run_leader(1);
    byte holder;
    FOR_EACH_HOLDER(holder) {
      run run_holder(holder);
      run run_session(0, holder);
      run run_session(1, holder);
      run run_membership(0, holder);
      run run_membership(1, holder)
    }
  }
  do
  :: d_step { check_properties(); skip }
  od
}
