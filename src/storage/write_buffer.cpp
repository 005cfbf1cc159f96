#include "storage/write_buffer.h"

#include <ranges>

#include "storage/bucket_summary.h"
#include "storage/write_timing.h"

namespace batchstore::storage {
namespace {

// One import job runs while the next waits, so that the writing thread is never idle. Imports that arrive
// meanwhile are merged.
constexpr size_t kMaxImportJobs = 2;

}  // namespace

WriteBuffer::WriteBuffer(FileSystem& files, Runtime& runtime, SymbolFiles& symbol_files, WriteAheadLog& log,
                         uint64_t flush_bytes, FailureHandler on_failure)
    : runtime_(runtime),
      symbol_files_(symbol_files),
      log_(log),
      flush_bytes_(flush_bytes),
      jobs_(files, runtime, JobQueue::kWrite, std::move(on_failure)),
      flush_timer_(runtime.create_timer([this] { flush_logged_slots(); })) {}

void WriteBuffer::add_logged_slot(const SlotAddress& address, const SlotImage& image) {
  LoggedBatch& batch = *logged_batches_.back();
  batch.add_slot(address, image);
  if (batch.get_memory_bytes() >= flush_bytes_) return flush_logged_slots();
  if (flush_timer_->is_set()) return;
  flush_timer_->set_deadline(runtime_.get_time() + std::chrono::duration_cast<Duration>(
                                                       kIdleWriteDelay * draw_stagger_factor(runtime_)));
}

void WriteBuffer::add_moved_page(MovedPage moved) { logged_batches_.back()->add_page(std::move(moved)); }

const SlotRun& WriteBuffer::add_imported_slots(SlotAddress start, bool are_originals,
                                               std::span<const uint64_t> tags, Bytes symbols) {
  const size_t slot_bytes = get_slot_bytes(start.table.shape);
  if (unsubmitted_imports_.empty() ||
      unsubmitted_imports_.back()->get_bucket_key() != start.get_bucket_key() ||
      unsubmitted_imports_.back()->get_end_stripe() != start.first_stripe) {
    const auto& run = unsubmitted_imports_.emplace_back(std::make_shared<SlotRun>(SlotRun{std::move(start)}));
    run->slots.reserve(tags.size() * slot_bytes);
    imported_runs_[run->get_key()] = run;
    buffered_bytes_ += kBufferedWriteOverheadBytes;
  }
  SlotRun& run = *unsubmitted_imports_.back();
  SlotIdentity identity{run.table.instance, run.get_end_stripe(), are_originals};
  for (const uint64_t tag : tags) {
    append_dense_entry(tag, run.entries);
    run.slots.resize(run.slots.size() + slot_bytes);
    encode_slot(identity, tag, symbols.first(run.table.shape.symbol_bytes),
                MutableBytes(run.slots).last(slot_bytes));
    symbols = symbols.subspan(run.table.shape.symbol_bytes);
    ++identity.stripe;
  }
  buffered_bytes_ += tags.size() * slot_bytes;
  return run;
}

void WriteBuffer::wait_for_imports(Callback on_written) {
  import_waiters_.push_back(std::move(on_written));
  if (import_job_count_ < kMaxImportJobs) submit_imports();
}

void WriteBuffer::run_after_flush(Job job, Callback on_success) {
  submit_imports();
  flush_logged_slots();
  log_.sync([this, job = std::move(job), on_success = std::move(on_success)]() mutable {
    submit_job(std::move(job), std::move(on_success));
  });
}

void WriteBuffer::add_replayed_batch(std::shared_ptr<LoggedBatch> batch) {
  buffered_bytes_ += batch->get_memory_bytes();
  logged_batches_.insert(logged_batches_.begin(), std::move(batch));
  submit_job(&absl::OkStatus, [this] { release_oldest_batch(); });
}

Bytes WriteBuffer::find_slot(const CreateTableEntry& table, StripeId stripe,
                             const std::optional<MappedSlot>& mapped) const {
  const InstanceKey bucket{table.instance, stripe / table.shape.bucket_stripes};
  for (const auto& batch : std::views::reverse(logged_batches_)) {
    if (const LoggedBatch::Slot* slot = batch->find_slot(bucket, stripe))
      return !mapped || slot->location == locate_mapped_slot(table, mapped->slot) ? slot->content : Bytes();
  }
  const auto next = imported_runs_.upper_bound({table.instance, stripe});
  if (mapped || next == imported_runs_.begin()) return {};
  const SlotRun& run = *std::prev(next)->second;
  return run.table.instance == table.instance && stripe < run.get_end_stripe() ? run.get_slot(stripe)
                                                                               : Bytes();
}

bool WriteBuffer::has_moved_page(const InstanceKey& bucket) const {
  return std::ranges::any_of(logged_batches_, [&](const auto& batch) { return batch->has_page(bucket); });
}

void WriteBuffer::overlay_page(const CreateTableEntry& table, uint64_t bucket, const FileLocation& location,
                               MutableBytes page) const {
  const StripeId first_stripe = bucket * table.shape.bucket_stripes;
  const auto end = imported_runs_.lower_bound({table.instance, first_stripe + table.shape.bucket_stripes});
  for (auto entry = imported_runs_.lower_bound({table.instance, first_stripe}); entry != end; ++entry) {
    const SlotRun& run = *entry->second;
    if (run.page_location == location)
      std::ranges::copy(run.entries, page.subspan(run.offset_in_page).begin());
  }
  for (const auto& batch : logged_batches_) batch->overlay_page({table.instance, bucket}, location, page);
}

uint64_t WriteBuffer::begin_read(const InstanceKey& bucket) {
  BucketReaders& readers = readers_[bucket];
  ++readers.reader_count;
  return readers.version;
}

bool WriteBuffer::end_read(const InstanceKey& bucket, uint64_t begin_version) {
  const auto readers = readers_.find(bucket);
  const bool is_unchanged = readers->second.version == begin_version;
  if (--readers->second.reader_count == 0) readers_.erase(readers);
  return is_unchanged;
}

void WriteBuffer::flush_logged_slots() {
  const std::shared_ptr<const LoggedBatch> batch = logged_batches_.back();
  if (batch->get_slots().empty() || is_stopped_) return;
  logged_batches_.push_back(std::make_shared<LoggedBatch>());
  buffered_bytes_ += batch->get_memory_bytes();
  flush_timer_->cancel();
  submit_imports();  // An imported slot must reach the file before the logged slot that replaces it.
  log_.sync([this, batch] {
    submit_job([this, batch] { return symbol_files_.write_logged_batch(*batch); },
               [this] { release_oldest_batch(); });
  });
}

void WriteBuffer::submit_imports() {
  if (unsubmitted_imports_.empty() && import_waiters_.empty()) return;
  const std::vector<std::shared_ptr<SlotRun>> runs = std::exchange(unsubmitted_imports_, {});
  ++import_job_count_;
  const auto is_disk_full = std::make_shared<bool>(false);
  Job write_batch = [this, runs, is_disk_full] {
    const absl::Status status = symbol_files_.write_imported_runs(runs);
    *is_disk_full = absl::IsResourceExhausted(status);
    return *is_disk_full ? absl::OkStatus() : status;
  };
  submit_job(std::move(write_batch),
             [this, runs, is_disk_full, waiters = std::exchange(import_waiters_, {})]() mutable {
               for (const auto& run : runs) release_imported_run(*run);
               for (const auto& run : runs) {
                 if (*is_disk_full) on_import_discarded(*run);
               }
               if (--import_job_count_ < kMaxImportJobs) submit_imports();
               const std::weak_ptr<bool> lifetime = lifetime_;
               for (Callback& on_written : waiters) {
                 if (!lifetime.expired()) on_written();
               }
             });
}

void WriteBuffer::submit_job(Job job, Callback on_success) {
  if (is_stopped_) return;
  jobs_.submit_job(std::move(job), [this, on_success = std::move(on_success)]() mutable {
    if (!is_stopped_) on_success();
  });
}

void WriteBuffer::release_oldest_batch() {
  const LoggedBatch& batch = *logged_batches_.front();
  buffered_bytes_ -= batch.get_memory_bytes();
  for (auto& [bucket, readers] : readers_) {
    if (batch.has_bucket(bucket)) ++readers.version;
  }
  logged_batches_.erase(logged_batches_.begin());
}

void WriteBuffer::release_imported_run(const SlotRun& run) {
  buffered_bytes_ -= kBufferedWriteOverheadBytes + run.slots.size();
  if (const auto readers = readers_.find(run.get_bucket_key()); readers != readers_.end())
    ++readers->second.version;
  imported_runs_.erase(run.get_key());
}

}  // namespace batchstore::storage
