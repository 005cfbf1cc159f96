#include "server/replicator.h"

#include "common/bytes.h"

namespace batchstore {

Replicator::Replicator(const ServerContext& context, PeerLinks& links)
    : context_(context),
      links_(links),
      resend_timer_(context.environment.runtime.create_timer([this] { resend_prepares(); })) {
  start_epoch();
}

void Replicator::start_epoch() {
  last_sequence_ = 0;
  needs_new_epoch_ = false;
  replications_.clear();
  commit_callbacks_.clear();
  disconnected_ = {};
  received_sequences_.assign(context_.environment.layout->get_parameters().position_count, 0);
}

void Replicator::replicate_delta(Prepare prepare, Callback on_committed) {
  const Position own_position = context_.state.get_position();
  prepare.epoch = context_.get_epoch();
  prepare.sender = own_position;
  prepare.sequence = ++last_sequence_;
  prepare.delta_hash = hash_bytes(prepare.delta);
  BATCHSTORE_CHECK(commit_callbacks_.emplace(prepare.row, std::move(on_committed)).second);
  Replication& replication = replications_[prepare.sequence];
  replication = {{prepare.row, prepare.base_version, prepare.version},
                 wire::encode(Prepare::kType, prepare),
                 context_.state.get_tables().get_holders(prepare.row) & context_.state.get_active(),
                 context_.get_time()};
  BATCHSTORE_CHECK(replication.awaited.contains(own_position));
  for (const Position holder : replication.awaited - disconnected_) {
    if (holder != own_position) send_frame(holder, replication.frame);
  }
  log_prepare(prepare);
  context_.replica.sync([this, own_position, reply = PrepareReply{prepare.epoch, prepare.sequence}] {
    handle_prepare_reply(own_position, reply);
  });
}

void Replicator::confirm_epoch(const RowKey& row, Callback on_confirmed) {
  BATCHSTORE_CHECK(commit_callbacks_.emplace(row, std::move(on_confirmed)).second);
  context_.send(context_.session.leader_connection, CommitRequest{context_.get_epoch(), {row}});
}

void Replicator::roll_forward(const RowKey& row) {
  const Delta* pending = context_.state.get_ledger().find_pending(row);
  if (pending == nullptr) {  // A fold has absorbed it since the report; the next report says so.
    needs_new_epoch_ = true;
    return;
  }
  BATCHSTORE_PROBE("recovery.delta_rolled_forward");
  const Buffer delta = pending->bytes;
  replicate_delta({.row = row,
                   .base_version = pending->base_version,
                   .version = pending->version,
                   .writes = pending->writes,
                   .delta = delta},
                  [] {});
}

void Replicator::log_prepare(const Prepare& prepare) {
  ++context_.status.deltas_prepared;
  PrepareRecord record{prepare};
  const Delta* pending = context_.state.get_ledger().find_pending(prepare.row);
  if (pending != nullptr && pending->version == prepare.version) {  // A roll-forward changes only its epoch.
    BATCHSTORE_PROBE("server.prepare_logged_without_delta");
    record.prepare.delta = {};
  }
  context_.replica.log_record(record);
}

void Replicator::send_frame(Position holder, Bytes frame) {
  const ConnectionId connection = links_.get_connection(holder);
  std::copy(frame.begin(), frame.end(), context_.environment.network.append_frame(connection, frame.size()));
}

bool Replicator::handle_prepare(ConnectionId connection, const Prepare& prepare) {
  if (!context_.session.is_fenced || prepare.epoch != context_.get_epoch()) {
    BATCHSTORE_PROBE("server.prepare_fenced_out");
    return true;
  }
  const TableDirectory& tables = context_.state.get_tables();
  if (prepare.sender >= received_sequences_.size() || prepare.version <= prepare.base_version ||
      !tables.get_holders(prepare.row).contains(context_.state.get_position()) ||
      prepare.delta.size() != tables.find_table(prepare.row.table)->record_bytes ||
      prepare.delta_hash != hash_bytes(prepare.delta)) {
    return false;
  }
  if (prepare.sequence > received_sequences_[prepare.sender]) {
    received_sequences_[prepare.sender] = prepare.sequence;
    log_prepare(prepare);
  } else {
    BATCHSTORE_PROBE("server.duplicate_prepare");
  }
  context_.replica.sync([this, connection, reply = PrepareReply{prepare.epoch, prepare.sequence}] {
    context_.send(connection, reply);
  });
  return true;
}

void Replicator::handle_prepare_reply(Position holder, const PrepareReply& reply) {
  const auto replication = replications_.find(reply.sequence);
  if (reply.epoch != context_.get_epoch() || replication == replications_.end()) return;
  replication->second.awaited.erase(holder);
  if (!replication->second.awaited.empty()) return;
  const CommitEntry& entry = replication->second.entry;
  if (!context_.state.get_tables().get_holders(entry.row).intersects(context_.state.get_unreachable())) {
    replicated_deltas_[entry.row] = entry.version;
  }
  context_.send(context_.session.leader_connection, CommitRequest{reply.epoch, entry});
  replications_.erase(replication);
}

void Replicator::handle_commit_reply(const CommitReply& reply) {
  if (reply.epoch != context_.get_epoch()) return;
  auto callback = commit_callbacks_.extract(reply.entry.row);
  if (callback.empty()) return;
  replicated_deltas_.erase(reply.entry.row);
  if (reply.entry.version != reply.entry.base_version) context_.replica.log_progress({{reply.entry}});
  callback.mapped()();
}

void Replicator::handle_disconnect(Position holder) {
  disconnected_.insert(holder);
  if (resend_timer_->is_set()) return;
  resend_timer_->set_deadline(context_.get_time() + context_.get_timing().heartbeat_interval);
}

void Replicator::resend_prepares() {
  const PositionSet holders = std::exchange(disconnected_, {});
  for (const auto& [sequence, replication] : replications_) {
    for (const Position holder : replication.awaited& holders) send_frame(holder, replication.frame);
  }
}

PositionSet Replicator::get_stalled_holders() const {
  const Duration stall_time = context_.get_time() - context_.get_timing().eviction_timeout;
  PositionSet stalled;
  for (const auto& [sequence, replication] : replications_) {
    if (replication.start_time > stall_time) break;
    stalled |= replication.awaited;
  }
  stalled.erase(context_.state.get_position());
  return stalled;
}

}  // namespace batchstore
