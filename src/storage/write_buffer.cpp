#include "storage/write_buffer.h"

namespace batchstore::storage {
namespace {

// One import job runs while the next waits, so that the writing thread is never idle. Imports that arrive
// meanwhile are merged.
constexpr size_t kMaxImportJobs = 2;
// Approximates the heap blocks and map entries of a run, which outweigh a small slot.
constexpr uint64_t kRunOverheadBytes = 256;

uint64_t get_memory_bytes(const SlotRun& run) { return kRunOverheadBytes + run.slots.size(); }

}  // namespace

WriteBuffer::WriteBuffer(FileSystem& files, Runtime& runtime, SymbolFiles& symbol_files, WriteAheadLog& log,
                         uint64_t flush_bytes, FailureHandler on_failure)
    : files_(files),
      runtime_(runtime),
      symbol_files_(symbol_files),
      log_(log),
      flush_bytes_(flush_bytes),
      on_failure_(std::move(on_failure)),
      flush_timer_(runtime.create_timer([this] { flush_logged_slots(); })) {}

void WriteBuffer::add_logged_slot(std::shared_ptr<const SlotRun> run) {
  if (unflushed_runs_.insert_or_assign(run->get_key(), run).second) {
    unflushed_bytes_ += get_memory_bytes(*run);
    buffered_bytes_ += get_memory_bytes(*run);
  }
  const InstanceKey key = run->get_key();
  logged_runs_[key] = std::move(run);
  if (unflushed_bytes_ >= flush_bytes_) return flush_logged_slots();
  if (!flush_timer_->is_set()) flush_timer_->set_deadline(runtime_.get_time() + kIdleWriteDelay);
}

void WriteBuffer::add_imported_slots(const CreateTableEntry& table, StripeId first_stripe,
                                     std::span<const uint64_t> tags, Bytes symbols) {
  const SlotRun* last_run = unsubmitted_imports_.empty() ? nullptr : unsubmitted_imports_.back().get();
  if (last_run == nullptr || last_run->table.instance != table.instance ||
      last_run->get_end_stripe() != first_stripe || first_stripe % table.shape.bucket_stripes == 0) {
    unsubmitted_imports_.push_back(std::make_shared<SlotRun>(
        SlotRun{.table = table, .first_stripe = first_stripe, .is_imported = true}));
    imported_runs_[{table.instance, first_stripe}] = unsubmitted_imports_.back();
    buffered_bytes_ += kRunOverheadBytes;
  }
  unsubmitted_imports_.back()->append_symbols(tags, symbols);
  buffered_bytes_ += tags.size() * get_slot_bytes(table.shape);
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

void WriteBuffer::overlay_tags(uint64_t instance, StripeId first_stripe, std::span<uint64_t> tags) const {
  for (const RunMap* runs : {&imported_runs_, &logged_runs_}) {
    const auto end = runs->lower_bound({instance, first_stripe + tags.size()});
    for (auto entry = runs->lower_bound({instance, first_stripe}); entry != end; ++entry) {
      const SlotRun& run = *entry->second;
      std::ranges::copy(run.tags, tags.subspan(run.first_stripe - first_stripe).begin());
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
  SlotRuns runs;
  for (auto& [key, run] : std::exchange(unflushed_runs_, {})) runs.push_back(std::move(run));
  unflushed_bytes_ = 0;
  flush_timer_->cancel();
  submit_imports();  // An imported slot must reach the file before the logged slot that replaces it.
  log_.sync([this, runs = std::move(runs)]() mutable { submit_runs(std::move(runs), logged_runs_, [] {}); });
}

void WriteBuffer::submit_imports() {
  if (unsubmitted_imports_.empty() && import_waiters_.empty()) return;
  SlotRuns runs(unsubmitted_imports_.begin(), unsubmitted_imports_.end());
  unsubmitted_imports_.clear();
  ++import_job_count_;
  submit_runs(std::move(runs), imported_runs_,
              [this, waiters = std::exchange(import_waiters_, {})]() mutable {
                if (--import_job_count_ < kMaxImportJobs) submit_imports();
                const std::weak_ptr<bool> lifetime = lifetime_;
                for (Callback& on_written : waiters) {
                  if (!lifetime.expired()) on_written();
                }
              });
}

void WriteBuffer::submit_job(Job job, Callback on_success) {
  if (is_stopped_) return;
  files_.submit_job(
      JobQueue::kWrite,
      [this, job = std::move(job)]() mutable {
        if (job_status_.ok()) job_status_ = job();
        return job_status_;
      },
      [this, on_success = std::move(on_success)](const absl::Status& status) mutable {
        if (!status.ok()) return on_failure_(status);
        if (!is_stopped_) on_success();
      });
}

void WriteBuffer::submit_runs(SlotRuns runs, RunMap& owner, Callback on_written) {
  const auto shared_runs = std::make_shared<const SlotRuns>(std::move(runs));
  submit_job([this, shared_runs] { return symbol_files_.write_runs(*shared_runs); },
             [this, shared_runs, &owner, on_written = std::move(on_written)]() mutable {
               for (const auto& run : *shared_runs) release_run(*run, owner);
               on_written();
             });
}

void WriteBuffer::release_run(const SlotRun& run, RunMap& owner) {
  buffered_bytes_ -= get_memory_bytes(run);
  const auto entry = owner.find(run.get_key());
  if (entry->second.get() != &run) return;  // A newer slot is buffered.
  owner.erase(entry);
  const auto readers = readers_.find({run.table.instance, run.first_stripe / run.table.shape.bucket_stripes});
  if (readers != readers_.end()) ++readers->second.version;
}

}  // namespace batchstore::storage
