#include "server/history_lookup.h"

namespace batchstore {
namespace {

constexpr size_t kMaxPeerCount = 3;

}  // namespace

HistoryLookup::HistoryLookup(const ServerContext& context, PeerLinks& links)
    : context_(context),
      links_(links),
      timer_(context.environment.runtime.create_timer([this] { expire_lookups(context_.get_time()); })) {}

PositionSet HistoryLookup::choose_peers(const RowKey& row, CommitIndex since) const {
  const ReplicaState& state = context_.state;
  std::vector<Position> candidates;
  for (const Position holder : state.get_tables().get_holders(row) & state.get_in_sync()) {
    if (holder != state.get_position() &&
        state.get_view().members[holder].joined_epoch <= get_stamp_epoch(since)) {
      candidates.push_back(holder);
    }
  }
  const uint64_t offset = context_.environment.runtime.generate_random();
  PositionSet peers;
  for (size_t index = 0; index < std::min(candidates.size(), kMaxPeerCount); ++index) {
    peers.insert(candidates[(offset + index) % candidates.size()]);
  }
  return peers;
}

void HistoryLookup::start_lookup(const PositionSet& peers, const WriteRequest& write,
                                 ResultCallback on_result) {
  const Duration deadline = context_.get_time() + context_.get_timing().eviction_timeout;
  lookups_[++last_lookup_id_] = {peers, deadline, std::move(on_result)};
  if (!timer_->is_set()) timer_->set_deadline(deadline);
  const HistoryRequest request{context_.get_epoch(), last_lookup_id_, write.request_id, write.since};
  for (const Position peer : peers) context_.send(links_.get_connection(peer), request);
}

void HistoryLookup::handle_request(ConnectionId connection, const HistoryRequest& request) {
  const WriteHistory& history = context_.state.get_ledger().get_history();
  HistoryReply reply{request.epoch, request.lookup_id, ReplyCode::kOk,
                     history.find_version(request.request_id).value_or(0),
                     context_.state.get_applied_index()};
  // The heartbeat that reopens writes also carries the last commit that this epoch inherited or rolled
  // forward.
  if (request.epoch != context_.get_epoch() || !context_.session.accepts_writes) {
    reply = {request.epoch, request.lookup_id, ReplyCode::kRetry};
  } else if (reply.version == 0 && request.since < history.get_forgotten_index()) {
    reply.code = ReplyCode::kHistoryTooShort;
  }
  context_.send(connection, reply);
}

void HistoryLookup::handle_reply(Position peer, const HistoryReply& reply) {
  const auto entry = lookups_.find(reply.lookup_id);
  if (reply.epoch != context_.get_epoch() || entry == lookups_.end()) return;
  Lookup& lookup = entry->second;
  if (reply.code == ReplyCode::kOk) {
    BATCHSTORE_PROBE("history.peer_answered");
    return lookups_.extract(entry).mapped().on_result(reply);
  }
  if (reply.code != ReplyCode::kHistoryTooShort) lookup.failure_code = ReplyCode::kRetry;
  lookup.awaited.erase(peer);
  if (!lookup.awaited.empty()) return;
  const HistoryReply failure{.code = lookup.failure_code};
  lookups_.extract(entry).mapped().on_result(failure);
}

void HistoryLookup::expire_lookups(Duration time) {
  while (!lookups_.empty() && lookups_.begin()->second.deadline <= time) {
    lookups_.extract(lookups_.begin()).mapped().on_result({.code = ReplyCode::kRetry});
  }
  if (!lookups_.empty()) timer_->set_deadline(lookups_.begin()->second.deadline);
}

}  // namespace batchstore
