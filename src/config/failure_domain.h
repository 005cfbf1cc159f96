// The sets of nodes that can fail together.
#pragma once

#include <array>
#include <string_view>
#include <utility>

#include "config/cluster_config.h"

namespace batchstore {

enum class DomainLevel : uint8_t { kHost, kRack, kZone };
inline constexpr std::array kDomainLevels = {DomainLevel::kHost, DomainLevel::kRack, DomainLevel::kZone};

// Equal for the nodes of one domain of a level. It refers to the strings of a NodeConfig.
using DomainKey = std::pair<std::string_view, std::string_view>;

// Racks of different zones may have one name. Nodes without a rack or zone share the enclosing domain.
inline DomainKey get_domain_key(const NodeConfig& node, DomainLevel level) {
  if (level == DomainLevel::kHost)
    return {std::string_view(node.address).substr(0, node.address.rfind(':')), {}};
  return {node.zone, level == DomainLevel::kRack ? node.rack : std::string_view()};
}

}  // namespace batchstore
