#include "storage/checkpointer.h"

#include "common/check.h"
#include "common/errors.h"
#include "storage/checkpoint_file.h"
#include "storage/file_names.h"

namespace batchstore::storage {
namespace {

// A busy store spends disk space on its log rather than take checkpoints more often than this.
constexpr Duration kMinInterval = std::chrono::seconds(2);
constexpr uint64_t kMaxLogFactor = 16;
// Log files keep their size, so a store with few writes takes a checkpoint at this interval, once its log has
// 1 / kMaxLogFactor of the limit.
constexpr Duration kMaxInterval = std::chrono::seconds(30);
// Bounds the imports that a crash can undo.
constexpr uint64_t kMaxUnsyncedImportBytes = uint64_t{4} << 30U;

}  // namespace

Checkpointer::Checkpointer(const Dependencies& store, uint64_t min_log_bytes, uint64_t replayed_bytes)
    : store_(store),
      min_log_bytes_(min_log_bytes),
      stagger_factor_(draw_stagger_factor()),
      replayed_bytes_(replayed_bytes),
      last_start_time_(store.runtime.get_time()),
      start_timer_(store.runtime.create_timer([this] { start_checkpoint(); })) {}

void Checkpointer::schedule_if_due() {
  if (!is_running_ && !start_timer_->is_set() && is_due()) start_timer_->set_deadline(Duration::zero());
}

void Checkpointer::count_imported_bytes(uint64_t byte_count) {
  imported_bytes_ += byte_count;
  schedule_if_due();
}

void Checkpointer::sync_imports(Callback on_durable) {
  if (imported_bytes_ == 0 && !is_running_) return store_.log.sync(std::move(on_durable));
  waiters_.push_back(std::move(on_durable));
  schedule_if_due();
}

// All servers start or finish an import together, and their logs grow at one rate. If they share a disk,
// their simultaneous checkpoints would delay its syncs by seconds.
double Checkpointer::draw_stagger_factor() const {
  return 0.5 + static_cast<double>(store_.runtime.generate_random() % 1024) / 1024;
}

bool Checkpointer::is_due() const {
  if (!waiters_.empty() || imported_bytes_ >= kMaxUnsyncedImportBytes) return true;
  const uint64_t log_bytes = replayed_bytes_ + store_.log.get_generation_bytes();
  if (log_bytes < 2 * last_checkpoint_bytes_) return false;
  const Duration interval = store_.runtime.get_time() - last_start_time_;
  if (interval < kMinInterval) return log_bytes / kMaxLogFactor >= min_log_bytes_;
  if (interval >= kMaxInterval * stagger_factor_) return log_bytes > min_log_bytes_ / kMaxLogFactor;
  return static_cast<double>(log_bytes) >= static_cast<double>(min_log_bytes_) * stagger_factor_;
}

std::vector<Batch> Checkpointer::capture_state() const {
  std::vector<Batch> batches(1);
  const auto emit_entry = [&](const LogEntry& entry) {
    if (batches.back().is_full()) batches.emplace_back().reserve_full_size();
    batches.back().append_entry(entry);
  };
  store_.observer.write_snapshot([&](Bytes record) { emit_entry(RecordEntry{record}); });
  for (const auto& [id, table] : store_.index.get_tables()) table.emit_entries(emit_entry);
  return batches;
}

void Checkpointer::start_checkpoint() {
  BATCHSTORE_PROBE("storage.checkpoint");
  is_running_ = true;
  stagger_factor_ = waiters_.empty() ? 1 : draw_stagger_factor();
  last_start_time_ = store_.runtime.get_time();
  std::vector<Batch> batches = capture_state();
  replayed_bytes_ = imported_bytes_ = last_checkpoint_bytes_ = 0;
  for (const Batch& batch : batches) last_checkpoint_bytes_ += batch.get_payload_bytes();
  store_.buffer.run_after_flush(
      [this, batches = std::move(batches), log_start = store_.log.start_generation()]() mutable {
        return write_checkpoint(std::move(batches), log_start);
      },
      [this, waiters = std::exchange(waiters_, {})]() mutable {
        is_running_ = false;
        for (Callback& on_durable : waiters) store_.log.sync(std::move(on_durable));
        schedule_if_due();
      });
}

absl::Status Checkpointer::write_checkpoint(std::vector<Batch> batches, const LogPosition& log_start) const {
  absl::StatusOr<CheckpointWriter> writer =
      CheckpointWriter::create(store_.files, kNextCheckpointName, log_start);
  BATCHSTORE_RETURN_IF_ERROR(writer.status());
  for (Batch& batch : batches) BATCHSTORE_RETURN_IF_ERROR(writer->write_batch(std::move(batch)));
  BATCHSTORE_RETURN_IF_ERROR(store_.symbol_files.sync_files());
  return writer->commit();
}

}  // namespace batchstore::storage
