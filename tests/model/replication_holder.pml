/* The actions of holder h, alone and in its session with leader l. */

#define DISK disks[h]
#define SESSION sessions[h]
#define OWN_VIEW views[SESSION.epoch]
#define LEADER leaders[l]
#define LEADER_VIEW views[LEADER.epoch]
#define IS_IN_SESSION (LEADER.term != 0 && SESSION.term == LEADER.term)
#define GET_MISSING(disk) (disk.committed & ~(disk.stored | disk.symbol))
#define IS_SENDING(p) (prepares[p].is_in_flight && prepares[p].sender == h)
#define HAS_DELTA_IN_FLIGHT (IS_SENDING(0) || IS_SENDING(1) || IS_SENDING(2) || IS_SENDING(3) || IS_SENDING(4))
#define HAS_OLD_DISK(leader) \
  (!REQUIRE(DISK_CHECK, leader.durable_indexes[RESTARTING_HOLDER] >= leader.required_index) || \
   leader.is_catch_up_lost)
#ifdef BLIND_PUTS
#define CAN_PUT_BLINDLY (SESSION.can_put_blindly && REQUIRE(BLIND_ON_STABLE_BASE, DISK.committed == 0))
#define IS_SETTLED(epoch) (epoch <= SESSION.settled_epoch)
#else
#define CAN_PUT_BLINDLY false
#define IS_SETTLED(epoch) false
#endif

inline discard_pending(pending_delta) {
  IF(DISK.prepare_epochs[pending_delta] != 0)
    DISK.prepare_epochs[pending_delta] = 0;
    ERASE(DISK.stored, pending_delta)
  END
}

inline mark_committed(committed_delta) {
  INSERT(DISK.committed, committed_delta);
  DISK.prepare_epochs[committed_delta] = 0;
  FOR_EACH_DELTA(e) {
    IF(SUPERSEDES(committed_delta, e)) discard_pending(e) END
  }
  for (e : 0 .. MAX_PREPARES - 1) {
    IF(IS_SENDING(e) && prepares[e].delta == committed_delta) prepares[e].is_in_flight = false END
  }
}

/* The leader learns the index at once, but may use it arbitrarily late. */
inline update_durable_index() {
  lowest_index = DISK.applied_index;
  FOR_EACH_DELTA(d) {
    IF(HAS_RULE(DURABLE_BYTES) && CONTAINS(GET_MISSING(DISK), d) && DISK.indexes[d] <= lowest_index)
      lowest_index = DISK.indexes[d] - 1
    END
  }
  RAISE_TO(DISK.durable_index, lowest_index);
  RAISE_TO(LEADER.durable_indexes[h], DISK.durable_index)
}

inline send_prepare(sent_delta) {
  prepares[prepare_count].delta = sent_delta;
  prepares[prepare_count].epoch = SESSION.epoch;
  prepares[prepare_count].request_epoch = SESSION.epoch;
  prepares[prepare_count].sender = h;
  prepares[prepare_count].sender_index = DISK.applied_index;
  prepares[prepare_count].is_in_flight = true;
  prepare_count++
}

inline start_write(is_blind) {
  d_step {
    delta_count < WRITES && prepare_count < MAX_PREPARES && SESSION.is_joined && OWN_VIEW.primary == h &&
        REQUIRE(PRIMARY_LOG, SESSION.can_write) && !HAS_DELTA_IN_FLIGHT &&
        (!is_blind || CAN_PUT_BLINDLY) ->
    read_version(h, 0, DISK.committed);
    IF(is_satisfied)
      base_versions[delta_count] = version;
#ifdef BLIND_PUTS
      IF(is_blind) INSERT(blind_deltas, delta_count) END;
      version_epochs[delta_count] = SESSION.epoch;
#endif
      send_prepare(delta_count);
      delta_count++
    END
  }
}

inline acknowledge_prepare(p) {
  IF(prepares[p].is_in_flight && prepares[p].request_epoch != 0) INSERT(prepares[p].acknowledgers, h) END
}

inline sync_log() {
  d_step {
    SESSION.unsynced_prepares != 0 || SESSION.unsynced_deltas != 0 ->
    for (e : 0 .. MAX_PREPARES - 1) {
      IF(CONTAINS(SESSION.unsynced_prepares, e)) acknowledge_prepare(e) END
    }
    SESSION.unsynced_prepares = 0;
    SESSION.unsynced_deltas = 0
  }
}

/* A PREPARE can arrive at any later time, and repeatedly. */
inline receive_prepare(p) {
  d_step {
    p < prepare_count && REQUIRE(PREPARE_SESSION, SESSION.term != 0) &&
        REQUIRE(PREPARE_CHECKED, SESSION.term == 0 || SESSION.is_joined) &&
        REQUIRE(PREPARE_TERM, views[prepares[p].epoch].term >= SESSION.term) &&
        REQUIRE(PREPARE_INDEX, prepares[p].sender_index >= DISK.folded_index) &&
        REQUIRE(PREPARE_UNSETTLED, !IS_SETTLED(prepares[p].epoch)) &&
        REQUIRE(REJOIN_DISCARDS, prepares[p].epoch >= OWN_VIEW.joined_epochs[h]) &&
        CONTAINS(GET_ACTIVE(views[prepares[p].epoch]), h) ->
    j = prepares[p].delta;
    is_satisfied = true; /* No other delta on the same version is known to be committed. */
    FOR_EACH_DELTA(d) {
      if
      :: !IS_BLIND(j) && CONTAINS(DISK.stored, d) && GET_VERSION(d) == base_versions[j] -> mark_committed(d)
      :: d != j && CONTAINS(DISK.committed, d) && SUPERSEDES(d, j) -> is_satisfied = false
      :: else -> IF(!HAS_RULE(KEEP_PENDING) && d != j) discard_pending(d) END
      fi
    }
    IF(is_satisfied)
      IF(CONTAINS(FULL_LOGS, h) && REQUIRE(REPORT_SYNCED, !CONTAINS(DISK.stored, j)))
        INSERT(SESSION.unsynced_deltas, j)
      END;
      INSERT(DISK.stored, j);
      IF(!CONTAINS(DISK.committed, j)) RAISE_TO(DISK.prepare_epochs[j], prepares[p].epoch) END
    END;
    if
    :: CONTAINS(FULL_LOGS, h) -> INSERT(SESSION.unsynced_prepares, p)
    :: else -> acknowledge_prepare(p)
    fi
  }
}

inline receive_commit_reply(p) {
  d_step { IS_SENDING(p) && prepares[p].request_epoch == 0 && CONTAINS(DISK.stored, prepares[p].delta) ->
    mark_committed(prepares[p].delta);
    skip
  }
}

inline copy_disk(source, destination) {
  disks[destination].symbol = disks[source].symbol;
  disks[destination].stored = disks[source].stored;
  disks[destination].committed = disks[source].committed;
  FOR_EACH_DELTA(d) {
    disks[destination].prepare_epochs[d] = disks[source].prepare_epochs[d];
    disks[destination].indexes[d] = disks[source].indexes[d]
  }
  disks[destination].applied_index = disks[source].applied_index;
  disks[destination].durable_index = disks[source].durable_index;
  disks[destination].folded_index = disks[source].folded_index;
  disks[destination].required_index = disks[source].required_index;
  disks[destination].caught_up_epoch = disks[source].caught_up_epoch
}

/* The backup is empty, an old copy or the current disk, depending on when it was made. */
inline restart_from_backup() {
  restart_epoch = stored_epoch;
#ifdef UNMOUNTED_DISK
  unmounted_deltas = DISK.symbol | DISK.stored;
#endif
  copy_disk(BACKUP, h);
  copy_disk(EMPTY_DISK, BACKUP);
  for (e : 0 .. MAX_PREPARES - 1) {
    IF(IS_SENDING(e)) prepares[e].is_in_flight = false END
  }
  SESSION.term = 0;
  SESSION.epoch = 0;
  SESSION.unsynced_prepares = 0;
  SESSION.unsynced_deltas = 0;
#ifdef BLIND_PUTS
  SESSION.settled_epoch = 0;
#endif
  SESSION.is_restarted = true;
  SESSION.is_joined = false;
  SESSION.can_write = false
}

proctype run_holder(byte h) {
  do
  :: start_write(false)
#ifdef BLIND_PUTS
  :: start_write(true)
#endif
  :: sync_log()
  FOR_ANY_PREPARE(receive_prepare)
  FOR_ANY_PREPARE(receive_commit_reply)
#ifdef OLD_DISK
  :: d_step { h == RESTARTING_HOLDER && restart_epoch == 0 -> copy_disk(h, BACKUP) }
  :: d_step { h == RESTARTING_HOLDER && restart_epoch == 0 -> restart_from_backup() }
#endif
  od
}

inline receive_view() {
  IF(SESSION.epoch != LEADER.epoch)
    is_satisfied = OWN_VIEW.term == LEADER.term && LEADER_VIEW.primary == h;
    for (e : SESSION.epoch .. LEADER.epoch) {
      is_satisfied = is_satisfied && REQUIRE(CONTINUOUS_PRIMARY, views[e].primary == h)
    }
    for (e : 0 .. MAX_PREPARES - 1) {
      IF(IS_SENDING(e))
        prepares[e].is_in_flight = is_satisfied;
        IF(is_satisfied && prepares[e].request_epoch != 0) prepares[e].request_epoch = LEADER.epoch END
      END
    }
    FOR_EACH_DELTA(d) {
      IF(HAS_RULE(REJOIN_DISCARDS) && DISK.prepare_epochs[d] < LEADER_VIEW.joined_epochs[h]) discard_pending(d) END
    }
#ifdef BLIND_PUTS
    SESSION.settled_index = 0;
    SESSION.can_put_blindly = false;
#endif
    SESSION.epoch = LEADER.epoch;
    SESSION.can_write = false
  END
}

/* After the row is covered, only abandon_roll_forward uses reports, and it needs a second view. */
#define CAN_HAVE_SECOND_VIEW (LEADER.term < MAX_EPOCH && view_changes[LEADER.term - 1] != TAKEOVER)
#define NEEDS_REPORTS \
  (LEADER.row_state == CLOSED || (LEADER.row_state == ROLLING_FORWARD && CAN_HAVE_SECOND_VIEW))

inline answer_fence() {
  d_step {
    LEADER.term > SESSION.term &&
        REQUIRE(FENCE_AFTER_VIEW, h != RESTARTING_HOLDER || LEADER.epoch > restart_epoch) ->
    IF(SESSION.term == 0) SESSION.first_epoch = LEADER.epoch END;
    receive_view();
    SESSION.term = LEADER.term;
    IF(HAS_RULE(REFUSE_UNSYNCED)) SESSION.unsynced_prepares = 0 END;
    SESSION.is_joined = !SESSION.is_restarted;
    IF(HAS_RULE(RESET_DURABLE_INDEX)) LEADER.durable_indexes[h] = 0 END;
    RAISE_TO(LEADER.durable_indexes[h], DISK.durable_index);
    RAISE_TO(LEADER.required_index, DISK.required_index);
    IF(h == RESTARTING_HOLDER)
      LEADER.is_reporter_restarted = SESSION.is_restarted;
      LEADER.is_catch_up_lost = CONTAINS(GET_COPIES(LEADER_VIEW), h) &&
                                !REQUIRE(CATCH_UP_CHECK, DISK.caught_up_epoch == LEADER_VIEW.joined_epochs[h])
    END;
    IF(CONTAINS(GET_COPIES(LEADER_VIEW), h) && NEEDS_REPORTS)
      INSERT(LEADER.reporters, h);
      FOR_EACH_DELTA(d) {
        LEADER.reports[h].prepare_epochs[d] = (CONTAINS(SESSION.unsynced_deltas, d) -> 0 : DISK.prepare_epochs[d])
      }
      LEADER.reports[h].committed = DISK.committed
    END;
    FOR_EACH_DELTA(d) {
      IF(!HAS_RULE(IGNORE_LATE_REPORT) && LEADER.row_state == OPEN && DISK.prepare_epochs[d] != 0)
        LEADER.row_state = ROLLING_FORWARD;
        LEADER.roll_forward_delta = d
      END
    }
    skip
  }
}

inline join_after_restart() {
  d_step {
    IS_IN_SESSION && !SESSION.is_joined && REQUIRE(JOIN_IF_COVERED, LEADER.row_state != CLOSED) &&
        (!HAS_OLD_DISK(LEADER) ||
         (CONTAINS(LEADER_VIEW.catching_up, h) && LEADER_VIEW.joined_epochs[h] > restart_epoch)) ->
    receive_view();
    LEADER.is_catch_up_lost = false;
    SESSION.is_joined = true
  }
}

/* Folds as early as the protocol allows: when the delta becomes stable. */
inline fold_stable_deltas() {
  FOR_EACH_DELTA(d) {
    IF(DISK.indexes[d] != 0 && DISK.indexes[d] <= LEADER.stable_index &&
       REQUIRE(STABLE_REACHABLE, OWN_VIEW.unreachable == 0) &&
       (CONTAINS(DISK.symbol, d) || (CONTAINS(DISK.stored, d) && DISK.symbol == base_versions[d])))
      INSERT(DISK.symbol, d);
      INSERT(folded_deltas, d);
      ERASE(DISK.stored, d);
      ERASE(DISK.committed, d);
      RAISE_TO(DISK.folded_index, DISK.indexes[d]);
      DISK.indexes[d] = 0
    END
  }
}

#define IS_FOLLOWING (IS_IN_SESSION && SESSION.is_joined && CONTAINS(GET_ACTIVE(LEADER_VIEW), h))

/* The heartbeat carries the commit log except for its last omitted_count entries. */
inline receive_heartbeat(omitted_count) {
  d_step {
    IS_FOLLOWING && LEADER.commit_index - omitted_count >= DISK.applied_index &&
        LEADER.commit_index - omitted_count >= GET_FIRST_INDEX(LEADER.term) ->
    receive_view();
    FOR_EACH_DELTA(d) {
      IF(LEADER.indexes[d] > DISK.applied_index && LEADER.indexes[d] > LEADER.stable_index &&
         LEADER.indexes[d] <= LEADER.commit_index - omitted_count)
        mark_committed(d);
        DISK.indexes[d] = LEADER.indexes[d]
      END
    }
    IF(REQUIRE(JOIN_WITH_WHOLE_LOG, omitted_count == 0 || !SESSION.is_restarted))
      DISK.applied_index = LEADER.commit_index - omitted_count
    END;
    update_durable_index();
#ifdef OLD_DISK
    RAISE_TO(DISK.required_index, LEADER.required_index);
#endif
    IF(LEADER.row_state == OPEN && REQUIRE(COMPLETE_LOG, omitted_count == 0))
      fold_stable_deltas();
      FOR_EACH_DELTA(d) {
        IF(DISK.prepare_epochs[d] <= LEADER.settled_epoch) discard_pending(d) END
      }
      IF(SESSION.first_epoch <= LEADER.settled_epoch + 1)
        SESSION.is_restarted = false;
        SESSION.first_epoch = 0
      END;
#ifdef BLIND_PUTS
      SESSION.settled_epoch = LEADER.settled_epoch;
      IF(OWN_VIEW.primary == h && OWN_VIEW.unreachable == 0 &&
         REQUIRE(BLIND_AFTER_SETTLE, LEADER.settled_epoch + 1 == LEADER.epoch))
        IF(SESSION.settled_index == 0) SESSION.settled_index = LEADER.commit_index END;
        SESSION.can_put_blindly = REQUIRE(BLIND_AFTER_STABLE, LEADER.stable_index > SESSION.settled_index)
      END;
#endif
      SESSION.can_write = OWN_VIEW.primary == h
    END
  }
}

inline fetch_delta(source) {
  d_step {
    IS_FOLLOWING && (GET_MISSING(DISK) & disks[source].stored) != 0 ->
    deltas = GET_MISSING(DISK) & disks[source].stored;
    DISK.stored = DISK.stored | (deltas & ~(deltas - 1));
    update_durable_index()
  }
}

#define CAN_READ_FROM(source) \
  (IS_FOLLOWING && source != h && CONTAINS(LEADER_VIEW.in_sync, source) && SERVES_READS(source, LEADER.term))

inline decode_symbol(source) {
  d_step {
    CAN_READ_FROM(source) && GET_MISSING(DISK) != 0 && LEADER.row_state == OPEN ->
    read_version(source, LEADER.commit_index, LEADER.pins);
    IF(is_satisfied) DISK.symbol = version END;
    update_durable_index()
  }
}

/* Rebuilds the version at a stable index that follows the rejoin. */
inline catch_up(source) {
  d_step {
    CAN_READ_FROM(source) && SESSION.epoch == LEADER.epoch && CONTAINS(OWN_VIEW.catching_up, h) &&
        DISK.caught_up_epoch != OWN_VIEW.joined_epochs[h] && LEADER.stable_index >= LEADER.rejoin_index ->
    read_version(source, LEADER.stable_index, 0);
    IF(is_satisfied)
      DISK.symbol = DISK.symbol | version;
      DISK.caught_up_epoch = OWN_VIEW.joined_epochs[h]
    END
  }
}

inline start_roll_forward() {
  d_step {
    IS_FOLLOWING && LEADER.row_state == ROLLING_FORWARD && LEADER.roll_forward_epoch != LEADER.epoch &&
        CONTAINS(DISK.stored, LEADER.roll_forward_delta) && prepare_count < MAX_PREPARES ->
    receive_view();
    LEADER.roll_forward_epoch = LEADER.epoch;
    prepares[prepare_count].is_roll_forward = true;
    send_prepare(LEADER.roll_forward_delta)
  }
}

proctype run_session(byte l; byte h) {
  do
  :: answer_fence()
  :: join_after_restart()
  :: receive_heartbeat(0)
#ifdef PARTIAL_HEARTBEATS
  :: receive_heartbeat(1)
  :: receive_heartbeat(2)
#endif
  :: start_roll_forward()
  FOR_ANY_HOLDER(fetch_delta)
#ifdef DECODES
  FOR_ANY_HOLDER(decode_symbol)
#endif
  FOR_ANY_HOLDER(catch_up)
  od
}
