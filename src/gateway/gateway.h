// A gateway merges the plan requests of many clients into one message per leader and tick. It is
// single-threaded, has no I/O of its own, and keeps nothing on disk. See docs/gateways.md.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/status_messages.h"

namespace batchstore {

// The references must outlive the gateway.
struct GatewayEnvironment {
  const ClusterConfig& config;
  std::shared_ptr<const Layout> layout;
  uint32_t index = 0;  // Into ClusterConfig::gateways.
  Runtime& runtime;
  Network& network;
};

// Destroy the network with it.
class Gateway {
 public:
  static absl::StatusOr<std::unique_ptr<Gateway>> start(const GatewayEnvironment& environment);

  virtual ~Gateway() = default;
  virtual GatewayStatus get_status() const = 0;
};

}  // namespace batchstore
