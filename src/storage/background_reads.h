// Reads from the symbol files without blocking, and detects reads that raced with a write or a drop.
#pragma once

#include "storage/read_stall_monitor.h"
#include "storage/store_index.h"
#include "storage/write_buffer.h"

namespace batchstore::storage {

class BackgroundReads {
 public:
  // Receives nullopt if the caller must start over. Otherwise the table still exists, and the bytes are
  // current except where the write buffer has newer ones.
  using ResultCallback = absl::AnyInvocable<void(std::optional<Bytes>)>;

  struct Range {
    const TableIndex& table;
    uint64_t bucket = 0;
    FileLocation location;
    size_t size = 0;
  };

  BackgroundReads(FileSystem& files, SymbolFiles& symbol_files, const StoreIndex& index, WriteBuffer& buffer)
      : files_(files), symbol_files_(symbol_files), index_(index), buffer_(buffer) {}

  void read_on_thread(const Range& range, PageCache page_cache, ResultCallback on_read);

  // `file` must support direct reads. `on_read` is called like a ResultCallback.
  template <typename OnRead>
  void read_directly(const Range& range, std::shared_ptr<File> file, OnRead on_read) {
    BATCHSTORE_PROBE("storage.direct_read");
    files_.submit_direct_read(
        std::move(file), range.location.offset, range.size,
        [this, version = begin_read(range), on_read = std::move(on_read)](Bytes bytes) mutable {
          on_read(end_read(version) && !bytes.empty() ? std::optional(bytes) : std::nullopt);
        });
  }

  // If `status` is an error, counts and logs it.
  void count_error(const absl::Status& status);
  uint64_t get_failed_read_count() const { return failed_read_count_; }
  Duration measure_stall(Duration now) { return stalls_.measure_stall(now); }
  Duration measure_age(Duration now) { return stalls_.measure_age(now); }

 private:
  struct BucketVersion {
    TableId table = 0;
    InstanceKey bucket;
    uint64_t version = 0;
    uint64_t read_sequence = 0;
  };

  BucketVersion begin_read(const Range& range);
  // Returns false if the bytes may be stale or torn, or if the table was dropped.
  bool end_read(const BucketVersion& begin);

  FileSystem& files_;
  SymbolFiles& symbol_files_;
  const StoreIndex& index_;
  WriteBuffer& buffer_;
  uint64_t failed_read_count_ = 0;
  ReadStallMonitor stalls_;
};

}  // namespace batchstore::storage
