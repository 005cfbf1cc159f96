#include "storage/checkpointer.h"

#include "common/check.h"
#include "common/errors.h"
#include "storage/checkpoint_file.h"
#include "storage/file_names.h"
#include "storage/write_timing.h"

namespace batchstore::storage {
namespace {

// A busy store spends disk space on its log rather than take checkpoints more often than this.
constexpr Duration kMinInterval = std::chrono::seconds(2);
constexpr uint64_t kMaxLogFactor = 16;
// Folds and writes pause at 1.5 times this size, and syncs at twice this size. That leaves 32 of 128 MiB for
// preallocation and for the entries that wait in memory.
constexpr uint64_t kDefaultMaxGenerationBytes = uint64_t{48} << 20U;
constexpr uint64_t kLogBytesPerSlotMapByte = 4;
// To free the log's space, a store with few writes takes a checkpoint at this interval, once its log has
// 1 / kMaxLogFactor of the limit.
constexpr Duration kMaxInterval = std::chrono::seconds(30);
// Bounds the imports that a crash can undo.
constexpr uint64_t kMaxUnsyncedImportBytes = uint64_t{4} << 30U;
constexpr uint64_t kMinCompactionGainBytes = uint64_t{128} << 10U;
// An idle store compacts its log if that frees more than this fraction of the space of its symbols.
constexpr uint64_t kIdleCompactionDivisor = 16;

// The log's thread resets the file of the generation before `generation`, and syncs wait meanwhile. On ext4
// that takes 0.2 to 0.4 s per GB, so the write thread first frees what exceeds the log of a small slot map.
absl::Status shrink_obsolete_log(const StoreDirectory& directory, uint64_t generation) {
  const absl::StatusOr<std::shared_ptr<File>> file =
      directory.open_file(get_log_name(generation + 1), OpenMode::kExisting);
  if (!file.ok()) return absl::IsNotFound(file.status()) ? absl::OkStatus() : file.status();
  BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t file_bytes, (*file)->get_size());
  if (file_bytes <= kDefaultMaxGenerationBytes) return absl::OkStatus();
  BATCHSTORE_RETURN_IF_ERROR((*file)->truncate(kDefaultMaxGenerationBytes));
  return (*file)->sync();
}

}  // namespace

CapturedState capture_state(StoreObserver& observer, const StoreIndex& index) {
  return {observer.capture_records(), index, observer.get_pending_bytes()};
}

Checkpointer::Checkpointer(const StoreParts& store, uint64_t min_log_bytes, CheckpointSize last_size)
    : store_(store),
      min_log_bytes_(min_log_bytes),
      generation_limit_bytes_(get_max_generation_bytes()),
      stagger_factor_(draw_stagger_factor(store.runtime)),
      last_size_(last_size),
      stored_pending_bytes_(last_size.pending_bytes),
      last_start_time_(store.runtime.get_time()),
      start_timer_(store.runtime.create_timer([this] { start_checkpoint(); })),
      idle_timer_(store.runtime.create_timer([this] { compact_if_idle(); })) {}

void Checkpointer::record_change() {
  last_change_time_ = store_.runtime.get_time();
  generation_limit_bytes_ = std::max(generation_limit_bytes_, get_max_generation_bytes());
  if (!idle_timer_->is_set()) idle_timer_->set_deadline(last_change_time_ + kIdleWriteDelay);
  schedule_if_due();
}

void Checkpointer::count_imported_bytes(uint64_t byte_count) {
  imported_bytes_ += byte_count;
  record_change();
}

void Checkpointer::sync_imports(Callback on_durable) {
  if (imported_bytes_ == 0 && !is_running_) return store_.log.sync(std::move(on_durable));
  waiters_.push_back(std::move(on_durable));
  schedule_if_due();
}

void Checkpointer::request_compaction() {
  if (is_running_ || estimate_compaction_gain() < get_min_compaction_gain()) return;
  request_checkpoint();
}

void Checkpointer::request_checkpoint() {
  needs_compaction_ = true;
  schedule_if_due();
}

uint64_t Checkpointer::get_slot_map_log_bytes() const {
  return kLogBytesPerSlotMapByte * store_.index.get_slot_map_size().get_checkpoint_bytes();
}

uint64_t Checkpointer::get_max_generation_bytes() const {
  return std::max({kDefaultMaxGenerationBytes, 3 * min_log_bytes_, get_slot_map_log_bytes()});
}

uint64_t Checkpointer::get_log_limit_bytes() const {
  return std::max(previous_generation_limit_bytes_, generation_limit_bytes_);
}

bool Checkpointer::is_log_full() const {
  return previous_generation_bytes_ + store_.log.get_generation_bytes() >= get_log_limit_bytes() * 3 / 2;
}

bool Checkpointer::is_due() const {
  if (needs_compaction_ || !waiters_.empty() || imported_bytes_ >= kMaxUnsyncedImportBytes) return true;
  const uint64_t log_bytes = store_.log.get_generation_bytes();
  if (log_bytes >= get_max_generation_bytes()) return true;
  // Under bulk puts each checkpoint copies megabytes of pending bytes, so those beyond one batch count twice.
  const uint64_t bulk_bytes = std::max<uint64_t>(last_size_.pending_bytes, kFullBatchBytes) - kFullBatchBytes;
  if (log_bytes < std::max(2 * (last_size_.total_bytes + bulk_bytes), get_slot_map_log_bytes())) return false;
  const Duration interval = store_.runtime.get_time() - last_start_time_;
  if (interval < kMinInterval) return log_bytes / kMaxLogFactor >= min_log_bytes_;
  if (interval >= kMaxInterval * stagger_factor_) return log_bytes > min_log_bytes_ / kMaxLogFactor;
  return static_cast<double>(log_bytes) >= static_cast<double>(min_log_bytes_) * stagger_factor_;
}

void Checkpointer::schedule_if_due() {
  if (!is_running_ && !start_timer_->is_set() && is_due()) start_timer_->set_deadline(Duration::zero());
}

uint64_t Checkpointer::get_min_compaction_gain() const {
  return std::max(kMinCompactionGainBytes, get_permanent_bytes() / 4);
}

uint64_t Checkpointer::estimate_compaction_gain() const {
  const uint64_t reclaimable_bytes = get_reclaimable_bytes();
  return reclaimable_bytes - std::min(reclaimable_bytes, store_.observer.get_pending_bytes());
}

void Checkpointer::compact_if_idle() {
  const Duration now = store_.runtime.get_time();
  const Duration idle_time = (is_running_ ? now : last_change_time_) + kIdleWriteDelay;
  if (now < idle_time) return idle_timer_->set_deadline(idle_time);
  if (estimate_compaction_gain() > store_.index.count_slot_bytes() / kIdleCompactionDivisor)
    request_compaction();
}

void Checkpointer::start_checkpoint() {
  BATCHSTORE_PROBE("storage.checkpoint");
  is_running_ = true;
  stagger_factor_ = waiters_.empty() && !needs_compaction_ ? 1 : draw_stagger_factor(store_.runtime);
  last_start_time_ = store_.runtime.get_time();
  CapturedState state = capture_state(store_.observer, store_.index);
  on_checkpoint_start();
  const bool has_imports = std::exchange(imported_bytes_, 0) != 0;
  const auto size = std::make_shared<CheckpointSize>();
  if (std::exchange(needs_compaction_, false)) BATCHSTORE_PROBE("storage.compaction");
  previous_generation_bytes_ = store_.log.get_generation_bytes();
  previous_generation_limit_bytes_ = std::exchange(generation_limit_bytes_, get_max_generation_bytes());
  const LogStart log_start = store_.log.start_generation(2 * get_log_limit_bytes());
  store_.buffer.run_after_flush(
      [this, state = std::move(state), log_start, size, file = std::shared_ptr<File>()]() mutable {
        // Otherwise an earlier attempt has written the file, with the deferred writes of its own sync_files.
        if (state.emit_records != nullptr) {
          BATCHSTORE_RETURN_IF_ERROR(store_.symbol_files.sync_files());
          BATCHSTORE_ASSIGN_OR_RETURN(
              *size, write_checkpoint(store_.directory, kNextCheckpointName, state,
                                      store_.symbol_files.get_deferred_writes(), log_start, file));
        }
        BATCHSTORE_RETURN_IF_ERROR(install_checkpoint(store_.directory, kNextCheckpointName, file));
        stored_pending_bytes_ = size->pending_bytes;
        return shrink_obsolete_log(store_.directory, log_start.position.generation);
      },
      [this, has_imports, log_start, size, waiters = std::exchange(waiters_, {})]() mutable {
        last_size_ = *size;
        on_checkpoint_end();
        store_.log.truncate_obsolete_file();
        if (has_imports) store_.log.append_entry(RequireCheckpointEntry{log_start.position.generation});
        is_running_ = false;
        cloned_bytes_ = 0;
        previous_generation_bytes_ = 0;
        previous_generation_limit_bytes_ = 0;
        for (Callback& on_durable : waiters) store_.log.sync(std::move(on_durable));
        schedule_if_due();
      });
}

}  // namespace batchstore::storage
