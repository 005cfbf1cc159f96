/* No cache hit is older than the row was when the leader validated it, although replies may omit the changes
 * and the leader forgets them.
 *
 * There is one row, whose value is the cursor of its last change, one host cache, and a leader and its successor.
 * Other rows appear as changes that may share the row's hash slots. One process applies a reply in separate steps,
 * while another looks the row up. The successor's log continues the cursors from the takeover on. gateway.pml
 * checks restores, and which caches may continue. */

#include "common.pml"

#define RECORD_GAP 1      /* The cache records up to where changes were not listed. */
#define GAP_BEFORE_HEAD 2 /* It does so before it advances its head. */
#define DECLARE_AGE 3     /* An entry that is not known to be current at the head is listed with its own cursor. */
#define KEEP_FORGOTTEN 4  /* The leader's hash slot keeps the cursor of a change that it has forgotten. */
#define AGE_IN_OWN_LOG 5  /* A successor validates only entries that are current at the head. */

#define MAX_CURSOR 3
#define NONE 7

byte cursor;
byte row_changes; /* The set of the cursors just after the row's changes. */
byte row_value;
byte term = 1;
byte takeover_cursor;
byte indexed_change; /* The leader's exact record of the row. */
byte forgotten_change;

byte cache_term = 1;
byte head;
byte gap_end;
byte slot;
byte entry_stamp = NONE;
byte entry_value;

byte reply_cursor;
byte listed_from;

byte request_term; /* 0 without a lookup. */
byte request_head;
byte request_gap_end;
byte request_age;
byte request_value = NONE;

bool is_fresh = true;
hidden byte position;

active proctype leader() {
  do
  :: d_step { cursor < MAX_CURSOR -> cursor++; INSERT(row_changes, cursor); row_value = cursor; indexed_change = cursor }
  :: d_step { cursor < MAX_CURSOR -> cursor++ }
  :: d_step { IF(HAS_RULE(KEEP_FORGOTTEN)) RAISE_TO(forgotten_change, indexed_change) END; indexed_change = 0 }
  :: d_step { forgotten_change = cursor } /* Another row's. */
  :: d_step { term == 1 -> term = 2; takeover_cursor = cursor; indexed_change = 0; forgotten_change = 0 }
  od
}

inline record_gap() {
  IF(HAS_RULE(RECORD_GAP) && listed_from > head) RAISE_TO(gap_end, listed_from) END
}

active proctype filler() {
  do
  :: d_step { cache_term == term -> entry_stamp = cursor; entry_value = row_value }
  :: d_step { cache_term != term && head >= takeover_cursor -> cache_term = term }
  :: atomic {
       cache_term == term ->
       reply_cursor = cursor;
       if
       :: listed_from = head
       :: listed_from = cursor
       fi
     };
     d_step { IF(HAS_RULE(GAP_BEFORE_HEAD)) record_gap() END };
     d_step {
       position = listed_from;
       do
       :: position < reply_cursor -> position++; IF(CONTAINS(row_changes, position)) RAISE_TO(slot, position) END
       :: else -> break
       od;
       skip
     };
     d_step { listed_from = (listed_from > head -> listed_from : 0); RAISE_TO(head, reply_cursor); reply_cursor = 0 };
     d_step { IF(!HAS_RULE(GAP_BEFORE_HEAD)) RAISE_TO(gap_end, listed_from) END; listed_from = 0 }
  od
}

inline validate_hit() {
  IF(request_term == term || (request_head >= takeover_cursor && REQUIRE(AGE_IN_OWN_LOG, request_age == 0)))
    IF(indexed_change <= request_head - request_age && forgotten_change <= request_head - request_age)
      is_fresh = request_value == row_value;
      assert(is_fresh)
    END
  END
}

active proctype reader() {
  do
  :: d_step { request_term = cache_term; request_head = head };
     d_step { request_gap_end = gap_end };
     d_step {
       /* An entry from an earlier log has no cursor in this one. */
       IF(entry_stamp != NONE)
         IF(entry_stamp >= slot && entry_stamp >= request_gap_end) request_value = entry_value END;
         IF(request_value == NONE && (request_term == 1 || entry_stamp >= takeover_cursor))
           request_value = entry_value;
           IF(HAS_RULE(DECLARE_AGE) && entry_stamp < request_head) request_age = request_head - entry_stamp END
         END
       END
     };
     d_step {
       IF(request_value != NONE) validate_hit() END;
       request_term = 0; request_head = 0; request_gap_end = 0; request_age = 0; request_value = NONE
     }
  od
}
