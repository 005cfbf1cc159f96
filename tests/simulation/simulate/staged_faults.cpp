// The faults of FaultInjector that wait for several frames in order. Independent faults rarely coincide so.
#include <spdlog/spdlog.h>

#include "simulation/simulate/fault_injector.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

// A primary's PREPARE reaches no other holder, the leader restarts, and the primary fails during the
// roll-forward.
void FaultInjector::interrupt_roll_forward() {
  const auto crash_primary = [this](ServerNode& primary) {
    schedule_undo("crash " + primary.get_name() + " during a roll-forward", [&primary] { primary.start(); });
    primary.crash();
  };
  roll_forward_hook_ = [=, this, primary = static_cast<ServerNode*>(nullptr),
                        has_reported = false](const FrameInfo& info) mutable {
    const MessageType type = get_message_type(info.frame);
    if (primary == nullptr && type == MessageType::kPrepare) {
      primary = &*std::ranges::find(cluster_.servers, info.source, &Node::get_name);
      schedule_while_active(random_.draw_log_duration(100us, 10ms), [this] { restart_leaders(); });
    }
    if (primary == nullptr || info.source != primary->get_name()) return FrameAction::kDeliver;
    if (type == MessageType::kFenceReply && !std::exchange(has_reported, true)) {
      schedule_while_active(random_.draw_log_duration(1ms, 100ms), [=, this] {
        crash_primary(*primary);
        roll_forward_hook_ = nullptr;
      });
    }
    return type == MessageType::kPrepare ? FrameAction::kReset : FrameAction::kDeliver;
  };
}

void FaultInjector::restart_leaders() {
  for (GroupId group = 0; group < cluster_.config.group_count; ++group) {
    CoordinatorNode* leader = cluster_.find_leader(group);
    if (leader == nullptr) continue;
    spdlog::info("restart {}", leader->get_name());
    leader->crash();
    leader->start();
  }
}

// For the rest of the phase, only part 0 of an import, which the first client runs, reaches one server.
void FaultInjector::interrupt_import_parts() {
  const std::string& server = cluster_.servers[draw_server(faulty_servers_)].get_name();
  spdlog::info("reset the import streams of later parts to {}", server);
  import_hook_ = [this, server](const FrameInfo& info) {
    const bool is_later_part = get_message_type(info.frame) == MessageType::kImportRequest &&
                               info.source != cluster_.clients.front().get_name();
    return is_later_part && info.destination == server ? FrameAction::kReset : FrameAction::kDeliver;
  };
}

}  // namespace batchstore::simulation
