// Chooses the gateway through which a client gets the plans and views of all groups. See docs/gateways.md.
#pragma once

#include <deque>

#include "client/client_context.h"
#include "common/health_policy.h"
#include "protocol/gateway_messages.h"
#include "protocol/metadata_messages.h"
#include "protocol/peer_link.h"
#include "protocol/plan_messages.h"
#include "protocol/topology.h"

namespace batchstore::client {

// Where a group's plan requests go. Requests in flight are lost when it changes.
struct PlanRoute {
  enum class Kind : uint8_t { kUndecided, kGateway, kLeader };
  bool operator==(const PlanRoute&) const = default;

  Kind kind = Kind::kLeader;
  uint64_t selection = 0;  // Differs for each choice of a gateway.
};

// Each client ranks the gateways at random, those of its own host first. It uses the first that answers, and
// keeps a connection to the next. So the clients of a failed gateway spread over all others, and return.
// It swaps the first two once, if the second has fewer clients.
class GatewayLink final : private PeerLink::Observer {
 public:
  // Called from the event loop, never inside a call to the link. The handlers return false if the message is
  // malformed.
  class Group {
   public:
    virtual ~Group() = default;
    virtual bool is_awaiting_gateway() const = 0;
    // get_route may have changed.
    virtual void update_route() = 0;
    virtual bool handle_gateway_plans(const PlanBatch& batch) = 0;
    virtual bool handle_gateway_view(const ViewReply& reply) = 0;
    virtual bool handle_gateway_topology(const Topology& topology) = 0;
  };

  explicit GatewayLink(ClientContext& context);

  // Groups are added in the order of their ids.
  void add_group(Group& group) { groups_.push_back(&group); }
  void on_topology_change();

  PlanRoute get_route(GroupId group) const;
  // Gateways are contacted only from this call until no call is in progress.
  void resume_checks();

  // Requires a route of kind kGateway. `message` must be answered.
  template <typename Message>
  void send_request(const Message& message) {
    if (!first_send_time_) watch_silence();
    current_->peer.send(message);
  }

  // Returns kUnavailable with the state of the contacted gateways, unless the chosen one is answering.
  Status check_gateway() const;

 private:
  struct Gateway {
    Gateway(ClientContext& context, const NodeConfig& node, uint32_t index, Observer& observer);
    bool is_answering() const { return health && !is_overdue; }
    size_t count_served_groups() const { return health->served_groups.size(); }

    PeerLink peer;
    std::pair<bool, uint64_t> rank;  // Whether it is remote, and a random number.
    bool is_contacted = false;
    bool is_overdue = false;
    bool has_failed = false;  // Its last connection failed, and no later one has answered.
    std::optional<GatewayHealth> health;
    std::optional<Duration> probe_deadline;  // Until the reply, or any frame of the current gateway.
    std::optional<Duration> probe_time;      // Of the unanswered probe on an established connection.
    uint32_t unanswered_probe_count = 0;
    Duration round_trip{};   // Of the last probe on this connection, or 0.
    Duration return_time{};  // Until then, it replaces no gateway that is as healthy.
    Duration stable_time{};  // Until then, only a client without a route moves to it.
  };

  Duration get_timeout() const { return context_.reply_timeout.get_timeout(); }
  bool has_route() const { return current_ != nullptr || uses_leaders_; }
  void watch_silence();
  void schedule_check(Duration time);
  void run_check();
  GatewayProbe create_probe(const Gateway& gateway) const;
  void send_probe(Gateway& gateway);
  // Like send_probe, but a late reply does not make the gateway overdue.
  void start_measurement(Gateway& gateway);
  void record_probe_reply(Gateway& gateway);
  void check_silence(Duration now);
  void measure_round_trips(Duration now);
  // Returns whether the gateway is slow, and another that serves as many groups is not.
  bool is_slow(const Gateway& gateway, Duration now) const;
  void contact_gateways(Duration now);
  void finalize_ranking();
  Gateway* find_best_gateway(Duration now);
  void choose_gateway(Duration now);
  Duration draw_move_time(Duration delay) const;
  void update_routes();
  bool dispatch_reply(Bytes frame);
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& peer) override;

  ClientContext& context_;
  std::vector<Group*> groups_;
  std::deque<Gateway> gateways_;
  std::vector<Gateway*> ranking_;
  bool is_ranking_final_ = false;
  Gateway* current_ = nullptr;
  uint64_t selection_count_ = 0;
  bool uses_leaders_ = true;               // If there is no current gateway.
  std::optional<Duration> fallback_time_;  // Set while no gateway answers.
  // Both concern the current gateway: its last frame, and the first request since.
  Duration last_frame_time_{};
  std::optional<Duration> first_send_time_;
  bool are_checks_suspended_ = true;
  HealthPolicy health_policy_;  // Its peers are the indexes of gateways_.
  Duration next_measurement_time_{};
  Duration measurement_end_time_ = Duration::min();  // Set by each late reply to a request.
  Duration check_time_{};
  std::unique_ptr<Timer> check_timer_;
  PlanBatch batch_;  // Kept only for the capacity of its vectors.
};

}  // namespace batchstore::client
