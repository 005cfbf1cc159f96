#include "cluster/plan/zone_loss.h"

#include <set>

#include "cluster/node.h"
#include "config/cluster_layout.h"

namespace batchstore {
namespace {

constexpr uint64_t kSampledBatchCount = 1000;
constexpr uint64_t kMaxSampledRowCount = 4;

// Repeats of a few rows are the hardest batches.
uint32_t sample_batch_size(const Layout& layout, const PositionSet& down) {
  const LayoutParameters& parameters = layout.get_parameters();
  uint32_t batch_size = parameters.batch_size;
  std::vector<PositionSet> sets(batch_size);
  for (uint64_t sample = 0; sample < kSampledBatchCount; ++sample) {
    std::vector<SymbolRequest> requests;
    for (uint64_t index = 0; index < batch_size; ++index) {
      const uint64_t row = mix_bits(sample << 32U | index % (1 + sample % kMaxSampledRowCount));
      const auto pattern = static_cast<Pattern>(row % parameters.pattern_count);
      const auto slot = static_cast<Slot>((row >> 32U) % parameters.slot_count);
      requests.push_back({pattern, layout.get_plain_position(pattern, slot)});
    }
    while (batch_size > 0 && !layout.solve_batch(std::span(requests).first(batch_size), down,
                                                 std::span(sets).first(batch_size)))
      --batch_size;
  }
  return batch_size;
}

bool keeps_majority(const std::vector<NodeConfig>& nodes, const std::string& lost_zone) {
  return nodes.empty() ||
         std::cmp_less(2 * std::ranges::count(nodes, lost_zone, &NodeConfig::zone), nodes.size());
}

}  // namespace

const char* get_service_name(ZoneLossService service) {
  constexpr std::array kNames = {"read-write", "read-only", "unavailable", "data loss"};
  return kNames.at(static_cast<size_t>(service));
}

std::vector<ZoneLoss> list_zone_losses(const Layout& layout, const ClusterConfig& config,
                                       const NodeConfigs& members, const NodeConfigs& coordinators) {
  const LayoutParameters& parameters = layout.get_parameters();
  const uint32_t skip_limit = compute_max_skip_limit(parameters, config.limits.skipped_holder_percent);
  std::set<std::string> zones;
  for (const Node& node : list_deployed_nodes(config)) {
    if (node.role != NodeRole::kGateway && !node.config->zone.empty()) zones.insert(node.config->zone);
  }
  std::vector<ZoneLoss> losses;
  for (const std::string& zone : zones) {
    PositionSet down;
    for (size_t position = 0; position < members.size(); ++position) {
      if (members[position]->zone == zone) down.insert(position);
    }
    const uint32_t distance = layout.compute_residual_distance(down);
    ZoneLoss loss{.zone = zone,
                  .position_count = static_cast<uint32_t>(down.size()),
                  .residual_distance = distance,
                  .fault_limit = parameters.fault_limit,
                  .proven_batch_size = get_current_batch_size(parameters, members.size() - down.size()),
                  .sampled_batch_size = sample_batch_size(layout, down)};
    if (distance <= parameters.fault_limit) {
      loss.service = ZoneLossService::kReadOnly;
      loss.fault_limit = distance - std::min(distance, skip_limit + 1);
    }
    const bool has_coordinator =
        std::ranges::any_of(coordinators, [&](const NodeConfig* node) { return node->zone != zone; });
    const bool has_witness_majority = std::cmp_greater(
        2 * std::ranges::count(config.witnesses, zone, &NodeConfig::zone), config.witnesses.size());
    if (!has_coordinator || 2 * down.size() >= members.size() || !keeps_majority(config.etcd.members, zone) ||
        has_witness_majority)
      loss.service = ZoneLossService::kUnavailable;
    if (distance <= skip_limit) loss.service = ZoneLossService::kDataLoss;
    losses.push_back(std::move(loss));
  }
  return losses;
}

}  // namespace batchstore
