/* A standby tells a cold copy that etcd has missed from disks that were mounted late, in a group with spares.
 *
 * Five servers fill three positions, each with a whole replica. The operator copies all disks at any time. Later
 * views evict members, rebuild them and give positions to spares. The operator then puts the copy back on any
 * servers but not on etcd, and a standby decides on the replies of any servers. A disk that is mounted late is a
 * copy whose server has been rebuilt since. Each view reaches all members that are not out at once.
 *
 * Options:
 * - EPOCH_LIMIT: The epoch of the last view (7). */

#include "common.pml"

#define IGNORE_VIEWLESS 1       /* The disks are checked even if a spare or an evicted member has heard a leader. */
#define IGNORE_EMPTIED 2        /* An emptied disk does not count beside one that may be a cold copy. */
#define COUNT_FORMER_MEMBERS 3  /* Neither does it beside a server that has data but no position. */
#define KEEP_FORMER_MEMBERS 4   /* One current replica then does not suffice either. */
#define AWAIT_ALL_SERVERS 5     /* Without a current disk, emptied ones count only if all servers answer. */
#define AWAIT_BESIDE_OLD 6      /* That also holds beside an old disk whose server has been rebuilt. */
#define REQUIRE_REBUILD 7       /* An old disk may be a cold copy unless its server has been rebuilt without it. */
#define REQUIRE_SAME_TABLES 8   /* It also may if the tables have changed since. */
#define RECORD_LATE_REBUILD 9   /* A view also records the rebuild of a server that had been evicted. */
#define AWAIT_BESIDE_CURRENT 10 /* A majority of emptied disks awaits all servers even beside a current one. */
#define OUTWEIGH_RUNNING 11     /* More than f = 1 old disks are checked even if a member has kept running. */

#ifndef EPOCH_LIMIT
#define EPOCH_LIMIT 7
#endif
#define ALL_SERVERS 31
#define FOR_EACH_SERVER for (server : 0 .. 4)
#define SERVER_SET(predicate) \
  (predicate(0) | (predicate(1) << 1) | (predicate(2) << 2) | (predicate(3) << 3) | (predicate(4) << 4))

/* etcd. The arrays are by server. */
byte epoch = 1;
byte members = 7;
byte evicted; /* At most one member. */
byte required_epochs[5] = {1, 1, 1, 0, 0};
byte rebuilt_epochs[5];
byte table_epoch; /* Of the last change of the tables. */

/* A disk is the epoch of its last view, or 0 if it is empty. */
byte disks[5] = {1, 1, 1, 0, 0};
byte copies[5];
bool has_copy;

/* Only the properties read these. */
byte rebuilt_servers; /* Members that have been rebuilt from an empty disk since the copy. */
bool has_table_change;

hidden byte server, restored, answering, informed, reverted, with_data, old, emptied, other, current, former;
hidden byte may_be_cold_copy, is_accepted, is_accepted_if_running, is_late_mount;
hidden byte is_copy_intact, is_late_mount_accepted;

inline store_view() {
  epoch++;
  FOR_EACH_SERVER {
    IF(CONTAINS(members & ~evicted, server)) disks[server] = epoch; required_epochs[server] = epoch END
  }
  skip
}

#define SELF _pid
#define CAN_STORE_VIEW (epoch < EPOCH_LIMIT)
active [5] proctype member() {
  do
  :: d_step { CAN_STORE_VIEW && evicted == 0 && CONTAINS(members, SELF) -> evicted = BIT(SELF); store_view() }
  :: d_step { /* It restarts with an empty disk before its eviction. */
      CAN_STORE_VIEW && evicted == 0 && CONTAINS(members, SELF) ->
      store_view();
      rebuilt_epochs[SELF] = epoch;
      IF(has_copy) INSERT(rebuilt_servers, SELF) END;
      skip
    }
  :: d_step { CAN_STORE_VIEW && evicted == BIT(SELF) -> evicted = 0; store_view() }
  :: d_step { /* It rejoins with an empty disk. */
      CAN_STORE_VIEW && evicted == BIT(SELF) ->
      evicted = 0;
      store_view();
      IF(HAS_RULE(RECORD_LATE_REBUILD)) rebuilt_epochs[SELF] = epoch END;
      IF(has_copy) INSERT(rebuilt_servers, SELF) END;
      skip
    }
  :: d_step { /* As a spare, it takes the evicted member's position. */
      CAN_STORE_VIEW && evicted != 0 && !CONTAINS(members, SELF) ->
      members = members & ~evicted | BIT(SELF);
      FOR_EACH_SERVER { IF(CONTAINS(evicted, server)) required_epochs[server] = 0; rebuilt_epochs[server] = 0 END }
      rebuilt_servers = rebuilt_servers & members;
      evicted = 0;
      store_view()
    }
  od
}

#define DISK(server) (CONTAINS(restored, server) -> copies[server] : disks[server])
#define HAS_DATA(server) (DISK(server) != 0)
#define IS_REVERTED(server) (DISK(server) < disks[server])
#define LACKS_COMMITS(server) (DISK(server) < required_epochs[server])
#define MAY_BE_COLD_COPY(server) \
  (HAS_RULE(REQUIRE_REBUILD) && DISK(server) >= rebuilt_epochs[server] || \
   HAS_RULE(REQUIRE_SAME_TABLES) && DISK(server) < table_epoch)
#define MAY_HIDE_COPY \
  (HAS_RULE(AWAIT_ALL_SERVERS) && (HAS_RULE(AWAIT_BESIDE_OLD) || old == 0) && \
   (emptied != 0 && current == 0 || HAS_RULE(AWAIT_BESIDE_CURRENT) && COUNT_BITS(emptied) >= 2))

/* Sets `is_accepted` to whether the standby takes over, as Standby::check_disks_current decides it, and
 * `is_accepted_if_running` to the same if a member has not been restarted. */
inline check_disks() {
  other = answering & members & ~SERVER_SET(LACKS_COMMITS);
  old = answering & members & ~other & with_data;
  emptied = answering & members & ~other & ~with_data;
  current = other & with_data;
  former = (emptied != 0 && HAS_RULE(COUNT_FORMER_MEMBERS) -> answering & ~members & with_data : 0);
  may_be_cold_copy = (old & SERVER_SET(MAY_BE_COLD_COPY)) != 0;
  IF(!HAS_RULE(IGNORE_EMPTIED) || !may_be_cold_copy && former == 0) other = other | emptied END;
  is_accepted = (COUNT_BITS(other) >= 2 ||
                 !may_be_cold_copy && REQUIRE(KEEP_FORMER_MEMBERS, former == 0) && current != 0) &&
                (may_be_cold_copy || former != 0 || !MAY_HIDE_COPY || answering == ALL_SERVERS);
  is_accepted_if_running = is_accepted || !HAS_RULE(OUTWEIGH_RUNNING) || !may_be_cold_copy || COUNT_BITS(old) < 2;
  /* The members that get views have restarted. The others may have kept running, unless they were restored. */
  informed = answering & ~restored & (evicted | ~members);
  IF(!HAS_RULE(IGNORE_VIEWLESS) && informed != 0) is_accepted = true END
}

/* No rule can protect a copy if the servers that answer show none of it, and are as after one lost disk. */
inline check_properties() {
  is_late_mount = (answering & reverted & with_data) != 0 && !has_table_change &&
                  IS_SUBSET(answering & reverted & with_data, rebuilt_servers) && (answering & members & ~reverted) != 0;
  is_copy_intact = !is_accepted || COUNT_BITS(reverted) < 2 || (restored & with_data) == 0 || is_late_mount ||
                   (answering & restored & with_data & (reverted | ~members)) == 0 && (answering & with_data) != 0 &&
                       COUNT_BITS(answering & reverted) < 2;
  is_copy_intact = is_copy_intact &&
                   (!is_accepted_if_running || is_late_mount || COUNT_BITS(answering & reverted & with_data) < 2 ||
                    (answering & members & ~restored) == 0);
  is_late_mount_accepted = is_accepted || !is_late_mount || (answering & reverted & ~with_data) != 0;
  assert(is_copy_intact);
  assert(is_late_mount_accepted)
}

active proctype operator() {
  do
  :: d_step { !has_copy -> FOR_EACH_SERVER { copies[server] = disks[server] } has_copy = true }
  :: d_step { CAN_STORE_VIEW -> store_view() }
  :: d_step {
      CAN_STORE_VIEW && has_copy && !has_table_change ->
      store_view();
      table_epoch = epoch;
      has_table_change = true
    }
  :: d_step {
      has_copy ->
      for (restored : 0 .. ALL_SERVERS) {
        reverted = members & SERVER_SET(IS_REVERTED);
        with_data = SERVER_SET(HAS_DATA);
        for (answering : 0 .. ALL_SERVERS) {
          IF(COUNT_BITS(answering & members) >= 2) check_disks(); check_properties() END
        }
      }
      skip
    }
  od
}
