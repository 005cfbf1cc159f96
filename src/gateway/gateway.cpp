#include "gateway/gateway.h"

#include <absl/container/flat_hash_set.h>

#include "gateway/group_relay.h"
#include "node/frame_guard.h"
#include "protocol/gateway_messages.h"

namespace batchstore {
namespace {

// Routes the clients' messages to the groups, and drives their ticks.
class GatewayProcess final : public Gateway, private NetworkHandler {
 public:
  explicit GatewayProcess(const GatewayEnvironment& environment)
      : index_(environment.index),
        context_{{environment.config, environment.layout, [this] { on_topology_change(); }},
                 environment.runtime,
                 environment.network} {
    context_.is_gateway = true;
  }

  absl::Status open() {
    on_topology_change();
    check_leaders();
    return context_.network.listen(context_.config.gateways[index_].address, *this);
  }

  GatewayStatus get_status() const override {
    GatewayStatus status = status_;
    status.server_count = context_.config.servers.size();
    status.assignment_hash = hash_group_assignment(context_.config.servers);
    status.client_count = clients_.size();
    status.tick_nanoseconds = ticks_.get_tick().count();
    for (GroupId group = 0; group < groups_.size(); ++group) {
      status.queued_requests += groups_[group].get_queued_count();
      if (!groups_[group].is_served() && !context_.config.is_group_removed(group))
        status.unserved_groups.push_back(group);
    }
    return status;
  }

 private:
  void on_topology_change() {
    ticks_.configure_ticks(context_.config, index_);
    for (gateway::GroupRelay& group : groups_) group.on_topology_change();
    for (GroupId group = groups_.size(); group < context_.config.group_count; ++group)
      groups_.emplace_back(context_, group, ticks_, status_, [this, group] { handle_group_change(group); });
  }

  void check_leaders() {
    for (gateway::GroupRelay& group : groups_) group.check_leader();
    check_timer_->set_deadline(context_.runtime.get_time() + context_.config.timing.heartbeat_interval);
  }

  void handle_group_change(GroupId group) {
    schedule_send(groups_[group]);
    // Requests cannot leave before the next tick, so they need not wake the process one by one.
    if (std::ranges::none_of(groups_, &gateway::GroupRelay::is_awaiting_leader))
      context_.runtime.defer_input_until(ticks_.get_next_time());
    std::vector<GroupId>& served = health_.served_groups;
    const auto entry = std::ranges::lower_bound(served, group);
    if (groups_[group].is_served() == (entry != served.end() && *entry == group)) return;
    groups_[group].is_served() ? served.insert(entry, group) : served.erase(entry);
    for (const auto& [connection, client] : clients_) send_health(*client);
  }

  void send_health(gateway::ClientSession& client) {
    health_.other_client_count =
        preferring_clients_.size() - preferring_clients_.count(client.get_connection());
    client.send_now(health_);
  }

  void handle_probe(ConnectionId connection, const GatewayProbe& probe) {
    preferring_clients_.erase(connection);
    if (preferring_clients_.size() < probe.client_count_limit) preferring_clients_.insert(connection);
    send_health(*open_session(connection));
  }

  void schedule_send(const gateway::GroupRelay& group) {
    if (!send_timer_->is_set() && group.has_work()) send_timer_->set_deadline(ticks_.get_next_time());
  }

  // All groups share the ticks, so that the plans of one lookup come back together.
  void send_requests() {
    const bool is_continuous = ticks_.record_send(context_.runtime.get_time());
    ++flight_;
    for (gateway::GroupRelay& group : groups_)
      group.send_requests(is_continuous ? ticks_.get_tick() : Duration{});
  }

  const std::shared_ptr<gateway::ClientSession>& open_session(ConnectionId connection) {
    std::shared_ptr<gateway::ClientSession>& client = clients_[connection];
    if (!client)
      client =
          std::make_shared<gateway::ClientSession>(context_.runtime, context_.network, connection, ticks_);
    return client;
  }

  bool handle_plan_requests(ConnectionId connection, Bytes frame) {
    const auto is_too_large = [](const EncodedPlanRequest& request) {
      return request.body.size() > kMaxPlanBatchBytes;
    };
    if (!decode_message(frame, batch_) || batch_.group >= groups_.size() ||
        batch_.requests.size() > kMaxPlanBatchRequests ||
        std::ranges::any_of(batch_.requests, is_too_large)) {
      return false;
    }
    groups_[batch_.group].add_requests(open_session(connection), batch_, flight_);
    schedule_send(groups_[batch_.group]);
    return true;
  }

  bool handle_view_request(ConnectionId connection, const ViewRequest& request) {
    if (request.group >= groups_.size()) return false;
    groups_[request.group].add_view_request(open_session(connection), request);
    schedule_send(groups_[request.group]);
    return true;
  }

  bool dispatch_frame(ConnectionId connection, Bytes frame) {
    switch (get_message_type(frame)) {
      case MessageType::kPlanRequestBatch:
        return handle_plan_requests(connection, frame);
      case MessageType::kViewRequest:
        return dispatch_message<ViewRequest>(
            frame, [&](const ViewRequest& request) { return handle_view_request(connection, request); });
      case MessageType::kGatewayProbe:
        return dispatch_message<GatewayProbe>(
            frame, [&](const GatewayProbe& probe) { handle_probe(connection, probe); });
      default:
        return dispatch_message<StatusRequest>(
            frame, [&](auto&) { send_message(context_.network, connection, get_status()); });
    }
  }

  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override {
    if (!dispatch_guarded(context_.network, connection, peer_role, frame,
                          [&] { return dispatch_frame(connection, frame); })) {
      on_disconnect(connection, absl::OkStatus());
    }
  }

  void on_disconnect(ConnectionId connection, const absl::Status& /*cause*/) override {
    for (gateway::GroupRelay& group : groups_) group.remove_client(connection);
    clients_.erase(connection);
    preferring_clients_.erase(connection);
  }

  uint32_t index_;
  client::ClientContext context_;
  GatewayStatus status_;
  GatewayHealth health_;
  gateway::TickSchedule ticks_;
  uint64_t flight_ = 0;
  absl::btree_map<ConnectionId, std::shared_ptr<gateway::ClientSession>> clients_;
  absl::flat_hash_set<ConnectionId> preferring_clients_;  // They rank this gateway first.
  std::deque<gateway::GroupRelay> groups_;
  std::unique_ptr<Timer> send_timer_ = context_.runtime.create_timer([this] { send_requests(); });
  std::unique_ptr<Timer> check_timer_ = context_.runtime.create_timer([this] { check_leaders(); });
  PlanRequestBatch batch_;  // Kept only for its capacity.
};

}  // namespace

absl::StatusOr<std::unique_ptr<Gateway>> Gateway::start(const GatewayEnvironment& environment) {
  auto gateway = std::make_unique<GatewayProcess>(environment);
  if (absl::Status status = gateway->open(); !status.ok()) return status;
  return gateway;
}

}  // namespace batchstore
