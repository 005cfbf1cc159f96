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

// A leader whose clock stops keeps only one client and the witnesses, and resumes after a takeover. The
// witnesses may be cut off from its successor, at once or by a restart, after which they remember no
// successor.
void FaultInjector::isolate_leader_with_witnesses() {
  CoordinatorNode* leader = cluster_.find_leader(random_.draw_index(cluster_.config.group_count));
  if (leader == nullptr) return;
  const std::string& client = cluster_.clients[random_.draw_index(cluster_.clients.size())].get_name();
  std::vector<std::pair<std::string, std::string>> links{{leader->get_name(), std::string(kMetadataHost)}};
  std::vector<std::pair<std::string, std::string>> witness_links;
  for (const ServerNode& server : cluster_.servers) links.emplace_back(server.get_name(), leader->get_name());
  for (const GatewayNode& gateway : cluster_.gateways) links.emplace_back(gateway.get_name(), client);
  for (const CoordinatorNode& other : cluster_.coordinators) {
    if (&other == leader) continue;
    links.emplace_back(other.get_name(), client);
    for (const WitnessNode& witness : cluster_.witnesses)
      witness_links.emplace_back(other.get_name(), witness.get_name());
  }
  const Duration lease = cluster_.config.timing.lease_duration;
  const Duration pause = random_.draw_duration(lease, 4 * lease);
  block_links("isolate " + leader->get_name() + " with the witnesses", std::move(links), pause + lease);
  schedule_undo(
      "pause " + leader->get_name(), [leader] { leader->resume(); }, pause);
  leader->pause_with_clock();
  if (random_.draw_boolean(0.4)) return;
  schedule_while_active(
      random_.draw_element({Duration{}, pause}), [this, witness_links, duration = pause + lease] {
        block_links("cut the other coordinators off from the witnesses", witness_links, duration);
        if (random_.draw_boolean(0.5)) return;
        std::ranges::for_each(cluster_.witnesses, &Node::crash);
        std::ranges::for_each(cluster_.witnesses, &Node::start);
      });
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
