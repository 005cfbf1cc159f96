/* The actions of leader l. */

#define NEXT_VIEW views[stored_epoch]
#define IS_NEXT_CHANGE(change) \
  ((view_changes[stored_epoch - 1] == ANY || view_changes[stored_epoch - 1] == change) && \
   (stored_epoch > 1 || (FIRST_VIEW_CONDITION)))
/* The compare-and-swap in etcd succeeds only for the leader that has the stored view. */
#define CAN_WRITE_VIEW(change) (LEADER.epoch == stored_epoch && IS_NEXT_CHANGE(change))
#define IS_VIEW_IN_DOUBT (LEADER.epoch < stored_epoch && views[LEADER.epoch + 1].term == LEADER.term)

#define GET_REPORTERS (LEADER.reporters & GET_COPIES(LEADER_VIEW))
#define GET_CURRENT_REPORTERS (GET_REPORTERS & ~(HAS_OLD_DISK(LEADER) -> BIT(RESTARTING_HOLDER) : 0))
/* Whether the `counted` reports cover the row if all holders but the `answered` ones are silent. */
#define COVERS_ROW(counted, answered) \
  (COUNT_BITS(counted) > \
   (HAS_RULE(COVER_SKIPPED) -> LEADER_VIEW.skip_limit : 0) + \
       (HAS_RULE(COVER_RESTARTED) && (answered) != GET_COPIES(LEADER_VIEW) && LEADER.is_reporter_restarted && \
        CONTAINS(counted, RESTARTING_HOLDER)))

inline announce_commit(announced_delta) {
  LEADER.commit_index++;
  assert(LEADER.commit_index < GET_FIRST_INDEX(LEADER.term + 1));
  LEADER.indexes[announced_delta] = LEADER.commit_index;
  INSERT(LEADER.pins, announced_delta)
}

inline announce_again(announced_deltas) {
  FOR_EACH_DELTA(d) {
    IF(CONTAINS(announced_deltas, d))
      announce_commit(d);
      LEADER.recovery_index = LEADER.commit_index
    END
  }
}

inline clear_reports(leader) {
  FOR_EACH_HOLDER(i) {
    FOR_EACH_DELTA(d) { leader.reports[i].prepare_epochs[d] = 0 }
    leader.reports[i].committed = 0
  }
  leader.reporters = 0
}

inline clear_recovery(leader) {
  clear_reports(leader);
  leader.roll_forward_delta = 0;
  leader.roll_forward_epoch = 0
}

inline open_row() {
  clear_recovery(LEADER);
  LEADER.row_state = OPEN
}

/* Clears is_satisfied if PREPARE p lacks the quorum of the view of view_epoch. */
inline check_quorum(p, view_epoch) {
  members = GET_ACTIVE(views[view_epoch]) | views[view_epoch].unreachable;
  FOR_EACH_HOLDER(i) {
    IF(CONTAINS(prepares[p].acknowledgers, i) &&
       REQUIRE(REJOIN_NOT_COUNTED, views[view_epoch].joined_epochs[i] <= prepares[p].epoch))
      ERASE(members, i)
    END
  }
  is_satisfied = is_satisfied && COUNT_BITS(members) <= views[view_epoch].skip_limit + !HAS_RULE(COMMIT_QUORUM)
}

inline commit_delta(p) {
  d_step {
    prepares[p].request_epoch != 0 && views[prepares[p].epoch].term == LEADER.term &&
        REQUIRE(COMMIT_EPOCH, prepares[p].request_epoch == LEADER.epoch) &&
        REQUIRE(COMMIT_UNSETTLED, prepares[p].epoch > LEADER.settled_epoch) &&
        LEADER.row_state == (prepares[p].is_roll_forward -> ROLLING_FORWARD : OPEN) ->
    is_satisfied = true;
    check_quorum(p, LEADER.epoch);
    IF(HAS_RULE(BOTH_QUORUMS) && IS_VIEW_IN_DOUBT)
      check_quorum(p, LEADER.epoch + 1)
    END;
    IF(is_satisfied)
      j = prepares[p].delta;
      has_single_history = CONTAINS(committed_version, j) || base_versions[j] == committed_version;
      assert(has_single_history);
      INSERT(committed_version, j);
      announce_commit(j);
      open_row();
      LEADER.has_committed = true;
      prepares[p].request_epoch = 0;
      prepares[p].acknowledgers = 0
    END
  }
}

inline advance_stable_index() {
  d_step {
    LEADER.row_state == OPEN || LEADER_VIEW.unreachable != 0 ->
    lowest_index = LEADER.commit_index;
    members = 0; /* The ignored members. */
    FOR_EACH_HOLDER(i) {
      IF(CONTAINS(GET_ACTIVE(LEADER_VIEW), i) && LEADER.durable_indexes[i] < lowest_index)
        if
        :: !HAS_RULE(STABLE_ON_ALL) && COUNT_BITS(members) < LEADER_VIEW.skip_limit -> INSERT(members, i)
        :: else -> lowest_index = LEADER.durable_indexes[i]
        fi
      END
    }
    IF(lowest_index >= GET_FIRST_INDEX(LEADER.term) && lowest_index >= LEADER.stable_index)
      FOR_EACH_DELTA(d) {
        IF(LEADER.indexes[d] <= lowest_index && REQUIRE(STABLE_REACHABLE, LEADER_VIEW.unreachable == 0))
          LEADER.indexes[d] = 0;
          ERASE(LEADER.pins, d)
        END
      }
#ifdef OLD_DISK
      IF(CONTAINS(GET_ACTIVE(LEADER_VIEW), RESTARTING_HOLDER)) RAISE_TO(LEADER.required_index, lowest_index) END;
#endif
      LEADER.stable_index = lowest_index
    END
  }
}

inline recover_row() {
  d_step {
    LEADER.row_state == CLOSED ->
    members = GET_CURRENT_REPORTERS;
    IF(COVERS_ROW(members, GET_REPORTERS))
      deltas = 0;  /* The reported deltas. */
      version = 0; /* The deltas that are reported as committed, or that a reported delta is built on. */
      FOR_EACH_HOLDER(i) {
        FOR_EACH_DELTA(d) {
          IF(CONTAINS(members, i) &&
             (CONTAINS(LEADER.reports[i].committed, d) || LEADER.reports[i].prepare_epochs[d] != 0))
            FOR_EACH_DELTA(e) {
              IF(!IS_BLIND(d) && GET_VERSION(e) == base_versions[d]) INSERT(version, e) END
            }
            INSERT(deltas, d);
            version = version | LEADER.reports[i].committed
          END
        }
      }
      announce_again(deltas & version);
      FOR_EACH_DELTA(d) {
        IF(CONTAINS(version, d)) version = version | base_versions[d] END
      }
      highest_epoch = 0;
      FOR_EACH_HOLDER(i) {
        FOR_EACH_DELTA(d) {
          is_satisfied = IS_BLIND(d) || base_versions[d] == version; /* No commit supersedes d. */
          FOR_EACH_DELTA(e) {
            IF(IS_BLIND(d) && CONTAINS(version, e) && !IS_NEWER(d, e)) is_satisfied = false END
          }
          IF(CONTAINS(members, i) && is_satisfied &&
             LEADER.reports[i].prepare_epochs[d] > (HAS_RULE(HIGHEST_EPOCH) -> highest_epoch : 0))
            highest_epoch = LEADER.reports[i].prepare_epochs[d];
            LEADER.roll_forward_delta = d
          END
        }
      }
      IF(!CAN_HAVE_SECOND_VIEW) clear_reports(LEADER) END;
      if
      :: HAS_RULE(ROLL_FORWARD) && highest_epoch != 0 -> LEADER.row_state = ROLLING_FORWARD
      :: else -> open_row()
      fi
    END
  }
}

/* Stores a copy of the current view under the next epoch. The caller then changes NEXT_VIEW. */
inline copy_view() {
  stored_epoch++;
  FOR_EACH_HOLDER(i) { NEXT_VIEW.joined_epochs[i] = views[stored_epoch - 1].joined_epochs[i] }
  NEXT_VIEW.term = views[stored_epoch - 1].term;
  NEXT_VIEW.in_sync = views[stored_epoch - 1].in_sync;
  NEXT_VIEW.catching_up = views[stored_epoch - 1].catching_up;
  NEXT_VIEW.unreachable = views[stored_epoch - 1].unreachable;
  NEXT_VIEW.skip_limit = views[stored_epoch - 1].skip_limit;
#ifdef SIMPLEX7
  NEXT_VIEW.evicted_others = views[stored_epoch - 1].evicted_others;
#endif
  NEXT_VIEW.primary = views[stored_epoch - 1].primary
}

inline adopt_view() {
  members = GET_ACTIVE(views[LEADER.epoch + 1]) & ~GET_ACTIVE(LEADER_VIEW);
  deltas = (LEADER_VIEW.unreachable != 0 && HAS_RULE(ANNOUNCE_ON_RETURN) -> LEADER.pins : 0);
  LEADER.epoch++;
  FOR_EACH_HOLDER(i) {
    IF(LEADER_VIEW.joined_epochs[i] == LEADER.epoch)
      INSERT(members, i);
      LEADER.commit_index++;
      LEADER.rejoin_index = LEADER.commit_index
    END
  }
  IF(members != 0) announce_again(deltas) END
}

inline finish_view() {
  do
  :: !CONTAINS(NEXT_VIEW.in_sync, NEXT_VIEW.primary) -> NEXT_VIEW.primary = (NEXT_VIEW.primary + 1) % HOLDER_COUNT
  :: else -> break
  od;
  stored_required_index = LEADER.required_index;
#ifndef VIEWS_IN_DOUBT
  adopt_view()
#endif
}

inline lower_skip_limit() {
  d_step {
    CAN_WRITE_VIEW(LOWER_W) && LEADER_VIEW.skip_limit > 0 && LEADER.row_state != CLOSED ->
    is_satisfied = true;
    FOR_EACH_HOLDER(i) {
      IF(LEADER.row_state == ROLLING_FORWARD && CONTAINS(GET_ACTIVE(LEADER_VIEW) | LEADER_VIEW.unreachable, i))
        is_satisfied = is_satisfied &&
                       REQUIRE(LOWER_AFTER_PREPARE, disks[i].prepare_epochs[LEADER.roll_forward_delta] >= LEADER.term)
      END;
      FOR_EACH_DELTA(d) {
        IF(CONTAINS(GET_ACTIVE(LEADER_VIEW) | LEADER_VIEW.unreachable, i))
          is_satisfied = is_satisfied && REQUIRE(LOWER_AFTER_FETCH, LEADER.durable_indexes[i] >= LEADER.indexes[d])
        END
      }
    }
    IF(is_satisfied)
      FOR_EACH_HOLDER(i) { /* The leader learns of those PREPAREs as it does of reports. */
        IF(LEADER.row_state == ROLLING_FORWARD && disks[i].prepare_epochs[LEADER.roll_forward_delta] != 0)
          LEADER.reports[i].prepare_epochs[LEADER.roll_forward_delta] = LEADER.term
        END
      }
      copy_view();
      NEXT_VIEW.skip_limit = 0;
      finish_view()
    END
  }
}

/* The reporters that have the delta have failed. The row opens in a later epoch than any roll-forward's. */
inline abandon_roll_forward() {
  d_step {
    LEADER.row_state == ROLLING_FORWARD && LEADER.epoch > LEADER.term && LEADER.epoch > LEADER.roll_forward_epoch ->
    members = 0;
    FOR_EACH_HOLDER(i) {
      IF(LEADER.reports[i].prepare_epochs[LEADER.roll_forward_delta] == 0 &&
         !CONTAINS(LEADER.reports[i].committed, LEADER.roll_forward_delta))
        INSERT(members, i)
      END
    }
    j = GET_CURRENT_REPORTERS & members;
    IF(REQUIRE(ABANDON_IF_COVERED, COVERS_ROW(j, GET_REPORTERS & members))) open_row() END
  }
}

inline start_leader(index) {
  leaders[index].term = stored_epoch;
  leaders[index].epoch = stored_epoch;
  leaders[index].settled_epoch = stored_epoch - 1;
  leaders[index].row_state = CLOSED;
  leaders[index].commit_index = GET_FIRST_INDEX(stored_epoch);
  leaders[index].rejoin_index = GET_FIRST_INDEX(stored_epoch);
  leaders[index].required_index = stored_required_index
}

inline stop_leader(stopped) {
  for (e : 0 .. MAX_PREPARES - 1) {
    IF(views[prepares[e].epoch].term == stopped.term) /* Merges states that no action can tell apart. */
      IF(prepares[e].is_in_flight) sessions[prepares[e].sender].can_write = false END;
      prepares[e].is_in_flight = false;
      prepares[e].request_epoch = 0;
      prepares[e].acknowledgers = 0
    END
  }
  clear_recovery(stopped);
  FOR_EACH_DELTA(d) { stopped.indexes[d] = 0 }
  FOR_EACH_HOLDER(i) { stopped.durable_indexes[i] = 0 }
  stopped.term = 0;
  stopped.epoch = 0;
  stopped.settled_epoch = 0;
  stopped.row_state = 0;
  stopped.pins = 0;
  stopped.commit_index = 0;
  stopped.stable_index = 0;
  stopped.recovery_index = 0;
  stopped.rejoin_index = 0;
  stopped.required_index = 0;
  stopped.is_reporter_restarted = false;
  stopped.is_catch_up_lost = false;
  stopped.has_committed = false
}

inline take_over() {
  d_step {
    l != CURRENT && IS_NEXT_CHANGE(TAKEOVER) ->
    takeover_count++;
    copy_view();
    NEXT_VIEW.term = stored_epoch;
#ifdef OLD_LEADER
    stop_leader(leaders[l]);
#else
    stop_leader(leaders[1 - l]);
#endif
    start_leader(l)
  }
}

/* check_properties executes the plan in every later state. */
inline plan_delayed_read() {
  d_step {
    l == CURRENT && LEADER.row_state == OPEN && delayed_plan.term == 0 && committed_version != 0 ->
    delayed_plan.term = LEADER.term;
    delayed_plan.read_index = LEADER.commit_index;
    delayed_plan.pins = LEADER.pins;
    delayed_plan.servers = LEADER_VIEW.in_sync;
    delayed_plan.minimum_version = committed_version
  }
}

#ifdef SIMPLEX7
/* Whether each codeword, given as a set of positions, keeps more than w + f of them without `position`. */
#define KEEPS_CODEWORD(codeword, position) \
  (COUNT_POSITIONS(codeword & GET_POSITIONS(LEADER_VIEW) & ~BIT(position)) > LEADER_VIEW.skip_limit + FAULT_LIMIT)
#define COUNT_POSITIONS(set) (COUNT_BITS(set) + CONTAINS(set, 5) + CONTAINS(set, 6))
#define KEEPS_DISTANCE(position) \
  REQUIRE(RESIDUAL_DISTANCE, \
          KEEPS_CODEWORD(15, position) && KEEPS_CODEWORD(90, position) && KEEPS_CODEWORD(85, position) && \
              KEEPS_CODEWORD(108, position) && KEEPS_CODEWORD(99, position) && KEEPS_CODEWORD(54, position) && \
              KEEPS_CODEWORD(57, position))

inline evict_other(position) {
  d_step {
    CAN_WRITE_VIEW(EVICT(0) + position) && KEEPS_DISTANCE(position) ->
    copy_view();
    INSERT(NEXT_VIEW.evicted_others, position);
    finish_view()
  }
}
#else
#define KEEPS_DISTANCE(position) true
#endif

proctype run_leader(byte l) {
  do
  FOR_ANY_PREPARE(commit_delta)
  :: advance_stable_index()
  :: d_step { LEADER.settled_epoch + 1 < LEADER.epoch -> LEADER.settled_epoch++ }
  :: take_over()
  :: recover_row()
  :: abandon_roll_forward()
#ifdef VIEWS_IN_DOUBT
  :: d_step { IS_VIEW_IN_DOUBT -> adopt_view() }
#endif
#ifdef BLIND_PUTS
  :: d_step { /* A commit of another row. */
       LEADER.term != 0 && LEADER.row_state == OPEN && other_commit_epoch < LEADER.epoch && LEADER.epoch <= BLIND_PUTS ->
       other_commit_epoch = LEADER.epoch;
       LEADER.commit_index++
     }
#endif
#ifdef DELAYED_READS
  :: plan_delayed_read()
#endif
  :: d_step { CAN_WRITE_VIEW(NO_CHANGE) -> copy_view(); finish_view() }
  :: d_step {
       CAN_WRITE_VIEW(MOVE_PRIMARY) ->
       copy_view();
       NEXT_VIEW.primary = (NEXT_VIEW.primary == 0);
       finish_view()
     }
  :: lower_skip_limit()
#ifdef SIMPLEX7
  :: evict_other(4)
  :: evict_other(5)
  :: evict_other(6)
#endif
  od
}

#define IS_EVICTABLE \
  (COUNT_BITS(GET_COPIES(LEADER_VIEW) & ~BIT(h)) + !HAS_RULE(EVICTION_LIMIT) > LEADER_VIEW.skip_limit + FAULT_LIMIT && \
   KEEPS_DISTANCE(h))
#define IS_OUT (!CONTAINS(GET_ACTIVE(LEADER_VIEW) | LEADER_VIEW.unreachable, h))
#define CAN_CHANGE_MEMBER(change) (CAN_WRITE_VIEW(change) && LEADER_VIEW.in_sync != BIT(h))

inline remove_member() {
  copy_view();
  ERASE(NEXT_VIEW.in_sync, h);
  ERASE(NEXT_VIEW.catching_up, h);
  ERASE(NEXT_VIEW.unreachable, h)
}

/* The views that change the state of member h. Failure detection is arbitrary, so it can be wrong. */
proctype run_membership(byte l; byte h) {
  do
  :: d_step {
       CAN_CHANGE_MEMBER(EVICT(0) + h) && !IS_OUT && IS_EVICTABLE ->
       remove_member();
       finish_view()
     }
  :: d_step {
       CAN_CHANGE_MEMBER(MARK_UNREACHABLE(0) + h) && CONTAINS(LEADER_VIEW.in_sync, h) && !IS_EVICTABLE ->
       remove_member();
       INSERT(NEXT_VIEW.unreachable, h);
       finish_view()
     }
  :: d_step {
       CAN_WRITE_VIEW(MARK_REACHABLE(0) + h) && CONTAINS(LEADER_VIEW.unreachable, h) ->
       remove_member();
       INSERT(NEXT_VIEW.in_sync, h);
       finish_view()
     }
  :: d_step {
       CAN_CHANGE_MEMBER(REJOIN(0) + h) &&
           (IS_OUT || (IS_IN_SESSION && !SESSION.is_joined && HAS_OLD_DISK(LEADER))) ->
       remove_member();
       INSERT(NEXT_VIEW.catching_up, h);
       NEXT_VIEW.joined_epochs[h] = stored_epoch;
       finish_view()
     }
  :: d_step {
       CAN_WRITE_VIEW(PROMOTE(0) + h) && IS_FOLLOWING && CONTAINS(LEADER_VIEW.catching_up, h) &&
           LEADER.row_state != CLOSED && DISK.caught_up_epoch == LEADER_VIEW.joined_epochs[h] &&
           REQUIRE(PROMOTE_WITH_COMMITS, LEADER.durable_indexes[h] >= LEADER.recovery_index) &&
           REQUIRE(PROMOTE_WITH_PENDING,
                   LEADER.row_state == OPEN || DISK.prepare_epochs[LEADER.roll_forward_delta] >= LEADER.term) ->
       remove_member();
       INSERT(NEXT_VIEW.in_sync, h);
       finish_view()
     }
  od
}
