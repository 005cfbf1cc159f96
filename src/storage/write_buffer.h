// Holds the slots that are newer than their files, and writes them in the background.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "storage/symbol_files.h"
#include "storage/write_ahead_log.h"

namespace batchstore::storage {

class WriteBuffer {
 public:
  // Logged slots are flushed once they take `flush_bytes`, or after a staggered kIdleWriteDelay.
  WriteBuffer(FileSystem& files, Runtime& runtime, SymbolFiles& symbol_files, WriteAheadLog& log,
              uint64_t flush_bytes, FailureHandler on_failure);

  // Adds one slot, which is written in place only after all log entries so far are durable.
  void add_logged_slot(const SlotAddress& address, const SlotImage& image);
  // Adds a packed bucket's new index page, which is written like a logged slot.
  void add_moved_page(MovedPage moved);
  // Adds the slots of absent symbols of a dense bucket, which need no log entry because no image can be torn.
  // `start` is where they begin, and has no entries. Returns the run that holds them.
  const SlotRun& add_imported_slots(SlotAddress start, bool are_originals, std::span<const uint64_t> tags,
                                    Bytes symbols);
  // Calls `on_written`, never inline, once all imported slots so far are in their files.
  void wait_for_imports(Callback on_written);
  // Runs `job` once all log entries so far are durable and all slots so far are in their files. Then calls
  // `on_success`, unless the store has failed. `job` must be idempotent.
  void run_after_flush(Job job, Callback on_success);
  // Like run_after_flush, but follows only the jobs that were submitted so far.
  void submit_job(Job job, Callback on_success);
  // Serves reads from `batch`, which the jobs submitted so far write, until they have succeeded. Call it
  // before any slot is added.
  void add_replayed_batch(std::shared_ptr<LoggedBatch> batch);
  // Writes nothing more. The buffered slots stay readable.
  void stop() { is_stopped_ = true; }

  // Returns the newest slot of a stripe, or no bytes if that slot is in its file. `mapped` is the stripe's
  // entry in the slot map, which a staged write may have changed since the stripe was buffered.
  Bytes find_slot(const CreateTableEntry& table, StripeId stripe,
                  const std::optional<MappedSlot>& mapped) const;
  bool has_moved_page(const InstanceKey& bucket) const;
  // Replaces the parts of a bucket's index page, which is at `location`, that are newer than the file's.
  void overlay_page(const CreateTableEntry& table, uint64_t bucket, const FileLocation& location,
                    MutableBytes page) const;
  uint64_t get_buffered_bytes() const { return buffered_bytes_ + logged_batches_.back()->get_memory_bytes(); }
  bool lacks_space() const { return jobs_.lacks_space(); }
  Duration get_job_running_time() const { return jobs_.get_running_time(); }

  // These bracket a background read from `bucket`. end_read takes the result of begin_read, and returns
  // false if slots of the bucket left the buffer meanwhile, so that the bytes read may be stale or torn.
  uint64_t begin_read(const InstanceKey& bucket);
  bool end_read(const InstanceKey& bucket, uint64_t begin_version);

  // Receives the imported runs that may be missing from their files because the disk is full.
  std::function<void(const SlotRun&)> on_import_discarded;

 private:
  struct BucketReaders {
    uint64_t reader_count = 0;
    uint64_t version = 0;
  };

  void flush_logged_slots();
  void submit_imports();
  void release_oldest_batch();
  void release_imported_run(const SlotRun& run);

  Runtime& runtime_;
  SymbolFiles& symbol_files_;
  WriteAheadLog& log_;
  const uint64_t flush_bytes_;
  JobSequence jobs_;

  // Oldest first. The last one takes new slots, and the others are being flushed. They take precedence over
  // imported_runs_.
  std::vector<std::shared_ptr<LoggedBatch>> logged_batches_{std::make_shared<LoggedBatch>()};
  absl::btree_map<InstanceKey, std::shared_ptr<const SlotRun>> imported_runs_;
  std::vector<std::shared_ptr<SlotRun>> unsubmitted_imports_;
  std::vector<Callback> import_waiters_;
  absl::flat_hash_map<InstanceKey, BucketReaders> readers_;
  uint64_t buffered_bytes_ = 0;  // Without the last of logged_batches_.
  size_t import_job_count_ = 0;
  bool is_stopped_ = false;
  std::unique_ptr<Timer> flush_timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Shows that a callback destroyed the buffer.
};

}  // namespace batchstore::storage
