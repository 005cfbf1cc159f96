#include "client/links/leader_link.h"

#include <fmt/core.h>

#include <utility>

#include "client/links/cluster_finder.h"
#include "common/check.h"
#include "common/errors.h"
#include "io/backoff.h"
#include "protocol/leader_announcement.h"

namespace batchstore::client {
namespace {

// The default takeover timeout. A successor that is earlier announces itself.
constexpr Duration kMinSilenceTimeout = std::chrono::milliseconds(150);
// A new client waits this long too, so that its handshakes with the servers come first.
constexpr Duration kSubscriptionInterval = std::chrono::seconds(1);

}  // namespace

LeaderLink::LeaderLink(ClientContext& context, GroupId group, Callback on_change)
    : context_(context),
      group_(group),
      on_change_(std::move(on_change)),
      gateway_view_request_{.topology_hash = context.topology.get_first_hash(), .group = group},
      check_timer_(context.runtime.create_timer([this] { run_check(); })) {
  on_topology_change();
  const uint32_t position_count = context.topology.get_group_layout(group).get_parameters().position_count;
  for (ServerId server = 0; server < context.config.servers.size(); ++server) {
    if (context.config.servers[server].group != group || view_.members.size() == position_count) continue;
    view_.members.push_back({.server = server});
  }
  BATCHSTORE_CHECK(view_.members.size() == position_count);
  if (context.gateways == nullptr) return;
  context.gateways->add_group(*this);
  route_ = context.gateways->get_route(group);
}

void LeaderLink::on_topology_change() {
  uint32_t index = 0;
  for (const NodeConfig& node : context_.config.coordinators) {
    if (node.group != group_) continue;
    if (index == coordinators_.size()) add_coordinator(node);
    coordinators_[index++]->peer.set_address(node.address);
  }
  topologies_.resize(coordinators_.size());
}

void LeaderLink::add_coordinator(const NodeConfig& node) {
  Observer& observer = *this;
  std::unique_ptr<CoordinatorLink> link =
      context_.finder != nullptr ? context_.finder->take_leader_link(node, observer) : nullptr;
  if (link) {
    link->peer.transfer_link(node, coordinators_.size(), observer);
    leader_ = link.get();
    silence_start_ = context_.runtime.get_time();
  } else {
    link = std::make_unique<CoordinatorLink>(context_, node, coordinators_.size(), observer);
  }
  coordinators_.push_back(std::move(link));
}

Duration LeaderLink::get_silence_timeout() const {
  return std::max(kMinSilenceTimeout, context_.reply_timeout.get_timeout());
}

bool LeaderLink::require_leader() {
  if (is_removed()) return false;
  if (leader_ == nullptr) is_leader_required_ = true;
  // The checks stop while there is no call, even if a reply is outstanding.
  if ((leader_ == nullptr || needs_view_ || is_awaiting_leader()) && !check_timer_->is_set())
    schedule_check(Duration{});
  return leader_ != nullptr;
}

void LeaderLink::watch_leader(Duration now) {
  BATCHSTORE_CHECK(leader_ != nullptr);
  if (!is_awaiting_leader()) silence_start_ = now;
  if (!check_timer_->is_set()) schedule_check(get_silence_timeout());
}

uint64_t LeaderLink::register_request(ReplyHandler on_reply) {
  watch_leader(context_.runtime.get_time());
  requests_.emplace_hint(requests_.end(), next_request_id_, std::move(on_reply));
  return next_request_id_++;
}

bool LeaderLink::require_plan_route() {
  if (context_.gateways != nullptr) context_.gateways->resume_checks();
  if (is_direct()) return require_leader();
  if (!has_view()) refresh_view();
  return has_plan_route();
}

bool LeaderLink::has_plan_route() const {
  return is_direct() ? has_leader() : has_view() && route_.kind == PlanRoute::Kind::kGateway;
}

Duration LeaderLink::begin_plan_request() {
  const Duration now = context_.runtime.get_time();
  if (is_direct()) watch_leader(now);
  if (!is_direct() && !gateway_wait_start_) gateway_wait_start_ = now;
  return now;
}

void LeaderLink::send_plan_requests(PlanRequestBatch& batch) {
  batch.group = group_;
  is_direct() ? leader_->peer.send(batch) : context_.gateways->send_request(batch);
}

// A gateway follows a new leader on the same connection, and the commit indexes of a cluster that was
// restored from a copy are unrelated to the earlier ones.
void LeaderLink::record_plan(const PlanReply& plan) {
  is_direct() || plan.change_log_id == view_.leader_id ? record_commit_index(plan.read_index)
                                                       : refresh_view();
}

void LeaderLink::refresh_view() {
  if (is_removed()) return;
  const bool was_requested = std::exchange(needs_view_, true);
  if (context_.gateways != nullptr) context_.gateways->resume_checks();
  if (!is_direct()) return request_gateway_view();
  if (!require_leader()) return;
  if (!was_requested) send_probe(*leader_);
  schedule_check(kRetryBackoff.first_delay);
}

void LeaderLink::record_commit_index(CommitIndex index) {
  if (index < commit_index_) return;
  commit_index_ = index;
  commit_index_time_ = context_.runtime.get_time();
}

Status LeaderLink::check_leader(Duration min_silence) const {
  if (is_removed()) return {};
  if (uses_coordinators()) {
    // After the loss of the gateways, only the next request starts the search for the leader.
    const bool is_idle = leader_ == nullptr && !is_leader_required_ && !check_timer_->is_set();
    if (is_idle || !is_leader_suspected(min_silence)) return {};
  } else if (Status status = context_.gateways->check_gateway();
             !status.ok() || !gateway_wait_start_ ||
             context_.runtime.get_time() - *gateway_wait_start_ <
                 std::max(get_silence_timeout(), min_silence)) {
    return status;
  }
  return describe_missing_leader(fmt::format("group {}", group_), coordinators_);
}

bool LeaderLink::uses_coordinators() const {
  return is_direct() || is_leader_required_ || !requests_.empty();
}

bool LeaderLink::is_awaiting_leader() const {
  return leader_ != nullptr && (!requests_.empty() || leader_->probe_time.has_value() ||
                                (is_direct() && plans_->has_open_requests()));
}

bool LeaderLink::is_leader_suspected(Duration min_silence) const {
  return leader_ == nullptr || is_leader_recovering_ ||
         (is_awaiting_leader() &&
          context_.runtime.get_time() - silence_start_ >= std::max(get_silence_timeout(), min_silence));
}

void LeaderLink::send_probe(CoordinatorLink& coordinator, bool is_leader_late) {
  const Duration now = context_.runtime.get_time();
  const bool was_awaiting_leader = is_awaiting_leader();
  if (coordinator.send_probe(now, is_leader_late) && !was_awaiting_leader) silence_start_ = now;
}

void LeaderLink::probe_coordinators() {
  const Duration late_time = context_.runtime.get_time() - get_silence_timeout();
  const auto is_silent = [&](const auto& link) {
    return link->probe_time.value_or(Duration::max()) <= late_time;
  };
  const bool is_leader_late =
      leader_ != nullptr ? !is_leader_recovering_ : std::ranges::any_of(coordinators_, is_silent);
  for (const auto& coordinator : coordinators_) send_probe(*coordinator, is_leader_late);
}

void LeaderLink::report_late_leader(Duration now) {
  if (now < next_report_time_) return;
  next_report_time_ = now + kLateLeaderReportInterval;
  for (const auto& coordinator : coordinators_) {
    if (coordinator.get() != leader_) send_probe(*coordinator, /*is_leader_late=*/true);
  }
}

// A successor announces itself only on a connection that has carried a probe.
void LeaderLink::subscribe_to_standbys(Duration now) {
  if (now - subscription_time_ < kSubscriptionInterval) return;
  subscription_time_ = now;
  for (const auto& coordinator : coordinators_) {
    if (coordinator->peer.get_connection() == 0) send_probe(*coordinator);
  }
}

void LeaderLink::schedule_check(Duration delay) {
  const Duration time = context_.runtime.get_time() + delay;
  if (check_timer_->is_set() && check_time_ <= time) return;
  check_time_ = time;
  check_timer_->set_deadline(time);
}

// A successor announces itself, so probes only need to find one to which the client had no connection.
void LeaderLink::run_check() {
  if (is_removed()) {
    if (leader_ != nullptr) replace_leader(nullptr);
    return locator_.end_search();
  }
  if (!uses_coordinators() || !(context_.is_gateway || context_.calls.has_calls())) return;
  if (is_leader_suspected()) {
    probe_coordinators();
    // A server has no need to search, since the coordinators connect to it.
    if (context_.is_gateway || context_.gateways != nullptr) locator_.continue_search();
  } else if (needs_view_) {
    send_probe(*leader_);
  } else {
    locator_.end_search();
    if (is_awaiting_leader())
      schedule_check(silence_start_ + get_silence_timeout() - context_.runtime.get_time());
    return;
  }
  schedule_check(kRetryBackoff.draw_delay(context_.runtime, probe_count_++));
}

void LeaderLink::replace_leader(CoordinatorLink* leader) {
  leader_ = nullptr;
  is_leader_recovering_ = false;
  catalog_generation_ = 0;
  for (auto& [request_id, on_reply] : std::exchange(requests_, {})) on_reply({});
  if (is_direct()) plans_->lose_route();
  leader_ = leader;
  silence_start_ = context_.runtime.get_time();
  if (leader == nullptr) schedule_check(kRetryBackoff.draw_delay(context_.runtime, probe_count_));
}

bool LeaderLink::handle_view_reply(CoordinatorLink& coordinator, const ViewReply& reply) {
  const std::optional<Duration> probe_time = std::exchange(coordinator.probe_time, std::nullopt);
  if (!probe_time) return false;
  if (reply.code == ReplyCode::kRetry) {
    const bool is_new = leader_ == nullptr;
    if (is_new) replace_leader(&coordinator);  // It may serve plans before it has a view to give.
    if (leader_ == &coordinator) is_leader_recovering_ = true;
    if (is_new) on_change_();
    return true;
  }
  if (reply.code != ReplyCode::kOk || is_view_outdated(reply.view, *probe_time)) {
    if (leader_ == &coordinator) replace_leader(nullptr);
    return true;
  }
  const std::shared_ptr<const TopologyFrame> topology = topologies_[coordinator.peer.get_index()];
  if (!is_view_valid(reply.view) || (context_.is_gateway && !topology)) return false;
  if (leader_ != &coordinator) {
    if (leader_ != nullptr) BATCHSTORE_PROBE("client.abandoned_silent_leader");
    replace_leader(&coordinator);
  }
  is_leader_recovering_ = is_leader_required_ = false;
  probe_count_ = 0;
  locator_.end_search();
  view_topology_ = topology;
  install_view(reply, *probe_time);
  return true;
}

// Terms go back if the cluster is restored from a copy, so they order only the replies to concurrent
// requests.
bool LeaderLink::is_view_outdated(const GroupView& view, Duration request_time) const {
  return view.term < view_.term && request_time <= view_arrival_time_;
}

bool LeaderLink::is_view_valid(const GroupView& view) const {
  const auto is_valid = [&](const Member& member) {
    return member.server < context_.config.servers.size() &&
           context_.config.servers[member.server].group == group_;
  };
  return view.members.size() == view_.members.size() && std::ranges::all_of(view.members, is_valid);
}

void LeaderLink::install_view(const ViewReply& reply, Duration request_time) {
  const bool is_same_leader = reply.view.leader_id == view_.leader_id;
  if (!is_same_leader) commit_index_ = {};
  // The leader's own reply may have overtaken one that a gateway passes on.
  if (!is_same_leader || reply.view.epoch >= view_.epoch) view_ = reply.view;
  view_arrival_time_ = context_.runtime.get_time();
  view_time_ = request_time;
  catalog_generation_ = reply.catalog_generation;
  backlogged_ = reply.backlogged;
  record_commit_index(reply.commit_index);
  needs_view_ = false;
  on_change_();
}

absl::Status LeaderLink::merge_topology(const Topology& topology) {
  absl::Status status = context_.topology.merge_topology(topology);
  if (topology.sender_group != group_)
    status.Update(make_failed_precondition("it is in group {}", topology.sender_group));
  return status;
}

void LeaderLink::handle_topology(CoordinatorLink& coordinator, const Topology& topology) {
  if (const absl::Status status = merge_topology(topology); !status.ok())
    return coordinator.peer.fail_connection(status);
  coordinator.probe.topology_hash = topology.hash;
  if (context_.is_gateway)
    topologies_[coordinator.peer.get_index()] = std::make_shared<const TopologyFrame>(topology);
}

void LeaderLink::handle_announcement(CoordinatorLink& coordinator, Epoch term) {
  if (term <= view_.term) return;
  BATCHSTORE_PROBE("client.followed_announcement");
  if (leader_ != &coordinator) replace_leader(&coordinator);
  probe_count_ = 0;
  needs_view_ = false;  // An earlier request went to the predecessor.
  refresh_view();
  on_change_();
}

void LeaderLink::record_reply_code(ReplyCode code) {
  if (code == ReplyCode::kOk) is_leader_recovering_ = false;
  if (code != ReplyCode::kRetry) return;
  is_leader_recovering_ = true;
  schedule_check(get_silence_timeout());
}

bool LeaderLink::handle_leader_plans(Bytes frame) {
  if (!decode_message(frame, plan_batch_)) return false;
  if (plan_batch_.is_not_leader) {
    replace_leader(nullptr);
    return true;
  }
  if (!is_direct()) return true;
  if (!plan_batch_.lost_ids.empty()) record_reply_code(ReplyCode::kRetry);
  if (!plan_batch_.plans.empty()) record_reply_code(plan_batch_.plans.back().code);
  return handle_plans(plan_batch_);
}

bool LeaderLink::handle_plans(const PlanBatch& batch) {
  if (const auto send_time = plans_->find_send_time(batch)) {
    const Duration now = context_.runtime.get_time();
    context_.reply_timeout.record_plan_latency(now - *send_time);
    if (is_direct())
      now - *send_time > kLateLeaderDelay ? report_late_leader(now) : subscribe_to_standbys(now);
  }
  return plans_->handle_batch(batch);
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
  // A catalog reply does not require a recovered group.
  if (code != ReplyCode::kOk || get_message_type(frame) != MessageType::kCatalogReply)
    record_reply_code(code);
  ReplyHandler on_reply = std::move(entry->second);
  requests_.erase(entry);
  if (on_reply(frame)) return true;
  on_reply({});
  return false;
}

bool LeaderLink::on_peer_frame(PeerLink& peer, Bytes frame) {
  CoordinatorLink& coordinator = *coordinators_[peer.get_index()];
  if (&coordinator == leader_) silence_start_ = context_.runtime.get_time();
  if (get_message_type(frame) == MessageType::kPlanBatch)
    return &coordinator != leader_ || handle_leader_plans(frame);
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
  CoordinatorLink& coordinator = *coordinators_[peer.get_index()];
  coordinator.probe_time.reset();
  if (&coordinator == leader_) replace_leader(nullptr);
  // This client's secret has been valid, so a server must confirm that it is retired.
  if (leader_ == nullptr) abort_calls_if_denied(coordinators_, context_.calls, locator_.is_denied());
}

void LeaderLink::request_gateway_view() {
  if (route_.kind != PlanRoute::Kind::kGateway || gateway_view_send_time_) return;
  ++gateway_view_request_.request_id;
  gateway_view_send_time_ = context_.runtime.get_time();
  context_.gateways->send_request(gateway_view_request_);
}

bool LeaderLink::is_awaiting_gateway() const {
  return route_.kind == PlanRoute::Kind::kGateway && (gateway_view_send_time_ || plans_->has_open_requests());
}

void LeaderLink::update_route() {
  const PlanRoute route = context_.gateways->get_route(group_);
  if (std::exchange(route_, route) == route) return;
  gateway_view_send_time_.reset();
  gateway_wait_start_.reset();
  plans_->lose_route();
  if (std::exchange(needs_view_, false)) refresh_view();
  on_change_();
}

bool LeaderLink::handle_gateway_plans(const PlanBatch& batch) {
  if (route_.kind != PlanRoute::Kind::kGateway) return true;
  const bool is_valid = handle_plans(batch);
  if (batch.lost_ids.empty())
    gateway_wait_start_ =
        plans_->has_open_requests() ? std::optional(context_.runtime.get_time()) : std::nullopt;
  return is_valid;
}

bool LeaderLink::handle_gateway_view(const ViewReply& reply) {
  if (!gateway_view_send_time_ || reply.request_id != gateway_view_request_.request_id) return true;
  if (!is_view_valid(reply.view)) return false;
  if (!plans_->has_open_requests()) gateway_wait_start_.reset();
  const Duration request_time = *std::exchange(gateway_view_send_time_, std::nullopt);
  is_view_outdated(reply.view, request_time) ? request_gateway_view() : install_view(reply, request_time);
  return true;
}

bool LeaderLink::handle_gateway_topology(const Topology& topology) {
  if (!merge_topology(topology).ok()) return false;
  gateway_view_request_.topology_hash = topology.hash;
  return true;
}

}  // namespace batchstore::client
