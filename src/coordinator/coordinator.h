// A coordinator's protocol logic, as standby and as leader: single-threaded, with no I/O of its own.
#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <memory>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"
#include "io/runtime.h"
#include "metadata/metadata_store.h"
#include "protocol/status_messages.h"

namespace batchstore {

// The references must outlive the coordinator.
struct CoordinatorEnvironment {
  const ClusterConfig& config;
  std::shared_ptr<const Layout> layout;
  uint32_t index = 0;  // Into ClusterConfig::coordinators.
  Runtime& runtime;
  Network& network;
  MetadataStore& metadata;
  std::function<EtcdHealth()> get_etcd_health;  // Optional.
};

// The first leader of a group creates its view in the metadata store, so a new cluster needs no set-up
// step. A coordinator keeps nothing on disk. Destroy the network and the metadata store with it.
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
