/* Once a call that publishes a name has returned, no pool serves an earlier table of that name.
 *
 * There is one name. Each pool has its own operation leader, and applies the stored catalog at any later time, or
 * never. A call may time out at any step, after which its caller makes another. A table's id is the generation
 * that published it. */

#include "common.pml"

#define AWAIT_OWN_POOL 1     /* A call waits for the pool of its table. */
#define AWAIT_RELEASES 2     /* It waits until each pool has the generation that last removed the name from it. */

#define POOL_COUNT 3
#define GENERATION_LIMIT 5
#define NO_POOL POOL_COUNT

/* The stored catalog. */
byte generation;
byte table_pool = NO_POOL;
byte table_id;
byte release_generations[POOL_COUNT];

byte applied_generations[POOL_COUNT];
byte served_tables[POOL_COUNT];
byte acknowledged_table;

bool is_lookup_fresh = true;

#define HAS_RELEASED(pool) (applied_generations[pool] >= release_generations[pool])

inline change_catalog(new_pool) {
  generation++;
  IF(table_pool != NO_POOL && table_pool != new_pool) release_generations[table_pool] = generation END;
  table_pool = new_pool;
  table_id = generation
}

#define POOL _pid

active [POOL_COUNT] proctype pool() {
  byte awaited_table; /* Of the call that this pool's operation leader has taken. */
  do
  :: d_step { generation < GENERATION_LIMIT -> change_catalog(POOL); awaited_table = table_id }
  :: d_step { generation < GENERATION_LIMIT && table_pool == POOL -> change_catalog(NO_POOL) }
  :: d_step {
      applied_generations[POOL] = generation;
      served_tables[POOL] = (table_pool == POOL -> table_id : 0)
    }
  :: d_step {
      awaited_table != 0 && REQUIRE(AWAIT_OWN_POOL, applied_generations[POOL] >= awaited_table) &&
      REQUIRE(AWAIT_RELEASES, HAS_RELEASED(0) && HAS_RELEASED(1) && HAS_RELEASED(2)) ->
      RAISE_TO(acknowledged_table, awaited_table);
      awaited_table = 0
    }
  :: d_step {
      served_tables[POOL] != 0 ->
      is_lookup_fresh = served_tables[POOL] >= acknowledged_table;
      assert(is_lookup_fresh)
    }
  od
}
