#include "storage/background_reads.h"

#include <spdlog/spdlog.h>

namespace batchstore::storage {

void BackgroundReads::count_error(const absl::Status& status) {
  if (status.ok()) return;
  BATCHSTORE_PROBE("storage.read_error");
  ++failed_read_count_;
  spdlog::warn("treating unreadable symbol data as corrupt: {}", status.ToString());
}

void BackgroundReads::read_on_thread(const Range& range, PageCache page_cache, ResultCallback on_read) {
  Buffer bytes(range.size);
  Job job = [this, location = range.location, page_cache, output = MutableBytes(bytes)] {
    return symbol_files_.read(location, output, page_cache);
  };
  files_.submit_job(JobQueue::kRead, std::move(job),
                    [this, version = begin_read(range), bytes = std::move(bytes),
                     on_read = std::move(on_read)](const absl::Status& status) mutable {
                      if (!end_read(version)) return on_read(std::nullopt);
                      count_error(status);
                      on_read(bytes);
                    });
}

BackgroundReads::BucketVersion BackgroundReads::begin_read(const Range& range) {
  const InstanceKey key(range.table.get_instance(), range.bucket);
  return {range.table.get_shape().id, key, buffer_.begin_read(key), stalls_.begin_read()};
}

bool BackgroundReads::end_read(const BucketVersion& begin) {
  stalls_.end_read(begin.read_sequence);
  const TableIndex* table = index_.find_table(begin.table);
  if (buffer_.end_read(begin.bucket, begin.version) && table != nullptr &&
      table->get_instance() == begin.bucket.first) {
    return true;
  }
  BATCHSTORE_PROBE("storage.read_raced_with_write");
  return false;
}

}  // namespace batchstore::storage
