/* One write, whose attempts go to the primary directly or through a relay, is applied at most once, and its
 * client reports a refusal only if no attempt can still apply.
 *
 * Each d_step is one action, and no action is ever forced. Requests and results can be delayed, reordered and
 * lost. The primary may refuse any attempt, and may forget the request id after the commit. The client may
 * give up on an attempt at any time, as it does if a link fails or the view changes.
 *
 * Options:
 * - ATTEMPTS: The number of attempts (3). */

#include "common.pml"

#define KEEP_REQUEST_ID 1  /* The relay forwards the client's request id. */
#define KEEP_SINCE 2       /* The relay forwards the client's `since`, and not its own commit index. */
#define REFUSE_UNSENT 3    /* A relay that refuses an attempt does not forward it. */
#define DOUBT_AT_FAILURE 4 /* If the link to the primary fails, the relay reports its attempts as in doubt. */
#define PASS_RESULT_ONCE 5 /* A result answers one of the relay's attempts with that request id, and not all. */
#define SINCE_IF_SETTLED 6 /* The client advances `since` only while no attempt is in doubt. */

#ifndef ATTEMPTS
#define ATTEMPTS 3
#endif

/* Results. APPLIED settles all attempts, and REFUSED one. */
#define APPLIED 0
#define REFUSED 1
#define IN_DOUBT 2
#define RESULT_COUNT 3

/* Paths to the primary. */
#define DIRECT 0
#define RELAYED 1

/* Messages in transit are counted by their content. A request's `since` is 1 if it is past the write's commit. */
#define REQUEST(path, since) requests[2 * (path) + (since)]
byte requests[4];
byte relay_requests[2];           /* From the client to the relay, by `since`. */
byte relay_results[RESULT_COUNT]; /* From the primary to the relay. */
byte client_results[RESULT_COUNT];

/* The client. */
byte attempt_count;
byte doubt_count;
bit client_since;
bool is_finished;
bool is_reported_refused;

byte forwarded_count; /* The relay's unanswered attempts. */

/* The primary. */
byte commit_count;
bool is_id_remembered;
bool is_history_truncated; /* It no longer reaches back to the write's commit. */

hidden byte result, has_client_id, is_applied_once, is_refusal_final, is_acknowledgement_committed;

#define COMMIT_INDEX (commit_count > 0)

inline send_attempt(counter) {
  d_step {
    !is_finished && attempt_count < ATTEMPTS ->
    IF(REQUIRE(SINCE_IF_SETTLED, doubt_count == 0)) client_since = COMMIT_INDEX END;
    attempt_count++;
    doubt_count++;
    counter++
  }
}

active proctype run_client() {
  do
  :: send_attempt(REQUEST(DIRECT, client_since))
  :: send_attempt(relay_requests[client_since])
  :: d_step {
       !is_finished && client_results[APPLIED] > 0 ->
       is_finished = true;
       is_acknowledgement_committed = commit_count > 0;
       assert(is_acknowledgement_committed)
     }
  :: d_step {
       !is_finished && client_results[REFUSED] > 0 ->
       client_results[REFUSED]--;
       doubt_count = (doubt_count > 0 -> doubt_count - 1 : 0)
     }
  :: d_step { /* A final refusal or the timeout. With an attempt in doubt, the outcome is unknown. */
       !is_finished ->
       is_finished = true;
       is_reported_refused = doubt_count == 0
     }
  od
}

inline forward_request(since) {
  REQUEST(RELAYED, (HAS_RULE(KEEP_SINCE) -> since : COMMIT_INDEX))++
}

inline relay_request(since) {
  if
  :: d_step { relay_requests[since] > 0 -> relay_requests[since]--; forwarded_count++; forward_request(since) }
  :: d_step { /* Its link to the primary is down or backlogged. */
       relay_requests[since] > 0 ->
       relay_requests[since]--;
       client_results[REFUSED]++;
       IF(!HAS_RULE(REFUSE_UNSENT)) forward_request(since) END;
       skip
     }
  fi
}

inline relay_result(code) {
  d_step {
    relay_results[code] > 0 && forwarded_count > 0 ->
    relay_results[code]--;
    result = (HAS_RULE(PASS_RESULT_ONCE) -> 1 : forwarded_count);
    client_results[code] = client_results[code] + result;
    forwarded_count = forwarded_count - result
  }
}

active proctype run_relay() {
  do
  :: relay_request(0)
  :: relay_request(1)
  :: relay_result(APPLIED)
  :: relay_result(REFUSED)
  :: relay_result(IN_DOUBT)
  :: d_step { /* The link to the primary fails. The requests on it may still arrive. */
       forwarded_count > 0 ->
       result = (HAS_RULE(DOUBT_AT_FAILURE) -> IN_DOUBT : REFUSED);
       client_results[result] = client_results[result] + forwarded_count;
       forwarded_count = 0
     }
  :: d_step { forwarded_count > 0 -> forwarded_count-- } /* An attempt expires, or the relay restarts. */
  od
}

inline send_result(path, code) {
  if
  :: path == DIRECT -> client_results[code]++
  :: else -> relay_results[code]++
  fi
}

inline serve_request(path, since, success_code) {
  d_step {
    REQUEST(path, since) > 0 ->
    REQUEST(path, since)--;
    has_client_id = path == DIRECT || HAS_RULE(KEEP_REQUEST_ID);
    if
    :: is_id_remembered && has_client_id -> send_result(path, success_code)
    :: else ->
       if
       :: is_history_truncated && since == 0 -> send_result(path, REFUSED)
       :: else ->
          commit_count++;
          is_id_remembered = is_id_remembered || has_client_id;
          send_result(path, success_code)
       fi
    fi;
    skip
  }
}

inline handle_request(path, since) {
  if
  :: serve_request(path, since, APPLIED)
  :: serve_request(path, since, IN_DOUBT) /* The primary does not learn of the commit. */
  :: d_step { REQUEST(path, since) > 0 -> REQUEST(path, since)--; send_result(path, REFUSED); skip }
  fi
}

active proctype run_primary() {
  do
  :: handle_request(DIRECT, 0)
  :: handle_request(DIRECT, 1)
  :: handle_request(RELAYED, 0)
  :: handle_request(RELAYED, 1)
  :: d_step { is_id_remembered -> is_id_remembered = false; is_history_truncated = true }
  :: d_step {
       is_applied_once = commit_count <= 1;
       is_refusal_final = !is_reported_refused || commit_count == 0;
       assert(is_applied_once);
       assert(is_refusal_final)
     }
  od
}
