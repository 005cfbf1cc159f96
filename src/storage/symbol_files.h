// Reads and writes the symbol files through a bounded cache of open files.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <mutex>

#include "storage/deferred_writes.h"
#include "storage/logged_batch.h"
#include "storage/store_directory.h"

namespace batchstore::storage {

enum class PageCache : uint8_t { kUse, kBypass };

class SymbolFiles {
 public:
  struct Extent {
    FileLocation location;
    Bytes data;
  };

  SymbolFiles(const StoreDirectory& directory, size_t max_open_files)
      : directory_(directory), max_open_files_(max_open_files), deferred_writes_(directory) {}

  // Thread-safe. Returns false unless the file is open and the range is in the page cache.
  bool try_read(const FileLocation& location, MutableBytes output);
  // Thread-safe. Returns whether the byte at `location` was in the page cache already.
  bool prefetch_page(const FileLocation& location);
  // Thread-safe. Returns whether the block at `location` needs a device read, and starts that. If the file is
  // not open, it starts none and returns true.
  bool start_block_read(const FileLocation& location);
  // Thread-safe. Returns nullptr unless the file is open.
  std::shared_ptr<File> find_open_file(const InstanceKey& segment);
  // Likewise, but also returns nullptr if the range has deferred writes, which only `read` includes.
  std::shared_ptr<File> find_current_file(const FileLocation& location, size_t size);
  // Thread-safe and blocking. A missing file reads as zeros. So do the unreadable bytes after an error.
  absl::Status read(const FileLocation& location, MutableBytes output, PageCache page_cache);
  // Thread-safe and blocking. Empties the files whose names start with `name_prefix`, and returns their
  // names.
  absl::StatusOr<std::vector<std::string>> truncate_files(const std::string& name_prefix) const;

  // These block, and only one of them may run at a time.
  absl::Status write_logged_batch(const LoggedBatch& batch);
  absl::Status write_range(const FileLocation& location, Bytes data) {
    return write_extents({{location, data}}, WriteKind::kLogged);
  }
  // Writes and syncs slots that no symbol has. Returns false if they may not be durable, for example because
  // the disk is full or a block is unreadable. Only a failed sync is an error.
  absl::StatusOr<bool> write_unused_slots(const std::vector<Extent>& extents, bool may_use_reserve);
  // Writes bytes that a checkpoint lists as deferred. If the disk is full, they stay deferred.
  absl::Status replay_deferred_write(const FileLocation& location, Bytes data);
  // Fails with ResourceExhausted if the disk is full, and leaves the reserve to other writes.
  absl::Status write_imported_runs(std::span<const std::shared_ptr<SlotRun>> runs);
  // Writes a range back as the page cache has it. Does nothing if it is unreadable.
  absl::Status rewrite_range(const FileLocation& location, size_t size);
  // Copies each open file whose name has been deleted to a new file of that name.
  absl::Status restore_deleted_files();
  // Makes all writes durable, except the deferred ones.
  absl::Status sync_files();
  const DeferredWrites& get_deferred_writes() const { return deferred_writes_; }
  // Removes the files whose names start with `name_prefix`.
  absl::Status remove_files(const std::string& name_prefix);

 private:
  // A logged write must succeed, so it may use the reserve or be deferred. A staged one may fail instead.
  enum class WriteKind : uint8_t { kLogged, kStaged, kStagedWithReserve };

  absl::StatusOr<std::shared_ptr<File>> open_file(const InstanceKey& segment, OpenMode mode);
  absl::StatusOr<std::shared_ptr<File>> open_for_write(const InstanceKey& segment);
  // Writes extents that are less than a block apart with one call, which dirties no further block. Of two
  // overlapping extents, the one at the higher location wins, or else the later one.
  absl::Status write_extents(std::vector<Extent> extents, WriteKind kind);
  absl::Status write_extent(File& file, const Extent& extent, WriteKind kind);
  // Stops at the first block that is still unreadable, because a failing read may take seconds.
  absl::Status retry_deferred_writes();
  void schedule_import_writeback(const SlotRun& run);
  absl::Status limit_import_writeback();

  const StoreDirectory directory_;
  const size_t max_open_files_;
  DeferredWrites deferred_writes_;

  std::mutex mutex_;
  absl::btree_map<InstanceKey, std::shared_ptr<File>> open_files_;  // Guarded by mutex_.
  InstanceKey last_evicted_;                                        // Guarded by mutex_.

  absl::btree_map<InstanceKey, std::shared_ptr<File>> deleted_files_;  // Until their copies are complete.
  absl::btree_set<InstanceKey> unsynced_segments_;
  absl::btree_set<InstanceKey> durable_segments_;  // Their names are known to be durable.
  bool had_deferred_writes_ = false;               // At the last sync_files, and so in the last checkpoint.
  uint64_t logged_bytes_since_writeback_ = 0;
  // The start and size of each range of imported buckets whose writeback has not started.
  std::vector<std::pair<FileLocation, uint64_t>> imported_ranges_;
  uint64_t imported_range_bytes_ = 0;
  // Likewise, oldest first, for those whose writeback has started and may not have ended.
  std::deque<std::pair<FileLocation, uint64_t>> writeback_ranges_;
  uint64_t writeback_bytes_ = 0;
};

}  // namespace batchstore::storage
