#include "server/write/primary.h"

#include "protocol/row_record.h"
#include "server/write/write_checks.h"

namespace batchstore {
namespace {

// Bounds the PREPARE bytes in flight to all holders together, and an eighth of it those to one holder.
constexpr uint64_t kMaxActiveBytes = uint64_t{16} << 20U;
constexpr uint32_t kMinCountedHolders = 8;
constexpr size_t kMaxBatchWrites = 1024;
// Rows wait for the next epoch from here on. The remaining versions suffice for those that have started.
constexpr uint32_t kMaxVersionCounter = UINT32_MAX - (uint32_t{1} << 28U);
// The leader commits whole units, so one unit is by how much a group can exceed `unstable_commits`.
constexpr size_t kMinUnstableUnits = 64;
constexpr size_t kMaxUnusedBytes = 2 * kMaxActiveBytes / kMinCountedHolders;
// Limits a row with concurrent writers to 4,000 PREPAREs per second: a batch per 16 ms with 64 holders.
constexpr Duration kMergeIntervalPerHolder = std::chrono::microseconds(250);

size_t count_capacity(const RowRecords& records) {
  return records.record.capacity() + records.state_record.capacity();
}

}  // namespace

Primary::Primary(const ServerContext& context, RoundGate& gate, PeerReader& peer_reader, ServerStatus& status,
                 SymbolLoader& symbols, Replicator& replicator, HistoryQuery& history_query)
    : context_(context),
      replicator_(replicator),
      history_query_(history_query),
      intake_(context, status),
      loader_(context, gate, peer_reader, symbols,
              [this](const RowLoader::Load& load, Bytes record) { finish_load(load, record); }),
      editor_(context.environment.layout->get_parameters().is_replicated),
      timer_(context.environment.runtime.create_timer([this] { advance_rows(); })) {}

void Primary::handle_write(ConnectionId connection, const WriteRequest& request) {
  const ReplyCode operation_code = check_operation(context_, request.operation);
  std::vector<RowWrite> valid_writes;
  valid_writes.reserve(request.writes.size());
  for (const RowWrite& write : request.writes) {
    const ReplyCode code =
        operation_code == ReplyCode::kOk ? check_write(context_, request.operation, write) : operation_code;
    // The acknowledgement of an earlier attempt needs no space.
    if (code == ReplyCode::kDiskFull || code == ReplyCode::kFullDiskAwaitsEviction) {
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

bool Primary::has_writable_row(TableId table, std::span<const RowWrite> writes) const {
  return std::ranges::any_of(writes, [&](const RowWrite& write) {
    const RowKey key = get_row_key(*context_.state.get_tables().find_table(table), write.row);
    return replicator_.can_write(key) && !replicator_.awaits_eviction(key);
  });
}

void Primary::refuse_blocked_writes() {
  for (Row* row : blocked_rows_) {
    if (row->phase == Phase::kBlocked && !replicator_.can_write(row->key)) fail_row(*row, ReplyCode::kBusy);
  }
  if (!replicator_.has_overdue_eviction()) return;
  for (Row& row : rows_) {
    if (row.phase != Phase::kReplicating || !replicator_.awaits_eviction(row.key)) continue;
    const std::span<QueuedWrite> writes(row.writes);
    for (QueuedWrite& write : writes.first(row.batch_size)) intake_.detach_write(write);
    for (QueuedWrite& write : writes.subspan(row.batch_size)) finish_write(write, ReplyCode::kBusy);
    row.writes.resize(row.batch_size);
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
  const auto [entry, is_new] = rows_by_id_.try_emplace(id);
  if (is_new) entry->second = &allocate_row(id);
  Row& row = *entry->second;
  row.writes.push_back(std::move(write));
  if (is_new) make_waiting(row, turn_offset);
}

Primary::Row& Primary::allocate_row(RowId id) {
  if (unused_rows_.empty()) {
    unused_rows_.push_back(&rows_.emplace_back());
    rows_.back().index = static_cast<uint32_t>(rows_.size() - 1);
  }
  Row& row = *unused_rows_.back();
  unused_rows_.pop_back();
  unused_bytes_ -= count_capacity(row.records);
  const Layout& layout = *context_.environment.layout;
  const TableEntry& table = *context_.state.get_tables().find_table(id.first);
  const RowLocation location = table.placement.locate_row(id.second);
  row.key = {location.stripe, id.first, location.slot};
  row.row = id.second;
  row.row_class = location.pattern * layout.get_parameters().slot_count + location.slot;
  row.holder_count = static_cast<uint32_t>(layout.get_holders(location.pattern, location.slot).size());
  row.active_cost =
      (table.record_bytes + kWriteOverheadBytes) * std::max(row.holder_count, kMinCountedHolders);
  if (auto& recent = get_recent_entry(id); recent.first == id) {
    std::swap(row.records, recent.second);
    recent.first = {};
  }
  return row;
}

void Primary::make_waiting(Row& row, uint64_t turn_offset) {
  row.turn = current_turn_ + 1 + turn_offset;
  queue_row(row);
}

void Primary::queue_row(Row& row) {
  set_phase(row, Phase::kWaiting);
  waiting_rows_.push({row.turn, row.index});
  schedule_progress({});
}

void Primary::start_epoch(bool is_continuous) {
  forget_admissions();
  // Epochs repeat after a cold copy is put back, so a fixed start would give one version to two values.
  version_counter_ = context_.environment.runtime.generate_random() % (kCounterRenewalThreshold / 2);
  for (auto& recent : recent_records_) {
    const TableEntry* table = context_.state.get_tables().find_table(recent.first.first);
    if (!is_continuous || table == nullptr ||
        check_row(context_, get_row_key(*table, recent.first.second)) != ReplyCode::kOk) {
      recent = {};
    }
  }
  for (Row& row : rows_) {
    if (row.phase == Phase::kUnused || row.phase == Phase::kReplicating) continue;
    if (const ReplyCode code = check_row(context_, row.key); code != ReplyCode::kOk) {
      fail_row(row, code);
    } else if (!is_continuous) {
      row.records.clear_records();
      if (row.phase == Phase::kLoading) make_waiting(row);
    }
  }
  schedule_progress({});
}

void Primary::resume_blocked_rows() {
  forget_admissions();
  for (Row* row : std::exchange(blocked_rows_, {})) {
    if (row->phase == Phase::kBlocked) queue_row(*row);
  }
  if (!replicator_.has_overdue_eviction()) return;
  // The PREPARE bytes stay bounded, because admit_row refuses further rows that await an eviction.
  for (Row& row : rows_) {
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
  return active_bytes_ < kMaxActiveBytes && version_counter_ < kMaxVersionCounter &&
         (loading_count_ < 2 ||
          2 * loading_count_ * round_duration < context_.get_timing().heartbeat_interval);
}

void Primary::advance_rows() {
  forget_admissions();
  const Duration now = context_.get_time();
  while (!merging_rows_.empty() && merging_rows_.begin()->first <= now) {
    Row& row = *merging_rows_.extract(merging_rows_.begin()).mapped();
    if (row.phase == Phase::kMerging) make_waiting(row);
  }
  timer_deadline_ = Duration::max();
  start_paced_rows(now);
  while (!waiting_rows_.empty() && has_capacity()) {
    const auto [turn, index] = waiting_rows_.top();
    waiting_rows_.pop();
    Row& row = rows_[index];
    if (row.phase != Phase::kWaiting) continue;
    const bool is_paced = row.writes.front().request->is_single_row_call;
    const bool is_admitted = is_paced ? replicator_.can_write(row.key) : admit_row(row, now);
    // A blocked row keeps its turn, and a request that arrives meanwhile must not queue behind all of them.
    if (is_admitted) current_turn_ = std::max(current_turn_, turn);
    if (is_paced) {
      set_phase(row, Phase::kPaced);
      paced_rows_.push_back(&row);
      start_paced_rows(now);
    } else if (is_admitted && load_records(row)) {
      make_loaded(row);
    }
  }
  if (loading_count_ == 0 || loaded_rows_deadline_ <= now) start_units(now);
  if (!waiting_rows_.empty() && has_capacity()) schedule_progress({});
  if (!paced_rows_.empty() && has_capacity()) schedule_progress(pacing_time_);
  if (!loaded_rows_.empty()) schedule_progress(loaded_rows_deadline_);
  if (!merging_rows_.empty()) schedule_progress(merging_rows_.begin()->first);
}

void Primary::start_paced_rows(Duration now) {
  WritePacer& pacer = replicator_.get_pacer();
  for (; !paced_rows_.empty() && has_capacity(); paced_rows_.pop_front()) {
    Row& row = *paced_rows_.front();
    if (row.phase != Phase::kPaced) continue;
    pacing_time_ = pacer.get_start_time();
    if (pacing_time_ > now) return BATCHSTORE_PROBE("primary.batch_paced");
    if (!admit_row(row, now)) continue;
    if (load_records(row)) make_loaded(row);
    pacer.record_start(now);
  }
}

void Primary::make_loaded(Row& row) {
  set_phase(row, Phase::kLoaded);
  if (loaded_rows_.empty())
    loaded_rows_deadline_ = context_.get_time() + context_.get_timing().get_retry_delay();
  loaded_rows_.push_back(&row);
}

void Primary::drop_expired_writes(Row& row, Duration now) {
  const auto expired = std::ranges::remove_if(row.writes, [&](QueuedWrite& write) {
    if (write.request->deadline > now) return false;
    BATCHSTORE_PROBE("primary.expired_write_dropped");
    finish_write(write, ReplyCode::kBusy);
    return true;
  });
  if (!expired.empty()) row.writes.erase(expired.begin(), expired.end());
}

bool Primary::admit_row(Row& row, Duration now) {
  drop_expired_writes(row, now);
  if (row.writes.empty()) {
    retire_row(row);
    return false;
  }
  const TableId state_table = row.writes.front().request->operation.get_state_table();
  const Admission admission{admission_generation_, row.key.table, state_table, row.row_class};
  Admission& known =
      admissions_[mix_bits(uint64_t{row.key.table} << 32U | row.row_class) % admissions_.size()];
  const bool has_blocked_rows = !context_.session.get_admission().undecided_rows.empty() ||
                                !context_.state.get_ledger().get_missing_commits().empty();
  if (known == admission && !has_blocked_rows) return true;
  const RowKey state_key{row.key.stripe, state_table, row.key.slot};
  ReplyCode code = check_row(context_, row.key);
  // On their retry, check_operation tells the writes of the dropped state from the others.
  if (code == ReplyCode::kOk && state_table != 0 && check_row(context_, state_key) != ReplyCode::kOk) {
    code = ReplyCode::kRetry;
  }
  if (code == ReplyCode::kOk && replicator_.awaits_eviction(row.key)) code = ReplyCode::kUnavailable;
  if (code != ReplyCode::kOk) {
    fail_row(row, code);
    return false;
  }
  if (replicator_.can_write(row.key) && (state_table == 0 || replicator_.can_write(state_key))) {
    known = admission;
    return true;
  }
  set_phase(row, Phase::kBlocked);
  blocked_rows_.push_back(&row);
  return false;
}

// The delta then cannot tell a new leader that its base has committed, so every holder must know that
// already.
bool Primary::can_put_blindly(const Row& row) const {
  return row.writes.front().request->operation.kind == WriteKind::kPut &&
         !context_.state.get_tables().find_table(row.key.table)->spec.is_keyed() &&
         context_.environment.layout->get_parameters().is_replicated &&
         context_.session.has_ended_earlier_epochs() && context_.state.get_unreachable().empty() &&
         !context_.state.get_ledger().has_committed_delta(row.key);
}

bool Primary::load_records(Row& row) {
  const auto load_record = [&](const RowKey& key, Buffer& record) {
    const Bytes image = context_.state.has_unfinished_restore(key.table)
                            ? Bytes()
                            : context_.state.get_ledger().find_newest_image(key);
    if (!image.empty()) {
      record.assign(image.begin(), image.end());
      return true;
    }
    set_phase(row, Phase::kLoading);
    row.load_id = ++last_load_id_;
    loader_.start_load({.key = key, .row = row.row, .row_index = row.index, .id = row.load_id});
    return false;
  };
  RowRecords& records = row.records;
  if (records.record.empty() && !can_put_blindly(row) && !load_record(row.key, records.record)) return false;
  const TableId state_table = row.writes.front().request->operation.get_state_table();
  if (state_table == 0 || state_table == records.state_table) return true;
  if (!load_record({row.key.stripe, state_table, row.key.slot}, records.state_record)) return false;
  records.state_table = state_table;
  return true;
}

void Primary::finish_load(const RowLoader::Load& load, Bytes record) {
  Row& row = rows_[load.row_index];
  if (row.phase != Phase::kLoading || row.load_id != load.id) return;
  schedule_progress({});
  // A version from a later epoch shows that the row has had another primary since.
  if (record.empty() || get_stamp_epoch(read_trailer(record).version) > context_.get_epoch())
    return fail_row(row, ReplyCode::kUnavailable);
  (load.key == row.key ? row.records.record : row.records.state_record).assign(record.begin(), record.end());
  if (load.key != row.key) row.records.state_table = load.key.table;
  const bool needs_state =
      row.writes.front().request->operation.get_state_table() != 0 && load.key == row.key;
  if (!needs_state || (admit_row(row, context_.get_time()) && load_records(row))) make_loaded(row);
}

void Primary::start_units(Duration now) {
  const auto get_unit_key = [](const Row* row) { return std::pair(row->key.table, row->row_class); };
  const auto is_lone = [](const Row* row) { return row->writes.front().request->is_single_row_call; };
  std::vector<Row*> rows = std::exchange(loaded_rows_, {});
  std::ranges::stable_sort(rows, {}, get_unit_key);
  min_shared_version_ = make_stamp(context_.get_epoch(), version_counter_) + 1;
  const size_t max_delta_count = context_.environment.config.limits.unstable_commits / kMinUnstableUnits + 1;
  uint64_t unit_bytes = 0;
  uint64_t max_unit_bytes = 0;
  std::pair<TableId, RowClass> unit_key;
  for (Row* row : rows) {
    if (row->phase != Phase::kLoaded) continue;
    // The unit of a single-row call must fit into a datagram.
    const bool is_lone_row = is_lone(row);
    if (std::exchange(unit_key, get_unit_key(row)) != get_unit_key(row) || is_lone_row ||
        unit_bytes >= max_unit_bytes || editor_.get_deltas().size() >= max_delta_count) {
      start_unit();
      unit_bytes = 0;
      max_unit_bytes = std::min<uint64_t>(kFullWriteMessageBytes, replicator_.get_available_bytes());
    }
    if (!admit_row(*row, now) || !load_records(*row)) continue;
    std::vector<Row*>* unit_rows = apply_batch(*row);
    if (unit_rows == nullptr) continue;
    set_phase(*row, Phase::kReplicating);
    unit_rows->push_back(row);
    if (unit_rows == &edited_rows_) row->merge_deadline = now + kMergeIntervalPerHolder * row->holder_count;
    unit_bytes += is_lone_row ? kFullWriteMessageBytes
                              : kWriteOverheadBytes + row->records.record.size() +
                                    (row->records.state_table == 0 ? 0 : row->records.state_record.size());
  }
  start_unit();
}

std::vector<Primary::Row*>* Primary::apply_batch(Row& row) {
  const TableId batch_state_table = row.writes.front().request->operation.get_state_table();
  const TableEntry& table = *context_.state.get_tables().find_table(row.key.table);
  const bool is_blind = row.records.record.empty();
  if (is_blind) BATCHSTORE_PROBE("primary.blind_put");
  editor_.start_edit(table, row.row, row.records);
  row.batch_size = 0;
  auto* write = row.writes.begin();
  for (; write != row.writes.end() && row.batch_size < kMaxBatchWrites; ++write) {
    const TableId state_table = write->request->operation.get_state_table();
    if (state_table != 0 && state_table != batch_state_table) break;
    if (is_blind && row.batch_size == 0 && write->request->operation.kind != WriteKind::kPut) break;
    if (answer_from_history(*write, row.key)) continue;
    if (const ReplyCode code = check_table_version(table.spec, write->request->operation);
        code != ReplyCode::kOk) {
      BATCHSTORE_PROBE("primary.write_ended_by_restore");
      finish_write(*write, code);
      continue;
    }
    editor_.apply_write(*write, choose_version(*write->request));
    if (QueuedWrite& next = row.writes[row.batch_size++]; &next != write) next = std::move(*write);
  }
  if (row.writes.begin() + row.batch_size != write)
    row.writes.erase(row.writes.begin() + row.batch_size, write);
  if (row.batch_size != 0) return editor_.finish_edit(row.key) ? &edited_rows_ : &refused_rows_;
  if (is_blind) row.records.clear_records();
  row.writes.empty() ? retire_row(row) : make_waiting(row);
  return nullptr;
}

// The rows of a request share a version, and so the entries of the WriteHistory. A row has one batch per
// start_units, so no aborted delta of it has that version.
Version Primary::choose_version(QueuedRequest& request) {
  if (request.version < min_shared_version_ || request.version <= editor_.get_version()) {
    BATCHSTORE_CHECK(++version_counter_ != 0);
    request.version = make_stamp(context_.get_epoch(), version_counter_);
  }
  return request.version;
}

void Primary::start_unit() {
  const auto make_callback = [this](std::vector<Row*>& rows) -> Replicator::ResultCallback {
    return [this, rows = std::exchange(rows, {})](Replicator::Outcome outcome) {
      const Duration now = context_.get_time();
      for (Row* row : rows) finish_batch(*row, outcome, now);
    };
  };
  if (!edited_rows_.empty()) {
    const bool is_lone =
        edited_rows_.size() == 1 && edited_rows_.front()->writes.front().request->is_single_row_call;
    replicator_.replicate_deltas(editor_.get_deltas(), is_lone, make_callback(edited_rows_));
    editor_.clear_deltas();
    forget_admissions();  // The unit has taken disk space.
  }
  if (refused_rows_.empty()) return;
  // A refusal reveals the row's state too, so a deposed primary must not give one.
  replicator_.get_pacer().record_refusal();
  const RowKey key = refused_rows_.front()->key;
  replicator_.confirm_epoch(key, make_callback(refused_rows_));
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

void Primary::finish_batch(Row& row, Replicator::Outcome outcome, Duration now) {
  const std::span batch(row.writes.data(), row.batch_size);
  if (outcome !=
      Replicator::Outcome::kCommitted) {  // The write history tells later which writes were applied.
    BATCHSTORE_PROBE("primary.write_interrupted");
    for (QueuedWrite& write : batch) {
      // A refused write is in no delta.
      write.result.is_in_doubt |=
          outcome == Replicator::Outcome::kInDoubt && write.result.code == ReplyCode::kOk;
    }
    row.records.clear_records();
    return make_waiting(row);
  }
  for (const QueuedWrite& write : batch) intake_.finish_write(write, now);
  schedule_progress({});
  if (row.batch_size == row.writes.size()) return retire_row(row);
  row.writes.erase(row.writes.begin(), row.writes.begin() + row.batch_size);
  // Of the compare-and-sets in a batch only one can succeed, so they gain nothing from a delay.
  if (row.merge_deadline <= now || row.writes.size() >= kMaxBatchWrites ||
      row.writes.front().request->operation.kind == WriteKind::kCompareAndSet) {
    return make_waiting(row);
  }
  BATCHSTORE_PROBE("primary.batch_delayed_to_merge");
  set_phase(row, Phase::kMerging);
  merging_rows_.emplace(row.merge_deadline, &row);
}

void Primary::retire_row(Row& row) {
  auto& recent = get_recent_entry(row.get_id());
  recent.first = row.get_id();
  std::swap(recent.second, row.records);
  release_row(row);
}

void Primary::fail_row(Row& row, ReplyCode code) {
  for (QueuedWrite& write : row.writes) finish_write(write, code);
  release_row(row);
}

void Primary::release_row(Row& row) {
  set_phase(row, Phase::kUnused);
  rows_by_id_.erase(row.get_id());
  row.writes.clear();
  row.records.clear_records();
  row.merge_deadline = {};
  if (unused_bytes_ + count_capacity(row.records) > kMaxUnusedBytes) row.records = {};
  unused_bytes_ += count_capacity(row.records);
  unused_rows_.push_back(&row);
}

void Primary::finish_write(QueuedWrite& write, ReplyCode code, Version version) {
  write.result.code = code;
  write.result.version = version;
  intake_.finish_write(write, context_.get_time());
}

std::pair<Primary::RowId, RowRecords>& Primary::get_recent_entry(RowId id) {
  return recent_records_[mix_bits(mix_bits(id.first) + id.second) % recent_records_.size()];
}

}  // namespace batchstore
