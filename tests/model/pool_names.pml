/* A lookup resolves all of its names in one catalog, which has every acknowledged change of those names.
 *
 * Each pool has its own operation leader, and applies the stored catalog at any later time, or never. A call may time
 * out at any step, after which its caller makes another. A table's id is the generation that gave it its name. With
 * one name, the model also drops tables. With two, a call replaces the first or both. */

#include "common.pml"

#define AWAIT_OWN_POOL 1    /* A call waits for the pools of its tables. */
#define AWAIT_RELEASES 2    /* It waits until each pool has the generation that last removed the name from it. */
#define FORGET_IF_APPLIED 3 /* A release leaves the catalog only once its pool has applied it. */
#define MERGE_RELEASES 4    /* The releases that exceed the catalog's limit become one release of all names. */
#define ONE_CATALOG 5       /* The bindings of a lookup's handles have a generation in common. */
#define CHECK_NAME 6        /* A leader plans a lookup only if the table has the name in its own catalog. */

#ifndef NAME_COUNT
#define NAME_COUNT 1
#endif
#ifndef POOL_COUNT
#define POOL_COUNT 3
#endif
#ifndef GENERATION_LIMIT
#define GENERATION_LIMIT 4
#endif
#define NO_POOL POOL_COUNT
#define LAST_NAME (NAME_COUNT - 1)
#define INDEX(pool, name) ((pool) * NAME_COUNT + (name))

/* The stored catalog. */
byte generation;
byte table_pools[NAME_COUNT] = NO_POOL;
byte table_ids[NAME_COUNT];
byte release_generations[POOL_COUNT * NAME_COUNT];
byte merged_release_generations[POOL_COUNT];

byte applied_generations[POOL_COUNT];
byte served_tables[POOL_COUNT * NAME_COUNT];
byte acknowledged_tables[NAME_COUNT];

/* The reader's handles. A binding holds from its table's id to its last generation. */
byte bound_tables[NAME_COUNT];
byte bound_pools[NAME_COUNT];
byte bound_last_generations[NAME_COUNT];

/* For the check only: the generation that replaced the table, by its id and name. */
byte end_generations[(GENERATION_LIMIT + 1) * NAME_COUNT];

bool is_lookup_fresh = true;
bool has_one_catalog = true;

#define HAS_RELEASED(pool, name) \
  (applied_generations[pool] >= release_generations[INDEX(pool, name)] && \
   applied_generations[pool] >= merged_release_generations[pool])
#define IS_RELEASED(name) (HAS_RELEASED(0, name) && HAS_RELEASED(1, name) && HAS_RELEASED(POOL_COUNT - 1, name))
#define IS_SERVED(name) \
  (bound_tables[name] != 0 && REQUIRE(CHECK_NAME, served_tables[INDEX(bound_pools[name], name)] == bound_tables[name]))
#define HAS_APPLIED(pool) (applied_generations[pool] >= awaited_table)
#define BEGINS_WITHIN(name, other) (bound_tables[name] <= bound_last_generations[other])
#define END_OF(name) end_generations[INDEX(bound_tables[name], name)]
#define IS_OUTLIVED_BY(name, other) (END_OF(name) != 0 && END_OF(name) <= bound_tables[other])

inline move_name(name, new_pool) {
  IF(table_pools[name] != NO_POOL && table_pools[name] != new_pool)
    release_generations[INDEX(table_pools[name], name)] = generation
  END;
  end_generations[INDEX(table_ids[name], name)] = (NAME_COUNT > 1 -> generation : 0);
  table_pools[name] = new_pool;
  table_ids[name] = generation
}

inline apply_name(pool, name) {
  served_tables[INDEX(pool, name)] = (table_pools[name] == pool -> table_ids[name] : 0)
}

inline bind_name(name) {
  bound_tables[name] = (table_pools[name] == NO_POOL -> 0 : table_ids[name]);
  bound_pools[name] = table_pools[name] % POOL_COUNT;
  bound_last_generations[name] = (NAME_COUNT > 1 -> generation : 0)
}

#define POOL _pid

active [POOL_COUNT] proctype pool() {
  /* Of the call that this pool's operation leader has taken. */
  byte awaited_table;
  byte second_pool = NO_POOL;
  do
  :: d_step {
      generation < GENERATION_LIMIT ->
      generation++;
      move_name(0, POOL);
      awaited_table = generation;
      second_pool = NO_POOL
    }
#if NAME_COUNT == 1
  :: d_step { generation < GENERATION_LIMIT && table_pools[0] == POOL -> generation++; move_name(0, NO_POOL) }
  :: d_step {
      release_generations[POOL] != 0 ->
      IF(HAS_RULE(MERGE_RELEASES)) merged_release_generations[POOL] = release_generations[POOL] END;
      release_generations[POOL] = 0
    }
  :: d_step {
      REQUIRE(FORGET_IF_APPLIED, HAS_RELEASED(POOL, 0)) ->
      release_generations[POOL] = 0;
      merged_release_generations[POOL] = 0
    }
#else
  :: d_step {
      generation < GENERATION_LIMIT ->
      generation++;
      second_pool = (POOL + generation) % POOL_COUNT;
      move_name(0, POOL);
      move_name(1, second_pool);
      awaited_table = generation
    }
#endif
  :: d_step { applied_generations[POOL] = generation; apply_name(POOL, 0); apply_name(POOL, LAST_NAME) }
  :: d_step {
      awaited_table != 0 &&
      REQUIRE(AWAIT_OWN_POOL, HAS_APPLIED(POOL) && (second_pool == NO_POOL || HAS_APPLIED(second_pool))) &&
      REQUIRE(AWAIT_RELEASES, IS_RELEASED(0) && (second_pool == NO_POOL || IS_RELEASED(LAST_NAME))) ->
      RAISE_TO(acknowledged_tables[0], awaited_table);
      IF(second_pool != NO_POOL) RAISE_TO(acknowledged_tables[LAST_NAME], awaited_table) END;
      awaited_table = 0;
      second_pool = NO_POOL
    }
  od
}

/* Other lookups share the handles, and refresh each one alone. */
active proctype reader() {
  do
  :: d_step { bind_name(0) }
  :: d_step { bind_name(LAST_NAME) }
  :: d_step {
      IS_SERVED(0) && IS_SERVED(LAST_NAME) &&
      REQUIRE(ONE_CATALOG, NAME_COUNT == 1 || (BEGINS_WITHIN(0, LAST_NAME) && BEGINS_WITHIN(LAST_NAME, 0))) ->
      is_lookup_fresh = bound_tables[0] >= acknowledged_tables[0] &&
                        bound_tables[LAST_NAME] >= acknowledged_tables[LAST_NAME];
      assert(is_lookup_fresh);
      has_one_catalog = !IS_OUTLIVED_BY(0, LAST_NAME) && !IS_OUTLIVED_BY(LAST_NAME, 0);
      assert(has_one_catalog)
    }
  od
}
