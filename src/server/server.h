// A storage server's protocol logic: single-threaded, with no I/O of its own.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "server/server_environment.h"

namespace batchstore {

// Destroying a server without begin_shutdown is equivalent to a crash. Destroy the network with it.
class Server {
 public:
  // Recovers the store and listens. Fails if the directory belongs to another cluster or server. If the
  // recovery lacks disk space, it succeeds, and the server listens once a later attempt has the space.
  static absl::StatusOr<std::unique_ptr<Server>> start(ServerEnvironment environment);

  virtual ~Server() = default;
  // Asks the leader to stop planning reads here, drains the queue, syncs, and calls on_stopped.
  virtual void begin_shutdown() = 0;
  virtual ServerStatus get_status() const = 0;
};

}  // namespace batchstore
