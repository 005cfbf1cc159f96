#include "coordinator/commit_service.h"

namespace batchstore {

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
