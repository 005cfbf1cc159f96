#include "client/links/gateway_link.h"

#include <utility>

#include "common/check.h"
#include "io/backoff.h"

namespace batchstore::client {
namespace {

// TCP's handshake, that of TLS, and the first request.
constexpr int kTimeoutsPerNewConnection = 4;
constexpr Duration kMaxMoveDelay = std::chrono::seconds(1);
// A gateway with a slow path to a leader stops and resumes serving its group about once per round trip.
constexpr Duration kGroupLossHoldTime = std::chrono::seconds(3);
// A request that takes longer starts measurements. It is also the HealthPolicy's min_excess.
constexpr Duration kLateReplyDelay = std::chrono::milliseconds(20);
constexpr Duration kMeasurementDuration = std::chrono::seconds(1);
// Upper bounds. The short interval applies while a verdict is about to change.
constexpr Duration kShortMeasurementInterval = std::chrono::milliseconds(50);
constexpr Duration kLongMeasurementInterval = std::chrono::milliseconds(300);
constexpr uint32_t kSlowMeasurementCount = 6;

}  // namespace

GatewayLink::Gateway::Gateway(ClientContext& context, const NodeConfig& node, uint32_t index,
                              Observer& observer)
    : peer(context.links, node, index, observer),
      rank(!context.network.is_local_address(node.address), context.runtime.generate_random()) {}

GatewayLink::GatewayLink(ClientContext& context)
    : context_(context),
      health_policy_({.slow_interval_count = kSlowMeasurementCount, .min_hold_time = kMaxMoveDelay}),
      check_timer_(context.runtime.create_timer([this] { run_check(); })) {}

void GatewayLink::on_topology_change() {
  const std::vector<NodeConfig>& nodes = context_.config.gateways;
  if (groups_.empty()) uses_leaders_ = nodes.empty();
  for (uint32_t index = 0; index < nodes.size(); ++index) {
    if (index == gateways_.size()) {
      ranking_.push_back(
          &gateways_.emplace_back(context_, nodes[index], index, static_cast<Observer&>(*this)));
      if (current_ != nullptr) gateways_.back().return_time = draw_move_time(kMaxMoveDelay);
      if (!are_checks_suspended_) schedule_check(Duration{});
    }
    gateways_[index].peer.set_address(nodes[index].address);
  }
  std::ranges::sort(ranking_, {}, &Gateway::rank);
}

PlanRoute GatewayLink::get_route(GroupId group) const {
  if (current_ == nullptr) return {uses_leaders_ ? PlanRoute::Kind::kLeader : PlanRoute::Kind::kUndecided};
  if (!std::ranges::binary_search(current_->health->served_groups, group)) return {PlanRoute::Kind::kLeader};
  return {PlanRoute::Kind::kGateway, selection_count_};
}

void GatewayLink::resume_checks() {
  if (std::exchange(are_checks_suspended_, false) && !gateways_.empty()) schedule_check(Duration{});
}

Status GatewayLink::check_gateway() const {
  if (current_ != nullptr && current_->is_answering()) return {};
  std::string message = "no gateway has answered yet";
  const char* separator = "; the client has tried ";
  for (const Gateway* gateway : ranking_) {
    if (gateway->is_contacted || gateway->has_failed)
      message += std::exchange(separator, ", ") + gateway->peer.describe_peer();
  }
  return {ErrorCode::kUnavailable, message};
}

void GatewayLink::watch_silence() {
  first_send_time_ = context_.runtime.get_time();
  schedule_check(*first_send_time_ + get_timeout());
}

void GatewayLink::schedule_check(Duration time) {
  if (check_timer_->is_set() && check_time_ <= time) return;
  check_time_ = time;
  check_timer_->set_deadline(time);
}

// Each step schedules the next check that it needs.
void GatewayLink::run_check() {
  const Duration now = context_.runtime.get_time();
  are_checks_suspended_ = !context_.calls.has_calls();
  if (are_checks_suspended_) return fallback_time_.reset();
  check_silence(now);
  measure_round_trips(now);
  choose_gateway(now);
  contact_gateways(now);
}

GatewayProbe GatewayLink::create_probe(const Gateway& gateway) const {
  const Gateway& first = *ranking_[0];
  if (&gateway == &first) return {.client_count_limit = UINT32_MAX};
  const bool may_become_first =
      !is_ranking_final_ && &gateway == ranking_[1] && first.health && gateway.rank.first == first.rank.first;
  return {.client_count_limit = may_become_first ? first.health->other_client_count : 0};
}

void GatewayLink::send_probe(Gateway& gateway) {
  if (gateway.probe_deadline) return;
  gateway.probe_deadline =
      context_.runtime.get_time() + get_timeout() * (gateway.health ? 1 : kTimeoutsPerNewConnection);
  start_measurement(gateway);
  schedule_check(*gateway.probe_deadline);
}

void GatewayLink::start_measurement(Gateway& gateway) {
  if (gateway.health && !gateway.probe_time) gateway.probe_time = context_.runtime.get_time();
  ++gateway.unanswered_probe_count;
  gateway.peer.send(create_probe(gateway));
}

// A move loses the requests in flight, so a gateway stays overdue until it answers a probe within the
// timeout. Otherwise a client would alternate between slow gateways, and get no plan from either.
void GatewayLink::record_probe_reply(Gateway& gateway) {
  const Duration now = context_.runtime.get_time();
  // A slow gateway must not raise the timeout while the client has a faster one.
  const bool is_outlier =
      (gateway.is_overdue || (&gateway != current_ && health_policy_.is_slow(gateway.peer.get_index()))) &&
      current_ != nullptr && current_->is_answering();
  const std::optional<Duration> probe_time = std::exchange(gateway.probe_time, std::nullopt);
  if (probe_time && gateway.health && !is_outlier)
    context_.reply_timeout.record_round_trip(now - *probe_time);
  if (!gateway.health) {
    gateway.round_trip = {};
  } else if (probe_time) {
    gateway.round_trip = now - *probe_time;
  }
  if (gateway.unanswered_probe_count > 0) --gateway.unanswered_probe_count;
  if (gateway.unanswered_probe_count > 0 || !gateway.probe_deadline) return;
  gateway.is_overdue = has_route() && now > *gateway.probe_deadline;
  gateway.probe_deadline.reset();
}

// A gateway that waits for a leader is silent too, but answers a probe at once.
void GatewayLink::check_silence(Duration now) {
  if (current_ != nullptr && !current_->probe_deadline &&
      std::ranges::any_of(groups_, &Group::is_awaiting_gateway)) {
    const Duration probe_time = first_send_time_.value_or(last_frame_time_) + get_timeout();
    if (now < probe_time) schedule_check(probe_time);
    for (Gateway& gateway : gateways_) {
      if (now >= probe_time && gateway.is_contacted) send_probe(gateway);
    }
  }
  for (Gateway& gateway : gateways_) {
    if (gateway.is_overdue) send_probe(gateway);
    if (!gateway.probe_deadline || gateway.is_overdue) continue;
    if (now < *gateway.probe_deadline) {
      schedule_check(*gateway.probe_deadline);
    } else {
      gateway.is_overdue = true;
      gateway.peer.report_silence();
    }
  }
}

// A late plan may be its leader's fault. A probe waits in the same queues as a request, but not for a leader.
void GatewayLink::measure_round_trips(Duration now) {
  const auto is_doubtful = [&](const Gateway& gateway) {
    const uint32_t index = gateway.peer.get_index();
    return gateway.health && (health_policy_.is_suspected(index) || health_policy_.is_slow(index));
  };
  if (current_ == nullptr || gateways_.size() < 2 ||
      (now >= measurement_end_time_ && std::ranges::none_of(gateways_, is_doubtful)))
    return;
  if (now < next_measurement_time_) return schedule_check(next_measurement_time_);
  for (const Gateway& gateway : gateways_) {
    if (!gateway.health) continue;
    health_policy_.record_delay(gateway.peer.get_index(),
                                std::max(gateway.round_trip, now - gateway.probe_time.value_or(now)));
  }
  health_policy_.end_interval(now, kLateReplyDelay);
  const bool compares_gateways = std::ranges::any_of(gateways_, is_doubtful);
  Duration interval = kLongMeasurementInterval;
  for (Gateway& gateway : gateways_) {
    if (!gateway.health) continue;
    if (!gateway.probe_time && (compares_gateways || &gateway == current_)) start_measurement(gateway);
    const uint32_t index = gateway.peer.get_index();
    if (health_policy_.is_suspected(index) &&
        !(health_policy_.is_slow(index) && health_policy_.is_outlier(index)))
      interval = kShortMeasurementInterval;
  }
  next_measurement_time_ = now + add_jitter(context_.runtime, interval);
  schedule_check(next_measurement_time_);
}

bool GatewayLink::is_slow(const Gateway& gateway, Duration now) const {
  const auto is_better = [&](const Gateway& other) {
    return other.is_answering() && !health_policy_.is_slow(other.peer.get_index()) &&
           now >= other.stable_time && other.count_served_groups() >= gateway.count_served_groups() &&
           (&other == current_ || now >= other.return_time);
  };
  return health_policy_.is_slow(gateway.peer.get_index()) && std::ranges::any_of(gateways_, is_better);
}

// Keeps connections to the first two gateways that answer, and retries the failed ones that rank higher.
void GatewayLink::contact_gateways(Duration now) {
  size_t missing_count = current_ != nullptr && current_->is_answering() ? 2 : 1;
  for (Gateway* gateway : ranking_) {
    if (missing_count == 0) {
      if (gateway == current_ || !gateway->is_answering() || !current_ || !current_->is_answering()) continue;
      gateway->peer.close();
      gateway->is_contacted = false;
      gateway->health.reset();
      gateway->probe_deadline.reset();
      continue;
    }
    if (!gateway->is_contacted) {
      gateway->unanswered_probe_count = 0;
      gateway->is_contacted = gateway->peer.open();
      gateway->is_contacted ? send_probe(*gateway)
                            : schedule_check(std::max(now, gateway->peer.get_reconnect_time()));
    }
    if (gateway->is_contacted && !gateway->is_overdue && !gateway->has_failed) --missing_count;
  }
}

void GatewayLink::finalize_ranking() {
  if (ranking_[1]->health->other_client_count < create_probe(*ranking_[1]).client_count_limit) {
    std::swap(ranking_[0]->rank, ranking_[1]->rank);
    std::swap(ranking_[0], ranking_[1]);
  }
  is_ranking_final_ = true;
}

GatewayLink::Gateway* GatewayLink::find_best_gateway(Duration now) {
  const bool is_current_answering = current_ != nullptr && current_->is_answering();
  Gateway* best = nullptr;
  for (Gateway* gateway : ranking_) {
    if (!gateway->is_answering() || is_slow(*gateway, now)) continue;
    if (has_route() && gateway != current_ && now < gateway->stable_time) {
      schedule_check(gateway->stable_time);
    } else if (is_current_answering && gateway != current_ && now < gateway->return_time &&
               gateway->count_served_groups() <= current_->count_served_groups()) {
      schedule_check(gateway->return_time);
    } else if (best == nullptr || gateway->count_served_groups() > best->count_served_groups()) {
      best = gateway;
    }
  }
  return best;
}

void GatewayLink::choose_gateway(Duration now) {
  Gateway* const best = find_best_gateway(now);
  if (best != nullptr) {
    fallback_time_.reset();
    if (best == current_) return;
    if (current_ != nullptr) BATCHSTORE_PROBE("client.changed_gateway");
  } else {
    if (uses_leaders_) return;
    // A short stall of the gateways must not make every client connect to every coordinator.
    if (!fallback_time_) fallback_time_ = draw_move_time(2 * kTimeoutsPerNewConnection * get_timeout());
    if (now < *fallback_time_ && !std::ranges::all_of(gateways_, &Gateway::has_failed))
      return schedule_check(*fallback_time_);
    BATCHSTORE_PROBE("client.bypassed_gateways");
  }
  if (current_ != nullptr) {
    current_->return_time = draw_move_time(kMaxMoveDelay);
    if (current_ != ranking_[0]) {
      ++current_->unanswered_probe_count;
      current_->peer.send(GatewayProbe{});  // It stops counting this client.
    }
  }
  current_ = best;
  uses_leaders_ = best == nullptr;
  ++selection_count_;
  last_frame_time_ = now;
  first_send_time_.reset();
  update_routes();
}

// The random delay spreads the clients' moves over time.
Duration GatewayLink::draw_move_time(Duration delay) const {
  return context_.runtime.get_time() + add_jitter(context_.runtime, std::min(delay, kMaxMoveDelay));
}

void GatewayLink::update_routes() {
  for (Group* group : groups_) group->update_route();
}

bool GatewayLink::dispatch_reply(Bytes frame) {
  if (get_message_type(frame) == MessageType::kPlanBatch) {
    return decode_message(frame, batch_) && batch_.group < groups_.size() &&
           groups_[batch_.group]->handle_gateway_plans(batch_);
  }
  return dispatch_message<ViewReply>(frame,
                                     [&](const ViewReply& reply) {
                                       return reply.group < groups_.size() &&
                                              groups_[reply.group]->handle_gateway_view(reply);
                                     }) ||
         dispatch_message<Topology>(frame, [&](const Topology& topology) {
           return topology.sender_group < groups_.size() &&
                  groups_[topology.sender_group]->handle_gateway_topology(topology);
         });
}

bool GatewayLink::on_peer_frame(PeerLink& peer, Bytes frame) {
  Gateway& gateway = gateways_[peer.get_index()];
  if (&gateway == current_) {
    // The check of an open probe has not scheduled a check of the silence.
    if (std::exchange(gateway.probe_deadline, std::nullopt)) schedule_check(Duration{});
    gateway.is_overdue = false;
    last_frame_time_ = context_.runtime.get_time();
    if (last_frame_time_ - std::exchange(first_send_time_, std::nullopt).value_or(last_frame_time_) >
        kLateReplyDelay) {
      measurement_end_time_ = last_frame_time_ + kMeasurementDuration;
      schedule_check(next_measurement_time_);
    }
  }
  if (get_message_type(frame) != MessageType::kGatewayHealth)
    return &gateway != current_ || dispatch_reply(frame);
  GatewayHealth health;
  if (!decode_message(frame, health)) return false;
  // A gateway announces each change of served_groups at once, so no reply to a probe brings one.
  if (!gateway.health || health.served_groups == gateway.health->served_groups) record_probe_reply(gateway);
  if (gateway.health && health.served_groups.size() < gateway.count_served_groups())
    gateway.stable_time = context_.runtime.get_time() + kGroupLossHoldTime;
  gateway.health = std::move(health);
  gateway.has_failed = false;
  if (ranking_.size() > 1 && &gateway == ranking_[1]) finalize_ranking();
  schedule_check(Duration{});
  choose_gateway(context_.runtime.get_time());
  update_routes();
  return true;
}

void GatewayLink::on_peer_failure(PeerLink& peer) {
  Gateway& gateway = gateways_[peer.get_index()];
  gateway.is_contacted = gateway.is_overdue = false;
  gateway.has_failed = true;
  gateway.health.reset();
  gateway.probe_deadline.reset();
  gateway.return_time = draw_move_time(kMaxMoveDelay);
  schedule_check(Duration{});
  if (&gateway != current_) return;
  current_ = nullptr;
  choose_gateway(context_.runtime.get_time());
  update_routes();
}

}  // namespace batchstore::client
