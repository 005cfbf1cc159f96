// Both sides of the lookup of a request id in the write histories of a row's other holders, for a primary
// whose own history is too short.
#pragma once

#include <map>

#include "protocol/write_messages.h"
#include "server/peer_links.h"

namespace batchstore {

class HistoryLookup {
 public:
  using ResultCallback = absl::AnyInvocable<void(const HistoryReply&)>;

  HistoryLookup(const ServerContext& context, PeerLinks& links);

  // Returns a few other in-sync holders of `row` that joined before `since`, chosen at random.
  PositionSet choose_peers(const RowKey& row, CommitIndex since) const;
  // Calls `on_result` once, later: with the first kOk reply of this epoch, with kHistoryTooShort if all
  // `peers` say so, and otherwise with kRetry, at the latest after `eviction_timeout`.
  void start_lookup(const PositionSet& peers, const WriteRequest& write, ResultCallback on_result);
  void handle_request(ConnectionId connection, const HistoryRequest& request);
  void handle_reply(Position peer, const HistoryReply& reply);
  // Ends every lookup with kRetry.
  void start_epoch() { expire_lookups(Duration::max()); }

 private:
  struct Lookup {
    PositionSet awaited;
    Duration deadline{};
    ResultCallback on_result;
    ReplyCode failure_code = ReplyCode::kHistoryTooShort;
  };

  void expire_lookups(Duration time);

  const ServerContext& context_;
  PeerLinks& links_;
  std::unique_ptr<Timer> timer_;
  uint64_t last_lookup_id_ = 0;
  std::map<uint64_t, Lookup> lookups_;  // Bounded by the primary's `queued_write_bytes`.
};

}  // namespace batchstore
