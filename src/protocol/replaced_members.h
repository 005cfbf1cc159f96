// The processes that a takeover must reckon with besides the nodes of the cluster file. A host change gives a
// node's identity to a new process. The earlier one may resume and confirm an earlier leader, whichever term
// the new one has accepted.
#pragma once

#include "config/cluster_config.h"
#include "protocol/group_view.h"

namespace batchstore {

using WitnessIndex = uint16_t;  // Into ClusterConfig::witnesses.
using WitnessSet = BitSet<64>;

// Returns the positions whose server has been replaced since a term of the group was last opened.
inline PositionSet find_replaced_positions(const ClusterConfig& config, const GroupView& view) {
  PositionSet positions;
  for (size_t position = 0; position < view.members.size(); ++position) {
    const ServerId server = view.members[position].server;
    if (server < config.servers.size() && config.servers[server].replacement_revision > view.opened_revision)
      positions.insert(position);
  }
  return positions;
}

// Returns the witnesses that have been replaced since a term of the group was last opened.
inline WitnessSet find_replaced_witnesses(const ClusterConfig& config, const GroupView& view) {
  WitnessSet witnesses;
  for (size_t witness = 0; witness < config.witnesses.size(); ++witness) {
    if (config.witnesses[witness].replacement_revision > view.opened_revision) witnesses.insert(witness);
  }
  return witnesses;
}

// Returns the positions of which a majority alone confirms a leader of an earlier release. A view with fewer
// than 2 * `distance` - 1 is from a leader that also needs heartbeat replies from a majority of all
// positions.
inline PositionSet find_server_witnesses(const GroupView& view, size_t distance) {
  const bool is_complete = view.server_witnesses.size() >= std::min(view.members.size(), 2 * distance - 1);
  return is_complete ? view.server_witnesses : PositionSet{};
}

}  // namespace batchstore
