// What the loss of each zone leaves of a planned group.
#pragma once

#include <string>

#include "cluster/plan/fault_tolerance.h"

namespace batchstore {

enum class ZoneLossService : uint8_t {
  kReadWrite,
  kReadOnly,     // Not all of the zone's members can be evicted, so the writes of their rows wait.
  kUnavailable,  // No majority of the positions, witnesses or etcd members remains, or no coordinator.
  kDataLoss,
};

struct ZoneLoss {
  std::string zone;
  ZoneLossService service = ZoneLossService::kReadWrite;
  uint32_t position_count = 0;  // In the zone.
  uint32_t residual_distance = 0;
  uint32_t fault_limit = 0;         // Further lost servers that every acknowledged write survives, up to f.
  uint32_t proven_batch_size = 0;   // t minus position_count.
  uint32_t sampled_batch_size = 0;  // The solver served every sampled batch of up to this size in one round.
};

const char* get_service_name(ZoneLossService service);

// Returns one entry per zone of the cluster, by name. `members` and `coordinators` are the group's.
std::vector<ZoneLoss> list_zone_losses(const Layout& layout, const ClusterConfig& config,
                                       const NodeConfigs& members, const NodeConfigs& coordinators);

}  // namespace batchstore
