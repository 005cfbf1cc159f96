// The layouts of views and the catalog in format version 1 of etcd's values and of the servers' logs. They
// are frozen, and only read.
#pragma once

#include "protocol/catalog.h"
#include "protocol/group_view.h"

namespace batchstore::version1 {

struct Member {
  uint32_t server = 0;
  uint8_t state = 0;
  uint32_t joined_epoch = 0;
  uint32_t reachable_epoch = 0;
  uint64_t required_index = 0;
  BATCHSTORE_FIELDS(server, state, joined_epoch, reachable_epoch, required_index)
};

struct GroupView {
  uint32_t epoch = 0;
  uint32_t term = 0;
  uint32_t roster_epoch = 0;
  uint64_t leader_id = 0;
  std::vector<Member> members;
  std::vector<uint32_t> drained;
  BATCHSTORE_FIELDS(epoch, term, roster_epoch, leader_id, members, drained)
};

struct TableSpec {
  uint32_t id = 0;
  std::string name;
  uint8_t state = 0;
  uint64_t row_count = 0;
  uint32_t dimension = 0;
  uint8_t data_type = 0;
  uint8_t unwritten_rows = 0;
  uint64_t initial_seed = 0;
  float initial_scale = 0;
  std::vector<uint32_t> shard_groups;
  uint64_t creation_id = 0;
  BATCHSTORE_FIELDS(id, name, state, row_count, dimension, data_type, unwritten_rows, initial_seed,
                    initial_scale, shard_groups, creation_id)
};

struct Catalog {
  uint64_t generation = 0;
  uint32_t next_table_id = 0;
  std::vector<TableSpec> tables;
  BATCHSTORE_FIELDS(generation, next_table_id, tables)
};

batchstore::GroupView migrate_value(const GroupView& stored);
batchstore::Catalog migrate_value(const Catalog& stored);

}  // namespace batchstore::version1
