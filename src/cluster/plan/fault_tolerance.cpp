#include "cluster/plan/fault_tolerance.h"

#include <map>

#include "config/failure_domain.h"

namespace batchstore {
namespace {

// With more choices of one number of domains, a count bounds the residual distance.
constexpr size_t kMaxEnumeratedChoices = 64;

// Returns the indexes of `nodes` in each domain, largest domain first.
std::vector<PositionSet> group_by_domain(const NodeConfigs& nodes, DomainLevel level) {
  std::map<DomainKey, PositionSet> indexes;
  for (size_t index = 0; index < std::min(nodes.size(), kMaxPositions); ++index) {
    if (nodes[index] != nullptr) indexes[get_domain_key(*nodes[index], level)].insert(index);
  }
  std::vector<PositionSet> domains;
  for (const auto& [key, domain] : indexes) domains.push_back(domain);
  std::ranges::sort(domains, std::greater(), &PositionSet::size);
  return domains;
}

// Returns how many of the largest domains together hold at most `max_lost_count` nodes.
uint32_t count_tolerated_losses(const std::vector<PositionSet>& domains, int64_t max_lost_count) {
  uint32_t loss_count = 0;
  for (const PositionSet& domain : domains) {
    max_lost_count -= static_cast<int64_t>(domain.size());
    if (max_lost_count >= 0) ++loss_count;
  }
  return loss_count;
}

bool has_few_choices(size_t domain_count, size_t chosen_count) {
  size_t choice_count = 1;
  for (size_t index = 0; index < std::min(chosen_count, domain_count - chosen_count); ++index) {
    choice_count = choice_count * (domain_count - index) / (index + 1);
    if (choice_count > kMaxEnumeratedChoices) return false;
  }
  return true;
}

// Returns whether the residual distance exceeds `limit` without `down` and any `loss_count` of `domains`.
bool exceeds_distance(const Layout& layout, const PositionSet& down, std::span<const PositionSet> domains,
                      size_t loss_count, uint32_t limit) {
  if (loss_count == 0) return layout.compute_residual_distance(down) > limit;
  for (size_t index = 0; index + loss_count <= domains.size(); ++index) {
    if (!exceeds_distance(layout, down | domains[index], domains.subspan(index + 1), loss_count - 1, limit))
      return false;
  }
  return true;
}

}  // namespace

int64_t compute_recoverable_loss_count(const LayoutParameters& parameters, const Limits& limits) {
  return int64_t{parameters.distance} - 1 - compute_max_skip_limit(parameters, limits.skipped_holder_percent);
}

GroupTolerance compute_group_tolerance(const Layout& layout, const Limits& limits, const NodeConfigs& members,
                                       const NodeConfigs& coordinators) {
  const LayoutParameters& parameters = layout.get_parameters();
  PositionSet down;
  for (size_t position = 0; position < parameters.position_count; ++position) {
    if (members[position] == nullptr) down.insert(position);
  }
  const auto down_count = static_cast<int64_t>(down.size());
  const uint32_t distance = layout.compute_residual_distance(down);
  const uint32_t skip_limit = std::min(compute_max_skip_limit(parameters, limits.skipped_holder_percent),
                                       distance - std::min(distance, parameters.fault_limit + 1));
  const auto compute_tolerance = [&](DomainLevel level) {
    const std::vector<PositionSet> domains = group_by_domain(members, level);
    const auto count_losses_above = [&](uint32_t limit) {
      uint32_t count = count_tolerated_losses(domains, int64_t{distance} - limit - 1);
      while (count < domains.size() && has_few_choices(domains.size(), count + 1) &&
             exceeds_distance(layout, down, domains, count + 1, limit))
        ++count;
      return count;
    };
    return LossTolerance{
        .servers = count_tolerated_losses(domains, parameters.fault_limit - down_count),
        .writes = std::min(count_losses_above(parameters.fault_limit),
                           count_tolerated_losses(domains, (parameters.position_count - 1) / 2 - down_count)),
        .coordinators =
            count_tolerated_losses(group_by_domain(coordinators, level), std::ssize(coordinators) - 1),
        .data = count_losses_above(skip_limit)};
  };
  const auto has_domain = [&](std::string NodeConfig::*name) {
    return std::ranges::any_of(
        members, [&](const NodeConfig* node) { return node != nullptr && !(node->*name).empty(); });
  };
  GroupTolerance tolerance{.hosts = compute_tolerance(DomainLevel::kHost)};
  if (has_domain(&NodeConfig::rack)) tolerance.racks = compute_tolerance(DomainLevel::kRack);
  if (has_domain(&NodeConfig::zone)) tolerance.zones = compute_tolerance(DomainLevel::kZone);
  return tolerance;
}

}  // namespace batchstore
