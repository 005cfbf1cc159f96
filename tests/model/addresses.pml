/* The nodes of a replaced host neither confirm an earlier leader nor depose a later one.
 *
 * There are three positions, which are also the witnesses. The replaced host has one coordinator and the first
 * server, and may resume at any time. That server's successor has the same id and an empty disk. The old
 * coordinator has address revision 0 and reaches the old servers, and the other one has revision 1 and reaches
 * the new ones. Both reach etcd and the servers that stay. */

#include "common.pml"

#define CLAIM_REVISION 1     /* A standby claims no view that has a higher address revision than its own. */
#define IGNORE_REPLACED 2    /* The fence of a moved server deposes no leader until a term has opened without it. */

#define MOVED_COUNT 1
#define TERM_LIMIT 4

/* Processes 0 to 2 are the original servers, and the others are the successors of the moved ones. */
#define PROCESS(revision, position) (revision == 1 && position < MOVED_COUNT -> position + 3 : position)
byte server_terms[3 + MOVED_COUNT];
byte opened_revision; /* In the stored view. */
byte stored_term;
byte stored_revision;
byte newest_open_term;

bool is_revision_monotonic = true;
bool is_lookup_fresh = true;

#define REVISION _pid
#define HAS_DEPOSED (COUNT_BITS(fenced_positions) >= 2)
#define CONFIRMS(position) (server_terms[PROCESS(REVISION, position)] == term)

inline send_fence(position) {
  d_step {
    server_terms[PROCESS(REVISION, position)] < term ->
    server_terms[PROCESS(REVISION, position)] = term;
    IF(position >= replaced_count) INSERT(fenced_positions, position) END;
    IF(HAS_DEPOSED) RAISE_TO(newest_open_term, term) END
  }
}

active [2] proctype coordinator() {
  byte term;
  byte fenced_positions;
  byte replaced_count;
  do
  :: d_step {
      stored_term < TERM_LIMIT && REQUIRE(CLAIM_REVISION, REVISION >= stored_revision) ->
      is_revision_monotonic = REVISION >= stored_revision;
      assert(is_revision_monotonic);
      stored_revision = REVISION;
      stored_term++;
      term = stored_term;
      replaced_count = (HAS_RULE(IGNORE_REPLACED) && REVISION > opened_revision -> MOVED_COUNT : 0);
      fenced_positions = 0
    }
  :: d_step { HAS_DEPOSED && term == stored_term -> opened_revision = REVISION }
  :: send_fence(0)
  :: send_fence(1)
  :: send_fence(2)
  :: d_step {
      HAS_DEPOSED && CONFIRMS(0) + CONFIRMS(1) + CONFIRMS(2) >= 2 ->
      is_lookup_fresh = term == newest_open_term;
      assert(is_lookup_fresh)
    }
  od
}
