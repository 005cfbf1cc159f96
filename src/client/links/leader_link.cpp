#include "client/links/leader_link.h"

#include <fmt/core.h>

#include <utility>

#include "common/check.h"
#include "common/errors.h"
#include "io/backoff.h"
#include "protocol/leader_announcement.h"

namespace batchstore::client {
namespace {

using std::chrono::milliseconds;

// A successor announces itself, so probes only need to find one to which the client had no connection.
constexpr Duration kLeaderSilenceTimeout = milliseconds(150);
constexpr Backoff kProbeBackoff{milliseconds(10), milliseconds(100)};
constexpr Duration kMaxReconnectDelay = milliseconds(250);

}  // namespace

LeaderLink::Coordinator::Coordinator(ClientContext& context, const NodeConfig& node, uint32_t index,
                                     Observer& observer)
    : peer(context, node, index, kMaxReconnectDelay, observer) {}

LeaderLink::LeaderLink(ClientContext& context, GroupId group, Callback on_change)
    : context_(context),
      group_(group),
      on_change_(std::move(on_change)),
      check_timer_(context.runtime.create_timer([this] { run_check(); })) {
  on_topology_change();
  const uint32_t position_count = context.layout->get_parameters().position_count;
  for (ServerId server = 0; server < context.config.servers.size(); ++server) {
    if (context.config.servers[server].group != group || view_.members.size() == position_count) continue;
    view_.members.push_back({.server = server});
  }
  BATCHSTORE_CHECK(view_.members.size() == position_count);
}

void LeaderLink::on_topology_change() {
  uint32_t index = 0;
  for (const NodeConfig& node : context_.config.coordinators) {
    if (node.group != group_) continue;
    if (index == coordinators_.size())
      coordinators_.emplace_back(context_, node, index, static_cast<Observer&>(*this));
    coordinators_[index++].peer.set_address(node.address);
  }
}

bool LeaderLink::require_leader() {
  // The checks stop while there is no call, even if the leader still owes a reply.
  if ((leader_ == nullptr || needs_view_ || is_awaiting_leader()) && !check_timer_->is_set())
    schedule_check(Duration{});
  return leader_ != nullptr;
}

uint64_t LeaderLink::register_request(ReplyHandler on_reply) {
  BATCHSTORE_CHECK(leader_ != nullptr);
  if (!is_awaiting_leader()) silence_start_ = context_.runtime.get_time();
  if (!check_timer_->is_set()) schedule_check(kLeaderSilenceTimeout);
  requests_.emplace_hint(requests_.end(), next_request_id_, std::move(on_reply));
  return next_request_id_++;
}

void LeaderLink::refresh_view() {
  const bool was_requested = std::exchange(needs_view_, true);
  if (!require_leader()) return;
  if (!was_requested) send_probe(*leader_);
  schedule_check(kProbeBackoff.first_delay);
}

void LeaderLink::record_commit_index(CommitIndex index) {
  if (index < commit_index_) return;
  commit_index_ = index;
  commit_index_time_ = context_.runtime.get_time();
}

Status LeaderLink::check_leader() const {
  if (!is_leader_doubted()) return {};
  std::string message = fmt::format(
      "group {} has no leader that answers, so its coordinators or half of its servers may be down; its "
      "coordinators are",
      group_);
  for (const Coordinator& coordinator : coordinators_) {
    message += (coordinator.peer.get_index() == 0 ? " " : ", ") + coordinator.peer.describe_peer();
  }
  return {ErrorCode::kUnavailable, message};
}

bool LeaderLink::is_awaiting_leader() const {
  return leader_ != nullptr && (!requests_.empty() || leader_->probe_time.has_value());
}

bool LeaderLink::is_leader_doubted() const {
  return leader_ == nullptr || is_leader_recovering_ ||
         (is_awaiting_leader() && context_.runtime.get_time() - silence_start_ >= kLeaderSilenceTimeout);
}

void LeaderLink::send_probe(Coordinator& coordinator) {
  if (coordinator.probe_time) return coordinator.peer.report_silence();
  if (!coordinator.peer.open()) return;
  const Duration now = context_.runtime.get_time();
  if (!is_awaiting_leader()) silence_start_ = now;
  coordinator.probe_time = now;
  coordinator.peer.send(ViewRequest{.topology_hash = coordinator.topology_hash});
}

void LeaderLink::schedule_check(Duration delay) {
  const Duration time = context_.runtime.get_time() + delay;
  if (check_timer_->is_set() && check_time_ <= time) return;
  check_time_ = time;
  check_timer_->set_deadline(time);
}

void LeaderLink::run_check() {
  if (!context_.calls.has_calls()) return;
  if (is_leader_doubted()) {
    for (Coordinator& coordinator : coordinators_) send_probe(coordinator);
  } else if (needs_view_) {
    send_probe(*leader_);
  } else {
    if (is_awaiting_leader())
      schedule_check(silence_start_ + kLeaderSilenceTimeout - context_.runtime.get_time());
    return;
  }
  schedule_check(kProbeBackoff.draw_delay(context_.runtime, probe_count_++));
}

void LeaderLink::replace_leader(Coordinator* leader) {
  leader_ = nullptr;
  is_leader_recovering_ = false;
  catalog_progress_ = {};
  for (auto& [request_id, on_reply] : std::exchange(requests_, {})) on_reply({});
  leader_ = leader;
  silence_start_ = context_.runtime.get_time();
  if (leader == nullptr) schedule_check(kProbeBackoff.draw_delay(context_.runtime, probe_count_));
}

bool LeaderLink::handle_view_reply(Coordinator& coordinator, const ViewReply& reply) {
  const std::optional<Duration> probe_time = std::exchange(coordinator.probe_time, std::nullopt);
  if (!probe_time) return false;
  if (reply.code == ReplyCode::kRetry) {
    const bool is_new = leader_ == nullptr;
    if (is_new) replace_leader(&coordinator);  // It may serve plans before it has a view to give.
    if (leader_ == &coordinator) is_leader_recovering_ = true;
    if (is_new) on_change_();
    return true;
  }
  // Terms go back if the cluster is restored from a copy, so they order only the replies to concurrent
  // probes.
  if (reply.code != ReplyCode::kOk || (reply.view.term < view_.term && *probe_time <= view_arrival_time_)) {
    if (leader_ == &coordinator) replace_leader(nullptr);
    return true;
  }
  const auto is_valid = [&](const Member& member) {
    return member.server < context_.config.servers.size() &&
           context_.config.servers[member.server].group == group_;
  };
  if (reply.view.members.size() != view_.members.size() ||
      !std::ranges::all_of(reply.view.members, is_valid)) {
    return false;
  }
  if (leader_ != &coordinator) {
    if (leader_ != nullptr) BATCHSTORE_PROBE("client.abandoned_silent_leader");
    replace_leader(&coordinator);
  }
  if (reply.view.leader_id != view_.leader_id) commit_index_ = {};
  view_ = reply.view;
  view_arrival_time_ = context_.runtime.get_time();
  view_time_ = *probe_time;
  catalog_progress_ = reply.catalog_progress;
  record_commit_index(reply.commit_index);
  is_leader_recovering_ = needs_view_ = false;
  probe_count_ = 0;
  on_change_();
  return true;
}

void LeaderLink::handle_topology(Coordinator& coordinator, const Topology& topology) {
  absl::Status status = context_.topology.merge_topology(topology);
  if (topology.sender_group != group_)
    status.Update(make_failed_precondition("it is in group {}", topology.sender_group));
  if (!status.ok()) return coordinator.peer.fail_connection(status);
  coordinator.topology_hash = topology.hash;
}

void LeaderLink::handle_announcement(Coordinator& coordinator, Epoch term) {
  if (term <= view_.term) return;
  BATCHSTORE_PROBE("client.followed_announcement");
  if (leader_ != &coordinator) replace_leader(&coordinator);
  probe_count_ = 0;
  needs_view_ = false;  // An earlier request went to the predecessor.
  refresh_view();
  on_change_();
}

bool LeaderLink::handle_leader_reply(Bytes frame) {
  ReplyHeader header;
  if (!decode_reply_header(frame, header)) return false;
  const auto [request_id, code] = header;
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end()) return true;  // Sent before the leader was last replaced.
  if (code == ReplyCode::kNotLeader) {
    replace_leader(nullptr);
    return true;
  }
  if (code == ReplyCode::kRetry) {
    is_leader_recovering_ = true;
    schedule_check(kProbeBackoff.max_delay);
  } else if (code == ReplyCode::kOk && get_message_type(frame) != MessageType::kCatalogReply) {
    is_leader_recovering_ = false;  // Only these replies require a recovered group.
  }
  ReplyHandler on_reply = std::move(entry->second);
  requests_.erase(entry);
  if (on_reply(frame)) return true;
  on_reply({});
  return false;
}

bool LeaderLink::on_peer_frame(PeerLink& peer, Bytes frame) {
  Coordinator& coordinator = coordinators_[peer.get_index()];
  if (&coordinator == leader_) silence_start_ = context_.runtime.get_time();
  if (get_message_type(frame) == MessageType::kLeaderAnnouncement) {
    return dispatch_message<LeaderAnnouncement>(frame, [&](const LeaderAnnouncement& announcement) {
      handle_announcement(coordinator, announcement.term);
    });
  }
  if (get_message_type(frame) == MessageType::kTopology) {
    return dispatch_message<Topology>(
        frame, [&](const Topology& topology) { handle_topology(coordinator, topology); });
  }
  if (get_message_type(frame) != MessageType::kViewReply) return handle_leader_reply(frame);
  ViewReply reply;
  return decode_message(frame, reply) && handle_view_reply(coordinator, reply);
}

void LeaderLink::on_peer_failure(PeerLink& peer) {
  Coordinator& coordinator = coordinators_[peer.get_index()];
  coordinator.probe_time.reset();
  if (&coordinator == leader_) replace_leader(nullptr);
  if (leader_ == nullptr && absl::IsPermissionDenied(peer.get_last_error())) {
    context_.calls.abort_all_calls(
        {ErrorCode::kPermissionDenied, "authentication failed with coordinator " + peer.describe_peer()});
  }
}

}  // namespace batchstore::client
