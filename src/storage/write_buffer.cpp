#include "storage/write_buffer.h"

#include "storage/bucket_summary.h"
#include "storage/write_timing.h"

namespace batchstore::storage {
namespace {

// One import job runs while the next waits, so that the writing thread is never idle. Imports that arrive
// meanwhile are merged.
constexpr size_t kMaxImportJobs = 2;
// Approximates the heap blocks and map entries of a run, which outweigh a small slot.
constexpr uint64_t kRunOverheadBytes = 352;

uint64_t get_memory_bytes(const SlotRun& run) { return kRunOverheadBytes + run.slots.size(); }
uint64_t get_memory_bytes(const MovedPage& moved) { return kRunOverheadBytes + moved.page.size(); }

}  // namespace

WriteBuffer::WriteBuffer(FileSystem& files, Runtime& runtime, SymbolFiles& symbol_files, WriteAheadLog& log,
                         uint64_t flush_bytes, FailureHandler on_failure)
    : runtime_(runtime),
      symbol_files_(symbol_files),
      log_(log),
      flush_bytes_(flush_bytes),
      jobs_(files, runtime, JobQueue::kWrite, std::move(on_failure)),
      flush_timer_(runtime.create_timer([this] { flush_logged_slots(); })) {}

void WriteBuffer::add_logged_slot(std::shared_ptr<const SlotRun> run) {
  if (unflushed_runs_.insert_or_assign(run->get_key(), run).second) {
    unflushed_bytes_ += get_memory_bytes(*run);
    buffered_bytes_ += get_memory_bytes(*run);
  }
  const InstanceKey key = run->get_key();
  logged_runs_[key] = std::move(run);
  if (unflushed_bytes_ >= flush_bytes_) return flush_logged_slots();
  if (flush_timer_->is_set()) return;
  flush_timer_->set_deadline(runtime_.get_time() + std::chrono::duration_cast<Duration>(
                                                       kIdleWriteDelay * draw_stagger_factor(runtime_)));
}

void WriteBuffer::add_moved_page(std::shared_ptr<const MovedPage> moved) {
  unflushed_bytes_ += get_memory_bytes(*moved);
  buffered_bytes_ += get_memory_bytes(*moved);
  moved_pages_[moved->bucket_key] = moved;
  unflushed_pages_.push_back(std::move(moved));
}

const SlotRun& WriteBuffer::add_imported_slots(SlotRun start, bool are_originals,
                                               std::span<const uint64_t> tags, Bytes symbols) {
  const size_t slot_bytes = get_slot_bytes(start.table.shape);
  if (unsubmitted_imports_.empty() ||
      unsubmitted_imports_.back()->get_bucket_key() != start.get_bucket_key() ||
      unsubmitted_imports_.back()->get_end_stripe() != start.first_stripe) {
    const auto& run = unsubmitted_imports_.emplace_back(std::make_shared<SlotRun>(std::move(start)));
    run->slots.reserve(tags.size() * slot_bytes);
    imported_runs_[run->get_key()] = run;
    buffered_bytes_ += kRunOverheadBytes;
  }
  SlotRun& run = *unsubmitted_imports_.back();
  SlotIdentity identity{run.table.instance, run.get_end_stripe(), are_originals};
  for (const uint64_t tag : tags) {
    append_dense_entry(tag, run.entries);
    append_slot(identity, tag, symbols.first(run.table.shape.symbol_bytes), run.slots);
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

const SlotRun* WriteBuffer::find_run(uint64_t instance, StripeId stripe) const {
  if (const auto logged = logged_runs_.find({instance, stripe}); logged != logged_runs_.end()) {
    return logged->second.get();
  }
  const auto next = imported_runs_.upper_bound({instance, stripe});
  if (next == imported_runs_.begin()) return nullptr;
  const SlotRun& run = *std::prev(next)->second;
  return run.table.instance == instance && stripe < run.get_end_stripe() ? &run : nullptr;
}

void WriteBuffer::overlay_page(const CreateTableEntry& table, uint64_t bucket, const FileLocation& location,
                               MutableBytes page) const {
  if (const auto moved = moved_pages_.find({table.instance, bucket}); moved != moved_pages_.end()) {
    std::ranges::copy(moved->second->page, page.begin());
  }
  const StripeId first_stripe = bucket * table.shape.bucket_stripes;
  for (const RunMap* runs : {&imported_runs_, &logged_runs_}) {
    const auto end = runs->lower_bound({table.instance, first_stripe + table.shape.bucket_stripes});
    for (auto entry = runs->lower_bound({table.instance, first_stripe}); entry != end; ++entry) {
      const SlotRun& run = *entry->second;
      if (run.page_location == location)
        std::ranges::copy(run.entries, page.subspan(run.offset_in_page).begin());
    }
  }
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
  if (unflushed_runs_.empty() || is_stopped_) return;
  const auto batch = std::make_shared<WriteBatch>(WriteBatch{.pages = std::exchange(unflushed_pages_, {})});
  for (auto& [key, run] : std::exchange(unflushed_runs_, {})) batch->runs.push_back(std::move(run));
  unflushed_bytes_ = 0;
  flush_timer_->cancel();
  submit_imports();  // An imported slot must reach the file before the logged slot that replaces it.
  log_.sync([this, batch] {
    submit_job([this, batch] { return symbol_files_.write_logged_batch(*batch); },
               [this, batch] { release_batch(*batch, logged_runs_); });
  });
}

void WriteBuffer::submit_imports() {
  if (unsubmitted_imports_.empty() && import_waiters_.empty()) return;
  const auto batch = std::make_shared<WriteBatch>();
  batch->runs.assign(unsubmitted_imports_.begin(), unsubmitted_imports_.end());
  unsubmitted_imports_.clear();
  ++import_job_count_;
  const auto is_disk_full = std::make_shared<bool>(false);
  Job write_batch = [this, batch, is_disk_full] {
    const absl::Status status = symbol_files_.write_imported_batch(*batch);
    *is_disk_full = absl::IsResourceExhausted(status);
    return *is_disk_full ? absl::OkStatus() : status;
  };
  submit_job(std::move(write_batch),
             [this, batch, is_disk_full, waiters = std::exchange(import_waiters_, {})]() mutable {
               release_batch(*batch, imported_runs_);
               for (const auto& run : batch->runs) {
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

void WriteBuffer::release_batch(const WriteBatch& batch, RunMap& owner) {
  for (const auto& moved : batch.pages) {
    buffered_bytes_ -= get_memory_bytes(*moved);
    if (moved_pages_.at(moved->bucket_key) != moved) continue;  // A newer page is buffered.
    moved_pages_.erase(moved->bucket_key);
    invalidate_reads(moved->bucket_key);
  }
  for (const auto& run : batch.runs) {
    buffered_bytes_ -= get_memory_bytes(*run);
    const auto entry = owner.find(run->get_key());
    if (entry->second != run) continue;  // A newer slot is buffered.
    owner.erase(entry);
    invalidate_reads(run->get_bucket_key());
  }
}

void WriteBuffer::invalidate_reads(const InstanceKey& bucket) {
  if (const auto readers = readers_.find(bucket); readers != readers_.end()) ++readers->second.version;
}

}  // namespace batchstore::storage
