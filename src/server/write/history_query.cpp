#include "server/write/history_query.h"

namespace batchstore {
namespace {

constexpr size_t kMaxPeerCount = 3;

}  // namespace

HistoryQuery::HistoryQuery(const ServerContext& context, PeerLinks& links)
    : context_(context),
      links_(links),
      timer_(context.environment.runtime.create_timer([this] { expire_queries(context_.get_time()); })) {}

PositionSet HistoryQuery::choose_peers(const RowKey& row, CommitIndex since) const {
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

void HistoryQuery::start_query(const PositionSet& peers, const RowKey& row, const RowWrite& write,
                               ResultCallback on_result) {
  const Duration deadline = context_.get_time() + context_.get_timing().get_blocking_timeout();
  queries_[++last_query_id_] = {peers, deadline, std::move(on_result)};
  if (!timer_->is_set()) timer_->set_deadline(deadline);
  const HistoryRequest request{context_.get_epoch(), last_query_id_, row, write.request_id, write.since};
  for (const Position peer : peers) context_.send(links_.get_connection(peer), request);
}

void HistoryQuery::handle_request(ConnectionId connection, const HistoryRequest& request) {
  const WriteHistory& history = context_.state.get_ledger().get_history();
  HistoryReply reply{request.epoch, request.query_id, ReplyCode::kOk,
                     history.find_version(request.request_id).value_or(0),
                     context_.state.get_applied_index()};
  if (request.epoch != context_.get_epoch() ||
      !context_.session.is_row_open(context_.state.get_tables(), request.row) ||
      context_.state.get_ledger().has_missing_delta(request.row)) {
    reply = {request.epoch, request.query_id, ReplyCode::kRetry};
  } else if (reply.version == 0 && request.since < history.get_truncated_index()) {
    reply.code = ReplyCode::kHistoryTooShort;
  }
  context_.send(connection, reply);
}

void HistoryQuery::handle_reply(Position peer, const HistoryReply& reply) {
  const auto entry = queries_.find(reply.query_id);
  if (reply.epoch != context_.get_epoch() || entry == queries_.end()) return;
  Query& query = entry->second;
  if (reply.code == ReplyCode::kOk) {
    BATCHSTORE_PROBE("history.peer_answered");
    return queries_.extract(entry).mapped().on_result(reply);
  }
  if (reply.code != ReplyCode::kHistoryTooShort) query.failure_code = ReplyCode::kRetry;
  query.awaited.erase(peer);
  if (!query.awaited.empty()) return;
  const HistoryReply failure{.code = query.failure_code};
  queries_.extract(entry).mapped().on_result(failure);
}

void HistoryQuery::expire_queries(Duration time) {
  while (!queries_.empty() && queries_.begin()->second.deadline <= time) {
    queries_.extract(queries_.begin()).mapped().on_result({.code = ReplyCode::kRetry});
  }
  if (!queries_.empty()) timer_->set_deadline(queries_.begin()->second.deadline);
}

}  // namespace batchstore
