// The faults of FaultMode::kOutage, which make a group recover from the majority that knows the least.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "simulation/simulate/fault_injector.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

void FaultInjector::schedule_outage() {
  // Mostly long enough for a takeover, the evictions and some writes.
  const Duration delay =
      random_.draw_boolean(0.25) ? random_.draw_log_duration(20ms, 1s) : random_.draw_duration(500ms, 2500ms);
  schedule_while_active(random_.draw_duration({}, delay), [this] {
    if (random_.draw_boolean(0.8)) archive_disk();
  });
  schedule_while_active(delay, [this] {
    start_outage();
    schedule_outage();
  });
}

void FaultInjector::start_outage() {
  for (GroupId group = 0; group < cluster_.config.group_count; ++group) replace_running_servers(group);
}

std::set<ServerId> FaultInjector::draw_surviving_servers(GroupId group) {
  std::vector<Member> members = cluster_.get_view(group).members;
  random_.shuffle_elements(members);
  const auto prefer_members = [&](double probability, auto predicate) {
    if (random_.draw_boolean(probability)) std::ranges::stable_partition(members, predicate);
  };
  prefer_members(0.5, [&](const Member& member) { return !hot_holders_.contains(member.server); });
  prefer_members(0.8, [&](const Member& member) {
    return member.state != MemberState::kInSync || cluster_.servers[member.server].get_process() == nullptr;
  });
  prefer_members(0.8, [&](const Member& member) { return may_lose_data(member.server); });
  const size_t majority = members.size() / 2 + 1;
  members.resize(random_.draw_boolean(0.6) ? majority : random_.draw_integer(majority, members.size()));
  std::set<ServerId> servers;
  for (const Member& member : members) servers.insert(member.server);
  return servers;
}

void FaultInjector::replace_running_servers(GroupId group) {
  const std::set<ServerId> survivors = draw_surviving_servers(group);
  const bool restarts_survivors = random_.draw_boolean(0.7);
  const bool restarts_coordinators = random_.draw_boolean(0.8);
  spdlog::info("outage of group {} except servers {}: they restart {}, coordinators restart {}", group,
               survivors, restarts_survivors, restarts_coordinators);
  for (const Member& member : cluster_.get_view(group).members) {
    ServerNode& server = cluster_.servers[member.server];
    if (restarts_survivors || !survivors.contains(member.server)) server.lose_power();
    if (may_lose_data(member.server) && random_.draw_boolean(0.5)) replace_disk(member.server);
    if (survivors.contains(member.server)) server.start();
  }
  for (size_t index = 0; restarts_coordinators && index < cluster_.coordinators.size(); ++index) {
    if (cluster_.config.coordinators[index].group != group) continue;
    cluster_.coordinators[index].lose_power();
    cluster_.coordinators[index].start();
  }
}

void FaultInjector::replace_disk(ServerId id) {
  const bool is_erased = random_.draw_boolean(0.25);
  if (!is_erased && !archive_.contains(id)) return;
  spdlog::info("{} disk of server{}", is_erased ? "wipe the" : "restore the copied", id);
  cluster_.servers[id].crash();
  is_erased ? cluster_.servers[id].get_disk().wipe() : restore_archived_disk(id);
}

}  // namespace batchstore::simulation
