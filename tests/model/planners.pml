/* Planners that lag behind the leader's plan log never plan a stale read, and no round is granted twice.
 *
 * There is one row with two holders. Holder 0 has the bytes of every commit. Holder 1 may be skipped, become
 * unreachable with its old row, and return. Each process is one planner together with a client, and the clients
 * share a cache. A planner drafts at any time after its request, and the leader completes the draft at any later
 * time. The term is confirmed; confirmation.pml and gateway.pml cover that.
 *
 * OUTAGE, CACHE and ROUNDS enable holder 1's failure, the cache and the calendar. With INHERITED_VERSION=1, the
 * previous leader has acknowledged that version, and the row is closed until this one has rolled it forward. */

#include "common.pml"

#define LOG_BEFORE_REPLY 1       /* A commit is in the log before its reply or a heartbeat leaves. */
#define SHARED_TAIL 2            /* An entry becomes visible to all planners at once. */
#define READ_TO_TAIL 3           /* A planner reads the log up to a tail from after its request's arrival. */
#define READABLE_BEFORE_STABLE 4 /* A smaller readable set is logged before the stable index that relies on it. */
#define CLOSED_IN_LOG 5          /* A row is open only as of the planner's own position in the log. */
#define DISCARD_OUTDATED 6       /* The leader completes a draft only under the readable set of the draft. */
#define STAMP_WITH_DRAFT 7       /* A cache entry gets the draft's cursor, and not that of its reply. */
#define ONE_CALENDAR 8           /* Rounds come from the leader's calendar, and not from a draft's backlogs. */

#define PLANNER_COUNT 2
#ifndef VERSION_LIMIT
#define VERSION_LIMIT 2
#endif
#define ROUND_LIMIT 2
#define LOG_CAPACITY 10
#define BOTH_HOLDERS 3

#ifndef INHERITED_VERSION
#define INHERITED_VERSION 0
#endif
#ifndef OUTAGE
#define OUTAGE 0
#endif
#ifndef CACHE
#define CACHE 0
#endif
#ifndef ROUNDS
#define ROUNDS 0
#endif

mtype = { COMMIT, STABLE, READABLE };

/* The log. With SHARED_TAIL, the tails are equal. */
mtype entry_kinds[LOG_CAPACITY];
byte entry_values[LOG_CAPACITY];
byte entry_count;
byte tails[PLANNER_COUNT];

/* The leader. Each commit is a change of the row, so a version is also a cursor. */
byte committed_version;
byte logged_version;
bool has_pin;
bool is_active = true; /* Holder 1. */
bool has_failed;
byte logged_readable = BOTH_HOLDERS;
byte next_round;

/* The holders. */
byte fetched_version; /* Holder 1 has the bytes up to it. */
byte applied_versions[2];
byte used_rounds;

byte cached_version;
byte cached_stamp;
byte cache_cursor;
bool has_cached_row;

/* The newest that has been acknowledged or returned. */
byte visible_version = INHERITED_VERSION;
bool is_read_fresh = true;
bool is_round_unused = true;

#define IS_PUBLISHED (tails[0] == entry_count && tails[1] == entry_count)
#define MAY_ANNOUNCE (IS_PUBLISHED && REQUIRE(LOG_BEFORE_REPLY, logged_version == committed_version))

inline append_entry(kind, value) {
  entry_kinds[entry_count] = kind;
  entry_values[entry_count] = value;
  entry_count++;
  IF(HAS_RULE(SHARED_TAIL)) tails[0] = entry_count; tails[1] = entry_count END
}

inline log_readable(set) {
  logged_readable = set;
  append_entry(READABLE, set)
}

#define PLANNER _pid
/* The phases of a lookup. */
#define IDLE 0
#define REQUESTED 1
#define DRAFTED 2
#define PLANNED 3

inline read_log(tail) {
  do
  :: position < tail ->
     if
     :: entry_kinds[position] == COMMIT -> pin = entry_values[position]; cursor = pin
     :: entry_kinds[position] == STABLE -> pin = 0
     :: entry_kinds[position] == READABLE -> readable = entry_values[position]
     fi;
     position++
  :: else -> break
  od;
  skip
}

inline end_lookup() {
  phase = IDLE;
  min_version = 0;
  min_tail = 0;
  round = 0;
  stamp = 0;
  hit_version = 0;
  hit_cursor = 0;
  has_hit = false
}

inline deliver_row(version) {
  is_read_fresh = version >= min_version;
  assert(is_read_fresh);
  RAISE_TO(visible_version, version)
}

/* A holder advances its row to the pin, and refuses if it lacks the bytes. */
inline read_holder(holder) {
  is_round_unused = !CONTAINS(used_rounds, round);
  assert(is_round_unused);
  IF(ROUNDS) INSERT(used_rounds, round) END;
  IF(holder == 0 || pin <= fetched_version)
    hit_version = (pin > applied_versions[holder] -> pin : applied_versions[holder]);
    IF(CACHE) cached_version = hit_version; cached_stamp = stamp; has_cached_row = true END;
    deliver_row(hit_version)
  END;
  end_lookup()
}

#define IS_OPEN ((HAS_RULE(CLOSED_IN_LOG) -> cursor : logged_version) >= INHERITED_VERSION)

active [PLANNER_COUNT] proctype planner() {
  byte position, pin, cursor;
  byte readable = BOTH_HOLDERS;
  byte phase, min_version, min_tail, round, stamp, sources, hit_version, hit_cursor;
  bool has_hit;
  do
  :: d_step {
      phase == IDLE ->
      phase = REQUESTED;
      min_version = visible_version;
      min_tail = tails[PLANNER];
      IF(has_cached_row && cached_stamp >= cache_cursor)
        has_hit = true; hit_version = cached_version; hit_cursor = cache_cursor
      END
    }
  :: d_step { phase == REQUESTED && position < tails[PLANNER] -> stamp = position + 1; read_log(stamp); stamp = 0 }
  :: d_step { phase == REQUESTED && REQUIRE(READ_TO_TAIL, position >= min_tail) -> phase = DRAFTED; min_tail = 0; round = next_round }
  :: d_step { phase == DRAFTED && readable != logged_readable -> phase = REQUESTED; min_tail = tails[PLANNER] }
  :: d_step { phase == DRAFTED && !IS_OPEN -> end_lookup() }
  :: d_step { phase == DRAFTED && has_hit && hit_cursor == cursor -> deliver_row(hit_version); end_lookup() }
  /* The leader chooses the source of a hot row itself. Its reply lists the changes up to its own cursor. */
  :: d_step {
      phase == DRAFTED && IS_OPEN && REQUIRE(DISCARD_OUTDATED, readable == logged_readable) &&
      next_round < ROUND_LIMIT ->
      phase = PLANNED;
      sources = readable | logged_readable;
      IF(HAS_RULE(ONE_CALENDAR)) round = next_round END;
      next_round = next_round + ROUNDS;
      IF(CACHE)
        RAISE_TO(cache_cursor, logged_version);
        stamp = (HAS_RULE(STAMP_WITH_DRAFT) -> cursor : logged_version)
      END
    }
  :: d_step { phase == PLANNED -> read_holder(0); sources = 0 }
  :: d_step { phase == PLANNED && CONTAINS(sources, 1) -> read_holder(1); sources = 0 }
  od
}

active proctype leader() {
  do
  :: d_step {
      committed_version < VERSION_LIMIT && committed_version == logged_version && is_active -> committed_version++
    }
  :: d_step {
      logged_version < committed_version ->
      logged_version = committed_version;
      has_pin = true;
      append_entry(COMMIT, logged_version)
    }
  :: d_step { tails[0] < entry_count -> tails[0]++ }
  :: d_step { tails[1] < entry_count -> tails[1]++ }
  :: d_step { MAY_ANNOUNCE -> RAISE_TO(visible_version, committed_version) }
  :: d_step { MAY_ANNOUNCE -> applied_versions[0] = committed_version }
  :: d_step { MAY_ANNOUNCE && is_active -> fetched_version = committed_version }
  :: d_step { MAY_ANNOUNCE && is_active -> applied_versions[1] = fetched_version }
  :: d_step {
      has_pin && applied_versions[0] >= logged_version && (!is_active || applied_versions[1] >= logged_version) &&
      REQUIRE(READABLE_BEFORE_STABLE, is_active || !CONTAINS(logged_readable, 1)) ->
      has_pin = false;
      append_entry(STABLE, 0)
    }
  :: d_step { OUTAGE && !has_failed -> has_failed = true; is_active = false }
  :: d_step { !is_active && CONTAINS(logged_readable, 1) -> log_readable(BIT(0)) }
  /* The commit that the holder has missed is announced again before the holder is readable. */
  :: d_step {
      !is_active && !CONTAINS(logged_readable, 1) ->
      is_active = true;
      IF(logged_version != 0) has_pin = true; append_entry(COMMIT, logged_version) END;
      log_readable(BOTH_HOLDERS)
    }
  od
}
