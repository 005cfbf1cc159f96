/* The rows that a restore has rolled back stay out of a later snapshot, also on a server that abandons the restore.
 *
 * One server stores one symbol of two rows. The leader restores the first row, cuts a snapshot, and commits a
 * write of the second row. At any time the server may be evicted, abandon its restore while it is out, and catch
 * up. A fold that has started may finish while it is out.
 *
 * Options:
 * - EVICTIONS: How many times the server is evicted (2). */

#include "common.pml"

#define LOAD_RESTORED 1   /* While a restore is unfinished, a fold loads the restored row. */
#define END_CAUGHT_UP 2   /* A server that abandons a restore no longer counts as caught up. */
#define FORGET_COMPARED 3 /* Neither do the stripes that its catch-up has compared. */

#ifndef EVICTIONS
#define EVICTIONS 2
#endif

/* The leader's steps. */
#define RESTORED 1
#define CUT 2
#define WRITTEN 3

/* A symbol is a set of these flags. The snapshot's is 0. */
#define ROLLED_BACK_ROW 1
#define WRITTEN_ROW 2
#define SHARED 4
#define LOST 8
#define CURRENT_SYMBOL (step < RESTORED -> ROLLED_BACK_ROW : (step == WRITTEN -> WRITTEN_ROW : 0))

byte step;
bool is_active = true;
bool is_in_sync = true;
byte eviction_count;

byte symbol = ROLLED_BACK_ROW;
byte snapshot_symbol = SHARED;
bool has_unfinished_restore;
bool has_delta;
bool is_folding;
bool has_caught_up = true;
bool is_compared; /* The catch-up has found the symbol equal to its peers', or has repaired it. */

hidden byte loaded;
bool has_right_row = true;
bool has_right_snapshot = true;

#define LOADED_SYMBOL (has_unfinished_restore -> symbol & ~ROLLED_BACK_ROW : symbol)

/* `loaded` is the symbol that `new_symbol` replaces. */
inline install_symbol(new_symbol) {
  IF(snapshot_symbol == SHARED && (new_symbol & WRITTEN_ROW))
    snapshot_symbol = (has_caught_up || is_compared -> loaded : LOST)
  END;
  symbol = new_symbol
}

active proctype leader() {
  do
  :: d_step {
      step < WRITTEN ->
      step++;
      IF(is_active && step == RESTORED) has_unfinished_restore = true END;
      has_delta = is_active && step == WRITTEN
    }
  :: d_step {
      is_active && eviction_count < EVICTIONS ->
      eviction_count++;
      is_active = false;
      is_in_sync = false
    }
  :: d_step { /* The server rejoins. */
      !is_active ->
      is_active = true;
      has_caught_up = false;
      is_compared = false;
      has_delta = false
    }
  :: d_step { is_active && is_compared -> has_caught_up = true; is_in_sync = true }
  od
}

active proctype server() {
  do
  :: d_step { is_active && has_delta -> is_folding = true }
  :: d_step { /* The fold's read returns. */
      is_folding ->
      IF(has_delta)
        loaded = (HAS_RULE(LOAD_RESTORED) -> LOADED_SYMBOL : symbol);
        install_symbol((loaded | WRITTEN_ROW))
      END;
      has_delta = false;
      is_folding = false
    }
  :: d_step { /* The restore copies the symbol back. */
      is_active && has_unfinished_restore -> symbol = LOADED_SYMBOL; has_unfinished_restore = false
    }
  :: d_step { /* It abandons the restore. */
      !is_active && has_unfinished_restore ->
      IF(HAS_RULE(END_CAUGHT_UP)) has_caught_up = false END;
      IF(HAS_RULE(FORGET_COMPARED)) is_compared = false END;
      has_unfinished_restore = false
    }
  :: d_step { /* The catch-up compares the table's symbol, but no snapshot's. */
      is_active && !has_caught_up && !is_compared ->
      install_symbol(CURRENT_SYMBOL);
      has_delta = false;
      is_compared = true
    }
  :: d_step { is_active && snapshot_symbol == LOST -> snapshot_symbol = 0 }
  :: d_step { /* A read of the table, and one of the snapshot. */
      is_in_sync ->
      has_right_row = (LOADED_SYMBOL | (has_delta -> WRITTEN_ROW : 0)) == CURRENT_SYMBOL;
      assert(has_right_row);
      loaded = (snapshot_symbol == SHARED -> LOADED_SYMBOL : snapshot_symbol);
      has_right_snapshot = step < CUT || loaded == 0 || loaded == LOST;
      assert(has_right_snapshot)
    }
  od
}
