// A coordinator's protocol logic, as standby and as leader: single-threaded, with no I/O of its own.
#pragma once

#include "coordinator/coordinator_environment.h"

namespace batchstore {

// The first leader of a group creates its view in the metadata store, so a new cluster needs no set-up
// step. A coordinator stores only log stamps. Destroy the network and the metadata store with it.
class Coordinator {
 public:
  static absl::StatusOr<std::unique_ptr<Coordinator>> start(CoordinatorEnvironment environment);

  virtual ~Coordinator() = default;
  // A leader first hands its group over to a standby. `on_stopped` runs within 11 heartbeat intervals, and
  // never inside this call.
  virtual void begin_shutdown(Callback on_stopped) = 0;
  virtual CoordinatorStatus get_status() const = 0;
};

}  // namespace batchstore
