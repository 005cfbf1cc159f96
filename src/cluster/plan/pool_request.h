// A pool as the operator describes it on the command line.
#pragma once

#include <absl/status/statusor.h>

#include <optional>

#include "config/cluster_config.h"

namespace batchstore {

struct PoolRequest {
  std::string name = kDefaultPoolName;
  uint32_t server_count = 0;
  std::optional<std::string> code;  // Default: choose_default_spec.
  std::optional<uint32_t> read_budget;
};

// Parses NAME=SERVERS[:SPEC[:READ_BUDGET]].
absl::StatusOr<PoolRequest> parse_pool_request(std::string_view text);

uint64_t count_requested_servers(const std::vector<PoolRequest>& requests);

// Appends a pool without groups to `config`, or sets the first pool if `config` has no servers.
absl::StatusOr<PoolId> append_pool(const PoolRequest& request, uint32_t default_read_budget,
                                   ClusterConfig& config);

// Fails if `request` gives another code or read budget than `pool` has.
absl::Status check_pool_request(const PoolRequest& request, const PoolConfig& pool);

// Omits the removed servers.
uint32_t count_pool_servers(const ClusterConfig& config, PoolId pool);

}  // namespace batchstore
