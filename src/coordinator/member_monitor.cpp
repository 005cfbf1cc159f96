#include "coordinator/member_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace batchstore {

MemberMonitor::MemberMonitor(const CoordinatorContext& context, const GroupState& group)
    : context_(context),
      group_(group),
      stalls_(group.view.members.size()),
      unjoined_durations_(group.view.members.size()) {}

void MemberMonitor::record_reply(Position position, const HeartbeatReply& reply) {
  StallRecord& record = stalls_[position];
  const Epoch session_epoch = group_.sessions[position].first_epoch;
  if (std::exchange(record.session_epoch, session_epoch) != session_epoch)
    record.earlier_stall += record.reported_stall;
  if (reply.progress.durable_index > record.max_durable_index) {
    record.max_durable_index = reply.progress.durable_index;
    record.earlier_stall = {};
  }
  record.reported_stall = std::max(reply.health.sync_delay, reply.health.fetch_delay);
  const Duration round_trip = context_.get_time() - reply.request_time;
  detector_.record_reply(position, round_trip, record.reported_stall);
  roles_.record_round_trip(position, round_trip);
}

std::vector<MemberDelay> MemberMonitor::measure_delays() {
  std::vector<MemberDelay> delays;
  for (Position position = 0; position < unjoined_durations_.size(); ++position) {
    Duration& unjoined_duration = unjoined_durations_[position];
    if (!group_.active.contains(position) || group_.joined.contains(position)) unjoined_duration = {};
    if (!group_.active.contains(position)) {
      detector_.reset_position(position);
      stalls_[position] = {};
      continue;
    }
    const ServerLink& link = context_.links.get_link(group_.view.members[position].server);
    const MemberHealth& health = group_.sessions[position].reply.health;
    Duration stall = std::max(health.sync_delay, health.fetch_delay);
    if (stall != Duration{}) stall += stalls_[position].earlier_stall;
    delays.push_back({.position = position,
                      .server = group_.view.members[position].server,
                      .silence = link.get_silence(context_.get_time()),
                      .stall = std::max(unjoined_duration, stall),
                      .is_connected = link.has_replied,
                      .is_stopping = health.is_stopping});
    unjoined_duration += context_.get_timing().heartbeat_interval;
  }
  return delays;
}

void MemberMonitor::update_failed_members() {
  // The eviction of unreachable members may await a lower w, which the lagging ones would delay.
  const WaitingWork work{.skip_limit = group_.unreachable.empty() ? group_.skip_limit : 0,
                         .uncovered_classes = group_.recovery.get_uncovered_classes(),
                         .is_throttled = group_.is_throttled()};
  if (work.is_throttled) BATCHSTORE_PROBE("leader.writes_throttled");
  const std::vector<MemberDelay> delays = measure_delays();
  const MemberFailures previous = std::exchange(failures_, detector_.detect_failures(delays, work));
  roles_.update_verdicts(delays, failures_.lagging, detector_, context_.get_time());
  const PositionSet partitioned =
      partitions_.find_partitioned_members(failures_.silent, context_.get_time(), get_blocking_timeout());
  failures_.failed |= partitioned;
  log_changes(previous, partitioned);
}

void MemberMonitor::log_changes(const MemberFailures& previous, const PositionSet& partitioned) const {
  for (const Position position : failures_.failed - previous.failed) {
    std::string_view symptom = "has a stalled sync or fetch";
    if (!group_.joined.contains(position)) symptom = "cannot have its disk checked without more holders";
    if (group_.recovery.get_disk_check(position) == DiskCheck::kOld)
      symptom = "has an empty or outdated disk";
    if (group_.sessions[position].reply.health.is_stopping) symptom = "is shutting down";
    if (failures_.silent.contains(position)) symptom = "does not answer";
    if (partitioned.contains(position)) symptom = "is cut off from a peer";
    spdlog::info("{} {}", group_.config.servers[group_.view.members[position].server].name, symptom);
  }
}

PositionSet MemberMonitor::find_responsive_members() const {
  const Duration now = context_.get_time();
  const Duration timeout = detector_.get_lag_timeout();
  PositionSet responsive;
  for (Position position = 0; position < group_.sessions.size(); ++position) {
    if (group_.sessions[position].connection != 0 &&
        context_.links.get_link(group_.view.members[position].server).get_silence(now) <= timeout) {
      responsive.insert(position);
    }
  }
  return responsive;
}

PositionSet MemberMonitor::find_readable_members() const {
  PositionSet readable;
  for (const Position position :
       group_.joined& group_.responsive& group_.view.get_positions(MemberState::kInSync)) {
    const HeartbeatReply& reply = group_.sessions[position].reply;
    if (reply.progress.is_serving && !reply.health.is_stopping) readable.insert(position);
  }
  // A member with a stalled disk still serves many reads, which matters when few others can.
  const PositionSet current = readable - failures_.lagging;
  return group_.sessions.size() - current.size() <= context_.get_parameters().fault_limit ? current
                                                                                          : readable;
}

bool MemberMonitor::hears_majority(Duration timeout) const {
  const auto is_heard = [&](const Member& member) {
    const ServerLink& link = context_.links.get_link(member.server);
    return link.has_replied &&
           link.get_silence(context_.get_time()) <= timeout + detector_.get_timeout_margin();
  };
  return std::cmp_greater_equal(std::ranges::count_if(group_.view.members, is_heard),
                                context_.get_majority());
}

bool MemberMonitor::is_ready(ServerId server, const MemberSession* session) const {
  const ServerLink& link = context_.links.get_link(server);
  const Duration now = context_.get_time();
  const Timing& timing = context_.get_timing();
  const Duration timeout = timing.get_blocking_timeout() + detector_.get_timeout_margin();
  if (!link.has_replied || link.get_silence(now) > timeout) return false;
  if (session == nullptr) {
    return link.probe_reply.is_ready &&
           link.probe_reply.request_time > now - timeout - timing.heartbeat_interval;
  }
  const MemberHealth& health = session->reply.health;
  return !health.is_stopping && health.sync_delay <= timing.lag_timeout;
}

PositionSet MemberMonitor::find_full_members() const {
  PositionSet full;
  for (const Position position : group_.active) {
    if (group_.sessions[position].reply.progress.disk_state == DiskState::kFull) full.insert(position);
  }
  return full;
}

// A group's disks fill at one rate. Evicting full members helps only if at most f are short of space.
bool MemberMonitor::has_mostly_free_disks() const {
  size_t short_count = 0;
  for (Position position = 0; position < group_.sessions.size(); ++position) {
    const HeartbeatReply& reply = group_.sessions[position].reply;
    const ServerLink& link = context_.links.get_link(group_.view.members[position].server);
    const DiskState state = reply.epoch != 0 ? reply.progress.disk_state : link.probe_reply.disk_state;
    short_count += state != DiskState::kNormal ? 1 : 0;
  }
  return short_count <= context_.get_parameters().fault_limit;
}

// A server that has adopted a later view has had another position, or has had this one back already.
PositionSet MemberMonitor::find_returned_positions() const {
  PositionSet returned;
  for (Position position = 0; position < group_.view.members.size(); ++position) {
    const Member& member = group_.view.members[position];
    if (member.replacement_epoch == 0 || !context_.links.contains(member.replaced_server)) continue;
    const LeaderProbeReply& reply = context_.links.get_link(member.replaced_server).probe_reply;
    const LogStamp required_stamp =
        context_.environment.log_stamps.get_stamp(member.replaced_server, group_.view.history_id);
    if (reply.epoch != 0 && reply.epoch < member.replacement_epoch &&
        reply.history_id == group_.view.history_id && reply.log_stamp >= required_stamp)
      returned.insert(position);
  }
  return returned;
}

MembershipInput MemberMonitor::make_membership_input() const {
  absl::flat_hash_map<ServerId, const MemberSession*> sessions;
  for (Position position = 0; position < group_.sessions.size(); ++position) {
    const MemberSession& session = group_.sessions[position];
    if (session.connection != 0) sessions[group_.view.members[position].server] = &session;
  }
  MembershipInput input{.now = context_.get_time(),
                        .failed = failures_.failed,
                        .silent = failures_.silent,
                        .demoted = roles_.get_demoted(),
                        .obstructing = roles_.get_obstructing()};
  input.returned = find_returned_positions();
  const bool has_space = has_mostly_free_disks();
  if (has_space) input.full_outliers = find_full_members();
  const absl::flat_hash_set<ServerId> cut_off_servers = partitions_.list_cut_off_servers();
  for (const Position position : group_.active) {
    if (cut_off_servers.contains(group_.view.members[position].server)) input.cut_off.insert(position);
  }
  // A return moves an old store aside, which only a possible rebuild justifies.
  absl::flat_hash_set<ServerId> kept_servers;
  const PositionSet sources =
      (group_.view.get_positions(MemberState::kInSync) & group_.joined) - group_.incomplete;
  for (const Position position : group_.view.get_positions(MemberState::kOut)) {
    const Member& member = group_.view.members[position];
    const LogStamp stamp = context_.links.get_link(member.server).probe_reply.log_stamp;
    if (stamp != 0 && stamp < member.required_stamp && !group_.classes.is_decodable(position, sources))
      kept_servers.insert(member.server);
  }
  for (const ServerId server : context_.links.get_servers()) {
    const bool stays_full = has_space && sessions[server] == nullptr &&
                            context_.links.get_link(server).probe_reply.disk_state == DiskState::kFull;
    if (!stays_full && !kept_servers.contains(server) && !cut_off_servers.contains(server) &&
        is_ready(server, sessions[server]))
      input.ready_servers.push_back(server);
  }
  return input;
}

}  // namespace batchstore
