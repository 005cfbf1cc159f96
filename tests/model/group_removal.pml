/* Once a change of the catalog has been acknowledged, a group that is being removed neither serves an earlier
 * table nor lists an earlier catalog, even if its nodes are never stopped. No table is lost with the group.
 *
 * The group applies the stored catalog at any later time, or never. The command may be repeated or cancelled at any
 * step. There is one table, whose id is the generation that placed it. */

#include "common.pml"

#define SKIP_CLOSED 1      /* A table is placed only in an open group. */
#define RETIRE_IF_EMPTY 2  /* The catalog retires only a group without tables. */
#define RETIRE_FOR_GOOD 3  /* A retired group cannot be opened. */
#define AWAIT_RETIREMENT 4 /* The topology loses the group only once that has applied its retirement. */
#define REFUSE_LISTS 5     /* A retired group does not list its cached catalog. */

#define GENERATION_LIMIT 8

mtype = { open, closed, retired };

/* The stored catalog. */
byte generation = 1;
mtype use = open;
byte table_id = 1;
bool is_table_in_group = true;

/* The group's copy. */
byte applied_generation = 1;
mtype applied_use = open;
byte served_table = 1;

bool is_removed;             /* From cluster.toml. */
bool has_leader_new_file;    /* Then the operation leader does not wait for the group. */
byte acknowledged_table = 1;

bool is_answer_fresh = true;
bool has_all_tables = true;

#define CAN_CHANGE (generation < GENERATION_LIMIT)

inline place_table(is_in_group) {
  generation++;
  table_id = generation;
  is_table_in_group = is_in_group
}

active proctype operation_leader() {
  do
  :: d_step { CAN_CHANGE -> place_table(false) }
  :: d_step { CAN_CHANGE && !has_leader_new_file && REQUIRE(SKIP_CLOSED, use == open) -> place_table(true) }
  :: d_step { has_leader_new_file || applied_generation >= table_id -> acknowledged_table = table_id }
  :: d_step { is_removed -> has_leader_new_file = true }
  od
}

active proctype command() {
  bool has_retired;
  do
  :: d_step { CAN_CHANGE && use == open -> generation++; use = closed }
  :: d_step { CAN_CHANGE && (use == closed || !HAS_RULE(RETIRE_FOR_GOOD)) -> generation++; use = open }
  :: d_step { CAN_CHANGE && use == closed && REQUIRE(RETIRE_IF_EMPTY, !is_table_in_group) -> generation++; use = retired }
  :: d_step { use == retired && REQUIRE(AWAIT_RETIREMENT, applied_use == retired) -> has_retired = true }
  :: d_step { has_retired -> is_removed = true }
  :: d_step { is_removed -> has_all_tables = !is_table_in_group; assert(has_all_tables) }
  od
}

active proctype group() {
  do
  :: d_step {
      applied_generation = generation;
      applied_use = use;
      served_table = (is_table_in_group -> table_id : 0)
    }
  :: d_step { served_table != 0 -> is_answer_fresh = served_table >= acknowledged_table; assert(is_answer_fresh) }
  :: d_step {
      REQUIRE(REFUSE_LISTS, applied_use != retired) ->
      is_answer_fresh = applied_generation >= acknowledged_table;
      assert(is_answer_fresh)
    }
  od
}
