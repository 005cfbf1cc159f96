// Finds a group's leader among its coordinators, carries requests to it, and keeps the group's view.
#pragma once

#include "client/links/coordinator_link.h"
#include "client/links/coordinator_locator.h"
#include "client/links/gateway_link.h"
#include "client/links/plan_stream.h"

namespace batchstore::client {

// A leader that is silent or answers kRetry is suspected. It keeps its requests, since it may only be slow,
// while every coordinator is probed with a ViewRequest. The requests move when another one answers as leader,
// or announces its election. The standbys also hear of late plans, since they replace a slow leader.
//
// Plan requests and view requests follow the group's PlanRoute. While that is a gateway, the coordinators are
// contacted only for send_request.
class LeaderLink final : private PeerLink::Observer, private GatewayLink::Group {
 public:
  // Receives the reply, or an empty frame if the leader was lost; the request may have been executed then.
  // Returns false if the reply is malformed.
  using ReplyHandler = absl::AnyInvocable<bool(Bytes frame)>;

  // `on_change` runs when a leader or a route is found, or a view arrives.
  LeaderLink(ClientContext& context, GroupId group, Callback on_change);

  void on_topology_change();

  // Returns whether requests can be sent. If not, searches for a leader while any call is in progress.
  bool require_leader();
  bool has_leader() const { return leader_ != nullptr; }
  bool is_leader_suspected(Duration min_silence = {}) const;

  // Requires a leader. Sets request.request_id. `on_reply` runs once, never inside this call.
  template <typename Request>
  void send_request(Request& request, ReplyHandler on_reply) {
    request.request_id = register_request(std::move(on_reply));
    leader_->peer.send(request);
  }

  // `stream` gets the plans, and must be set before the first plan request.
  void set_plan_stream(PlanStream& stream) { plans_ = &stream; }
  // Like require_leader, for plan requests.
  bool require_plan_route();
  bool has_plan_route() const;
  // Call before a request is added to the stream. Returns the time.
  Duration begin_plan_request();
  // Requires a route. Sets batch.group.
  void send_plan_requests(PlanRequestBatch& batch);
  // Takes note of the leader and the commit index of `plan`.
  void record_plan(const PlanReply& plan);

  void refresh_view();
  bool is_awaiting_view() const { return needs_view_; }
  bool has_view() const { return view_time_ != Duration::min(); }
  // Until the first ViewReply, the roster of the configuration with every member in sync.
  GroupId get_group() const { return group_; }
  const GroupView& get_view() const { return view_; }
  // Returns when the request for the current view was sent.
  Duration get_view_time() const { return view_time_; }

  // In a gateway that has a view: the Topology of its sender.
  const TopologyFrame& get_view_topology() const { return *view_topology_; }

  // As of the last ViewReply.
  uint64_t get_catalog_generation() const { return catalog_generation_; }
  const PositionSet& get_backlogged_positions() const { return backlogged_; }

  void record_commit_index(CommitIndex index);
  CommitIndex get_commit_index() const { return commit_index_; }
  Duration get_commit_index_time() const { return commit_index_time_; }

  // Returns kUnavailable with the state of each coordinator or gateway, unless the route is answering.
  // A leader that has been silent for less than `min_silence` counts as available.
  Status check_leader(Duration min_silence = {}) const;

 private:
  void add_coordinator(const NodeConfig& node);
  Duration get_silence_timeout() const;
  uint64_t register_request(ReplyHandler on_reply);
  bool is_direct() const { return route_.kind == PlanRoute::Kind::kLeader; }
  bool is_removed() const { return context_.config.is_group_removed(group_); }
  bool uses_coordinators() const;
  bool is_awaiting_leader() const;
  void watch_leader(Duration now);
  void record_reply_code(ReplyCode code);
  void send_probe(CoordinatorLink& coordinator, bool is_leader_late = false);
  void probe_coordinators();
  void report_late_leader(Duration now);
  void subscribe_to_standbys(Duration now);
  void schedule_check(Duration delay);
  void run_check();
  void replace_leader(CoordinatorLink* leader);
  bool handle_view_reply(CoordinatorLink& coordinator, const ViewReply& reply);
  bool is_view_outdated(const GroupView& view, Duration request_time) const;
  bool is_view_valid(const GroupView& view) const;
  void install_view(const ViewReply& reply, Duration request_time);
  absl::Status merge_topology(const Topology& topology);
  void handle_topology(CoordinatorLink& coordinator, const Topology& topology);
  void handle_announcement(CoordinatorLink& coordinator, Epoch term);
  bool handle_leader_plans(Bytes frame);
  bool handle_plans(const PlanBatch& batch);
  bool handle_leader_reply(Bytes frame);
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& peer) override;

  void request_gateway_view();
  bool is_awaiting_gateway() const override;
  void update_route() override;
  bool handle_gateway_plans(const PlanBatch& batch) override;
  bool handle_gateway_view(const ViewReply& reply) override;
  bool handle_gateway_topology(const Topology& topology) override;

  ClientContext& context_;
  GroupId group_;
  Callback on_change_;
  CoordinatorLinks coordinators_;
  CoordinatorLocator locator_{context_, group_};
  CoordinatorLink* leader_ = nullptr;
  bool is_leader_recovering_ = false;  // Its last answer was kRetry.
  bool is_leader_required_ = false;    // Since require_leader found none, until its view.
  bool needs_view_ = false;
  Duration silence_start_{};
  Duration next_report_time_{};
  Duration subscription_time_ = context_.runtime.get_time();
  uint32_t probe_count_ = 0;  // Since the last view.
  uint64_t next_request_id_ = 1;
  absl::btree_map<uint64_t, ReplyHandler> requests_;
  PlanStream* plans_ = nullptr;
  PlanBatch plan_batch_;  // Kept only for the capacity of its vectors.
  PlanRoute route_;
  ViewRequest gateway_view_request_;                // The last, with the hash of the last Topology.
  std::optional<Duration> gateway_view_send_time_;  // Set until it is answered.
  // Since when plans have been outstanding without a reply. A gateway answers probes while it waits for a
  // leader.
  std::optional<Duration> gateway_wait_start_;
  GroupView view_;
  // Kept only by a gateway: the last of each coordinator, and that of the view's sender.
  std::vector<std::shared_ptr<const TopologyFrame>> topologies_;
  std::shared_ptr<const TopologyFrame> view_topology_;
  Duration view_time_ = Duration::min();
  Duration view_arrival_time_ = Duration::min();
  uint64_t catalog_generation_ = 0;
  PositionSet backlogged_;
  CommitIndex commit_index_ = 0;
  Duration commit_index_time_ = Duration::min();
  Duration check_time_{};
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace batchstore::client
