// Both sides of the query of a request id in the write histories of a row's other holders, for a primary
// whose own history is too short.
#pragma once

#include <map>

#include "protocol/write_messages.h"
#include "server/peer_links.h"

namespace batchstore {

class HistoryQuery {
 public:
  using ResultCallback = absl::AnyInvocable<void(const HistoryReply&)>;

  HistoryQuery(const ServerContext& context, PeerLinks& links);

  // Returns a few other in-sync holders of `row` that joined before `since`, chosen at random.
  PositionSet choose_peers(const RowKey& row, CommitIndex since) const;
  // Calls `on_result` once, later: with the first kOk reply of this epoch, with kHistoryTooShort if all
  // `peers` say so, and otherwise with kRetry, at the latest after the blocking timeout.
  void start_query(const PositionSet& peers, const RowKey& row, const RowWrite& write,
                   ResultCallback on_result);
  void handle_request(ConnectionId connection, const HistoryRequest& request);
  void handle_reply(Position peer, const HistoryReply& reply);
  // Ends every query with kRetry.
  void start_epoch() { expire_queries(Duration::max()); }

 private:
  struct Query {
    PositionSet awaited;
    Duration deadline{};
    ResultCallback on_result;
    ReplyCode failure_code = ReplyCode::kHistoryTooShort;
  };

  void expire_queries(Duration time);

  const ServerContext& context_;
  PeerLinks& links_;
  std::unique_ptr<Timer> timer_;
  uint64_t last_query_id_ = 0;
  std::map<uint64_t, Query> queries_;  // Bounded by the primary's `queued_write_bytes`.
};

}  // namespace batchstore
