/* Parameters, state and properties of replication.pml. */

#ifndef HOLDER_COUNT
#define HOLDER_COUNT 4
#endif
#define FAULT_LIMIT 1 /* f */
#define INITIAL_SKIP_LIMIT (HOLDER_COUNT - 3) /* w */

/* Bounds. A fault or event whose macro is not defined does not occur. */
#ifndef WRITES
#define WRITES 1
#endif
/* VIEWS lists, in order, the changes that the VIEW_COUNT views make. Each view can be written at any time. */
#ifndef VIEWS
#define VIEWS 0
#define VIEW_COUNT 0
#endif
#define ANY 1
#define TAKEOVER 2
#define NO_CHANGE 3 /* Begins the session of a restarted server. */
#define MOVE_PRIMARY 4
#define LOWER_W 5
#define EVICT(holder) 1##holder
#define MARK_UNREACHABLE(holder) 2##holder
#define MARK_REACHABLE(holder) 3##holder
#define REJOIN(holder) 4##holder
#define PROMOTE(holder) 5##holder
#ifndef FIRST_VIEW_CONDITION /* Restricts when the first of them is written, to make an instance smaller. */
#define FIRST_VIEW_CONDITION true
#endif
#define IS_FIRST_DELTA_ONLY_ON(holder) (delta_count == 1 && prepares[0].acknowledgers == BIT(holder))
/* The leader has committed a delta without holder 3, and has announced it to none. */
#define HAS_COMMIT_SKIPPED_LAST_HOLDER \
  (leaders[0].pins != 0 && disks[3].stored == 0 && disks[0].committed + disks[2].committed + disks[3].committed == 0)
#ifndef RESTARTING_HOLDER /* The holder that restarts if OLD_DISK is defined. Holder 0 is the first primary. */
#define RESTARTING_HOLDER (HOLDER_COUNT - 1)
#endif
#ifndef FULL_LOGS
#define FULL_LOGS 0
#endif
#define MAX_EPOCH (1 + VIEW_COUNT)
#define MAX_PREPARES 5

#define ALL_HOLDERS (BIT(HOLDER_COUNT) - 1)
#define FOR_EACH_DELTA(delta) for (delta : 0 .. WRITES - 1)
#define FOR_EACH_HOLDER(holder) for (holder : 0 .. HOLDER_COUNT - 1)
/* Options of a `do` statement, one for each argument of `action`. */
#define FOR_ANY_PREPARE(action) :: action(0) :: action(1) :: action(2) :: action(3) :: action(4)
#define FOR_ANY_HOLDER(action) :: action(0) :: action(1) :: action(2) :: action((HOLDER_COUNT - 1))

/* A version is represented by the set of the deltas that it contains. */
#define GET_VERSION(delta) (base_versions[delta] | BIT(delta))
#ifdef BLIND_PUTS
#define IS_BLIND(delta) CONTAINS(blind_deltas, delta)
/* Compares the numbers of two deltas' versions. */
#define IS_NEWER(left, right) \
  (version_epochs[left] > version_epochs[right] || (version_epochs[left] == version_epochs[right] && left > right))
#else
#define IS_BLIND(delta) false
#define IS_NEWER(left, right) false
#endif
/* Whether the commit of `winner` shows that `loser` cannot commit. A blind delta counts as its own base. */
#define SUPERSEDES(winner, loser) \
  (IS_BLIND(loser) -> IS_NEWER(winner, loser) : base_versions[loser] == base_versions[winner])
/* The first commit of each term belongs to another row. */
#define GET_FIRST_INDEX(term) (16 * (term))

typedef View {
  byte term;
  byte in_sync;
  byte catching_up;
  byte unreachable;
  byte skip_limit;
#ifdef SIMPLEX7
  byte evicted_others; /* Among positions 4 to 6. */
#endif
  byte primary;
  byte joined_epochs[HOLDER_COUNT]
}
#define GET_ACTIVE(view) (view.in_sync | view.catching_up)
#define GET_COPIES(view) (view.in_sync | view.unreachable)

#ifdef SIMPLEX7
#define GET_POSITIONS(view) (GET_COPIES(view) | (112 & ~view.evicted_others))
/* Bit 0 of a generator column is the modelled row. The holders have 1, 3, 5 and 7, and the others 2, 4 and 6. */
#define GET_COLUMN(position) ((position) < 4 -> 2 * (position) + 1 : 2 * (position) - 6)
#endif

typedef Disk {
  byte symbol;    /* The folded version. */
  byte stored;    /* Retained deltas with bytes. */
  byte committed; /* Retained deltas that are known to be committed, with or without bytes. */
  byte prepare_epochs[WRITES]; /* Nonzero for pending deltas. */
  byte indexes[WRITES];
  byte applied_index;
  byte durable_index;
  byte folded_index;
  byte required_index; /* Of RESTARTING_HOLDER. */
  byte caught_up_epoch
}

typedef Session {
  byte term; /* 0 until the first FENCE after a restart. */
  byte epoch;
  byte first_epoch; /* Of the first session, while is_restarted. */
  byte unsynced_prepares; /* Their acknowledgements await a sync. */
  byte unsynced_deltas;   /* The holder has them only from those. */
#ifdef BLIND_PUTS
  byte settled_epoch;
  byte settled_index; /* The commit index when it learned that all earlier epochs are settled, or 0. */
  bool can_put_blindly;
#endif
  bool is_restarted;
  bool is_joined;
  bool can_write
}

typedef Prepare {
  byte delta;
  byte epoch;
  byte sender;
  byte sender_index;
  byte acknowledgers;
  byte request_epoch; /* Of the sender's latest commit request; 0 once the leader has accepted one. */
  bool is_in_flight;
  bool is_roll_forward
}

typedef Report {
  byte committed;
  byte prepare_epochs[WRITES]
}

mtype = { CLOSED, ROLLING_FORWARD, OPEN }

typedef Leader {
  byte term; /* 0 if the leader does not run. */
  byte epoch;
  byte settled_epoch;
  mtype row_state;
  byte roll_forward_delta;
  byte roll_forward_epoch; /* In which the leader last ordered the roll-forward. */
  byte pins;
  byte indexes[WRITES];
  byte commit_index;
  byte stable_index;
  byte recovery_index; /* Of the latest repeated announcement. */
  byte rejoin_index;   /* The first index of the latest epoch in which a member began to catch up. */
  byte required_index; /* Of RESTARTING_HOLDER. */
  byte durable_indexes[HOLDER_COUNT];
  byte reporters;
  Report reports[HOLDER_COUNT];
  bool is_reporter_restarted; /* These two describe the report of RESTARTING_HOLDER. */
  bool is_catch_up_lost;
  bool has_committed
}

typedef Plan {
  byte term;
  byte read_index;
  byte pins;
  byte servers;
  byte minimum_version
}

byte view_changes[MAX_EPOCH + 1] = {VIEWS, 0};
View views[MAX_EPOCH + 1];
byte stored_epoch;          /* Of the view in etcd. */
byte stored_required_index; /* In that view. */
Disk disks[HOLDER_COUNT + 2];
#define BACKUP HOLDER_COUNT /* The index in `disks` of the old copy. */
#define EMPTY_DISK (HOLDER_COUNT + 1)
Session sessions[HOLDER_COUNT];
Leader leaders[2];
#define CURRENT (takeover_count % 2) /* The index in `leaders` of the latest term. */
Prepare prepares[MAX_PREPARES];
Plan delayed_plan;
byte base_versions[WRITES];
#ifdef BLIND_PUTS
byte blind_deltas; /* Only the properties use their base_versions. */
byte version_epochs[WRITES];
byte other_commit_epoch; /* The last in which another row had a commit. */
#endif
byte delta_count;
byte prepare_count;
byte takeover_count;
byte restart_epoch;     /* stored_epoch at the restart, or 0. */
byte unmounted_deltas;  /* Those on the real disk at the restart. */
byte committed_version; /* All deltas that any leader has committed. */
byte folded_deltas;     /* All deltas that any holder has folded. */

/* Temporaries, which are not part of the state. */
hidden byte d, e, i, j, members, version, deltas, lowest_index, highest_epoch, is_satisfied;
hidden byte has_single_history, is_read_fresh, is_commit_durable, is_delta_retained, is_stripe_decodable, has_quorum;

#define SERVES_READS(holder, plan_term) \
  (sessions[holder].is_joined && (sessions[holder].term == plan_term || !HAS_RULE(PLAN_TERM)) && \
   CONTAINS(views[sessions[holder].epoch].in_sync, holder))

/* Sets `version` to the result of a read, and is_satisfied to false if the holder refuses the read. */
inline read_version(holder, at_index, read_pins) {
  version = disks[holder].symbol;
  FOR_EACH_DELTA(d) {
    IF(CONTAINS(read_pins, d) || (disks[holder].indexes[d] != 0 && disks[holder].indexes[d] <= at_index))
      version = version | GET_VERSION(d)
    END
  }
  is_satisfied = IS_SUBSET(version, disks[holder].symbol | disks[holder].stored)
}

inline check_plan(plan_term, plan_read_index, plan_pins, plan_servers, plan_minimum_version) {
  FOR_EACH_HOLDER(i) {
    IF(CONTAINS(plan_servers, i) && SERVES_READS(i, plan_term))
      read_version(i, plan_read_index, plan_pins);
      is_read_fresh =
          !is_satisfied || (IS_SUBSET(plan_minimum_version, version) && IS_SUBSET(version, committed_version));
      assert(is_read_fresh)
    END
  }
}

#ifdef SIMPLEX7
/* After the loss of any position j, the remaining columns span all 8 vectors. This does not use the distance. */
inline check_decodability() {
  for (j : 0 .. 6) {
    members = BIT(0); /* The span. */
    for (i : 0 .. 6) {
      for (e : 0 .. 7) {
        IF(i != j && CONTAINS(GET_POSITIONS(views[stored_epoch]), i) && CONTAINS(members, e))
          INSERT(members, e ^ GET_COLUMN(i))
        END
      }
    }
    is_stripe_decodable = members == 255;
    assert(is_stripe_decodable)
  }
}
#endif

/* The property has_single_history is asserted at each commit. */
inline check_properties() {
  /* By I5, which confirmation.pml checks, a predecessor plans no read once its successor has committed. */
  for (j : 0 .. 1) {
    IF(leaders[j].row_state == OPEN && (j == CURRENT || !leaders[CURRENT].has_committed))
      check_plan(leaders[j].term, leaders[j].commit_index, leaders[j].pins, views[leaders[j].epoch].in_sync,
                 committed_version)
    END
  }
  check_plan(delayed_plan.term, delayed_plan.read_index, delayed_plan.pins, delayed_plan.servers,
             delayed_plan.minimum_version);
#ifdef SIMPLEX7
  check_decodability();
#endif

  FOR_EACH_DELTA(d) {
    members = 0; /* The holders that have the bytes of d. The restarted holder is one of the f losses. */
    FOR_EACH_HOLDER(i) {
      IF(CONTAINS(disks[i].symbol | disks[i].stored, d) || (i == RESTARTING_HOLDER && restart_epoch != 0))
        INSERT(members, i)
      END
    }
#ifdef UNMOUNTED_DISK
    IF(restart_epoch != 0 && !sessions[RESTARTING_HOLDER].is_joined && !CONTAINS(unmounted_deltas, d))
      ERASE(members, RESTARTING_HOLDER)
    END;
#endif
    is_commit_durable =
        !CONTAINS(committed_version, d) || COUNT_BITS(members & GET_COPIES(views[stored_epoch])) > FAULT_LIMIT;
    assert(is_commit_durable);
#ifdef CHECKS_QUORUM
    has_quorum = !CONTAINS(committed_version, d) ||
                 COUNT_BITS(GET_COPIES(views[stored_epoch]) & ~members) <= views[stored_epoch].skip_limit;
    assert(has_quorum);
#endif
    is_delta_retained = !CONTAINS(folded_deltas, d) || IS_SUBSET(GET_COPIES(views[stored_epoch]), members);
    assert(is_delta_retained)
  }
}
