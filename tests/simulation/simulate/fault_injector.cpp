#include "simulation/simulate/fault_injector.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "simulation/cluster/final_checks.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(SimulatedCluster& cluster, Workload& workload, DiskArchive& archive,
                             FaultMode mode)
    : cluster_(cluster),
      workload_(workload),
      archive_(archive),
      random_(cluster.world.events.get_random()),
      mode_(mode),
      can_fail_metadata_(mode != FaultMode::kSurvivable || random_.draw_boolean(0.3)),
      mean_fault_interval_(random_.draw_log_duration(30ms, 500ms) * (mode == FaultMode::kOutage ? 10 : 1)),
      max_fault_duration_(mode == FaultMode::kSurvivable ? random_.draw_element({1s, 60s})
                                                         : random_.draw_log_duration(200ms, 5s)) {
  choose_victims();
  choose_faults();
  cluster.set_frame_hook([this](const FrameInfo& info) { return inspect_frame(info); });
  schedule_fault();
  if (mode == FaultMode::kOutage) schedule_outage();
  if (mode != FaultMode::kSurvivable && random_.draw_boolean(0.5)) interrupt_import_parts();
}

void FaultInjector::choose_victims() {
  // A server counts as restarted for one settle timeout after it has joined.
  const bool has_restarted_servers = mode_ != FaultMode::kSurvivable || random_.draw_boolean(0.3);
  if (!has_restarted_servers) cluster_.world.events.run_for(2 * cluster_.config.timing.get_settle_timeout());
  const auto [hot_group, holders] = workload_.draw_hot_row_holders();
  const GroupView view = cluster_.get_view(hot_group);
  for (const Position position : holders) hot_holders_.insert(view.members[position].server);
  const size_t coordinator_count = cluster_.coordinators.size() / cluster_.config.group_count;
  const bool needs_takeovers = mode_ == FaultMode::kSurvivable && !can_fail_metadata_;
  faulty_witness_count_ = cluster_.witnesses.size() / (needs_takeovers ? 2 : 1);
  if (mode_ == FaultMode::kSurvivable) faulty_zone_ = random_.draw_element(cluster_.config.servers).zone;
  for (GroupId group = 0; group < cluster_.config.group_count; ++group) {
    std::vector<ServerId> servers = cluster_.list_servers(group);
    const LayoutParameters& parameters = cluster_.get_group_layout(group).get_parameters();
    const size_t faulty_count = is_unlimited()                  ? servers.size()
                                : mode_ == FaultMode::kRollback ? parameters.distance - 1
                                                                : parameters.fault_limit;
    random_.shuffle_elements(servers);
    if (random_.draw_boolean(0.5)) {
      std::ranges::stable_partition(servers, [&](ServerId server) { return hot_holders_.contains(server); });
    }
    const std::vector<ServerId> zone_servers = list_survivable_zone_servers(group, has_restarted_servers);
    std::ranges::stable_partition(
        servers, [&](ServerId server) { return std::ranges::binary_search(zone_servers, server); });
    std::copy_n(servers.begin(), std::max(faulty_count, zone_servers.size()),
                std::back_inserter(faulty_servers_));
    std::copy_n(servers.begin(), parameters.fault_limit, std::back_inserter(damaged_servers_));
    for (size_t index = group * coordinator_count; index < (group + 1) * coordinator_count; ++index) {
      const bool is_leader = &cluster_.coordinators[index] == cluster_.find_leader(group);
      if (mode_ != FaultMode::kSurvivable || (is_leader && coordinator_count > 1 && !can_fail_metadata_)) {
        faulty_coordinators_.push_back(index);
      }
    }
  }
}

// Each phase enables a random subset, since some bugs need the absence of the other faults.
void FaultInjector::choose_faults() {
  using Self = FaultInjector;
  std::vector<Fault> permitted;
  const auto permit_faults = [&](bool is_permitted, std::initializer_list<Fault> faults) {
    if (is_permitted) permitted.insert(permitted.end(), faults);
  };
  permit_faults(!faulty_servers_.empty(),
                {&Self::crash_node, &Self::crash_node, &Self::crash_servers, &Self::cut_node_power,
                 &Self::cut_node_power, &Self::pause_node, &Self::shut_down_node, &Self::drain_server,
                 &Self::isolate_node, &Self::delay_node, &Self::reset_connections, &Self::stall_disk,
                 &Self::delay_disk_reads});
  // More than f full disks fail writes.
  permit_faults(
      !faulty_servers_.empty() && (mode_ != FaultMode::kSurvivable || faulty_servers_ == damaged_servers_),
      {&Self::fill_disk});
  permit_faults(!damaged_servers_.empty(),
                {&Self::fail_disk_operations, &Self::corrupt_symbols, &Self::wipe_disk, &Self::archive_disk,
                 &Self::lose_symbol_writes});
  permit_faults(!cluster_.config.servers.front().zone.empty(), {&Self::fail_zone, &Self::fail_zone});
  permit_faults(can_fail_metadata_, {&Self::fail_metadata_store});
  permit_faults(mode_ != FaultMode::kSurvivable, {&Self::disturb_client});
  permit_faults(cluster_.world.links.get_options().datagram_capacity != 0, {&Self::disturb_datagrams});
  permit_faults(is_unlimited(),
                {&Self::crash_servers_and_leaders, &Self::cut_cluster_power, &Self::pause_cluster,
                 &Self::block_random_links, &Self::split_cluster, &Self::delay_random_frames,
                 &Self::hold_message_type, &Self::fill_all_disks, &Self::fail_reads_of_all_disks,
                 &Self::interrupt_roll_forward, &Self::isolate_leader_with_witnesses});
  permit_faults(mode_ != FaultMode::kSurvivable && !damaged_servers_.empty(), {&Self::corrupt_log});
  random_.shuffle_elements(permitted);
  if (!permitted.empty()) permitted.resize(random_.draw_integer(1, permitted.size()));
  permit_faults(mode_ != FaultMode::kSurvivable && !damaged_servers_.empty(),
                {&Self::archive_disk, &Self::restore_old_disk});
  // Besides the periodic outages, so that a frame can trigger one in the middle of a write or a view change.
  permit_faults(mode_ == FaultMode::kOutage, {&Self::start_outage, &Self::start_outage, &Self::start_outage});
  faults_ = std::move(permitted);
}

void FaultInjector::schedule_while_active(Duration delay, Callback callback) {
  cluster_.world.events.schedule_after(delay,
                                       [is_active = is_active_, callback = std::move(callback)]() mutable {
                                         if (*is_active) callback();
                                       });
}

void FaultInjector::schedule_fault() {
  if (faults_.empty()) return;
  const Duration delay = random_.draw_duration({}, 2 * mean_fault_interval_);
  schedule_while_active(delay, [this] {
    schedule_fault();
    // A trigger that has not fired by now becomes an ordinary fault.
    if (std::exchange(trigger_type_, std::nullopt) || random_.draw_boolean(0.5)) {
      return (this->*random_.draw_element(faults_))();
    }
    using enum MessageType;
    trigger_type_ = random_.draw_element({kPrepare, kPrepareReply, kCommitRequest, kCommitReply, kWriteReply,
                                          kFence, kFenceReply, kDigestReply, kTransferRequest, kTransferReply,
                                          kImportRequest, kPlanBatch, kWitnessFence, kWitnessFenceReply});
  });
}

FrameAction FaultInjector::inspect_frame(const FrameInfo& info) {
  const MessageType type = get_message_type(info.frame);
  if (held_frames_ && held_frames_->first == type &&
      (held_frames_->second == info.source || held_frames_->second == info.destination)) {
    return FrameAction::kHold;
  }
  for (const FrameHook* hook : {&roll_forward_hook_, &import_hook_}) {
    if (*hook && (*hook)(info) == FrameAction::kReset) return FrameAction::kReset;
  }
  if (trigger_type_ == type) {
    trigger_type_.reset();
    const std::string host(random_.draw_element({info.source, info.destination}));
    schedule_while_active(random_.draw_log_duration(1us, 2ms), [this, host] {
      trigger_host_ = host;
      (this->*random_.draw_element(faults_))();
      trigger_host_.clear();
    });
  }
  return FrameAction::kDeliver;
}

void FaultInjector::schedule_undo(const std::string& description, Callback undo,
                                  std::optional<Duration> duration) {
  undos_.emplace(++undo_count_, std::move(undo));
  spdlog::info("fault {}: {}", undo_count_, description);
  if (!duration) duration = random_.draw_log_duration(max_fault_duration_ / 100, max_fault_duration_);
  schedule_while_active(*duration, [this, number = undo_count_] { run_undo(number); });
}

void FaultInjector::run_undo(uint64_t number) {
  spdlog::info("fault {} ends", number);
  undos_.extract(number).mapped()();
}

ServerId FaultInjector::draw_server(const std::vector<ServerId>& candidates) {
  const auto triggering = std::ranges::find_if(
      candidates, [&](ServerId server) { return cluster_.servers[server].get_name() == trigger_host_; });
  return triggering != candidates.end() ? *triggering : random_.draw_element(candidates);
}

std::vector<ServerId> FaultInjector::draw_servers(const std::vector<ServerId>& candidates) {
  if (random_.draw_boolean(0.6)) return {draw_server(candidates)};
  std::vector<ServerId> servers = candidates;
  if (random_.draw_boolean(0.5)) {
    std::erase_if(servers, [&](ServerId server) { return !hot_holders_.contains(server); });
    if (servers.empty()) return {draw_server(candidates)};
  }
  random_.shuffle_elements(servers);
  servers.resize(random_.draw_integer(1, servers.size()));
  return servers;
}

Node& FaultInjector::draw_node() {
  for (GatewayNode& gateway : cluster_.gateways) {
    if (trigger_host_.empty() ? random_.draw_boolean(0.1) : gateway.get_name() == trigger_host_)
      return gateway;
  }
  for (size_t index = 0; index < faulty_witness_count_; ++index) {
    WitnessNode& witness = cluster_.witnesses[index];
    if (trigger_host_.empty() ? random_.draw_boolean(0.07) : witness.get_name() == trigger_host_)
      return witness;
  }
  const auto triggering = std::ranges::find_if(faulty_coordinators_, [&](size_t index) {
    return cluster_.coordinators[index].get_name() == trigger_host_;
  });
  const bool is_triggering = triggering != faulty_coordinators_.end();
  if (faulty_coordinators_.empty() || (trigger_host_.empty() ? random_.draw_boolean(0.65) : !is_triggering)) {
    return cluster_.servers[draw_server(faulty_servers_)];
  }
  return cluster_.coordinators[is_triggering ? *triggering : random_.draw_element(faulty_coordinators_)];
}

std::vector<Node*> FaultInjector::list_nodes() {
  std::vector<Node*> nodes;
  for (ServerNode& server : cluster_.servers) nodes.push_back(&server);
  for (CoordinatorNode& coordinator : cluster_.coordinators) nodes.push_back(&coordinator);
  for (GatewayNode& gateway : cluster_.gateways) nodes.push_back(&gateway);
  for (WitnessNode& witness : cluster_.witnesses) nodes.push_back(&witness);
  return nodes;
}

std::vector<std::string> FaultInjector::list_hosts() {
  std::vector<std::string> hosts;
  for (const Node* node : list_nodes()) hosts.push_back(node->get_name());
  for (const ClientNode& client : cluster_.clients) hosts.push_back(client.get_name());
  hosts.emplace_back(kMetadataHost);
  return hosts;
}

bool FaultInjector::end_faults() {
  *is_active_ = false;
  cluster_.set_frame_hook(nullptr);
  while (!undos_.empty()) run_undo(undos_.begin()->first);
  // Requests that are in transit, such as a drain or a swap that seemed to fail, arrive meanwhile. A server
  // that is shutting down exits.
  const Duration settle_time =
      cluster_.world.events.get_time() + cluster_.config.timing.get_settle_timeout() * 5 / 2;
  return cluster_.wait_until_clear(
      [&]() -> std::optional<std::string> {
        std::optional<std::string> obstacle;
        for (Node* node : list_nodes()) {
          node->start();
          if (node->get_process() == nullptr) obstacle = node->get_name() + " does not start";
        }
        if (cluster_.world.events.get_time() < settle_time) return "the faults have just ended";
        for (GroupId group = 0; group < cluster_.config.group_count; ++group) {
          for (const ServerId server : cluster_.get_view(group).drained) {
            cluster_.request_drain(server, false);
            obstacle = fmt::format("server{} is still drained", server);
          }
        }
        return obstacle;
      },
      kRecoveryTimeout);
}

}  // namespace batchstore::simulation
