/* No lookup through a gateway returns a row that is older than the one committed when the lookup began.
 *
 * There is one row, whose value is its commit index, one host cache, one gateway, a leader and its successor,
 * and one holder that commits may skip. A cursor is a value too. A restore is a commit that the change log does
 * not list. The witnesses' majority is one condition; confirmation.pml checks it. Other clients appear as
 * messages without the lookup, and other gateways as refreshes of the cache.
 *
 * Options:
 * - WATERMARKS=1: Probes and watermarks are separate steps. Otherwise a leader that is not deposed
 *   confirms a plan at once.
 * - CACHE=1: The cache, restores, and the gateway's copy of the change log.
 * - HEDGES=1: A holder that commits skip or a view evicts, and a hedge that reads from it.
 * - MESSAGES, RECONNECTS: The gateway's messages (2), and its restarts or changes of leader (1). */

#include "common.pml"

#define LATER_MESSAGE 1       /* A lookup is answered only from a message sent after it arrived. */
#define ASK_LEADER 2          /* The gateway's copy of the change log validates no cache hit. */
#define AWAIT_WATERMARK 3     /* Rows are delivered only at or below the watermark. */
#define PROBE_AFTER_MESSAGE 4 /* A watermark covers only the messages received before its probe left. */
#define REVOKE_PLANS 5        /* The loss of a connection revokes its unconfirmed plans. */
#define CONFIRM_PLANS_ONLY 6  /* A watermark confirms plans, not requests, which may be resent. */
#define DISCARD_AT_GAP 7      /* The copy of the change log forgets what precedes a gap. */
#define CONTINUE_PER_CACHE 8  /* Each cache's own position decides whether it survives a takeover. */
#define HEDGE_READABLE 9      /* A hedge reads only positions that were readable at the plan. */
#define HEDGE_PINS 10         /* A hedge carries the plan's pins. */

#define MAX_VALUE 2
#ifndef MESSAGES
#define MESSAGES 2
#endif
#ifndef RECONNECTS
#define RECONNECTS 1
#endif
/* Each is 0 or 1. Without WATERMARKS, a plan is confirmed at once unless its leader has been deposed. */
#ifndef WATERMARKS
#define WATERMARKS 0
#endif
#ifndef CACHE
#define CACHE 0
#endif
#ifndef HEDGES
#define HEDGES 0
#endif
#define NONE 7 /* As a cursor or a value. */
/* The set of the changes after `from`, up to `to`. */
#define CHANGES(from, to) (BIT((to) + 1) - BIT((from) + 1))

mtype = { IDLE, QUEUED, SENT, PLANNED, PROBE_SENT, PROBE_ANSWERED }

typedef Cache {
  byte term = 1;
  byte cursor;
  byte value = NONE
}

typedef Reply {
  byte request_id;     /* 0 in a watermark. */
  byte confirmed_id;
  byte cursor;         /* Also the value that the plan's reads return at least. */
  byte listed_from;
  byte request_cursor; /* The position of the request's cache in this leader's log. */
  byte pin;
  bool is_holder_readable
}

byte current_term = 1;
byte cursors[3];       /* By term. */
byte first_cursors[3];
byte successor_base;   /* The stable index at the takeover. */
byte stable_value;
byte holder_value;
bool is_holder_out;

Cache cache;
mtype lookup_phase = IDLE;
Cache request;         /* The cache when the lookup began. */
byte min_value;
byte lookup_id;
bool is_confirmed;
Reply plan;

byte log_term;         /* The gateway's copy. */
byte log_first_cursor;
byte log_cursor;
byte log_changes;
byte gateway_read_index;

byte route_term = 1;
byte sent_id;
byte reconnect_count;
chan requests = [MESSAGES] of { byte, byte, byte }; /* The id, and the term and cursor of a cache. */
chan replies = [MESSAGES + 1] of { Reply };
byte received_id;      /* The leader's state of the connection. */
byte listed_cursor;
mtype probe_phase = IDLE;
byte probed_id;
byte watermark;

bool is_fresh = true;
hidden Reply reply;
hidden byte message_id, message_term, message_cursor;

#define CHECK_FRESH(value) is_fresh = (value) >= min_value; assert(is_fresh)
#define IS_HIT (request.value != NONE && plan.request_cursor == plan.cursor)

inline copy_reply(target, source) {
  target.request_id = source.request_id; target.confirmed_id = source.confirmed_id; target.cursor = source.cursor;
  target.listed_from = source.listed_from; target.request_cursor = source.request_cursor; target.pin = source.pin;
  target.is_holder_readable = source.is_holder_readable
}

inline clear_reply(target) {
  target.request_id = 0; target.confirmed_id = 0; target.cursor = 0; target.listed_from = 0;
  target.request_cursor = 0; target.pin = 0; target.is_holder_readable = false
}

inline reset_lookup(phase) {
  lookup_phase = phase; lookup_id = 0; is_confirmed = false; clear_reply(plan)
}

inline list_changes() {
  reply.listed_from = listed_cursor;
  RAISE_TO(reply.listed_from, first_cursors[route_term]);
  listed_cursor = reply.cursor;
  if
  :: message_term == route_term -> reply.request_cursor = message_cursor
  :: message_term == 1 && route_term == 2 &&
     (message_cursor >= successor_base || (!HAS_RULE(CONTINUE_PER_CACHE) && gateway_read_index >= successor_base)) ->
     reply.request_cursor = successor_base
  :: else -> reply.request_cursor = NONE
  fi
}

inline make_plan() {
  requests ? message_id, message_term, message_cursor;
  received_id = message_id;
  clear_reply(reply);
  reply.request_id = message_id;
  reply.cursor = cursors[route_term];
  reply.confirmed_id = (!WATERMARKS && route_term == current_term -> message_id : 0);
  IF(CACHE) list_changes() END;
  IF(HEDGES)
    reply.pin = (reply.cursor > stable_value || route_term != current_term -> reply.cursor : 0);
    reply.is_holder_readable = !(is_holder_out && route_term == current_term)
  END;
  replies ! reply
}

inline copy_changes() {
  IF(log_term != route_term || (reply.listed_from > log_cursor && HAS_RULE(DISCARD_AT_GAP)))
    log_first_cursor = reply.listed_from; log_changes = 0
  END;
  IF(!HAS_RULE(CONTINUE_PER_CACHE) && route_term == 1) gateway_read_index = reply.cursor END;
  log_term = route_term;
  log_cursor = reply.cursor;
  log_changes = log_changes | CHANGES(reply.listed_from, reply.cursor)
}

/* The cache applies the changes of a plan at once, and is emptied unless they reach back to its cursor. */
inline update_cache() {
  IF(plan.request_cursor > plan.cursor || plan.request_cursor < log_first_cursor ||
     (log_changes & CHANGES(plan.request_cursor, plan.cursor)) != 0)
    cache.value = NONE
  END;
  cache.term = route_term;
  cache.cursor = plan.cursor
}

inline reconnect(term) {
  do
  :: nempty(requests) -> requests ? _, _, _
  :: nempty(replies) -> replies ? reply
  :: empty(requests) && empty(replies) -> break
  od;
  reconnect_count++; route_term = term;
  received_id = 0; listed_cursor = 0; probe_phase = IDLE; probed_id = 0; watermark = 0;
  IF(lookup_phase == SENT) lookup_phase = QUEUED; lookup_id = 0 END;
  IF(lookup_phase == PLANNED && !is_confirmed && HAS_RULE(REVOKE_PLANS)) reset_lookup(IDLE) END
}

active proctype cluster() {
  do
  :: d_step { cursors[current_term] < MAX_VALUE -> cursors[current_term]++ }
  :: d_step {
       CACHE && cursors[current_term] < MAX_VALUE && stable_value == cursors[current_term] -> /* A restore. */
       cursors[current_term]++;
       first_cursors[current_term] = cursors[current_term]; stable_value = cursors[current_term];
       IF(HEDGES && !is_holder_out) holder_value = stable_value END
     }
  :: d_step { HEDGES && !is_holder_out -> holder_value = cursors[current_term] }
  :: d_step { HEDGES -> is_holder_out = true }
  :: d_step { CACHE || HEDGES -> stable_value = (is_holder_out || !HEDGES -> cursors[current_term] : holder_value) }
  :: d_step {
       current_term == 1 ->
       current_term = 2; cursors[2] = cursors[1]; first_cursors[2] = stable_value; successor_base = stable_value
     }
  od
}

#define REFRESH_CACHE(source_term) \
  d_step { CACHE && lookup_phase == IDLE && source_term <= current_term -> \
           cache.term = source_term; cache.cursor = cursors[source_term]; cache.value = cache.cursor }

active proctype client() {
  do
  :: REFRESH_CACHE(1)
  :: REFRESH_CACHE(2)
  :: d_step {
       lookup_phase == IDLE ->
       lookup_phase = QUEUED; min_value = cursors[current_term];
       request.term = cache.term; request.cursor = cache.cursor; request.value = cache.value
     }
  :: d_step {
       !HAS_RULE(ASK_LEADER) && lookup_phase == QUEUED && request.term == log_term && request.cursor == log_cursor ->
       CHECK_FRESH(request.value)
     }
  :: d_step {
       lookup_phase == PLANNED && REQUIRE(AWAIT_WATERMARK, is_confirmed) ->
       CHECK_FRESH(plan.cursor);
       IF(IS_HIT) CHECK_FRESH(request.value) END;
       IF(HEDGES && REQUIRE(HEDGE_READABLE, plan.is_holder_readable) &&
          REQUIRE(HEDGE_PINS, holder_value >= plan.pin))
         CHECK_FRESH(holder_value)
       END
     }
  :: d_step { lookup_phase == PLANNED -> reset_lookup(IDLE) }
  od
}

#define RECONNECT(term, restarts) \
  d_step { reconnect_count < RECONNECTS && term <= current_term -> reconnect(term); \
           IF(restarts) log_term = 0; log_first_cursor = 0; log_cursor = 0; log_changes = 0 END }

active proctype gateway() {
  do
  :: d_step {
       sent_id < MESSAGES ->
       sent_id++;
       if
       :: lookup_phase == QUEUED ->
          lookup_phase = SENT; lookup_id = sent_id; requests ! sent_id, request.term, request.cursor
       :: else -> requests ! sent_id, 0, 0
       fi
     }
  :: d_step {
       !HAS_RULE(LATER_MESSAGE) && lookup_phase == QUEUED && sent_id != 0 -> lookup_phase = SENT; lookup_id = sent_id
     }
  :: d_step {
       nempty(replies) ->
       replies ? reply;
       IF(WATERMARKS && (lookup_phase == PLANNED || (lookup_phase == SENT && !HAS_RULE(CONFIRM_PLANS_ONLY))) &&
          lookup_id <= reply.confirmed_id)
         is_confirmed = true
       END;
       IF(reply.request_id != 0)
         IF(CACHE) copy_changes() END;
         IF(lookup_phase == SENT && lookup_id == reply.request_id)
           copy_reply(plan, reply);
           lookup_phase = PLANNED;
           is_confirmed = is_confirmed || reply.confirmed_id != 0;
           IF(CACHE) update_cache() END
         END
       END
     }
  :: RECONNECT(1, false)
  :: RECONNECT(2, false)
  :: RECONNECT(1, true)
  :: RECONNECT(2, true)
  od
}

/* A message's arrival starts its confirmation, which may end before or after its plan. */
active proctype leader() {
  do
  :: d_step {
       WATERMARKS && nempty(requests) -> requests ? <message_id, message_term, message_cursor>; received_id = message_id
     }
  :: d_step { nempty(requests) && nfull(replies) -> make_plan() }
  :: d_step { WATERMARKS && probe_phase == IDLE -> probe_phase = PROBE_SENT; probed_id = received_id }
  :: d_step { probe_phase == PROBE_SENT && route_term == current_term -> probe_phase = PROBE_ANSWERED }
  :: d_step {
       probe_phase == PROBE_ANSWERED ->
       probe_phase = IDLE; watermark = (HAS_RULE(PROBE_AFTER_MESSAGE) -> probed_id : received_id); probed_id = 0
     }
  :: d_step { watermark != 0 && nfull(replies) -> clear_reply(reply); reply.confirmed_id = watermark; replies ! reply }
  od
}
