#include "metadata/version1.h"

namespace batchstore::version1 {

batchstore::GroupView migrate_value(const GroupView& stored) {
  batchstore::GroupView view{.epoch = stored.epoch,
                             .term = stored.term,
                             .roster_epoch = stored.roster_epoch,
                             .leader_id = stored.leader_id,
                             .drained = stored.drained};
  for (const Member& member : stored.members) {
    view.members.push_back({.server = member.server,
                            .state = static_cast<MemberState>(member.state),
                            .joined_epoch = member.joined_epoch,
                            .reachable_epoch = member.reachable_epoch,
                            .required_index = member.required_index});
  }
  return view;
}

batchstore::Catalog migrate_value(const Catalog& stored) {
  batchstore::Catalog catalog{.generation = stored.generation, .next_table_id = stored.next_table_id};
  for (const TableSpec& table : stored.tables) {
    catalog.tables.push_back({.id = table.id,
                              .name = table.name,
                              .state = static_cast<TableState>(table.state),
                              .options = {.row_count = table.row_count,
                                          .dimension = table.dimension,
                                          .data_type = static_cast<DataType>(table.data_type),
                                          .unwritten_rows = static_cast<UnwrittenRows>(table.unwritten_rows),
                                          .initial_seed = table.initial_seed,
                                          .initial_scale = table.initial_scale},
                              .shard_groups = table.shard_groups,
                              .creation_id = table.creation_id});
  }
  return catalog;
}

}  // namespace batchstore::version1
