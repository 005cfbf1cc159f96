#include "cluster/startup/descriptor_budget.h"

#include <algorithm>

#include "common/errors.h"
#include "io/tcp_network.h"

namespace batchstore {
namespace {

// Standard streams, the event loop, listening sockets, the log, checkpoints, etcd and metrics.
constexpr uint64_t kFixedDescriptorCount = 96;
constexpr uint64_t kDescriptorsPerIoThread = 3;
constexpr uint64_t kDescriptorsPerSymbolFile = 2;  // With and without O_DIRECT.
constexpr uint64_t kHandshakeConnectionCount = 96;
constexpr uint64_t kMinClientConnectionCount = 16;

}  // namespace

absl::StatusOr<DescriptorBudget> divide_descriptor_limit(const ClusterConfig& config, const Node& node,
                                                         uint32_t io_thread_count,
                                                         uint64_t descriptor_limit) {
  DescriptorBudget budget;
  if (node.role == NodeRole::kServer) {
    budget.symbol_file_count = std::min<uint64_t>(config.limits.open_symbol_files, descriptor_limit / 16);
  }
  // Any two nodes may read from each other, and those of one group also replicate to each other.
  const uint64_t group_size = std::ranges::count(config.servers, node.config->group, &NodeConfig::group);
  const uint64_t peer_count = config.servers.size() + config.coordinators.size() + config.gateways.size() +
                              config.witnesses.size() + group_size;
  const uint64_t reserved_count = kFixedDescriptorCount + kDescriptorsPerIoThread * io_thread_count +
                                  kDescriptorsPerSymbolFile * budget.symbol_file_count +
                                  kHandshakeConnectionCount + 2 * peer_count;
  if (descriptor_limit < reserved_count + kMinClientConnectionCount) {
    return make_failed_precondition(
        "the hard limit on open file descriptors (ulimit -Hn) is {}, but this node needs {} for its files "
        "and peers, and one for each of at least {} clients",
        descriptor_limit, reserved_count, kMinClientConnectionCount);
  }
  budget.client_connection_count =
      std::min(descriptor_limit - reserved_count, TcpOptions().max_client_connections);
  budget.accepted_connection_count = budget.client_connection_count + kHandshakeConnectionCount + peer_count;
  return budget;
}

}  // namespace batchstore
