#include "coordinator/commit_service.h"

#include "protocol/write_messages.h"

namespace batchstore {
namespace {

// A commit is stable on its holders after about four heartbeats: they learn of it, sync that, report the
// sync, and learn the stable index. So the commits that are not stable take about a quarter of each limit.
constexpr uint64_t kHeartbeatsPerLimit = 16;

}  // namespace

bool CommitService::needs_early_heartbeats(const GroupState& group) const {
  const Limits& limits = group.config.limits;
  // Heartbeats stay a small share of the leader's work, however low the limits.
  return commit_count_ >= group.sessions.size() &&
         (commit_count_ * kHeartbeatsPerLimit >= limits.unstable_commits ||
          retained_bytes_ * kHeartbeatsPerLimit >= limits.retained_delta_bytes * group.sessions.size());
}

void CommitService::handle_request(GroupState& group, ConnectionId connection, CommitRequest request) {
  if (request.epoch != group.view.epoch) return;  // I4: the rows may have another primary by now.
  // Before any commit, so that no client learns of one that the table does not cover.
  for (const auto& [stamp, server] : std::exchange(request.stamps, {})) {
    if (context_.links.contains(server))
      context_.environment.log_stamps.raise_stamp(server, group.view.history_id, stamp);
  }
  CommitReply reply;
  for (CommitUnit& unit : std::exchange(request.units, {})) {
    if (unit.entries.empty()) {
      const CommitReply confirmation{.units = {{.sequence = unit.sequence}}};
      confirmer_.confirm_term(0, [this, connection, confirmation,
                                  retry = CommitRequest{request.epoch, {unit}}](bool is_confirmed) {
        is_confirmed ? context_.send(connection, confirmation)
                     : void(deferred_.emplace_back(connection, retry));
      });
      continue;
    }
    const CommitIndex first_index = group.commits.get_commit_index() + 1;
    const CommitDecision decision = group.commit_unit(unit, context_.get_time());
    if (decision == CommitDecision::kCommitted) {
      context_.status.commits += unit.entries.size();
      commit_count_ += unit.entries.size();
      const RowKey& row = unit.entries.front().row;
      retained_bytes_ += unit.entries.size() * group.tables.get_holders(row).size() *
                         (group.tables.find_table(row.table)->record_bytes + kWriteOverheadBytes);
      reply.units.push_back({.sequence = unit.sequence, .first_index = first_index});
    } else if (decision == CommitDecision::kDeferred) {
      request.units.push_back(std::move(unit));
    }
  }
  if (!reply.units.empty()) context_.send(connection, reply);
  if (!request.units.empty()) deferred_.emplace_back(connection, std::move(request));
}

void CommitService::retry_deferred_units(GroupState& group) {
  for (auto& [connection, request] : std::exchange(deferred_, {}))
    handle_request(group, connection, std::move(request));
}

}  // namespace batchstore
