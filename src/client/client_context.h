// What every part of one client core shares.
#pragma once

#include "client/call.h"
#include "client/lookup_queue.h"
#include "client/row_cache.h"
#include "client/table_context.h"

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

}  // namespace batchstore::client
