#include "cluster/plan/pool_request.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "code/layout.h"
#include "common/errors.h"
#include "config/config_schema.h"
#include "config/config_validation.h"

namespace batchstore {

absl::StatusOr<PoolRequest> parse_pool_request(std::string_view text) {
  const size_t separator = text.find('=');
  PoolRequest request{.name = std::string(text.substr(0, separator))};
  if (separator == std::string_view::npos)
    return make_invalid_argument("--pool '{}' is not NAME=SERVERS:SPEC, such as training=6:replica3", text);
  if (!is_valid_name(request.name))
    return make_invalid_argument("--pool '{}': the name must be {}", text, kNameRule);
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(text.substr(separator + 1)), absl::MaxSplits(':', 2));
  if (!absl::SimpleAtoi(fields[0], &request.server_count) || request.server_count == 0 ||
      request.server_count > kMaxServerCount) {
    return make_invalid_argument("--pool '{}': the server count '{}' is not an integer from 1 to {}", text,
                                 fields[0], kMaxServerCount);
  }
  if (fields.size() > 1 && !fields[1].empty()) request.code = fields[1];
  if (fields.size() > 2 && (!absl::SimpleAtoi(fields[2], &request.read_budget.emplace()) ||
                            *request.read_budget > kMaxReadBudget)) {
    return make_invalid_argument("--pool '{}': the read budget '{}' is not an integer from 0 to {}", text,
                                 fields[2], kMaxReadBudget);
  }
  return request;
}

uint64_t count_requested_servers(const std::vector<PoolRequest>& requests) {
  uint64_t server_count = 0;
  for (const PoolRequest& request : requests) server_count += request.server_count;
  return server_count;
}

absl::StatusOr<PoolId> append_pool(const PoolRequest& request, uint32_t default_read_budget,
                                   ClusterConfig& config) {
  std::vector<PoolConfig> pools = config.servers.empty() ? std::vector<PoolConfig>() : config.list_pools();
  if (std::ranges::count(pools, request.name, &PoolConfig::pool_name) != 0)
    return make_invalid_argument("pool '{}' is given twice", request.name);
  if (pools.size() == kMaxPoolCount)
    return make_invalid_argument("a cluster has at most {} pools", kMaxPoolCount);
  if (request.server_count == 0)
    return make_invalid_argument("pool '{}' needs at least one server", request.name);
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string spec,
                              request.code ? *request.code : choose_default_spec(request.server_count));
  const auto layout = make_layout(spec, request.server_count);
  if (!layout.ok()) {
    return pools.empty() && request.name == kDefaultPoolName
               ? layout.status()
               : add_error_context(fmt::format("pool '{}'", request.name), layout.status());
  }
  pools.push_back({request.name, (*layout)->get_parameters().spec,
                   request.read_budget.value_or(default_read_budget), request.server_count});
  config.set_pools(std::move(pools));
  return config.count_pools() - 1;
}

absl::Status check_pool_request(const PoolRequest& request, const PoolConfig& pool) {
  if (request.code) {
    const auto layout = make_layout(*request.code, pool.layout_server_count);
    if (!layout.ok() || (*layout)->get_parameters().spec != pool.code)
      return make_failed_precondition("pool '{}' has the code {}, not {}", pool.pool_name, pool.code,
                                      *request.code);
  }
  if (request.read_budget.value_or(pool.read_budget) == pool.read_budget) return absl::OkStatus();
  return make_failed_precondition("pool '{}' has the read budget {}, not {}; use `cluster set-read-budget`",
                                  pool.pool_name, pool.read_budget, *request.read_budget);
}

uint32_t count_pool_servers(const ClusterConfig& config, PoolId pool) {
  return std::ranges::count_if(config.servers, [&](const NodeConfig& server) {
    return !server.is_removed && config.get_pool_id(server.group) == pool;
  });
}

}  // namespace batchstore
