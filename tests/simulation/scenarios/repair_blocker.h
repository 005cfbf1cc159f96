// Gives a server repairs that cannot end.
#pragma once

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {

// Returns a hook under which `server` can compare digests, but get no symbol from its peers.
inline FrameHook make_repair_blocker(const ServerNode& server) {
  return [&server](const FrameInfo& info) {
    const MessageType type = get_message_type(info.frame);
    const bool is_repair = type == MessageType::kPlanRequestBatch || type == MessageType::kTransferRequest;
    return is_repair && info.source == server.get_name() ? FrameAction::kReset : FrameAction::kDeliver;
  };
}

// Restarts `server` with its repairs blocked, and with damage in each symbol file but `intact_names`.
inline void restart_with_blocked_repairs(SimulatedCluster& cluster, ServerNode& server,
                                         const std::vector<std::string>& intact_names) {
  cluster.world.events.run_for(20s);
  server.crash();
  server.start();  // Empties the log, whose replay would repair the damage.
  cluster.world.events.run_for(1s);
  server.crash();
  for (const std::string& name : server.get_disk().list_files("symbols-")) {
    if (std::ranges::count(intact_names, name) != 0) continue;
    for (int count = 0; count < 100; ++count) server.get_disk().flip_random_bit(name);
  }
  cluster.set_frame_hook(make_repair_blocker(server));
  server.start();
  cluster.world.events.run_for(2s);
}

}  // namespace batchstore::simulation
