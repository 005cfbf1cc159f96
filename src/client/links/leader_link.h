// Finds a group's leader among its coordinators, carries requests to it, and keeps the group's view.
#pragma once

#include <deque>

#include "client/links/peer_link.h"
#include "protocol/metadata_messages.h"

namespace batchstore::client {

// A leader that is silent or answers kRetry is doubted. It keeps its requests, since it may only be slow,
// while every coordinator is probed with a ViewRequest. The requests move when another one answers as leader,
// or announces its election.
class LeaderLink final : private PeerLink::Observer {
 public:
  // Receives the reply, or an empty frame if the leader was lost; the request may have been executed then.
  // Returns false if the reply is malformed.
  using ReplyHandler = absl::AnyInvocable<bool(Bytes frame)>;

  // `on_change` runs when a leader is found or a view arrives.
  LeaderLink(ClientContext& context, GroupId group, Callback on_change);

  void on_topology_change();

  // Returns whether requests can be sent. If not, searches for a leader while any call is in progress.
  bool require_leader();

  // Requires a leader. Sets request.request_id. `on_reply` runs once, never inside this call.
  template <typename Request>
  void send_request(Request& request, ReplyHandler on_reply) {
    request.request_id = register_request(std::move(on_reply));
    leader_->peer.send(request);
  }

  // Inside the handler of the request's reply, makes `on_reply` receive a second reply in the same way.
  void await_second_reply(uint64_t request_id, ReplyHandler on_reply) {
    requests_.emplace(request_id, std::move(on_reply));
  }

  void refresh_view();
  // Until the first ViewReply, the roster of the configuration with every member in sync.
  GroupId get_group() const { return group_; }
  const GroupView& get_view() const { return view_; }
  // Returns when the request for the current view was sent.
  Duration get_view_time() const { return view_time_; }

  // As of the last ViewReply.
  const CatalogProgress& get_catalog_progress() const { return catalog_progress_; }

  void record_commit_index(CommitIndex index);
  CommitIndex get_commit_index() const { return commit_index_; }
  Duration get_commit_index_time() const { return commit_index_time_; }

  // Returns kUnavailable with the state of each coordinator, unless a leader is answering.
  Status check_leader() const;

 private:
  struct Coordinator {
    Coordinator(ClientContext& context, const NodeConfig& node, uint32_t index, Observer& observer);

    PeerLink peer;
    std::optional<Duration> probe_time;  // Of the unanswered ViewRequest.
    uint64_t topology_hash = 0;
  };

  uint64_t register_request(ReplyHandler on_reply);
  bool is_awaiting_leader() const;
  bool is_leader_doubted() const;
  void send_probe(Coordinator& coordinator);
  void schedule_check(Duration delay);
  void run_check();
  void replace_leader(Coordinator* leader);
  bool handle_view_reply(Coordinator& coordinator, const ViewReply& reply);
  void handle_topology(Coordinator& coordinator, const Topology& topology);
  void handle_announcement(Coordinator& coordinator, Epoch term);
  bool handle_leader_reply(Bytes frame);
  bool on_peer_frame(PeerLink& peer, Bytes frame) override;
  void on_peer_failure(PeerLink& peer) override;

  ClientContext& context_;
  GroupId group_;
  Callback on_change_;
  std::deque<Coordinator> coordinators_;
  Coordinator* leader_ = nullptr;
  bool is_leader_recovering_ = false;  // Its last answer was kRetry.
  bool needs_view_ = false;
  Duration silence_start_{};
  uint32_t probe_count_ = 0;  // Since the last view.
  uint64_t next_request_id_ = 1;
  absl::btree_map<uint64_t, ReplyHandler> requests_;
  GroupView view_;
  Duration view_time_ = Duration::min();
  Duration view_arrival_time_ = Duration::min();
  CatalogProgress catalog_progress_;
  CommitIndex commit_index_ = 0;
  Duration commit_index_time_ = Duration::min();
  Duration check_time_{};
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace batchstore::client
