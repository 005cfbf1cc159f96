// What a server gets from the process or the simulator that runs it.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/audit_entry.h"
#include "protocol/status_messages.h"

namespace batchstore {

class FileSystem;

// The references must outlive the server.
struct ServerEnvironment {
  const ClusterConfig& config;
  std::shared_ptr<const Layout> layout;
  ServerId id = 0;
  Runtime& runtime;
  Network& network;
  FileSystem& files;
  std::function<void(const AuditEntry&)> on_token;  // Optional.
  // The server has stopped, after begin_shutdown (OK) or a disk failure. Destroy it, but not in this call.
  // Aborted means that its store is old: move that aside, and start the server again.
  std::function<void(const absl::Status&)> on_stopped;
  uint32_t core_count = 1;  // That the process may use.

  // Returns the number of servers on the host of this one, itself included.
  uint64_t count_host_servers() const {
    const auto get_host = [](const NodeConfig& node) {
      return std::string_view(node.address).substr(0, node.address.rfind(':'));
    };
    return std::ranges::count(config.servers, get_host(config.servers[id]), get_host);
  }
};

}  // namespace batchstore
