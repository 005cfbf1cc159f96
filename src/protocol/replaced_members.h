// `cluster replace-host` gives a server's id to a new process. The earlier process may resume and confirm an
// earlier leader, whichever term the new one has accepted.
#pragma once

#include "config/cluster_config.h"
#include "protocol/group_view.h"

namespace batchstore {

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

}  // namespace batchstore
