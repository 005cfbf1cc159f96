/* A group goes back in time only by `cluster adopt-copy`, as long as the coordinators' record survives.
 *
 * Three servers each hold a replica of one row, whose value counts its writes. The operator copies all disks and
 * etcd at any instant, and later puts that copy back on any of them, repeatedly. A log that has lost its tail is such
 * a copy too. etcd gets no stable index, as if it had been down, so only log stamps can show an old store.
 *
 * Options:
 * - EPOCH_LIMIT: The highest epoch (4).
 * - WRITE_LIMIT: The highest value (2). */

#include "common.pml"

#define RECORD_COMMITS 1   /* The leader records the holders' log stamps before it acknowledges a write. */
#define RECORD_EPOCHS 2    /* It also records the stamp of a server that follows it. */
#define REFUSE_OLD_STORE 3 /* A server whose log stamp is below the view's requirement adopts no FENCE. */
#define CHECK_HISTORY 4    /* No standby takes over if the record has a later history id than etcd. */
#define RESET_RECORD 5     /* A later history id empties the record. */

#ifndef EPOCH_LIMIT
#define EPOCH_LIMIT 4
#endif
#ifndef WRITE_LIMIT
#define WRITE_LIMIT 2
#endif
#define FOR_EACH_SERVER for (server : 0 .. 2)
#define SERVER_SET(predicate) (predicate(0) | (predicate(1) << 1) | (predicate(2) << 2))
/* A log stamp is an epoch and the count of the PREPAREs since its view. */
#define STAMP(epoch) ((epoch) * (WRITE_LIMIT + 1))
#define EPOCH_OF(stamp) ((stamp) / (WRITE_LIMIT + 1))

typedef Storage {
  byte stamps[3]; /* This and `values` are the servers' disks. */
  byte values[3];
  byte epoch; /* The remaining fields are etcd's view. */
  byte history_id;
  byte required_stamps[3]
}
Storage current;
Storage copy;
bool has_copy;

/* The coordinators' record. */
byte recorded_history_id;
byte recorded_stamps[3];

byte last_history_id;
bool has_leader;
bool is_open;
byte fenced;
byte refusing;

/* Only the properties read these. */
byte acknowledged_value;
byte reached_epoch; /* Of the last open term of this history. */
byte old_stores;    /* They lack an acknowledged write that they had. */
bool is_adopted;    /* No copy has been put back since the last adoption. */

bool has_acknowledged_writes = true;
bool has_single_timeline = true;
bool is_old_store_intact = true;
bool is_adopted_copy_accepted = true;
hidden byte server;

inline assign_etcd(source, target) {
  target.epoch = source.epoch;
  target.history_id = source.history_id;
  FOR_EACH_SERVER { target.required_stamps[server] = source.required_stamps[server] }
  skip
}

inline end_term() { has_leader = false; is_open = false; fenced = 0; refusing = 0 }

#define HAS_LATER_DISK(server) (EPOCH_OF(current.stamps[server]) > current.epoch)
#define HAS_LATER_RECORD(server) (EPOCH_OF(recorded_stamps[server]) > current.epoch)
#define IS_OUTDATED(server) (current.values[server] < acknowledged_value)

active proctype coordinator() {
  do
  :: d_step {
      !has_leader && current.epoch < EPOCH_LIMIT && SERVER_SET(HAS_LATER_DISK) == 0 &&
          REQUIRE(CHECK_HISTORY, recorded_history_id <= current.history_id) &&
          (recorded_history_id != current.history_id || SERVER_SET(HAS_LATER_RECORD) == 0) ->
      FOR_EACH_SERVER {
        IF(HAS_RULE(RESET_RECORD) && recorded_history_id != current.history_id) recorded_stamps[server] = 0 END;
        RAISE_TO(recorded_stamps[server], current.required_stamps[server]);
        current.required_stamps[server] = recorded_stamps[server]
      }
      recorded_history_id = current.history_id;
      current.epoch++;
      has_leader = true
    }
  :: d_step { /* The row is covered once no holder is silent and one is current. */
      has_leader && !is_open && fenced != 0 && (fenced | refusing) == 7 ->
      has_acknowledged_writes = (fenced & SERVER_SET(IS_OUTDATED)) == 0;
      assert(has_acknowledged_writes);
      has_single_timeline = current.epoch > reached_epoch;
      assert(has_single_timeline);
      reached_epoch = current.epoch;
      FOR_EACH_SERVER {
        /* It moves its store aside, and rebuilds an empty one. */
        IF(CONTAINS(refusing, server))
          current.stamps[server] = STAMP(current.epoch);
          current.values[server] = acknowledged_value;
          ERASE(old_stores, server)
        END;
        IF(HAS_RULE(RECORD_EPOCHS)) RAISE_TO(recorded_stamps[server], current.stamps[server]) END
      }
      is_open = true
    }
  :: d_step {
      is_open && acknowledged_value < WRITE_LIMIT ->
      acknowledged_value++;
      FOR_EACH_SERVER {
        current.stamps[server]++;
        current.values[server] = acknowledged_value;
        IF(HAS_RULE(RECORD_COMMITS)) RAISE_TO(recorded_stamps[server], current.stamps[server]) END
      }
      skip
    }
  :: d_step { has_leader -> end_term() }
  od
}

#define SELF (_pid - 1)
active [3] proctype server_process() {
  do
  :: d_step {
      has_leader && !CONTAINS(fenced | refusing, SELF) ->
      if
      :: HAS_RULE(REFUSE_OLD_STORE) && current.stamps[SELF] < current.required_stamps[SELF] ->
        is_adopted_copy_accepted = !is_adopted;
        assert(is_adopted_copy_accepted);
        INSERT(refusing, SELF)
      :: else ->
        is_old_store_intact = !CONTAINS(old_stores, SELF);
        assert(is_old_store_intact);
        current.stamps[SELF] = STAMP(current.epoch);
        INSERT(fenced, SELF)
      fi
    }
  od
}

active proctype operator() {
  byte restored_nodes;
  do
  :: d_step {
      !has_copy && is_open ->
      FOR_EACH_SERVER { copy.stamps[server] = current.stamps[server]; copy.values[server] = current.values[server] }
      assign_etcd(current, copy);
      has_copy = true
    }
  :: atomic { /* After an adoption, Lineage handles the disks that are not put back; see histories.pml. */
      has_copy && !has_leader ->
      select(restored_nodes : 1 .. 15);
      d_step {
        IF(last_history_id != copy.history_id) restored_nodes = 15 END;
        FOR_EACH_SERVER {
          IF(CONTAINS(restored_nodes, server))
            current.stamps[server] = copy.stamps[server];
            current.values[server] = copy.values[server]
          END
        }
        IF(CONTAINS(restored_nodes, 3)) assign_etcd(copy, current) END;
        old_stores = SERVER_SET(IS_OUTDATED);
        is_adopted = false;
        restored_nodes = 0
      }
    }
  :: d_step { /* The command refuses disks of different times. */
      !has_leader && last_history_id < 2 && current.stamps[0] == current.stamps[1] &&
          current.stamps[1] == current.stamps[2] && current.values[0] == current.values[1] &&
          current.values[1] == current.values[2] ->
      last_history_id++;
      current.history_id = last_history_id;
      current.epoch = EPOCH_OF(current.stamps[0]);
      FOR_EACH_SERVER { current.required_stamps[server] = 0 }
      acknowledged_value = current.values[0];
      reached_epoch = 0;
      old_stores = 0;
      is_adopted = true
    }
  od
}
