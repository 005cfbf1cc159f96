// The effect of each catalog command, as pure functions.
#pragma once

#include "config/cluster_config.h"
#include "protocol/catalog_messages.h"

namespace batchstore {

// Applies the request's command unless a copy of the request may have been applied, and records the change in
// a new generation. A refused command changes no table. New rows use their pool's groups below `group_count`.
CatalogReply apply_catalog_request(Catalog& catalog, const CatalogRequest& request,
                                   const ClusterConfig& config, uint32_t group_count);

}  // namespace batchstore
