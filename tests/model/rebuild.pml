/* A server that has caught up by a transfer has every commit, and a snapshot's version.
 *
 * One server stores one symbol, and one peer has all of its versions. A version is its commit index, and the
 * server is sent the deltas of the commits since it joined. It compares its symbol with the peer's, has it
 * transferred at a stable index, and may also fold and decode it. It can crash, lose its position to a spare,
 * and get it back with the store that it had.
 *
 * Options:
 * - WRITES: The number of commits (3).
 * - FAULTS: The number of crashes and replacements (2). */

#include "common.pml"

#define STABLE_SINCE_JOIN 1 /* The read index is at least the last commit that the server was not sent. */
#define BLOCK_FOLDS 2       /* No fold replaces a symbol during its transfer. */
#define BLOCK_DECODES 3     /* Nor does a decode. */
#define SKIP_ABSORBED 4     /* A symbol that contains a retained delta is decoded instead. */
#define SYNC_IMPORTS 5      /* A catch-up ends only once its imported symbols are durable. */
#define LOSE_SHARED 6       /* An import, too, ends a snapshot's sharing of a symbol from after its cut. */
#define CATCH_UP_AGAIN 7    /* A server that gets its position back catches up, whatever its store says. */
#define DISCARD_AHEAD 8     /* Stable deltas are discarded only before the comparison or the transfer. */

#ifndef WRITES
#define WRITES 3
#endif
#ifndef FAULTS
#define FAULTS 2
#endif

#define ABSENT 0
#define CUT 1 /* The snapshot has this version. */
#define NO_TRANSFER 255

byte commit_index = CUT;
byte stable_index;
byte joined_index = CUT; /* The last commit that the server was not sent. */
byte fault_count;
bool has_position = true;

byte symbol = ABSENT;
byte durable_symbol = ABSENT;
byte deltas; /* The set of their versions. */
byte absorbed_deltas;
bool is_snapshot_shared = true;
bool is_compared;
bool needs_decode;
bool has_caught_up;
byte read_index = NO_TRANSFER;

hidden byte version;
bool has_every_commit = true;
bool has_right_snapshot = true;

#define VERSIONS_THROUGH(index) (BIT((index) + 1) - 1)

inline retire_deltas() {
  deltas = deltas & ~(absorbed_deltas & VERSIONS_THROUGH(stable_index));
  absorbed_deltas = absorbed_deltas & deltas
}

inline write_symbol(new_version) {
  symbol = new_version;
  durable_symbol = symbol;
  is_snapshot_shared = is_snapshot_shared && symbol <= CUT;
  absorbed_deltas = deltas & VERSIONS_THROUGH(symbol);
  retire_deltas()
}

/* Sets `version` to what the server would answer a read at `index` with. */
inline advance_symbol(index) {
  version = symbol;
  do
  :: version < index && CONTAINS(deltas, version + 1) -> version++
  :: else -> break
  od
}

inline forget_scan() {
  read_index = NO_TRANSFER;
  is_compared = false;
  needs_decode = false
}

active proctype leader() {
  do
  :: d_step {
      commit_index < CUT + WRITES ->
      commit_index++;
      IF(has_position) INSERT(deltas, commit_index) END
    }
  :: d_step { stable_index < commit_index -> stable_index++; retire_deltas() }
  :: d_step { has_position && fault_count < FAULTS -> fault_count++; has_position = false; forget_scan() }
  :: d_step { /* The server gets its position back. */
      !has_position ->
      has_position = true;
      joined_index = commit_index;
      IF(HAS_RULE(CATCH_UP_AGAIN)) has_caught_up = false END
    }
  od
}

#define MAY_SCAN \
  (has_position && !has_caught_up && !is_compared && read_index == NO_TRANSFER && \
   REQUIRE(STABLE_SINCE_JOIN, stable_index >= joined_index))

inline finish_transfer(sent_version) {
  if
  :: symbol == ABSENT && deltas == 0 ->
    symbol = sent_version;
    IF(HAS_RULE(LOSE_SHARED)) is_snapshot_shared = is_snapshot_shared && symbol <= CUT END
  :: else -> write_symbol(sent_version)
  fi;
  read_index = NO_TRANSFER;
  is_compared = true
}

active proctype server() {
  do
  :: d_step { MAY_SCAN && symbol == stable_index -> is_compared = true }
  :: d_step {
      MAY_SCAN && symbol != stable_index ->
      if
      :: HAS_RULE(SKIP_ABSORBED) && absorbed_deltas != 0 -> needs_decode = true; is_compared = true
      :: else -> read_index = stable_index
      fi
    }
  :: d_step { read_index != NO_TRANSFER -> finish_transfer(read_index) }
  :: d_step { read_index != NO_TRANSFER -> finish_transfer(stable_index) /* The peer has folded meanwhile. */ }
  :: d_step { /* The fold of a replica's image, which needs no base. */
      CONTAINS(deltas & ~absorbed_deltas, stable_index) && REQUIRE(BLOCK_FOLDS, read_index == NO_TRANSFER) ->
      write_symbol(stable_index)
    }
  :: d_step { /* A decode through a plan, for any reason. */
      has_position && REQUIRE(BLOCK_DECODES, read_index == NO_TRANSFER) ->
      write_symbol(commit_index);
      needs_decode = false
    }
  :: d_step {
      symbol == ABSENT && !has_caught_up && REQUIRE(DISCARD_AHEAD, !is_compared && read_index == NO_TRANSFER) ->
      deltas = deltas & ~VERSIONS_THROUGH(stable_index)
    }
  :: d_step { durable_symbol = symbol }
  :: d_step {
      has_position && is_compared && !needs_decode && REQUIRE(SYNC_IMPORTS, durable_symbol == symbol) ->
      has_caught_up = true
    }
  :: d_step { fault_count < FAULTS -> fault_count++; symbol = durable_symbol; forget_scan() }
  :: d_step {
      has_position && has_caught_up ->
      advance_symbol(commit_index);
      has_every_commit = version == commit_index;
      assert(has_every_commit);
      has_right_snapshot = !is_snapshot_shared || symbol <= CUT;
      assert(has_right_snapshot)
    }
  od
}
