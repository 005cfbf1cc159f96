// The cluster's tables, as stored in etcd.
#pragma once

#include "placement/table_spec.h"

namespace batchstore {

inline constexpr size_t kMaxTableCount = 1024;

struct Catalog {
  uint64_t generation = 0;  // Increases with each change.
  TableId next_table_id = 1;
  std::vector<TableSpec> tables;
  std::string unknown_fields;
};
BATCHSTORE_DECLARE_PROTOBUF(Catalog);

}  // namespace batchstore
