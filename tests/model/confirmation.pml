/* Invariant I5 of docs/protocol.md: no leader answers a lookup that arrived after a successor deposed it.
 *
 * Each d_step is one action. No action is ever forced, so every process can stall or be cut off at any point.
 * A lease never expires, so no clock matters.
 *
 * Options:
 * - TERMS, CHECKED_TERM: The number of leaders (2), and the one whose lookups are checked (1).
 * - RESTARTS: How many times a server restarts with an empty disk (0).
 * - VIEW_CHANGES: One view replaces two witnesses or one server. Its write stays in doubt for any time.
 * - LEASE_WAIT: The successor is of version 0.5.0, which waits for the lease if it cannot fence the witnesses.
 *   Time is then an order: the leader stops counting a heartbeat before the server's wait for it ends.
 * - FEW_WITNESSES: The first witnesses are those of a view of version 0.5.0, so a successor that finds them
 *   waits only for the lease. That wait may end at any time, since the checked leader's clock may stop. */

#include "common.pml"

#define FRESH_REPLIES 1          /* Only replies to a message sent after the request arrived confirm it. */
#define NEWEST_TERM 2            /* A server replies only within the session of its newest term. */
#define WITNESSES_NEED_LEASE 3   /* The witnesses suffice only while the leader has a lease. */
#define FENCE_POSITIONS 4        /* A successor fences a majority of all positions. */
#define FENCE_WITNESSES 5        /* It also fences a majority of the witnesses. */
#define WAIT_AFTER_RESTART 6     /* A restarted server assumes that it has just answered a heartbeat. */
#define FENCE_AFTER_VIEW 7       /* A FENCE needs a connection that was open before the view's write began. */
#define BOTH_QUORUMS 8           /* While a write is in doubt, the witnesses of both views confirm. */
#define CHANGE_AFTER_DEPOSING 9  /* A leader changes witnesses and servers only after deposing its predecessor. */
#define DROP_REPLACED_SERVER 10  /* A server's replies stop counting when the write that replaces it begins. */
#define IGNORE_FEW_WITNESSES 11  /* Witnesses that a successor need not fence confirm nothing. */

#define POSITION_COUNT 5
#define ALL_POSITIONS (BIT(POSITION_COUNT) - 1)
#define FIRST_WITNESSES 7  /* Positions 0 to 2. */
#define OTHER_WITNESSES 28 /* Positions 2 to 4. */
#define REPLACED_POSITION 4
#ifndef TERMS
#define TERMS 2
#endif
#ifndef CHECKED_TERM /* Only its leader has lookups and heartbeats. Those of others would only delay successors. */
#define CHECKED_TERM 1
#endif
#ifndef RESTARTS
#define RESTARTS 0
#endif

#ifdef FEW_WITNESSES
#define HAS_FEW_WITNESSES (LEADER.witnesses == FIRST_WITNESSES)
#else
#define HAS_FEW_WITNESSES false
#endif

#define IS_MAJORITY(subset, set) (2 * COUNT_BITS((subset) & (set)) > COUNT_BITS(set))
#define FOR_ANY_POSITION(action) :: action(0) :: action(1) :: action(2) :: action(3) :: action(4)

mtype = { STANDBY, FENCING, LEADING, IDLE, WRITE_SENT, WRITE_APPLIED }

typedef Leader {
  mtype phase = STANDBY;
  mtype write_state = IDLE;
  byte witnesses;
  byte next_witnesses;     /* Of the view in doubt; otherwise equal to `witnesses`. */
  byte replaced;           /* Positions to which the view in doubt assigns a spare. */
  byte connections;        /* Open since before the write of the current view. */
  byte next_connections;   /* Open since before the write in doubt. */
  byte fenced;
  byte waited;             /* Fenced positions whose last heartbeat of an earlier term is 400 ms old. */
  byte lease_replies;      /* Positions that answered a heartbeat sent within the last 360 ms. */
  byte recent_heartbeats;  /* Positions that answered one within the last 400 ms, by their own clocks. */
  byte confirmations;
  bool has_stale_request   /* A request has arrived after a successor began to lead. */
}

Leader leaders[TERMS + 1];
byte session_terms[POSITION_COUNT]; /* Of the servers in etcd's view. 0 after a restart with an empty disk. */
byte stored_term;
byte stored_witnesses;
byte restart_count;
bool has_changed_view;
hidden byte t, is_read_fresh;

#define LEADER leaders[term]
#define GET_COUNTED(replies) ((replies) & ~(HAS_RULE(DROP_REPLACED_SERVER) -> LEADER.replaced : 0))
/* A replaced server stays in the session of the leader that has not yet learned of the replacement. */
#define CAN_REPLY(position) \
  (CONTAINS(LEADER.fenced, position) && \
   (REQUIRE(NEWEST_TERM, session_terms[position] == term) || \
    (LEADER.write_state == WRITE_APPLIED && CONTAINS(LEADER.replaced, position))))

inline fence_server(position) {
  d_step {
    CONTAINS(LEADER.connections, position) && session_terms[position] < term ->
    session_terms[position] = term;
    INSERT(LEADER.fenced, position)
  }
}

inline answer_heartbeat(position) {
  d_step {
    term == CHECKED_TERM && CAN_REPLY(position) ->
    INSERT(LEADER.lease_replies, position);
    IF(session_terms[position] == term) INSERT(LEADER.recent_heartbeats, position) END
  }
}

/* Lets the leader count the reply for as long as its clock allows. */
inline expire_heartbeat(position) {
  d_step {
    CONTAINS(LEADER.recent_heartbeats, position) ->
    ERASE(LEADER.recent_heartbeats, position);
    ERASE(LEADER.lease_replies, position)
  }
}

inline finish_wait(position) {
  d_step {
    term > 1 && session_terms[position] == term ->
    INSERT(LEADER.waited, position);
    for (t : 1 .. term - 1) {
      IF(CONTAINS(leaders[t].recent_heartbeats, position)) ERASE(LEADER.waited, position) END
    }
    skip
  }
}

inline confirm_term(position) {
  d_step {
    term == CHECKED_TERM && CAN_REPLY(position) && REQUIRE(FRESH_REPLIES, LEADER.has_stale_request) ->
    INSERT(LEADER.confirmations, position)
  }
}

inline receive_request() {
  d_step {
    term == CHECKED_TERM && LEADER.phase == LEADING ->
    for (t : term + 1 .. TERMS) {
      IF(leaders[t].phase == LEADING) LEADER.has_stale_request = true END
    }
    skip
  }
}

inline answer_request() {
  d_step {
    IS_MAJORITY(GET_COUNTED(LEADER.confirmations), ALL_POSITIONS) ||
        (IS_MAJORITY(GET_COUNTED(LEADER.confirmations), LEADER.witnesses) &&
         REQUIRE(IGNORE_FEW_WITNESSES, !HAS_FEW_WITNESSES) &&
         REQUIRE(BOTH_QUORUMS, IS_MAJORITY(GET_COUNTED(LEADER.confirmations), LEADER.next_witnesses)) &&
         REQUIRE(WITNESSES_NEED_LEASE, IS_MAJORITY(GET_COUNTED(LEADER.lease_replies), ALL_POSITIONS))) ->
    is_read_fresh = !LEADER.has_stale_request;
    assert(is_read_fresh)
  }
}

inline take_over() {
  d_step {
    stored_term == term - 1 ->
    stored_term = term;
    LEADER.phase = FENCING;
    LEADER.witnesses = stored_witnesses;
    LEADER.next_witnesses = stored_witnesses;
    LEADER.connections = ALL_POSITIONS
  }
}

inline depose_predecessor() {
  d_step {
    LEADER.phase == FENCING && REQUIRE(FENCE_POSITIONS, IS_MAJORITY(LEADER.fenced, ALL_POSITIONS)) &&
        (REQUIRE(FENCE_WITNESSES, IS_MAJORITY(LEADER.fenced, LEADER.witnesses)) ||
         IS_MAJORITY(LEADER.waited, ALL_POSITIONS) || HAS_FEW_WITNESSES) ->
    LEADER.phase = LEADING
  }
}

inline send_view(new_witnesses, replaced_positions) {
  d_step {
    !has_changed_view && term == TERMS - 1 && LEADER.phase != STANDBY &&
        REQUIRE(CHANGE_AFTER_DEPOSING, LEADER.phase == LEADING) ->
    has_changed_view = true;
    LEADER.write_state = WRITE_SENT;
    LEADER.next_witnesses = new_witnesses;
    LEADER.replaced = replaced_positions;
    LEADER.next_connections = ALL_POSITIONS
  }
}

/* A spare has no session and has answered no heartbeat. */
inline apply_view() {
  d_step {
    LEADER.write_state == WRITE_SENT && stored_term == term ->
    LEADER.write_state = WRITE_APPLIED;
    stored_witnesses = LEADER.next_witnesses;
    IF(LEADER.replaced != 0) session_terms[REPLACED_POSITION] = 0 END;
    for (t : 1 .. term) { leaders[t].recent_heartbeats = leaders[t].recent_heartbeats & ~LEADER.replaced }
    skip
  }
}

inline adopt_view() {
  d_step {
    LEADER.write_state == WRITE_APPLIED ->
    LEADER.write_state = IDLE;
    LEADER.witnesses = LEADER.next_witnesses;
    LEADER.connections = (HAS_RULE(FENCE_AFTER_VIEW) -> LEADER.next_connections : ALL_POSITIONS);
    LEADER.lease_replies = GET_COUNTED(LEADER.lease_replies);
    LEADER.confirmations = GET_COUNTED(LEADER.confirmations);
    LEADER.replaced = 0
  }
}

inline restart_server(position) {
  d_step {
    restart_count < RESTARTS ->
    restart_count++;
    session_terms[position] = 0;
    for (t : 1 .. TERMS) {
      ERASE(leaders[t].connections, position);
      ERASE(leaders[t].next_connections, position);
      IF(!HAS_RULE(WAIT_AFTER_RESTART)) ERASE(leaders[t].recent_heartbeats, position) END
    }
    skip
  }
}

proctype run_leader(byte term) {
  do
  :: answer_request()
  :: receive_request()
  :: take_over()
  :: depose_predecessor()
  FOR_ANY_POSITION(confirm_term)
  FOR_ANY_POSITION(fence_server)
#ifdef LEASE_WAIT
  FOR_ANY_POSITION(answer_heartbeat)
  FOR_ANY_POSITION(expire_heartbeat)
  FOR_ANY_POSITION(finish_wait)
#endif
#ifdef VIEW_CHANGES
  :: send_view(OTHER_WITNESSES, 0)
  :: send_view(FIRST_WITNESSES, BIT(REPLACED_POSITION))
  :: apply_view()
  :: adopt_view()
#endif
  od
}

init {
  d_step {
    stored_term = 1;
    stored_witnesses = FIRST_WITNESSES;
    leaders[1].phase = LEADING;
    leaders[1].witnesses = FIRST_WITNESSES;
    leaders[1].next_witnesses = FIRST_WITNESSES;
    for (t : 0 .. POSITION_COUNT - 1) { session_terms[t] = 1 }
#ifndef LEASE_WAIT
    leaders[CHECKED_TERM].lease_replies = ALL_POSITIONS;
#endif
    leaders[1].fenced = ALL_POSITIONS
  }
  atomic {
    byte leader_term;
    for (leader_term : 1 .. TERMS) { run run_leader(leader_term) }
  }
  do
  FOR_ANY_POSITION(restart_server)
  od
}
