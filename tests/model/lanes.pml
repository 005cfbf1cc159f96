/* One server's calendar and round gate, with a small lane and a bulk lane.
 *
 * The leader grants both lanes their rounds from one sequence, hands out idle past rounds for maintenance, and
 * releases the round of a job that it refuses. A request can be delayed, lost or duplicated. The server can
 * pause for any time. With RESTARTS, it can also restart within the term, and the new process can receive any
 * request again.
 *
 * A round is named by its index in a window that moves with the clock, so the search covers any length of time.
 * Index PAST_COUNT is the current round. */

#include "common.pml"

#define SHARED_SEQUENCE 1    /* A small read takes the first free round, not the one in which it will be served. */
#define IDLE_IF_FREE 2       /* Only a past round that nobody was granted is idle. */
#define RELEASE_OWN_ROUND 3  /* A refused job releases only its own round. */
#define CLAIM_ROUND 4        /* The gate accepts each round once. */
#define SHARED_BUCKET 5      /* A small read that overtakes also takes a token. */
#define CAP_BUCKET 6         /* The bucket holds at most BURST tokens. */
#define START_EMPTY 7        /* A new process has no tokens. */
#define SMALL_FIRST 8        /* The small lane goes first, whatever the rounds. */
#define BULK_SHARE 9         /* The bulk lane goes first once SMALL_PER_BULK reads have overtaken it. */
#define REPAY_OVERTAKERS 10  /* Each bulk read cancels SMALL_PER_BULK of those. */
#define SKIP_OLD_GRANTS 11   /* A new process refuses every round up to the last one that the leader has granted. */

#ifndef RESTARTS
#define RESTARTS 0
#endif
#define FUTURE_COUNT 4
#define PAST_COUNT 1
#define WINDOW_SIZE (PAST_COUNT + FUTURE_COUNT)
#define BURST 2
#define SMALL_PER_BULK 3
#define SMALL 0
#define BULK 1

/* Sets of rounds. */
byte taken_rounds;     /* The leader's calendar. */
byte granted_rounds;   /* What the leader has really handed out. */
byte sent_rounds[2];   /* By lane: requests that may still arrive. */
byte claimed_rounds;   /* By the server's process. */
byte served_rounds;    /* By any process. */
byte queued_rounds[2];
byte late_counts[2];   /* By lane: queued reads whose rounds have left the window. */

byte token_count;
byte overtaker_count;
byte restart_count;
bool has_heartbeat = true;

byte excess_count;      /* The most by which the symbols of any period up to now exceed its rounds. */
byte waited_counts[2];  /* By lane: the tokens that the other lane has taken since this one's last, while it waited. */

bool is_granted_once = true;
bool is_served_once = true;
bool is_within_burst = true;
bool has_small_priority = true;
bool has_bulk_share = true;

#define MAX_LATE_COUNT 2
#define IS_WAITING(lane) (queued_rounds[lane] != 0 || late_counts[lane] != 0)
#define LOWEST_BIT(set) ((set) & -(set))
#define FIRST_FREE_BIT LOWEST_BIT(~taken_rounds & ~(BIT(PAST_COUNT) - 1))
#define HAS_FREE_ROUND (FIRST_FREE_BIT < BIT(WINDOW_SIZE))
#define IS_BULK_OVERDUE (HAS_RULE(BULK_SHARE) && overtaker_count >= SMALL_PER_BULK)
#define IS_BULK_EARLIER (late_counts[BULK] != 0 || LOWEST_BIT(queued_rounds[BULK]) < LOWEST_BIT(queued_rounds[SMALL]))
#define SELECTS_BULK \
  (IS_WAITING(BULK) && (!IS_WAITING(SMALL) || IS_BULK_OVERDUE || (!HAS_RULE(SMALL_FIRST) && IS_BULK_EARLIER)))

hidden byte round_bit;

inline grant_round(lane) {
  is_granted_once = (granted_rounds & round_bit) == 0;
  assert(is_granted_once);
  granted_rounds = granted_rounds | round_bit;
  taken_rounds = taken_rounds | round_bit;
  sent_rounds[lane] = sent_rounds[lane] | round_bit
}

inline receive_request(lane, index) {
  d_step {
    has_heartbeat && CONTAINS(sent_rounds[lane], index) && REQUIRE(CLAIM_ROUND, !CONTAINS(claimed_rounds, index)) ->
    INSERT(claimed_rounds, index);
    INSERT(queued_rounds[lane], index)
  }
}

inline pass_read(lane) {
  IF(token_count > 0) token_count-- END;
  excess_count++;
  is_within_burst = excess_count <= BURST;
  assert(is_within_burst);
  if
  :: late_counts[lane] != 0 -> late_counts[lane]--
  :: else ->
    round_bit = LOWEST_BIT(queued_rounds[lane]);
    is_served_once = (served_rounds & round_bit) == 0;
    assert(is_served_once);
    served_rounds = served_rounds | round_bit;
    queued_rounds[lane] = queued_rounds[lane] & ~round_bit
  fi;
  waited_counts[lane] = 0;
  IF(IS_WAITING(1 - lane)) waited_counts[1 - lane]++ END;
  has_small_priority = waited_counts[SMALL] <= 1;
  assert(has_small_priority);
  has_bulk_share = waited_counts[BULK] <= SMALL_PER_BULK;
  assert(has_bulk_share)
}

/* A read that finds MAX_LATE_COUNT late ones before it expires. */
inline shift_lane(lane) {
  IF(CONTAINS(queued_rounds[lane], 0) && late_counts[lane] < MAX_LATE_COUNT) late_counts[lane]++ END;
  queued_rounds[lane] = queued_rounds[lane] >> 1;
  sent_rounds[lane] = sent_rounds[lane] >> 1
}

inline clear_lane(lane) {
  queued_rounds[lane] = 0;
  late_counts[lane] = 0;
  waited_counts[lane] = 0
}

active proctype leader() {
  do
  :: d_step { HAS_FREE_ROUND -> round_bit = FIRST_FREE_BIT; grant_round(BULK) }
  :: d_step {
      HAS_FREE_ROUND ->
      round_bit = (HAS_RULE(SHARED_SEQUENCE) -> FIRST_FREE_BIT : LOWEST_BIT(~sent_rounds[SMALL] & ~(BIT(PAST_COUNT) - 1)));
      grant_round(SMALL)
    }
  :: d_step { /* A refused job. */
      HAS_FREE_ROUND ->
      round_bit = FIRST_FREE_BIT;
      taken_rounds = (taken_rounds | round_bit) & ~(HAS_RULE(RELEASE_OWN_ROUND) -> round_bit : round_bit | round_bit >> 1)
    }
  :: d_step { /* Maintenance that is not urgent waits like a bulk read. */
      REQUIRE(IDLE_IF_FREE, !CONTAINS(taken_rounds, 0)) -> round_bit = BIT(0); grant_round(BULK)
    }
  od
}

active proctype server() {
  do
  :: receive_request(SMALL, 0)
  :: receive_request(SMALL, 1)
  :: receive_request(SMALL, 2)
  :: receive_request(SMALL, 3)
  :: receive_request(SMALL, 4)
  :: receive_request(BULK, 0)
  :: receive_request(BULK, 1)
  :: receive_request(BULK, 2)
  :: receive_request(BULK, 3)
  :: receive_request(BULK, 4)
  :: d_step {
      IS_WAITING(SMALL) && !SELECTS_BULK && (token_count > 0 || (!HAS_RULE(SHARED_BUCKET) && IS_WAITING(BULK))) ->
      IF(IS_WAITING(BULK)) overtaker_count++ END;
      pass_read(SMALL)
    }
  :: d_step {
      SELECTS_BULK && token_count > 0 ->
      pass_read(BULK);
      IF(HAS_RULE(REPAY_OVERTAKERS) || !IS_WAITING(BULK))
        overtaker_count = (IS_WAITING(BULK) && overtaker_count > SMALL_PER_BULK -> overtaker_count - SMALL_PER_BULK : 0)
      END
    }
  :: d_step {
      restart_count < RESTARTS ->
      restart_count++;
      clear_lane(SMALL);
      clear_lane(BULK);
      has_heartbeat = false;
      overtaker_count = 0;
      token_count = (HAS_RULE(START_EMPTY) -> 0 : BURST)
    }
  :: d_step {
      !has_heartbeat ->
      has_heartbeat = true;
      claimed_rounds = BIT(PAST_COUNT) - 1;
      do
      :: HAS_RULE(SKIP_OLD_GRANTS) && claimed_rounds < granted_rounds -> claimed_rounds = claimed_rounds << 1 | 1
      :: else -> break
      od;
      skip
    }
  od
}

active proctype clock() {
  do
  :: d_step {
      IF(token_count < BURST + !HAS_RULE(CAP_BUCKET)) token_count++ END;
      IF(excess_count > 0) excess_count-- END;
      taken_rounds = taken_rounds >> 1;
      granted_rounds = granted_rounds >> 1;
      claimed_rounds = claimed_rounds >> 1;
      served_rounds = served_rounds >> 1;
      shift_lane(SMALL);
      shift_lane(BULK)
    }
  od
}
