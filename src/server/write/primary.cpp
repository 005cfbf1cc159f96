#include "server/write/primary.h"

#include "protocol/row_record.h"
#include "server/write/write_checks.h"

namespace batchstore {
namespace {

// Bounds the PREPARE bytes in flight to all holders together, and an eighth of it those to one holder.
constexpr uint64_t kMaxActiveBytes = uint64_t{16} << 20U;
constexpr uint32_t kMinCountedHolders = 8;
constexpr size_t kMaxBatchWrites = 1024;
// Limits a row with concurrent writers to 4,000 PREPAREs per second: a batch per 16 ms with 64 holders.
constexpr Duration kMergeIntervalPerHolder = std::chrono::microseconds(250);

}  // namespace

Primary::Primary(const ServerContext& context, RoundGate& gate, PeerReader& peer_reader, ServerStatus& status,
                 SymbolLoader& symbols, Replicator& replicator, HistoryQuery& history_query)
    : context_(context),
      replicator_(replicator),
      history_query_(history_query),
      intake_(context, status),
      loader_(context, gate, peer_reader, symbols,
              [this](const RowLoader::Load& load, Buffer record) { finish_load(load, std::move(record)); }),
      timer_(context.environment.runtime.create_timer([this] { advance_rows(); })) {}

void Primary::handle_write(ConnectionId connection, const WriteRequest& request) {
  const ReplyCode operation_code = check_operation(context_, request.operation);
  std::vector<RowWrite> valid_writes;
  valid_writes.reserve(request.writes.size());
  for (const RowWrite& write : request.writes) {
    const ReplyCode code =
        operation_code == ReplyCode::kOk ? check_write(context_, request.operation, write) : operation_code;
    if (code == ReplyCode::kDiskFull) {  // The acknowledgement of an earlier attempt needs no space.
      if (const auto version = context_.state.get_ledger().get_history().find_version(write.request_id)) {
        intake_.send_result(connection, {.request_id = write.request_id, .version = *version});
        continue;
      }
    }
    code == ReplyCode::kOk ? valid_writes.push_back(write)
                           : intake_.send_result(connection, {.request_id = write.request_id, .code = code});
  }
  if (intake_.is_full() && has_writable_row(request.operation.table, valid_writes)) refuse_blocked_writes();
  uint64_t turn_offset = 0;
  for (QueuedWrite& write : intake_.admit_writes(connection, request, valid_writes)) {
    queue_write(std::move(write), turn_offset++);
  }
}

Primary::Row* Primary::find_row(RowId id, Phase phase) {
  const auto entry = rows_.find(id);
  return entry != rows_.end() && entry->second.phase == phase ? &entry->second : nullptr;
}

bool Primary::has_writable_row(TableId table, std::span<const RowWrite> writes) const {
  return std::ranges::any_of(writes, [&](const RowWrite& write) {
    const RowKey key = get_row_key(*context_.state.get_tables().find_table(table), write.row);
    return replicator_.can_write(key) && !replicator_.awaits_eviction(key);
  });
}

void Primary::refuse_blocked_writes() {
  for (const RowId& id : blocked_rows_) {
    const Row* row = find_row(id, Phase::kBlocked);
    if (row != nullptr && !replicator_.can_write(row->key)) fail_row(id, ReplyCode::kBusy);
  }
  if (!replicator_.has_overdue_eviction()) return;
  absl::btree_map<RowId, Row*> stalled_rows;  // Sorted, since the order of rows_ is random.
  for (auto& [id, row] : rows_) {
    if (row.phase == Phase::kReplicating && replicator_.awaits_eviction(row.key)) stalled_rows[id] = &row;
  }
  for (const auto& [id, row] : stalled_rows) {
    const std::span<QueuedWrite> writes(row->writes);
    for (QueuedWrite& write : writes.first(row->batch_size)) intake_.detach_write(write);
    for (QueuedWrite& write : writes.subspan(row->batch_size)) finish_write(write, ReplyCode::kBusy);
    row->writes.resize(row->batch_size);
  }
}

void Primary::set_phase(Row& row, Phase phase) {
  active_bytes_ -= row.counted_cost;
  if (row.phase == Phase::kLoading) --loading_count_;
  row.phase = phase;
  row.counted_cost = row.phase >= Phase::kLoading ? row.active_cost : 0;
  active_bytes_ += row.counted_cost;
  if (row.phase == Phase::kLoading) ++loading_count_;
}

void Primary::queue_write(QueuedWrite write, uint64_t turn_offset) {
  const RowId id{write.request->operation.table, write.row};
  const auto [entry, is_new] = rows_.try_emplace(id);
  Row& row = entry->second;
  row.writes.push_back(std::move(write));
  if (!is_new) return;
  const TableDirectory& tables = context_.state.get_tables();
  const TableEntry& table = *tables.find_table(id.first);
  row.key = get_row_key(table, id.second);
  row.holder_count = static_cast<uint32_t>(tables.get_holders(row.key).size());
  row.active_cost =
      (table.record_bytes + kWriteOverheadBytes) * std::max(row.holder_count, kMinCountedHolders);
  if (auto& recent = get_recent_entry(id); recent.first == id) row.records = std::exchange(recent, {}).second;
  make_waiting(id, row, turn_offset);
}

void Primary::make_waiting(RowId id, Row& row, uint64_t turn_offset) {
  row.turn = current_turn_ + 1 + turn_offset;
  queue_row(id, row);
}

void Primary::queue_row(RowId id, Row& row) {
  set_phase(row, Phase::kWaiting);
  waiting_rows_.push({row.turn, id});
  schedule_progress({});
}

void Primary::start_epoch(bool is_continuous) {
  // Epochs repeat after a cold copy is put back, so a fixed start would give one version to two values.
  version_counter_ = context_.environment.runtime.generate_random() % (kCounterRenewalThreshold / 2);
  for (auto& recent : recent_records_) {
    const TableEntry* table = context_.state.get_tables().find_table(recent.first.first);
    if (!is_continuous || table == nullptr ||
        check_row(context_, get_row_key(*table, recent.first.second)) != ReplyCode::kOk) {
      recent = {};
    }
  }
  absl::btree_map<RowId, ReplyCode> lost_rows;  // Sorted, since the order of rows_ is random.
  for (auto& [id, row] : rows_) {
    if (row.phase == Phase::kReplicating) continue;
    if (const ReplyCode code = check_row(context_, row.key); code != ReplyCode::kOk) {
      lost_rows.emplace(id, code);
    } else if (!is_continuous) {
      row.records = {};
      if (row.phase == Phase::kLoading) make_waiting(id, row);
    }
  }
  for (const auto& [id, code] : lost_rows) fail_row(id, code);
  schedule_progress({});
}

void Primary::resume_blocked_rows() {
  for (const RowId& id : std::exchange(blocked_rows_, {})) {
    if (Row* row = find_row(id, Phase::kBlocked)) queue_row(id, *row);
  }
  if (!replicator_.has_overdue_eviction()) return;
  // The PREPARE bytes stay bounded, because prepare_row refuses further rows that await an eviction.
  for (auto& [id, row] : rows_) {
    if (row.counted_cost != 0 && replicator_.awaits_eviction(row.key))
      active_bytes_ -= std::exchange(row.counted_cost, 0);
  }
  schedule_progress({});
}

void Primary::schedule_progress(Duration time) {
  if (timer_deadline_ <= time) return;
  timer_deadline_ = time;
  timer_->set_deadline(time);
}

// With a read budget, the loads in progress are what the leader reserves per heartbeat. The other rows wait
// here, where the order is fair.
bool Primary::has_capacity() const {
  const Duration round_duration = context_.environment.config.get_round_duration();
  return active_bytes_ < kMaxActiveBytes &&
         (loading_count_ < 2 ||
          2 * loading_count_ * round_duration < context_.get_timing().heartbeat_interval);
}

void Primary::advance_rows() {
  const Duration now = context_.get_time();
  while (!merging_rows_.empty() && merging_rows_.begin()->first <= now) {
    const RowId id = merging_rows_.extract(merging_rows_.begin()).mapped();
    if (Row* row = find_row(id, Phase::kMerging)) make_waiting(id, *row);
  }
  timer_deadline_ = Duration::max();
  start_paced_rows(now);
  while (!waiting_rows_.empty() && has_capacity()) {
    const auto [turn, id] = waiting_rows_.top();
    waiting_rows_.pop();
    Row* row = find_row(id, Phase::kWaiting);
    if (row == nullptr) continue;
    // A blocked row keeps its turn, and a request that arrives meanwhile must not queue behind all of them.
    if (turn > current_turn_ && replicator_.can_write(row->key)) current_turn_ = turn;
    if (row->writes.front().request->is_single_row_call) {
      set_phase(*row, Phase::kPaced);
      paced_rows_.push_back(id);
      start_paced_rows(now);
    } else if (prepare_row(id, *row)) {
      make_loaded(id, *row);
    }
  }
  if (loading_count_ == 0 || loaded_rows_deadline_ <= now) {
    for (const RowId& id : std::exchange(loaded_rows_, {})) {
      if (Row* row = find_row(id, Phase::kLoaded); row != nullptr && prepare_row(id, *row))
        start_batch(id, *row);
    }
  }
  if (!waiting_rows_.empty() && has_capacity()) schedule_progress({});
  if (!paced_rows_.empty() && has_capacity()) schedule_progress(pacing_time_);
  if (!loaded_rows_.empty()) schedule_progress(loaded_rows_deadline_);
  if (!merging_rows_.empty()) schedule_progress(merging_rows_.begin()->first);
}

void Primary::start_paced_rows(Duration now) {
  WritePacer& pacer = replicator_.get_pacer();
  for (; !paced_rows_.empty() && has_capacity(); paced_rows_.pop_front()) {
    const RowId id = paced_rows_.front();
    Row* row = find_row(id, Phase::kPaced);
    if (row == nullptr) continue;
    pacing_time_ = pacer.get_start_time();
    if (pacing_time_ > now) return BATCHSTORE_PROBE("primary.batch_paced");
    if (prepare_row(id, *row)) make_loaded(id, *row);
    const auto entry = rows_.find(id);
    if (entry != rows_.end() && entry->second.phase >= Phase::kLoading) pacer.record_start(now);
  }
}

void Primary::make_loaded(RowId id, Row& row) {
  set_phase(row, Phase::kLoaded);
  if (loaded_rows_.empty())
    loaded_rows_deadline_ = context_.get_time() + context_.get_timing().get_retry_delay();
  loaded_rows_.push_back(id);
}

void Primary::drop_expired_writes(Row& row) {
  const Duration now = context_.get_time();
  const auto expired = std::ranges::remove_if(row.writes, [&](QueuedWrite& write) {
    if (write.request->deadline > now) return false;
    BATCHSTORE_PROBE("primary.expired_write_dropped");
    finish_write(write, ReplyCode::kBusy);
    return true;
  });
  if (!expired.empty()) row.writes.erase(expired.begin(), expired.end());
}

bool Primary::prepare_row(RowId id, Row& row) {
  drop_expired_writes(row);
  if (row.writes.empty()) {
    retire_row(id);
    return false;
  }
  const TableId state_table = row.writes.front().request->operation.get_state_table();
  const RowKey state_key{row.key.stripe, state_table, row.key.slot};
  ReplyCode code = check_row(context_, row.key);
  // On their retry, check_operation tells the writes of the dropped state from the others.
  if (code == ReplyCode::kOk && state_table != 0 && check_row(context_, state_key) != ReplyCode::kOk) {
    code = ReplyCode::kRetry;
  }
  if (code == ReplyCode::kOk && replicator_.awaits_eviction(row.key)) code = ReplyCode::kUnavailable;
  if (code != ReplyCode::kOk) {
    fail_row(id, code);
  } else if (!replicator_.can_write(row.key) || (state_table != 0 && !replicator_.can_write(state_key))) {
    set_phase(row, Phase::kBlocked);
    blocked_rows_.push_back(id);
  } else if (row.records.record.empty() || (state_table != 0 && state_table != row.records.state_table)) {
    set_phase(row, Phase::kLoading);
    row.load_id = ++last_load_id_;
    loader_.start_load({.key = row.records.record.empty() ? row.key : state_key,
                        .row = id.second,
                        .written_table = id.first,
                        .id = row.load_id});
  } else {
    return true;
  }
  return false;
}

void Primary::finish_load(const RowLoader::Load& load, Buffer record) {
  const RowId id{load.written_table, load.row};
  Row* row = find_row(id, Phase::kLoading);
  if (row == nullptr || row->load_id != load.id) return;
  schedule_progress({});
  // A version from a later epoch shows that the row has had another primary since.
  if (record.empty() || get_stamp_epoch(read_trailer(record).version) > context_.get_epoch()) {
    return fail_row(id, ReplyCode::kUnavailable);
  }
  if (load.key == row->key) {
    row->records.record = std::move(record);
  } else {
    row->records.state_table = load.key.table;
    row->records.state_record = std::move(record);
  }
  if (prepare_row(id, *row)) make_loaded(id, *row);
}

void Primary::start_batch(RowId id, Row& row) {
  const TableId batch_state_table = row.writes.front().request->operation.get_state_table();
  const TableEntry& table = *context_.state.get_tables().find_table(id.first);
  editor_.start_edit(table, id.second, row.records);
  row.batch_size = 0;
  auto* write = row.writes.begin();
  for (; write != row.writes.end() && row.batch_size < kMaxBatchWrites; ++write) {
    const TableId state_table = write->request->operation.get_state_table();
    if (state_table != 0 && state_table != batch_state_table) break;
    if (answer_from_history(*write, row.key)) continue;
    if (const ReplyCode code = check_table_version(table.spec, write->request->operation);
        code != ReplyCode::kOk) {
      BATCHSTORE_PROBE("primary.write_ended_by_restore");
      finish_write(*write, code);
      continue;
    }
    BATCHSTORE_CHECK(++version_counter_ != 0);
    editor_.apply_write(*write, make_stamp(context_.get_epoch(), version_counter_));
    std::swap(row.writes[row.batch_size++], *write);
  }
  row.writes.erase(row.writes.begin() + row.batch_size, write);
  if (row.batch_size == 0) return row.writes.empty() ? retire_row(id) : make_waiting(id, row);

  set_phase(row, Phase::kReplicating);
  Replicator::ResultCallback on_result = [this, &row](Replicator::Outcome outcome) {
    finish_batch(row, outcome);
  };
  const std::span<const RowDelta> deltas = editor_.finish_edit(row.key);
  // A refusal reveals the row's state too, so a deposed primary must not give one.
  if (deltas.empty()) {
    replicator_.get_pacer().record_refusal();
    return replicator_.confirm_epoch(row.key, std::move(on_result));
  }
  row.merge_deadline = context_.get_time() + kMergeIntervalPerHolder * row.holder_count;
  replicator_.replicate_deltas(deltas, row.writes.front().request->is_single_row_call, std::move(on_result));
}

bool Primary::answer_from_history(QueuedWrite& write, const RowKey& key) {
  const WriteHistory& history = context_.state.get_ledger().get_history();
  if (const std::optional<Version> version = history.find_version(write.result.request_id)) {
    BATCHSTORE_PROBE("primary.retry_deduplicated");
    finish_write(write, ReplyCode::kOk, *version);
    return true;
  }
  if (write.since >= history.get_truncated_index()) return false;
  BATCHSTORE_PROBE("primary.history_too_short");
  const PositionSet peers =
      write.has_asked_peers ? PositionSet{} : history_query_.choose_peers(key, write.since);
  if (peers.empty()) {
    finish_write(write, ReplyCode::kHistoryTooShort);
  } else {
    history_query_.start_query(peers, key, {.request_id = write.result.request_id, .since = write.since},
                               [this, write](const HistoryReply& reply) { finish_query(write, reply); });
  }
  return true;
}

void Primary::finish_query(QueuedWrite write, const HistoryReply& reply) {
  if (reply.code != ReplyCode::kOk || reply.version != 0)
    return finish_write(write, reply.code, reply.version);
  // No attempt committed through the peer's index. This server's own history must cover the later commits.
  write.since = reply.applied_index;
  write.has_asked_peers = true;
  queue_write(std::move(write), 0);
}

void Primary::finish_batch(Row& row, Replicator::Outcome outcome) {
  const RowId id{row.key.table, row.writes.front().row};
  const std::span batch(row.writes.data(), row.batch_size);
  if (outcome !=
      Replicator::Outcome::kCommitted) {  // The write history tells later which writes were applied.
    BATCHSTORE_PROBE("primary.write_interrupted");
    for (QueuedWrite& write : batch) {
      // A refused write is in no delta.
      write.result.is_in_doubt |=
          outcome == Replicator::Outcome::kInDoubt && write.result.code == ReplyCode::kOk;
    }
    row.records = {};
    return make_waiting(id, row);
  }
  for (const QueuedWrite& write : batch) intake_.finish_write(write);
  row.writes.erase(row.writes.begin(), row.writes.begin() + row.batch_size);
  schedule_progress({});
  if (row.writes.empty()) return retire_row(id);
  // Of the compare-and-sets in a batch only one can succeed, so they gain nothing from a delay.
  if (row.merge_deadline <= context_.get_time() || row.writes.size() >= kMaxBatchWrites ||
      row.writes.front().request->operation.kind == WriteKind::kCompareAndSet) {
    return make_waiting(id, row);
  }
  BATCHSTORE_PROBE("primary.batch_delayed_to_merge");
  set_phase(row, Phase::kMerging);
  merging_rows_.emplace(row.merge_deadline, id);
}

void Primary::retire_row(RowId id) {
  auto entry = rows_.extract(id);
  set_phase(entry.mapped(), Phase::kWaiting);
  get_recent_entry(id) = {id, std::move(entry.mapped().records)};
}

void Primary::fail_row(RowId id, ReplyCode code) {
  auto entry = rows_.extract(id);
  set_phase(entry.mapped(), Phase::kWaiting);
  for (QueuedWrite& write : entry.mapped().writes) finish_write(write, code);
}

void Primary::finish_write(QueuedWrite& write, ReplyCode code, Version version) {
  write.result.code = code;
  write.result.version = version;
  intake_.finish_write(write);
}

std::pair<Primary::RowId, RowRecords>& Primary::get_recent_entry(RowId id) {
  return recent_records_[mix_bits(mix_bits(id.first) + id.second) % recent_records_.size()];
}

}  // namespace batchstore
