// Monitoring and repair of the etcd cluster itself, through its v3 JSON gateway.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "config/cluster_config.h"
#include "io/event_loop.h"
#include "protocol/status_messages.h"

namespace batchstore {

// Polls the status of each endpoint once a second. Must be destroyed before `loop`, and used on its thread.
class EtcdMonitor {
 public:
  EtcdMonitor(EventLoop& loop, const EtcdConfig& config);
  ~EtcdMonitor();

  EtcdHealth get_health() const;

 private:
  struct Endpoint;

  void poll_endpoints();

  EventLoop& loop_;
  std::vector<std::shared_ptr<Endpoint>> endpoints_;
  std::unique_ptr<Timer> timer_;
};

enum class EtcdStartMode : uint8_t { kNewCluster, kExistingCluster };

struct EtcdStart {
  EtcdStartMode mode = EtcdStartMode::kNewCluster;
  // Of a new cluster: what its first members have appended to etcd's initial cluster token.
  std::string token_suffix;
};

// Begins a token suffix. A new member appends the suffix to the names of its peers, which replace them when
// they first run. So a late member can read it from any running one.
inline constexpr char kTokenSeparator = '@';

// For a member without data, of a cluster with several members. If it has run before, gives it a new identity
// in the running cluster, since Raft must not count on the votes and entries of its old one. Returns NotFound
// if no other member runs, and Unavailable if they cannot change the membership now. Blocks, and can be
// repeated.
absl::StatusOr<EtcdStart> register_etcd_member(const EtcdConfig& config, const NodeConfig& member);

// Returns whether the other members have a quorum and no member with this one's peer address, which has
// therefore moved here since it wrote any data that it has. Returns false if they list another member at an
// outdated address, since etcd would then not let this one join anew. Blocks.
bool is_etcd_member_unregistered(const EtcdConfig& config, const NodeConfig& member);

// Discards all old revisions, returns their space to the file system, and clears the NOSPACE alarms. Skips a
// member that fails, with a warning. Blocks.
absl::Status compact_etcd(const EtcdConfig& config);

}  // namespace batchstore
