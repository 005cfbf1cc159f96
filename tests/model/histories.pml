/* After a cold copy is put back on only some nodes, no leader mixes the two histories.
 *
 * There are three servers and etcd. A view's `ancestors` are the views that it really descends from, which only
 * the properties read. The nodes see its epoch and its branches, here as one branch id per epoch. A leader ends
 * with each full stop, and sends its FENCEs one at a time. Each epoch may have changed the tables.
 *
 * Options:
 * - VIEW_LIMIT: The views that leaders store (3).
 * - DISCARDED_IDS: A leader may discard the ids of the oldest branches. */

#include "common.pml"

#define BEGIN_BRANCH 1      /* A leader begins a branch if no server has heard a leader since its start. */
#define REFUSE_FENCE 2      /* A server refuses a FENCE whose view has diverged from its own. */
#define IGNORE_DIVERGED 3   /* A leader ignores the epoch of a diverged server. */
#define UNKNOWN_DIVERGES 4  /* A view whose branch id has been discarded counts as diverged. */
#define REFUSE_OLD_STORE 5  /* A server adopts no view that requires a later epoch of its store. */

#ifndef VIEW_LIMIT
#define VIEW_LIMIT 3
#endif
#define DISCARDED 255

typedef View {
  byte id;
  byte ancestors = 1; /* Includes the view itself. */
  byte epoch;
  byte branch_ids[VIEW_LIMIT + 1];
  byte required_epochs[3] /* Only in etcd. */
}

/* The servers' views, then etcd's, and then their copies in the same order. */
#define ETCD 3
#define COPY(node) (node + 4)
View views[8];
byte view_count;
byte informed_servers; /* They have heard a leader since their start. */
bool has_leader;
bool has_copy;
bool was_restored;
byte protected_servers; /* They were restored, although etcd requires later epochs of them. */
hidden byte entry;
hidden byte node;

bool has_single_history = true;
bool is_deposed_by_successor = true;
bool is_copy_intact = true;

#define SERVER_SET(predicate) (predicate(0) | (predicate(1) << 1) | (predicate(2) << 2))
#define LOWER_EPOCH(server) (views[server].epoch < views[ETCD].epoch -> views[server].epoch : views[ETCD].epoch)
#define BRANCH_ID(holder, server) views[holder].branch_ids[LOWER_EPOCH(server)]
#define HAS_DIVERGED(server) \
  (BRANCH_ID(server, server) == DISCARDED || BRANCH_ID(ETCD, server) == DISCARDED -> HAS_RULE(UNKNOWN_DIVERGES) \
   : BRANCH_ID(server, server) != BRANCH_ID(ETCD, server))
#define IS_NEWER(server) (views[server].epoch > views[ETCD].epoch)
#define IS_OLD(server) (views[server].epoch < views[ETCD].required_epochs[server])

inline copy_view(source, target) {
  views[target].id = views[source].id;
  views[target].ancestors = views[source].ancestors;
  views[target].epoch = views[source].epoch;
  for (entry : 0 .. VIEW_LIMIT) { views[target].branch_ids[entry] = views[source].branch_ids[entry] }
  IF(target % 4 == ETCD)
    for (entry : 0 .. 2) { views[target].required_epochs[entry] = views[source].required_epochs[entry] }
  END;
  skip
}

inline store_view(begins_branch) {
  view_count++;
  views[ETCD].id = view_count;
  INSERT(views[ETCD].ancestors, view_count);
  views[ETCD].epoch++;
  views[ETCD].branch_ids[views[ETCD].epoch] =
    (begins_branch -> view_count : views[ETCD].branch_ids[views[ETCD].epoch - 1])
}

/* `answering` are the servers whose replies the standby has. */
#define RELATED(answering) ((answering) & ~SERVER_SET(HAS_DIVERGED))
inline claim_view(answering) {
  d_step {
    !has_leader && view_count < VIEW_LIMIT ->
    related = RELATED(answering);
    IF(COUNT_BITS(related) >= 2 && (related & SERVER_SET(IS_NEWER)) == 0)
      store_view(HAS_RULE(BEGIN_BRANCH) && (related & informed_servers) == 0);
      has_leader = true
    END;
    related = 0
  }
}

active proctype coordinator() {
  byte related;
  do
  :: claim_view(3)
  :: claim_view(5)
  :: claim_view(6)
  :: claim_view(7)
  :: d_step { has_leader && view_count < VIEW_LIMIT -> store_view(false) }
  :: d_step { has_leader -> has_leader = false }
#ifdef DISCARDED_IDS
  :: d_step {
      /* Discards the oldest id that is left, unless it is the current one. */
      has_leader ->
      node = DISCARDED;
      for (entry : 1 .. views[ETCD].epoch) {
        IF(node == DISCARDED) node = views[ETCD].branch_ids[entry] END;
        IF(views[ETCD].branch_ids[entry] == node && node != views[ETCD].branch_ids[views[ETCD].epoch])
          views[ETCD].branch_ids[entry] = DISCARDED
        END
      }
      skip
    }
#endif
  od
}

#define SELF (_pid - 1)
active [3] proctype server() {
  do
  :: d_step {
      has_leader && views[SELF].epoch < views[ETCD].epoch && REQUIRE(REFUSE_FENCE, !HAS_DIVERGED(SELF)) &&
          REQUIRE(REFUSE_OLD_STORE, !IS_OLD(SELF)) ->
      has_single_history = CONTAINS(views[ETCD].ancestors, views[SELF].id);
      assert(has_single_history);
      is_copy_intact = !CONTAINS(protected_servers, SELF);
      assert(is_copy_intact);
      INSERT(informed_servers, SELF);
      copy_view(ETCD, SELF)
    }
  :: d_step {
      has_leader && views[SELF].id == views[ETCD].id -> views[ETCD].required_epochs[SELF] = views[SELF].epoch
    }
  :: d_step {
      has_leader && IS_NEWER(SELF) && REQUIRE(IGNORE_DIVERGED, !HAS_DIVERGED(SELF)) ->
      is_deposed_by_successor = CONTAINS(views[SELF].ancestors, views[ETCD].id);
      assert(is_deposed_by_successor);
      has_leader = false
    }
  od
}

active proctype operator() {
  byte restored_nodes;
  do
  :: d_step { has_leader = false; informed_servers = 0 }
  :: d_step {
      !has_leader && informed_servers == 0 && !has_copy ->
      for (node : 0 .. ETCD) { copy_view(node, COPY(node)) }
      has_copy = true
    }
  :: atomic {
      !has_leader && informed_servers == 0 && has_copy && !was_restored ->
      select(restored_nodes : 1 .. 15);
      d_step {
        was_restored = true;
        for (node : 0 .. ETCD) { IF(CONTAINS(restored_nodes, node)) copy_view(COPY(node), node) END }
        protected_servers = restored_nodes & SERVER_SET(IS_OLD);
        restored_nodes = 0
      }
    }
  od
}
