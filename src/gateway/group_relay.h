// A gateway's work for one group: queues the clients' requests, sends them to the leader in batches, and
// distributes the plans, the confirmations and the views.
#pragma once

#include <absl/container/btree_map.h>

#include "client/links/leader_link.h"
#include "gateway/client_session.h"
#include "protocol/status_messages.h"

namespace batchstore::gateway {

// Invariant: the leader gets each client's requests in the order of their ids, also when they are resent. So
// the leader's watermark translates into one for each client.
class GroupRelay final : private client::PlanStream {
 public:
  // `on_change` runs when is_served, has_work or is_awaiting_leader may have changed.
  GroupRelay(client::ClientContext& context, GroupId group, TickSchedule& ticks, GatewayStatus& status,
             Callback on_change);

  void on_topology_change() { leader_.on_topology_change(); }

  void add_requests(const std::shared_ptr<ClientSession>& client, const PlanRequestBatch& batch,
                    uint64_t flight);
  // The answer is a view that the leader was asked for afterwards.
  void add_view_request(const std::shared_ptr<ClientSession>& client, const ViewRequest& request);
  void remove_client(ConnectionId connection) { view_requests_.erase(connection); }

  // Returns whether send_requests would send anything.
  bool has_work() const;
  bool is_awaiting_leader() const { return has_open_requests() || leader_.is_awaiting_view(); }
  // `tick` is PlanRequestBatch::tick.
  void send_requests(Duration tick);

  // Call once per heartbeat interval.
  void check_leader();
  // False until the first view, and while the leader has been missing for longer than a takeover takes.
  bool is_served() const { return is_served_; }
  size_t get_queued_count() const { return queue_.size(); }

 private:
  struct Request {
    std::weak_ptr<ClientSession> client;
    uint64_t client_request_id = 0;
    uint64_t flight = 0;
    Duration arrival_time{};
    uint32_t remaining_rounds = 0;
    Buffer body;

    size_t get_cost() const { return sizeof(Request) + body.size(); }
  };
  struct WaitingViewRequest {
    std::shared_ptr<ClientSession> client;
    ViewRequest request;
    Duration arrival_time{};
  };
  using RequestIndex = uint64_t;  // An index into requests_, and the tag of its request.

  RequestIndex allocate_request();
  // Returns the request's client, with an open batch, or null if it has disconnected.
  ClientSession* open_client_batch(RequestIndex index);
  void close_client_batches(Bytes context = {});
  void finish_request(RequestIndex index, ClientSession* client);
  void drop_request(RequestIndex index);
  void drop_queued_requests();
  void send_batch(Duration now, Duration tick);
  void handle_leader_change();

  bool handle_batch(const PlanBatch& batch) override;
  void lose_route() override;
  bool handle_plan(uint64_t index, const EncodedPlan& plan) override;
  void handle_confirmation(uint64_t index, bool is_confirmed) override;
  void handle_loss(uint64_t index) override;

  client::ClientContext& context_;
  GroupId group_;
  TickSchedule& ticks_;
  GatewayStatus& status_;
  Callback on_change_;
  client::LeaderLink leader_;
  ChangeLog changes_;
  std::deque<Request> requests_;
  std::vector<RequestIndex> free_indexes_;
  std::deque<RequestIndex> queue_;
  // Used only during lose_route.
  bool is_route_lost_ = false;
  std::vector<RequestIndex> lost_indexes_;
  // By Request::get_cost: of the queued requests, of those that await a plan, and the limit of the latter.
  size_t queued_bytes_ = 0;
  size_t unplanned_bytes_ = 0;
  size_t window_bytes_;
  absl::btree_map<ConnectionId, WaitingViewRequest> view_requests_;
  bool is_served_ = false;
  std::optional<Duration> suspicion_time_;  // Since when the leader has been missing.
  // Kept only for their capacity.
  std::vector<ClientSession*> answered_clients_;
  PlanRequestBatch batch_{.is_from_gateway = true};
};

}  // namespace batchstore::gateway
