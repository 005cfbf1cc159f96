#include "server/primary.h"

#include "protocol/row_record.h"
#include "protocol/row_values.h"
#include "server/row_loader.h"

namespace batchstore {
namespace {

constexpr size_t kMaxActiveRows = 64;
constexpr size_t kMaxRecentRecords = 64;
constexpr size_t kMaxBatchWrites = 1024;
constexpr uint64_t kWriteOverheadBytes = 256;
// Limits a row with concurrent writers to 4,000 PREPAREs per second: a batch per 16 ms with 64 holders.
constexpr Duration kMergeIntervalPerHolder = std::chrono::microseconds(250);

bool is_valid_update(const TableOptions& options, const RowUpdate& update) {
  return validate_optimizer_step(options, update.step).ok() && update.step.kind == OptimizerKind::kSgd &&
         !update.replaces_state;
}

bool is_valid_write(const TableEntry& table, const WriteRequest& request) {
  const TableOptions& options = table.spec.options;
  const bool is_update = request.kind == WriteKind::kUpdate;
  if (table.spec.parent_id != 0 || (is_update && !is_valid_update(options, request.update))) return false;
  return request.row < options.row_count &&
         request.content.size() ==
             (is_update ? get_update_bytes(options, request.update) : get_row_bytes(options)) &&
         request.kind <= WriteKind::kUpdate &&
         (request.kind != WriteKind::kAdd || is_floating_point(options.data_type)) &&
         request.content_hash == hash_row_content(request.table, request.row, request.content);
}

}  // namespace

void Primary::handle_write(ConnectionId connection, const WriteRequest& request) {
  const RowId id{request.table, request.row};
  const TableEntry* table = context_.state.get_tables().find_visible_table(request.table);
  ReplyCode code =
      table != nullptr && !is_valid_write(*table, request) ? ReplyCode::kInvalidArgument : check_row(id);
  if (table != nullptr && request.row >= table->spec.options.row_count) code = ReplyCode::kRetry;
  if (code == ReplyCode::kOk && is_queue_full()) {
    BATCHSTORE_PROBE("primary.queue_full");
    ++context_.status.busy_replies;
    refused_writes_.record_refusal(request.request_id, connection, context_.get_time());
    code = ReplyCode::kBusy;
  }
  if (code != ReplyCode::kOk) return send_reply(connection, {request.request_id, code});

  refused_writes_.record_admission(request.request_id);
  queued_bytes_ += request.content.size() + kWriteOverheadBytes;
  Write write{connection, request, {request.content.begin(), request.content.end()}, context_.get_time()};
  write.request.content = {};
  queue_write(std::move(write));
}

void Primary::queue_write(Write write) {
  const RowId id{write.request.table, write.request.row};
  const auto [row, is_new] = rows_.try_emplace(id);
  row->second.queue.push_back(std::move(write));
  if (is_new) {
    row->second.record = take_recent_record(id);
    waiting_rows_.push_back(id);
  }
  start_batches();
}

ReplyCode Primary::check_row(RowId id) const {
  ReplicaState& state = context_.state;
  if (!context_.session.is_fenced()) return ReplyCode::kNotPrimary;
  const TableEntry* table = state.get_tables().find_visible_table(id.first);
  if (table == nullptr) return state.get_tables().get_missing_table_code(id.first);
  const RowLocation location = table->placement.locate_row(id.second);
  const Layout& layout = *context_.environment.layout;
  if (location.group != context_.get_group() ||
      !state.is_primary({location.stripe, id.first, location.slot})) {
    return ReplyCode::kNotPrimary;
  }
  const PositionSet holders = layout.get_holders(location.pattern, location.slot);
  return holders.intersects(state.get_unreachable()) ? ReplyCode::kUnavailable : ReplyCode::kOk;
}

void Primary::start_epoch(bool is_continuous) {
  version_counter_ = 0;
  waiting_rows_.clear();
  blocked_rows_.clear();
  merging_rows_.clear();
  std::erase_if(recent_records_, [&](const auto& entry) {
    return !is_continuous || check_row(entry.first) != ReplyCode::kOk;
  });
  for (auto entry = rows_.begin(); entry != rows_.end();) {
    auto& [id, row] = *entry++;
    if (!row.batch.empty()) continue;
    if (!is_continuous) {
      row.record.clear();
      row.load_id = 0;
    }
    if (const ReplyCode code = check_row(id); code != ReplyCode::kOk) {
      fail_row(id, code);
    } else if (row.load_id == 0) {
      waiting_rows_.push_back(id);
    }
  }
}

void Primary::resume_blocked_rows() {
  waiting_rows_.insert(waiting_rows_.begin(), blocked_rows_.begin(), blocked_rows_.end());
  blocked_rows_.clear();
  start_batches();
}

void Primary::start_batches() {
  while (context_.session.is_following() && !waiting_rows_.empty() &&
         rows_.size() - waiting_rows_.size() - blocked_rows_.size() < kMaxActiveRows) {
    const RowId id = waiting_rows_.front();
    waiting_rows_.pop_front();
    if (const ReplyCode code = check_row(id); code != ReplyCode::kOk) {
      fail_row(id, code);
      continue;
    }
    const RowLocation location =
        context_.state.get_tables().find_table(id.first)->placement.locate_row(id.second);
    Row& row = rows_.at(id);
    if (replicator_.can_write({location.stripe, id.first, location.slot})) {
      row.record.empty() ? load_record(id) : start_batch(id, row);
    } else {
      blocked_rows_.push_back(id);
    }
  }
}

void Primary::load_record(RowId id) {
  rows_.at(id).load_id = ++last_load_id_;
  load_row_record(
      context_, repairer_, *context_.state.get_tables().find_table(id.first), id.second,
      [this, id, load_id = last_load_id_](Buffer record) {
        const auto row = rows_.find(id);
        if (row == rows_.end() || row->second.load_id != load_id) return;
        row->second.load_id = 0;
        // A version from a later epoch shows that the row has had another primary since.
        if (record.empty() || get_stamp_epoch(read_trailer(record).version) > context_.get_epoch()) {
          fail_row(id, ReplyCode::kUnavailable);
        } else {
          row->second.record = std::move(record);
          waiting_rows_.push_front(id);
        }
        start_batches();
      });
}

void Primary::start_batch(RowId id, Row& row) {
  const TableEntry& table = *context_.state.get_tables().find_table(id.first);
  const RowLocation location = table.placement.locate_row(id.second);
  Buffer delta = row.record;
  RowDelta prepare{.row = {location.stripe, id.first, location.slot},
                   .base_version = read_trailer(row.record).version};
  for (; !row.queue.empty() && row.batch.size() < kMaxBatchWrites; row.queue.pop_front()) {
    if (answer_from_history(row.queue.front(), prepare.row)) continue;
    apply_write(table, row.batch.emplace_back(std::move(row.queue.front())), row.record, prepare.writes);
  }
  if (row.batch.empty()) return retire_row(id);
  Replicator::ResultCallback on_committed = [this, id](bool is_committed) {
    is_committed ? finish_batch(id) : requeue_batch(id);
  };
  // A refusal reveals the row's state too, so a deposed primary must not give one.
  if (prepare.writes.empty()) return replicator_.confirm_epoch(prepare.row, std::move(on_committed));
  prepare.version = prepare.writes.back().version;
  const Bytes content = Bytes(row.record).first(get_row_bytes(table.spec.options));
  write_trailer(row.record, make_trailer(id.first, id.second, prepare.version, content));
  xor_bytes(delta, row.record);
  prepare.bytes = delta;
  row.merge_deadline = context_.get_time() +
                       kMergeIntervalPerHolder * context_.state.get_tables().get_holders(prepare.row).size();
  replicator_.replicate_deltas({&prepare, 1}, std::move(on_committed));
}

bool Primary::answer_from_history(Write& write, const RowKey& row) {
  const WriteHistory& history = context_.state.get_ledger().get_history();
  if (const std::optional<Version> version = history.find_version(write.request.request_id)) {
    BATCHSTORE_PROBE("primary.retry_deduplicated");
    finish_write(write, ReplyCode::kOk, *version);
    return true;
  }
  if (write.request.since >= history.get_truncated_index()) return false;
  BATCHSTORE_PROBE("primary.history_too_short");
  const WriteRequest request = write.request;
  const PositionSet peers =
      write.has_asked_peers ? PositionSet{} : history_query_.choose_peers(row, request.since);
  if (peers.empty()) {
    finish_write(write, ReplyCode::kHistoryTooShort, 0);
  } else {
    history_query_.start_query(peers, row, request,
                               [this, write = std::move(write)](const HistoryReply& reply) mutable {
                                 finish_query(std::move(write), reply);
                               });
  }
  return true;
}

void Primary::finish_query(Write write, const HistoryReply& reply) {
  if (reply.code != ReplyCode::kOk || reply.version != 0)
    return finish_write(write, reply.code, reply.version);
  // No attempt committed through the peer's index. This server's own history must cover the later commits.
  write.request.since = reply.applied_index;
  write.has_asked_peers = true;
  queue_write(std::move(write));
}

void Primary::apply_write(const TableEntry& table, Write& write, Buffer& record,
                          std::vector<AppliedWrite>& applied) {
  const WriteRequest& request = write.request;
  const TableOptions& options = table.spec.options;
  const auto original = std::find_if(applied.begin(), applied.end(), [&](const AppliedWrite& earlier) {
    return earlier.request_id == request.request_id;
  });
  write.code = ReplyCode::kOk;
  write.version = original != applied.end() ? original->version : read_trailer(record).version;
  if (original != applied.end()) return;
  if (request.kind == WriteKind::kCompareAndSet && request.expected_version != write.version) {
    write.code = ReplyCode::kVersionMismatch;
    return;
  }
  const MutableBytes content = MutableBytes(record).first(get_row_bytes(options));
  if (request.kind == WriteKind::kPut || request.kind == WriteKind::kCompareAndSet) {
    std::copy(write.content.begin(), write.content.end(), content.begin());
  } else if (write.version == 0 && options.unwritten_rows == UnwrittenRows::kError) {
    write.code = ReplyCode::kUnwrittenRow;
    return;
  } else {
    if (write.version == 0) fill_initial_content(options, request.row, content);
    if (request.kind == WriteKind::kAdd) {
      add_row_content(options.data_type, content, write.content);
    } else if (!apply_row_update(options, request.update, mix_bits(request.row) + write.version,
                                 write.content, content, {})) {
      if (write.version == 0) std::ranges::fill(content, std::byte{0});
      write.code = ReplyCode::kNonFinite;
      return;
    }
  }
  BATCHSTORE_CHECK(++version_counter_ != 0);
  write.version = make_stamp(context_.get_epoch(), version_counter_);
  write_trailer(record, {write.version, 0});
  applied.push_back({request.request_id, write.version});
}

void Primary::requeue_batch(RowId id) {
  Row& row = rows_.at(id);
  for (; !row.batch.empty(); row.batch.pop_back()) {
    BATCHSTORE_PROBE("primary.write_interrupted");
    row.batch.back().is_in_doubt = true;
    row.queue.push_front(std::move(row.batch.back()));
  }
  row.record.clear();
  waiting_rows_.push_back(id);
}

void Primary::finish_batch(RowId id) {
  Row& row = rows_.at(id);
  for (const Write& write : std::exchange(row.batch, {})) finish_write(write, write.code, write.version);
  if (row.queue.empty()) {
    retire_row(id);
  } else if (row.merge_deadline > context_.get_time() && row.queue.size() < kMaxBatchWrites &&
             row.queue.front().request.kind != WriteKind::kCompareAndSet) {  // Only one of those can succeed.
    BATCHSTORE_PROBE("primary.batch_delayed_to_merge");
    merging_rows_.emplace(row.merge_deadline, id);
    merge_timer_->set_deadline(merging_rows_.begin()->first);
  } else {
    waiting_rows_.push_back(id);
  }
  start_batches();
}

void Primary::release_merged_rows() {
  while (!merging_rows_.empty() && merging_rows_.begin()->first <= context_.get_time()) {
    waiting_rows_.push_back(merging_rows_.extract(merging_rows_.begin()).mapped());
  }
  if (!merging_rows_.empty()) merge_timer_->set_deadline(merging_rows_.begin()->first);
  start_batches();
}

void Primary::retire_row(RowId id) {
  if (recent_records_.size() == kMaxRecentRecords) recent_records_.pop_front();
  recent_records_.emplace_back(id, std::move(rows_.extract(id).mapped().record));
}

Buffer Primary::take_recent_record(RowId id) {
  const auto entry = std::ranges::find(recent_records_, id, &std::pair<RowId, Buffer>::first);
  if (entry == recent_records_.end()) return {};
  Buffer record = std::move(entry->second);
  recent_records_.erase(entry);
  return record;
}

void Primary::fail_row(RowId id, ReplyCode code) {
  const auto row = rows_.extract(id);
  for (const Write& write : row.mapped().queue) finish_write(write, code, 0);
}

void Primary::finish_write(const Write& write, ReplyCode code, Version version) {
  queued_bytes_ -= write.content.size() + kWriteOverheadBytes;
  if (code == ReplyCode::kOk) {
    ++context_.status.writes_committed;
    context_.status.write_latency.add_sample(context_.get_time() - write.arrival_time);
  }
  // Before the reply, which may prompt a new write.
  if (const auto refused =
          is_queue_full() ? std::nullopt : refused_writes_.invite_next_write(context_.get_time())) {
    BATCHSTORE_PROBE("primary.refused_write_invited");
    context_.send(refused->connection, WriteInvitation{refused->request_id});
  }
  send_reply(write.connection, {write.request.request_id, code, write.is_in_doubt, version});
}

void Primary::send_reply(ConnectionId connection, WriteReply reply) {
  reply.commit_index = std::max(context_.state.get_applied_index(),
                                context_.state.get_ledger().get_history().get_truncated_index());
  context_.send(connection, reply);
}

}  // namespace batchstore
