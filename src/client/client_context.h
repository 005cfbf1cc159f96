// What every part of one client core shares.
#pragma once

#include "client/call.h"
#include "client/lookup_queue.h"
#include "client/row_cache.h"
#include "placement/placement.h"
#include "protocol/row_record.h"

namespace batchstore::client {

struct ClientContext {
  const ClusterConfig& config;
  std::shared_ptr<const Layout> layout;
  Runtime& runtime;
  Network& network;
  ClientOptions options;
  ClientStatistics statistics;
  RowCache cached_rows{options.cache_bytes};
  LookupQueue lookup_queue{runtime, config.group_count};
  CallRegistry calls{runtime};
};

// A table's metadata with what is derived from it.
struct TableContext {
  TableContext(const TableSpec& table, const LayoutParameters& layout)
      : spec(table), placement(spec, layout), row_bytes(get_row_bytes(spec.options)) {}

  TableSpec spec;
  Placement placement;
  size_t row_bytes;
};

}  // namespace batchstore::client
