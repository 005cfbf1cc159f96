/* The keys of a keyed table are linearizable while clients create, write, read and delete them with outdated
 * index pages. No row is unreachable through the index, and no key has two rows.
 *
 * There are two levels of one page each, with one entry, one data row and one class. Each d_step reads or writes one
 * stored row, and no action is ever forced, so a client may die or stall before any of them. Each client keeps
 * the pages that it has seen, for any time.
 *
 * Options:
 * - CLIENTS: The number of clients (2).
 * - CALLS: The number of calls of all clients together (5).
 * - SWAPS: The number of page versions of both levels together (5). */

#include "common.pml"

#define SWAP_IF_UNCHANGED 1 /* A page is replaced only in the version from which the client computed the new one. */
#define CHECK_FENCE 2       /* A data row refuses a write whose page version is not above its fence. */
#define FREE_AT_FENCE 3     /* A deletion frees the entry only in the page version that it has fenced. */
#define FENCE_ONLY_RISES 4  /* A delayed deletion does not lower the fence. */
#define SPARE_NEW_ROW 5     /* A deletion that raises the fence again leaves a row that has been created meanwhile. */
#define CLOSE_BEFORE_NEXT 6 /* A key goes to the next level only if its class is closed, not if the page is full. */
#define READ_CHECKS_KEY 7   /* A lookup compares the key in the data row. */
#define FRESH_IF_MISSING 8  /* Only a page that the call has read shows that a key is missing. */

#ifndef CLIENTS
#define CLIENTS 2
#endif
#ifndef CALLS
#define CALLS 5
#endif
#ifndef SWAPS
#define SWAPS 5
#endif

#define LEVELS 2
#define NO_KEY 0 /* The keys are 1 and 2. */

#define IDLE 0
#define READ 1
#define WRITE 2
#define DELETE 3

typedef Page {
  byte key;
  bit is_closed;
  byte version
}

Page pages[LEVELS];
byte row_keys[LEVELS];
byte fences[LEVELS];
byte call_count;
byte swap_count;

typedef Client {
  Page known[LEVELS];
  byte fresh_levels; /* The pages that this call has read or written. */
  byte call;
  byte key;
  bit has_seen_missing; /* The key did not exist at some instant of the call. */
  /* The page version that this call's last write to the data row named, and its level. */
  byte named_version;
  bit named_level
}

Client clients[CLIENTS];

bool is_row_indexed = true;
bool is_key_unique = true;
bool is_result_linearizable = true;

hidden byte other;

#define EXISTS(key) (row_keys[0] == (key) || row_keys[1] == (key))

inline check_state() {
  is_row_indexed = (row_keys[0] == NO_KEY || row_keys[0] == pages[0].key) &&
                   (row_keys[1] == NO_KEY || row_keys[1] == pages[1].key);
  is_key_unique = pages[0].key == NO_KEY || pages[0].key != pages[1].key;
  for (other : 0 .. CLIENTS - 1) {
    IF(clients[other].call != IDLE && !EXISTS(clients[other].key)) clients[other].has_seen_missing = 1 END
  }
  assert(is_row_indexed);
  assert(is_key_unique)
}

#define SELF clients[_pid]
#define PASSES_FIRST_LEVEL \
  (SELF.known[0].key != SELF.key && (SELF.known[0].is_closed || (!HAS_RULE(CLOSE_BEFORE_NEXT) && SELF.known[0].key != NO_KEY)))
#define LEVEL (PASSES_FIRST_LEVEL -> 1 : 0)
#define PAGE SELF.known[LEVEL]
#define HAS_ENTRY (PAGE.key == SELF.key)
#define IS_FRESH CONTAINS(SELF.fresh_levels, LEVEL)
#define HAS_NAMED_PAGE (SELF.named_version == PAGE.version && SELF.named_level == LEVEL)

inline end_call(is_valid) {
  is_result_linearizable = is_valid;
  assert(is_result_linearizable);
  SELF.call = IDLE;
  SELF.key = NO_KEY;
  SELF.fresh_levels = 0;
  SELF.has_seen_missing = 0;
  SELF.named_version = 0;
  SELF.named_level = 0
}

inline start_call(kind, call_key) {
  call_count++;
  SELF.call = kind;
  SELF.key = call_key;
  check_state()
}

inline read_page(page_level) {
  SELF.known[page_level].key = pages[page_level].key;
  SELF.known[page_level].is_closed = pages[page_level].is_closed;
  SELF.known[page_level].version = pages[page_level].version;
  INSERT(SELF.fresh_levels, page_level)
}

hidden byte level;

inline swap_page(new_key, closes) {
  level = LEVEL;
  IF(REQUIRE(SWAP_IF_UNCHANGED, pages[level].version == SELF.known[level].version))
    swap_count++;
    pages[level].key = new_key;
    pages[level].is_closed = SELF.known[level].is_closed || closes;
    pages[level].version++;
    read_page(level);
    check_state()
  END
}

inline name_page() {
  level = LEVEL;
  SELF.named_version = SELF.known[level].version;
  SELF.named_level = level
}

active [CLIENTS] proctype client() {
  do
  :: d_step { SELF.call == IDLE && call_count < CALLS -> start_call(READ, 1) }
  :: d_step { SELF.call == IDLE && call_count < CALLS -> start_call(WRITE, 1) }
  :: d_step { SELF.call == IDLE && call_count < CALLS -> start_call(WRITE, 2) }
  :: d_step { SELF.call == IDLE && call_count < CALLS -> start_call(DELETE, 1) }
  :: d_step { SELF.call == IDLE && call_count < CALLS -> start_call(DELETE, 2) }
  :: d_step { SELF.call != IDLE -> level = LEVEL; read_page(level) }

  /* A lookup or a deletion finds no entry. */
  :: d_step {
    (SELF.call == READ || SELF.call == DELETE) && !HAS_ENTRY && REQUIRE(FRESH_IF_MISSING, IS_FRESH) ->
    end_call(SELF.has_seen_missing)
  }
  /* A lookup reads the data row. */
  :: d_step {
    SELF.call == READ && HAS_ENTRY ->
    if
    :: row_keys[LEVEL] != NO_KEY && REQUIRE(READ_CHECKS_KEY, row_keys[LEVEL] == SELF.key) ->
      end_call(row_keys[LEVEL] == SELF.key)
    :: else -> IF(IS_FRESH) end_call(SELF.has_seen_missing) END
    fi
  }

  /* A write takes the entry, closes the class, or gives the page a version above the fence. */
  :: d_step { SELF.call == WRITE && PAGE.key == NO_KEY && swap_count < SWAPS -> swap_page(SELF.key, 0) }
  :: d_step {
    SELF.call == WRITE && LEVEL == 0 && PAGE.key != NO_KEY && !HAS_ENTRY && swap_count < SWAPS ->
    swap_page(SELF.known[0].key, 1)
  }
  :: d_step { SELF.call == WRITE && HAS_ENTRY && HAS_NAMED_PAGE && swap_count < SWAPS -> swap_page(SELF.key, 0) }
  /* It reaches the data row. */
  :: d_step {
    SELF.call == WRITE && HAS_ENTRY && !HAS_NAMED_PAGE ->
    name_page();
    IF(REQUIRE(CHECK_FENCE, SELF.named_version > fences[level]))
      IF(row_keys[level] == NO_KEY) row_keys[level] = SELF.key END;
      check_state();
      end_call(row_keys[level] == SELF.key)
    END
  }

  /* A deletion reaches the data row: first to delete the key, and later only to raise the fence. */
  :: d_step {
    SELF.call == DELETE && HAS_ENTRY && IS_FRESH && !HAS_NAMED_PAGE ->
    level = LEVEL;
    if
    :: row_keys[level] != NO_KEY &&
       (PAGE.version <= fences[level] || (HAS_RULE(SPARE_NEW_ROW) && SELF.named_version != 0)) ->
      end_call(SELF.has_seen_missing)
    :: else ->
      is_result_linearizable = row_keys[level] == NO_KEY || (row_keys[level] == SELF.key && SELF.named_version == 0);
      assert(is_result_linearizable);
      name_page();
      row_keys[level] = NO_KEY;
      IF(REQUIRE(FENCE_ONLY_RISES, SELF.named_version > fences[level])) fences[level] = SELF.named_version END;
      check_state()
    fi
  }
  /* It frees the entry. */
  :: d_step {
    SELF.call == DELETE && HAS_ENTRY && SELF.named_version != 0 && REQUIRE(FREE_AT_FENCE, HAS_NAMED_PAGE) &&
    swap_count < SWAPS ->
    swap_page(NO_KEY, 0)
  }
  od
}
