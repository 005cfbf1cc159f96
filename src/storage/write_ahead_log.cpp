#include "storage/write_ahead_log.h"

#include <algorithm>

#include "common/check.h"
#include "common/errors.h"
#include "storage/file_names.h"
#include "storage/log_restoration.h"
#include "storage/write_timing.h"

namespace batchstore::storage {
namespace {

constexpr uint64_t kMinGrowthBytes = uint64_t{64} << 10U;
constexpr uint64_t kMaxGrowthBytes = uint64_t{256} << 10U;
constexpr uint64_t kMaxAllocationBytes = uint64_t{2} << 20U;
// The first write to an allocated block also changes the file's metadata. From this batch size on, that costs
// less than writing zeros in advance.
constexpr uint64_t kLargeBatchBytes = uint64_t{32} << 10U;

absl::Status allocate_space(LogFile& log, uint64_t required_bytes, SpaceReserve& reserve) {
  uint64_t size = round_up(
      required_bytes + std::clamp(required_bytes / 4, kMinGrowthBytes, kMaxAllocationBytes), kBlockBytes);
  const auto allocate_size = [&] { return log.file->allocate(log.durable_bytes, size - log.durable_bytes); };
  absl::Status status = allocate_size();
  if (absl::IsResourceExhausted(status)) {  // The reserve pays only for the space that is required.
    size = round_up(required_bytes + 1, kBlockBytes);
    status = reserve.run_with_reserve(allocate_size);
  }
  BATCHSTORE_RETURN_IF_ERROR(status.ok() ? log.file->sync() : status);
  log.durable_bytes = size;
  return absl::OkStatus();
}

}  // namespace

absl::Status reset_log_file(LogFile& log, const LogHeader& header, SpaceReserve& reserve) {
  BATCHSTORE_RETURN_IF_ERROR(log.file->truncate(kEmptyLogBytes));
  log.durable_bytes = kEmptyLogBytes;
  return reserve.run_with_reserve([&] { return log.file->write_durably(0, encode_empty_log(header)); });
}

WriteAheadLog::WriteAheadLog(FileSystem& files, Runtime& runtime, const StoreDirectory& directory,
                             LogFiles log_files, const LogStart& start, FailureHandler on_failure)
    : runtime_(runtime),
      directory_(directory),
      alignment_(start.batch_alignment),
      on_failure_(std::move(on_failure)),
      jobs_(files, runtime, JobQueue::kLog, on_failure_),
      open_position_(start.position),
      commit_timer_(runtime.create_timer([this] {
        write_next_batch();
        run_durable_callbacks();
      })),
      idle_timer_(runtime.create_timer([this] { write_if_idle(); })),
      inline_timer_(runtime.create_timer([this] { write_inline(); })),
      log_files_(std::move(log_files)) {}

void WriteAheadLog::append_entry(const LogEntry& entry) {
  if (is_stopped_) return;
  open_batch_.append_entry(entry);
  finish_append();
}

void WriteAheadLog::append_record(size_t record_bytes, RecordEncoder encode_record) {
  if (is_stopped_) return;
  encode_record(open_batch_.append_record(record_bytes));
  finish_append();
}

void WriteAheadLog::finish_append() {
  schedule_idle_write();
  if (!open_batch_.is_full()) return;
  close_batch();
  write_next_batch();
}

void WriteAheadLog::sync(Callback on_durable) {
  if (is_stopped_) return;
  const uint64_t open_batch_count = open_batch_.get_payload_bytes() == 0 ? 0 : 1;
  waiters_.push_back({open_position_.cursor.sequence + open_batch_count, std::move(on_durable)});
  // The timer fires at the end of the turn, so that all syncs of one turn share a batch.
  if (!is_writing_ && !commit_timer_->is_set()) commit_timer_->set_deadline(Duration::zero());
}

void WriteAheadLog::seal_entries() {
  if (is_stopped_) return;
  while (last_batch_has_entries_ || open_batch_.get_payload_bytes() != 0) close_batch();
  write_next_batch();
}

LogStart WriteAheadLog::start_generation(uint64_t max_total_bytes) {
  if (open_batch_.get_payload_bytes() != 0) close_batch();
  ++open_position_.generation;
  max_end_offset_ = max_total_bytes - std::min(max_total_bytes, std::exchange(generation_bytes_, 0));
  write_next_batch();
  return {open_position_, alignment_};
}

void WriteAheadLog::truncate_obsolete_file() {
  if (is_stopped_) return;
  const LogHeader header{open_position_.cursor.salt, (open_position_.generation + 1) % 2,
                         open_position_.generation};
  submit_job(
      [this, header] {
        return reset_log_file(log_files_[header.file_index], header, directory_.get_reserve());
      },
      [] {});
  max_end_offset_ = UINT64_MAX;
  write_next_batch();
}

void WriteAheadLog::schedule_file_check() {
  if (!is_stopped_ && !is_suspended_ && jobs_.is_empty())
    submit_job([this] { return restore_deleted_files(); }, [] {});
}

void WriteAheadLog::resume_writes() {
  is_suspended_ = false;
  commit_timer_->set_deadline(Duration::zero());
}

void WriteAheadLog::stop() {
  is_stopped_ = true;
  open_batch_ = {};
  closed_batches_.clear();
  waiters_.clear();
  idle_timer_->cancel();
  inline_timer_->cancel();
}

void WriteAheadLog::close_batch() {
  last_batch_has_entries_ = open_batch_.get_payload_bytes() != 0;
  const uint64_t offset = kLogHeaderBytes + generation_bytes_;
  const size_t size = open_batch_.get_encoded_bytes(alignment_);
  generation_bytes_ += size;
  closed_bytes_ += size;
  closed_batches_.push_back({std::exchange(open_batch_, {}), open_position_, offset, offset + size});
  ++open_position_.cursor.sequence;
}

void WriteAheadLog::write_next_batch() {
  if (is_writing_ || is_suspended_) return;
  if (closed_batches_.empty()) {
    if (waiters_.empty() || waiters_.back().end_sequence <= durable_sequence_) return;
    close_batch();
  }
  const ClosedBatch& next = closed_batches_.front();
  if (next.position.generation == open_position_.generation && next.end_offset > max_end_offset_) return;
  is_writing_ = true;
  Batch unused = std::exchange(active_batch_, std::move(closed_batches_.front())).batch;
  closed_batches_.pop_front();
  unused.clear();
  if (open_batch_.get_payload_bytes() == 0) open_batch_ = std::move(unused);
  can_write_inline() ? inline_timer_->set_deadline({}) : write_on_thread();
}

// A handoff to the thread and back costs several times as much as copying a small batch.
bool WriteAheadLog::can_write_inline() const {
  if (!jobs_.is_empty()) return false;
  const LogFile& log = log_files_[active_batch_.position.generation % 2];
  return log.file->is_memory_backed() && active_batch_.offset != kLogHeaderBytes &&
         active_batch_.end_offset - active_batch_.offset <= kMaxGrowthBytes &&
         active_batch_.end_offset + kLargeBatchBytes < log.durable_bytes;
}

void WriteAheadLog::write_inline() {
  if (!can_write_inline()) return write_on_thread();
  const absl::Status status = write_batch(log_files_[active_batch_.position.generation % 2], active_batch_);
  if (absl::IsResourceExhausted(status)) return write_on_thread();
  status.ok() ? finish_batch() : on_failure_(status);
}

void WriteAheadLog::write_on_thread() {
  submit_job([this] { return write_batch(log_files_[active_batch_.position.generation % 2], active_batch_); },
             [this] { finish_batch(); });
}

void WriteAheadLog::submit_job(Job job, Callback on_success) {
  jobs_.submit_job(
      [this, job = std::move(job)]() mutable {
        absl::Status status = job();
        file_bytes_ = log_files_[0].durable_bytes + log_files_[1].durable_bytes - 2 * kEmptyLogBytes;
        return status;
      },
      std::move(on_success));
}

void WriteAheadLog::finish_batch() {
  is_writing_ = false;
  closed_bytes_ -= active_batch_.end_offset - active_batch_.offset;
  ++durable_sequence_;
  write_next_batch();
  run_durable_callbacks();
}

void WriteAheadLog::run_durable_callbacks() {
  const std::weak_ptr<bool> lifetime = lifetime_;
  // Waiters that the callbacks add are left for the next turn.
  for (size_t count = waiters_.size(); count > 0; --count) {
    if (waiters_.empty() || waiters_.front().end_sequence > durable_sequence_) return;
    Callback on_durable = std::move(waiters_.front().on_durable);
    waiters_.pop_front();
    on_durable();
    if (lifetime.expired()) return;
  }
}

void WriteAheadLog::schedule_idle_write() {
  if (idle_timer_->is_set()) return;
  idle_sequence_ = open_position_.cursor.sequence;
  idle_timer_->set_deadline(runtime_.get_time() + kIdleWriteDelay);
}

// An idle log ends with an empty batch, so that damage to its last entries cannot pass for a torn write.
void WriteAheadLog::write_if_idle() {
  if (open_position_.cursor.sequence == idle_sequence_) {
    close_batch();
    write_next_batch();
  }
  if (last_batch_has_entries_ || open_batch_.get_payload_bytes() != 0) return schedule_idle_write();
  open_batch_ = {};  // Frees the memory of a burst.
}

absl::Status WriteAheadLog::write_batch(LogFile& log, ClosedBatch& closed) {
  const uint64_t offset = closed.offset;
  // min_file_bytes then covers the next batch's header too, so that no truncation goes unnoticed.
  if (closed.end_offset >= log.durable_bytes)
    BATCHSTORE_RETURN_IF_ERROR(allocate_space(log, closed.end_offset, directory_.get_reserve()));
  // The zeros share the batch's write. A write of their own would delay the slowest holder of most rows.
  const bool appends_zeros = closed.end_offset - offset < kLargeBatchBytes &&
                             log.durable_bytes - closed.end_offset <= kLargeBatchBytes;
  const uint64_t end_offset =
      appends_zeros
          ? round_up(closed.end_offset + std::clamp(closed.end_offset, kMinGrowthBytes, kMaxGrowthBytes),
                     kBlockBytes)
          : closed.end_offset;
  Bytes encoded = closed.batch.encode(closed.position.cursor, log.durable_bytes, end_offset - offset);
  const auto write_encoded = [&] { return log.file->write_durably(offset, encoded); };
  absl::Status status = write_encoded();
  if (absl::IsResourceExhausted(status)) {
    encoded = encoded.first(closed.end_offset - offset);  // Drops the zeros.
    status = directory_.get_reserve().run_with_reserve(write_encoded);
  }
  log.durable_bytes = std::max<uint64_t>(log.durable_bytes, offset + encoded.size());
  return status.ok() ? restore_deleted_files() : status;
}

absl::Status WriteAheadLog::restore_deleted_files() {
  for (size_t index = 0; index < log_files_.size(); ++index)
    BATCHSTORE_RETURN_IF_ERROR(
        restore_log_if_deleted(directory_, get_log_name(index), log_files_[index].file));
  return absl::OkStatus();
}

}  // namespace batchstore::storage
