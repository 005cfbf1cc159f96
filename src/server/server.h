// A storage server's protocol logic: single-threaded, with no I/O of its own.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/status_messages.h"

namespace batchstore {

class FileSystem;

// One token spent. Without a read budget, `round` is 0.
struct AuditEntry {
  Epoch term = 0;
  Round round = 0;
  Duration time{};  // On the server's clock.
  bool is_maintenance = false;
  TableId table = 0;
  StripeId stripe = 0;
};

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
  std::function<void(const absl::Status&)> on_stopped;
};

// Destroying a server without begin_shutdown is equivalent to a crash. Destroy the network with it.
class Server {
 public:
  // Recovers the store and listens. Fails if the directory belongs to another cluster or server.
  static absl::StatusOr<std::unique_ptr<Server>> start(ServerEnvironment environment);

  virtual ~Server() = default;
  // Asks the leader to stop planning reads here, drains the queue, syncs, and calls on_stopped.
  virtual void begin_shutdown() = 0;
  virtual ServerStatus get_status() const = 0;
};

}  // namespace batchstore
