/* Invariant I5 of docs/protocol.md: no leader answers a lookup that arrived after a successor deposed it.
 *
 * Each d_step is one action. No action is ever forced, so every process can stall or be cut off at any point.
 * The model has no clock.
 *
 * Options:
 * - TERMS, CHECKED_TERM: The number of leaders (2), and the one whose lookups are checked (1).
 * - WITNESS_COUNT: 1 or 3 (3).
 * - SERVER_RESTARTS: How many times a server restarts with an empty disk (0).
 * - WITNESS_RESTARTS: How many times a witness restarts, or forgets a session whose connection has closed (0).
 * - VIEW_CHANGES: How many views add the witnesses, remove them or replace a server (0). Each write stays in
 *   doubt for any time.
 * - REPLACED_WITNESS: Witness 0 gets a new address, and its earlier process keeps running.
 * - ROLLBACK: etcd and the servers go back in time, so the first leader's term is later than its successors'.
 * - SERVER_WITNESSES: The first leader is of an earlier release. Its view has no witness processes, and two of the
 *   first three of five positions confirm its term. */

#include "common.pml"

#define FRESH_REPLIES 1           /* Only replies to a message sent after the request arrived confirm it. */
#define NEWEST_TERM 2             /* A server replies only within the session of its newest term. */
#define FENCE_POSITIONS 3         /* A successor fences a majority of the positions. */
#define FENCE_WITNESSES 4         /* It also fences a majority of the witnesses, if the view has them. */
#define FENCE_IN_ORDER 5          /* It fences a witness only after the positions. */
#define ONE_SESSION 6             /* A witness replies only within the session of the last fence that it accepted. */
#define VALIDATE_SESSION 7        /* A session counts once the positions have confirmed the term since it began. */
#define FENCE_AFTER_VIEW 8        /* A server's FENCE needs a connection that was open before the view's write began. */
#define BOTH_VIEWS 9              /* While a write is in doubt, witnesses confirm only if both views have them. */
#define CHANGE_AFTER_DEPOSING 10  /* A leader changes witnesses and servers only after deposing its predecessor. */
#define DROP_REPLACED_SERVER 11   /* A server's replies stop counting when the write that replaces it begins. */
#define IGNORE_REPLACED 12        /* The fence of a moved witness deposes no leader until a term has opened without it. */
#define FENCE_SERVER_WITNESSES 13 /* A successor fences a majority of the server witnesses that the view names. */
#define WITNESSES_IN_VIEW 14      /* Witnesses confirm only once the stored view has them. */
#define ACCEPTED_FENCE 15         /* A witness that keeps the session of a later term does not count as fenced. */

#ifndef TERMS
#define TERMS 2
#endif
#ifndef CHECKED_TERM /* Only its leader has lookups. Those of others would not affect a successor. */
#define CHECKED_TERM 1
#endif
#ifndef WITNESS_COUNT
#define WITNESS_COUNT 3
#endif
#ifndef SERVER_RESTARTS
#define SERVER_RESTARTS 0
#endif
#ifndef WITNESS_RESTARTS
#define WITNESS_RESTARTS 0
#endif
#ifndef VIEW_CHANGES
#define VIEW_CHANGES 0
#endif

#ifdef SERVER_WITNESSES
#define POSITION_COUNT 5
#define FIRST_SERVER_WITNESSES 7
#define FOR_ANY_POSITION(action) :: action(0) :: action(1) :: action(2) :: action(3) :: action(4)
#else
#define POSITION_COUNT 3
#define FIRST_SERVER_WITNESSES 0
#define FOR_ANY_POSITION(action) :: action(0) :: action(1) :: action(2)
#endif
#define ALL_POSITIONS (BIT(POSITION_COUNT) - 1)
#define REPLACED_POSITION 2
#define ALL_WITNESSES (BIT(WITNESS_COUNT) - 1)
#if WITNESS_COUNT == 1
#define FOR_ANY_WITNESS(action) :: action(0)
#else
#define FOR_ANY_WITNESS(action) :: action(0) :: action(1) :: action(2)
#endif

#define IS_MAJORITY(subset, set) (2 * COUNT_BITS((subset) & (set)) > COUNT_BITS(set))

mtype = { STANDBY, FENCING, LEADING, IDLE, WRITE_SENT, WRITE_APPLIED }

typedef Leader {
  mtype phase = STANDBY;
  mtype write_state = IDLE;
  bool has_witnesses;
  bool has_next_witnesses;  /* Of the view in doubt; otherwise equal to `has_witnesses`. */
  byte server_witnesses;    /* Of the view that it has claimed. */
  byte replaced;            /* Positions to which the view in doubt assigns a spare. */
  byte connections;         /* Open since before the write of the current view. */
  byte next_connections;    /* Open since before the write in doubt. */
  byte fenced;
  byte confirmations;

  bool has_new_address;     /* Of witness 0. */
  byte replaced_witnesses;
  byte fenced_witnesses;
  byte sessions;            /* The witnesses that have accepted its fence. */
  byte probed_sessions;     /* Those that had when the last validating probe was sent. */
  byte validations;         /* The positions that have answered that probe. */
  byte valid_sessions;
  byte witness_confirmations;

  bool has_stale_request    /* A request has arrived after a successor began to lead. */
}

Leader leaders[TERMS + 1];
byte session_terms[POSITION_COUNT];    /* Of the servers in etcd's view. 0 after a restart with an empty disk. */
byte witness_terms[WITNESS_COUNT + 1]; /* 0 without a session. The last process is witness 0 at its new address. */
byte stored_term;
bool has_stored_witnesses;
byte stored_server_witnesses;
bool has_moved_witness;
bool has_opened_since_move;            /* In the stored view. */
byte server_restart_count, witness_restart_count, view_change_count;
hidden byte t, is_read_fresh;

#define LEADER leaders[term]
#define WITNESS_TERM(witness) witness_terms[(witness == 0 && LEADER.has_new_address -> WITNESS_COUNT : witness)]
#ifdef ROLLBACK
#define SENT_TERM (term == 1 -> TERMS + 1 : term)
#else
#define SENT_TERM term
#endif
#define IS_RELEASED_LEADER (term == 1 && FIRST_SERVER_WITNESSES != 0)
#define GET_COUNTED(replies) ((replies) & ~(HAS_RULE(DROP_REPLACED_SERVER) -> LEADER.replaced : 0))
/* A replaced server stays in the session of the leader that has not yet learned of the replacement. */
#define CAN_REPLY(position) \
  (CONTAINS(LEADER.fenced, position) && \
   (REQUIRE(NEWEST_TERM, session_terms[position] == term) || \
    (LEADER.write_state == WRITE_APPLIED && CONTAINS(LEADER.replaced, position))))
#define HAS_FENCED_POSITIONS \
  (REQUIRE(FENCE_POSITIONS, IS_MAJORITY(LEADER.fenced, ALL_POSITIONS)) && \
   REQUIRE(FENCE_SERVER_WITNESSES, !IS_MAJORITY(ALL_POSITIONS & ~LEADER.fenced, LEADER.server_witnesses)))
#define CAN_WITNESSES_CONFIRM \
  (REQUIRE(WITNESSES_IN_VIEW, LEADER.has_witnesses) && \
   (REQUIRE(BOTH_VIEWS, LEADER.has_next_witnesses) || !LEADER.has_witnesses))

inline fence_server(position) {
  d_step {
    CONTAINS(LEADER.connections, position) && session_terms[position] < term ->
    session_terms[position] = term;
    INSERT(LEADER.fenced, position)
  }
}

/* On a new connection. */
inline fence_witness(witness) {
  d_step {
    LEADER.phase != STANDBY && !IS_RELEASED_LEADER && REQUIRE(FENCE_IN_ORDER, HAS_FENCED_POSITIONS) &&
        WITNESS_TERM(witness) != SENT_TERM ->
    RAISE_TO(WITNESS_TERM(witness), SENT_TERM);
    IF(LEADER.phase == FENCING && REQUIRE(ACCEPTED_FENCE, WITNESS_TERM(witness) == SENT_TERM))
      INSERT(LEADER.fenced_witnesses, witness)
    END;
    ERASE(LEADER.sessions, witness);
    ERASE(LEADER.probed_sessions, witness);
    ERASE(LEADER.valid_sessions, witness);
    ERASE(LEADER.witness_confirmations, witness);
    IF(term == CHECKED_TERM && WITNESS_TERM(witness) == SENT_TERM) INSERT(LEADER.sessions, witness) END
  }
}

inline send_validating_probe() {
  d_step {
    (LEADER.sessions & ~LEADER.valid_sessions) != 0 ->
    LEADER.probed_sessions = LEADER.sessions;
    LEADER.validations = 0
  }
}

inline answer_validating_probe(position) {
  d_step {
    LEADER.probed_sessions != 0 && CAN_REPLY(position) ->
    INSERT(LEADER.validations, position);
    IF(IS_MAJORITY(GET_COUNTED(LEADER.validations), ALL_POSITIONS))
      LEADER.valid_sessions = LEADER.valid_sessions | LEADER.probed_sessions;
      LEADER.probed_sessions = 0;
      LEADER.validations = 0
    END
  }
}

inline confirm_at_server(position) {
  d_step {
    term == CHECKED_TERM && CAN_REPLY(position) && REQUIRE(FRESH_REPLIES, LEADER.has_stale_request) ->
    INSERT(LEADER.confirmations, position)
  }
}

inline confirm_at_witness(witness) {
  d_step {
    CONTAINS(LEADER.sessions, witness) && REQUIRE(ONE_SESSION, WITNESS_TERM(witness) == SENT_TERM) &&
        REQUIRE(FRESH_REPLIES, LEADER.has_stale_request) ->
    INSERT(LEADER.witness_confirmations, witness)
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
        (IS_RELEASED_LEADER && IS_MAJORITY(LEADER.confirmations, LEADER.server_witnesses)) ||
        (CAN_WITNESSES_CONFIRM &&
         IS_MAJORITY(LEADER.witness_confirmations & (HAS_RULE(VALIDATE_SESSION) -> LEADER.valid_sessions : 255),
                     ALL_WITNESSES)) ->
    is_read_fresh = !LEADER.has_stale_request;
    assert(is_read_fresh)
  }
}

inline take_over() {
  d_step {
    stored_term == term - 1 ->
    stored_term = term;
    LEADER.phase = FENCING;
    LEADER.has_witnesses = has_stored_witnesses;
    LEADER.has_next_witnesses = has_stored_witnesses;
    LEADER.server_witnesses = stored_server_witnesses;
    LEADER.has_new_address = has_moved_witness;
    LEADER.replaced_witnesses = (HAS_RULE(IGNORE_REPLACED) && has_moved_witness && !has_opened_since_move -> BIT(0) : 0);
    LEADER.connections = ALL_POSITIONS
  }
}

inline depose_predecessor() {
  d_step {
    LEADER.phase == FENCING && HAS_FENCED_POSITIONS &&
        (!LEADER.has_witnesses ||
         REQUIRE(FENCE_WITNESSES, IS_MAJORITY(LEADER.fenced_witnesses & ~LEADER.replaced_witnesses, ALL_WITNESSES))) ->
    LEADER.phase = LEADING;
    LEADER.fenced_witnesses = 0
  }
}

inline store_opened_revision() {
  d_step { LEADER.phase == LEADING && LEADER.has_new_address && stored_term == term -> has_opened_since_move = true }
}

inline send_view(has_new_witnesses, replaced_positions) {
  d_step {
    view_change_count < VIEW_CHANGES && term == TERMS - 1 && LEADER.phase != STANDBY && !IS_RELEASED_LEADER &&
        LEADER.write_state == IDLE && REQUIRE(CHANGE_AFTER_DEPOSING, LEADER.phase == LEADING) ->
    view_change_count++;
    LEADER.write_state = WRITE_SENT;
    LEADER.has_next_witnesses = has_new_witnesses;
    LEADER.replaced = replaced_positions;
    LEADER.next_connections = ALL_POSITIONS
  }
}

/* A spare has no session. */
inline apply_view() {
  d_step {
    LEADER.write_state == WRITE_SENT && stored_term == term ->
    LEADER.write_state = WRITE_APPLIED;
    has_stored_witnesses = LEADER.has_next_witnesses;
    stored_server_witnesses = 0;
    IF(LEADER.replaced != 0) session_terms[REPLACED_POSITION] = 0 END
  }
}

inline adopt_view() {
  d_step {
    LEADER.write_state == WRITE_APPLIED ->
    LEADER.write_state = IDLE;
    LEADER.has_witnesses = LEADER.has_next_witnesses;
    LEADER.connections = (HAS_RULE(FENCE_AFTER_VIEW) -> LEADER.next_connections : ALL_POSITIONS);
    LEADER.confirmations = GET_COUNTED(LEADER.confirmations);
    LEADER.validations = GET_COUNTED(LEADER.validations);
    LEADER.replaced = 0
  }
}

inline restart_server(position) {
  d_step {
    server_restart_count < SERVER_RESTARTS ->
    server_restart_count++;
    session_terms[position] = 0;
    for (t : 1 .. TERMS) {
      ERASE(leaders[t].connections, position);
      ERASE(leaders[t].next_connections, position)
    }
    skip
  }
}

/* No leader learns of it. */
inline restart_witness(witness) {
  d_step {
    witness_restart_count < WITNESS_RESTARTS ->
    witness_restart_count++;
    witness_terms[witness] = 0
  }
}

proctype run_leader(byte term) {
  do
  :: answer_request()
  :: receive_request()
  :: take_over()
  :: depose_predecessor()
  :: store_opened_revision()
  :: send_validating_probe()
  FOR_ANY_POSITION(fence_server)
  FOR_ANY_POSITION(answer_validating_probe)
  FOR_ANY_POSITION(confirm_at_server)
  FOR_ANY_WITNESS(fence_witness)
  FOR_ANY_WITNESS(confirm_at_witness)
  :: send_view(!LEADER.has_witnesses, 0)
  :: send_view(LEADER.has_witnesses, BIT(REPLACED_POSITION))
  :: apply_view()
  :: adopt_view()
  od
}

init {
  d_step {
    stored_term = 1;
    stored_server_witnesses = FIRST_SERVER_WITNESSES;
    has_stored_witnesses = FIRST_SERVER_WITNESSES == 0;
    leaders[1].phase = LEADING;
    leaders[1].server_witnesses = stored_server_witnesses;
    leaders[1].has_witnesses = has_stored_witnesses;
    leaders[1].has_next_witnesses = has_stored_witnesses;
    for (t : 0 .. POSITION_COUNT - 1) { session_terms[t] = 1 }
    leaders[1].fenced = ALL_POSITIONS
  }
  atomic {
    byte leader_term;
    for (leader_term : 1 .. TERMS) { run run_leader(leader_term) }
  }
  do
  FOR_ANY_POSITION(restart_server)
  FOR_ANY_WITNESS(restart_witness)
#ifdef REPLACED_WITNESS
  :: has_moved_witness = true
  :: restart_witness(WITNESS_COUNT)
#endif
  od
}
