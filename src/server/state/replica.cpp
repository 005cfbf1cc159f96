#include "server/state/replica.h"

#include <absl/container/flat_hash_map.h>

#include "common/errors.h"
#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

constexpr int kWriteJobEvictionTimeouts = 3;
constexpr int kWriteJobSyncDurations = 32;
constexpr uint64_t kMinSharedPendingBytes = uint64_t{8} << 20U;
// Covers the folds, a compaction and the next measurement of the free space.
constexpr Duration kSharedSpaceTimeout = std::chrono::seconds(4);
// A replicated pool is for tables whose rows are all rewritten. On a coded one, only the hot rows are.
constexpr uint64_t kReplicatedSlotMapBytes = uint64_t{512} << 20U;
constexpr uint64_t kCodedSlotMapBytes = uint64_t{32} << 20U;

uint64_t choose_slot_map_bytes(const ServerEnvironment& environment) {
  if (environment.config.limits.slot_map_bytes != 0) return environment.config.limits.slot_map_bytes;
  return environment.layout->get_parameters().is_replicated ? kReplicatedSlotMapBytes : kCodedSlotMapBytes;
}

}  // namespace

Replica::Replica(const ServerEnvironment& environment,
                 absl::AnyInvocable<void(const absl::Status&)> on_failure)
    : environment_(environment),
      on_failure_(std::move(on_failure)),
      progress_timer_(environment.runtime.create_timer([this] { sync([] {}); })),
      neighbor_count_(environment.count_host_servers() - 1) {}

absl::Status Replica::open() {
  const Limits& limits = environment_.config.limits;
  const StoreOptions options{.checkpoint_log_bytes = limits.checkpoint_log_bytes,
                             .max_open_files = limits.open_symbol_files,
                             .cache_bytes = limits.symbol_cache_bytes,
                             .index_cache_bytes = limits.symbol_cache_bytes / 2,
                             .slot_map_bytes = choose_slot_map_bytes(environment_),
                             .replaces_damaged_store = true,
                             .merges_added_buckets = true};
  BATCHSTORE_ASSIGN_OR_RETURN(store_,
                              SymbolStore::open(environment_.files, environment_.runtime, *this, options));
  if (!state_->get_identity()) {
    log_record(IdentityRecord{.cluster_id = environment_.config.cluster_id,
                              .code = environment_.config.code,
                              .position_count = environment_.layout->get_parameters().position_count,
                              .server = environment_.id});
  }
  reconcile_tables();
  return absl::OkStatus();
}

void Replica::begin_replay() { state_ = std::make_unique<ReplicaState>(environment_); }

absl::Status Replica::check_replayed_records() {
  const ClusterConfig& config = environment_.config;
  if (const auto& stored = state_->get_identity()) {
    if (stored->cluster_id != config.cluster_id || stored->server != environment_.id) {
      return absl::FailedPreconditionError(
          fmt::format("the data directory belongs to server {} of cluster {}, not to server {} of cluster {}",
                      stored->server, stored->cluster_id, environment_.id, config.cluster_id));
    }
    const uint32_t position_count = environment_.layout->get_parameters().position_count;
    if (stored->code != config.code || stored->position_count != position_count) {
      return absl::FailedPreconditionError(
          fmt::format("the data directory was written with code {} (n = {}), not with code {} (n = {})",
                      stored->code, stored->position_count, config.code, position_count));
    }
  }
  if (!has_unknown_record_) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the log has a record that is not of format version {}", kRecordFormatVersion));
}

void Replica::replay_record(Bytes record) {
  if (has_unknown_record_) return;
  has_unknown_record_ = !state_->replay_record(record) || !check_replayed_records().ok();
}

void Replica::adopt_view(const GroupView& view, const Catalog& catalog) {
  BATCHSTORE_CHECK(view.epoch > state_->get_view().epoch);
  if (state_->get_view().epoch != 0 && state_->find_own_position(view) != state_->get_position()) {
    BATCHSTORE_PROBE("server.position_changed");
    for (const TableId table : store_->list_tables()) store_->drop_table(table);
  }
  log_record(ViewRecord{view, catalog});
  reconcile_tables();
}

void Replica::adopt_catalog(const Catalog& catalog) {
  log_record(ViewRecord{state_->get_view(), catalog});
  // Nothing would finish them. The next catch-up repairs the symbols that they have rolled back. Until then,
  // no fold may copy such a symbol to a snapshot.
  if (!state_->get_unfinished_restores().empty()) {
    log_record(CaughtUpRecord{std::numeric_limits<Epoch>::max()});
    compared_end_stripes_.clear();
  }
  log_record(RestoresRecord{});
  reconcile_tables();
}

void Replica::reconcile_tables() {
  const TableDirectory& tables = state_->get_tables();
  for (const TableId table : store_->list_tables()) {
    const bool is_restore_source =
        std::ranges::count(state_->get_unfinished_restores(), table, &RestoreCut::snapshot) != 0;
    if (tables.get_missing_table_code(table) == ReplyCode::kUnknownTable && !is_restore_source)
      unsynced_restore_sources_.contains(table) ? store_->drop_table(table) : store_->discard_table(table);
  }
  absl::flat_hash_map<TableId, uint64_t> snapshot_counts;
  max_snapshot_count_ = 0;
  for (const auto& [id, table] : tables.get_entries()) {
    if (table.spec.is_snapshot())
      max_snapshot_count_ = std::max(max_snapshot_count_, ++snapshot_counts[table.spec.source_id]);
    store_->create_table({id, static_cast<uint32_t>(table.symbol_bytes), table.placement.get_bucket_stripes(),
                          table.placement.get_base_stripe_count(),
                          table.spec.state != TableState::kCreated && !table.spec.is_snapshot(),
                          table.spec.is_snapshot()});
  }
}

void Replica::log_progress(const ProgressRecord& record) {
  const bool starts_epoch =
      get_stamp_epoch(record.applied_index) > get_stamp_epoch(state_->get_applied_index());
  if (record.commits.empty() && record.applied_index <= state_->get_applied_index() &&
      record.stable_index <= state_->get_stable_index()) {
    return;
  }
  log_record(record);
  // At this limit, the leader commits nothing until every member has synced.
  const CommitIndex complete_index = state_->get_complete_index();
  const CommitIndex stable_index = state_->get_stable_index();
  const bool delays_commits =
      get_stamp_epoch(complete_index) == get_stamp_epoch(stable_index) &&
      complete_index >= stable_index + environment_.config.limits.unstable_commits &&
      complete_index > (syncs_.empty() ? durable_index_ : syncs_.back().complete_index);
  if (starts_epoch || delays_commits) {
    sync([] {});
  } else if (!progress_timer_->is_set()) {
    progress_timer_->set_deadline(environment_.runtime.get_time() +
                                  environment_.config.timing.delta_retention / 4);
  }
}

void Replica::log_table_completion(TableId table) {
  unsynced_tables_.insert(table);
  log_record(TableCompleteRecord{table});
  sync([this, table] { unsynced_tables_.erase(table); });
}

bool Replica::lacks_durable_table() const {
  return state_->lacks_table() || std::ranges::any_of(unsynced_tables_, [&](TableId table) {
           return state_->get_tables().find_visible_table(table) != nullptr;
         });
}

bool Replica::has_caught_up(const TableEntry& table) const {
  return state_->get_caught_up_epoch() == state_->get_member().joined_epoch &&
         state_->is_table_complete(table);
}

void Replica::set_compared_stripes(TableId table, StripeId end_stripe) {
  const Epoch joined_epoch = state_->get_member().joined_epoch;
  if (std::exchange(compared_epoch_, joined_epoch) != joined_epoch) compared_end_stripes_.clear();
  compared_end_stripes_[table] = end_stripe;
}

bool Replica::is_stripe_compared(const TableEntry& table, StripeId stripe) const {
  if (compared_end_stripes_.empty() || compared_epoch_ != state_->get_member().joined_epoch) return false;
  const auto entry = compared_end_stripes_.find(table.spec.id);
  // Any other table is newer than the catch-up.
  return entry == compared_end_stripes_.end() ? state_->is_table_complete(table) : stripe < entry->second;
}

void Replica::finish_oldest_restore() {
  const std::vector<RestoreCut>& restores = state_->get_unfinished_restores();
  const TableId source = restores.front().snapshot;
  unsynced_restore_sources_.insert(source);
  log_record(RestoresRecord{{restores.begin() + 1, restores.end()}});
  sync([this, source] { unsynced_restore_sources_.erase(unsynced_restore_sources_.find(source)); });
  reconcile_tables();
}

bool Replica::write_symbol(const TableEntry& table, StripeId stripe, Bytes symbol) {
  BATCHSTORE_CHECK(symbol.size() == table.symbol_bytes);
  AbsorbRecord record{{table.spec.id, stripe}, {}};
  for (size_t slot = 0; slot < environment_.layout->get_parameters().slot_count; ++slot) {
    record.versions.push_back(get_slot_version(table, symbol, slot));
  }
  encode_record(record, absorb_record_);
  if (!store_->write_symbol(table.spec.id, stripe, get_symbol_tag(table, symbol), symbol, absorb_record_))
    return false;
  state_->apply_record(record);
  return true;
}

// The other servers of the host are taken to have as many pending bytes as this one had recently.
bool Replica::awaits_shared_space() const {
  const Duration now = environment_.runtime.get_time();
  if (neighbor_count_ * get_pending_bytes() >= kMinSharedPendingBytes)
    shared_burst_end_time_ = now + kSharedSpaceTimeout;
  if (store_->get_space().writable_bytes > 0) {
    shared_space_deadline_.reset();
    return false;
  }
  if (!shared_space_deadline_)
    shared_space_deadline_ = now < shared_burst_end_time_ ? now + kSharedSpaceTimeout : now;
  return now < *shared_space_deadline_;
}

// A damaged store is erased when its replacement needs the space, so the disk is not full while it has one,
// unless the log waits: the erasure needs the log.
DiskState Replica::get_disk_state() const {
  if (awaits_shared_space()) return DiskState::kLow;
  const StoreSpace space = store_->get_space();
  // No fold may be able to release the pending bytes.
  const bool is_full = space.writable_bytes == 0 || (max_snapshot_count_ > 0 && space.is_overcommitted);
  if ((is_full && !store_->has_other_stores()) || store_->lacks_log_space()) return DiskState::kFull;
  return space.is_low ? DiskState::kLow : DiskState::kNormal;
}

bool Replica::needs_write_pause() const {
  return awaits_shared_space() || store_->is_log_full() ||
         (get_burst_bytes() == 0 && store_->get_space().writable_bytes > 0);
}

uint64_t Replica::get_burst_bytes() const {
  const uint64_t burst_bytes = store_->get_space().burst_bytes;
  const uint64_t copy_bytes = max_snapshot_count_ * get_pending_bytes();
  return (burst_bytes - std::min(burst_bytes, copy_bytes)) / (max_snapshot_count_ + 1);
}

// Copies leave the headroom to restores and drops.
bool Replica::has_space_for_copies() const {
  const StoreSpace space = store_->get_space();
  return space.writable_bytes > 0 && !space.needs_pause();
}

void Replica::sync(Callback on_durable) {
  progress_timer_->cancel();
  syncs_.push_back({environment_.runtime.get_time(), state_->get_complete_index(), state_->get_log_stamp(),
                    std::move(on_durable)});
  store_->sync([this] {
    Sync finished = std::move(syncs_.front());
    syncs_.pop_front();
    last_sync_end_time_ = environment_.runtime.get_time();
    sync_latency_ += (last_sync_end_time_ - finished.start_time - sync_latency_) / 8;
    max_sync_duration_ = std::max(max_sync_duration_, last_sync_end_time_ - finished.start_time);
    durable_index_ = finished.complete_index;
    durable_stamp_ = finished.log_stamp;
    finished.on_durable();
  });
}

Duration Replica::get_sync_delay() const {
  const ClusterConfig& config = environment_.config;
  const StoreStalls stalls = store_->measure_stalls();
  Duration delay = std::max(stalls.read_time - config.timing.get_settle_timeout(), Duration{});
  // A checkpoint or a deletion may take long on a healthy disk, so it counts only once it holds up other
  // work.
  // Slow syncs beside it show that the device is congested, and that the job is probably advancing.
  if (stalls.write_job_time < config.timing.heartbeat_interval) max_sync_duration_ = {};
  const Duration write_job_delay =
      stalls.write_job_time - kWriteJobEvictionTimeouts * config.timing.eviction_timeout -
      kWriteJobSyncDurations * std::min(max_sync_duration_, config.timing.eviction_timeout);
  if (write_job_delay > delay && (is_write_buffer_full() || needs_write_pause())) delay = write_job_delay;
  // In sync, a wait for space shows in the disk state instead. As a stall, it would end the server's reads.
  if (syncs_.empty() || (store_->lacks_log_space() && state_->get_member().state != MemberState::kCatchingUp))
    return delay;
  return std::max(delay, environment_.runtime.get_time() - syncs_.front().start_time);
}

Duration Replica::get_sync_latency() const {
  const Duration idle_duration = environment_.runtime.get_time() - last_sync_end_time_;
  return idle_duration < environment_.config.timing.delta_retention ? sync_latency_ : Duration{};
}

}  // namespace batchstore
