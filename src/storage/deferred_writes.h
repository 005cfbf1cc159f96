// Holds the bytes that were written to unreadable blocks of the symbol files. The kernel reads a block before
// it writes a part of it, so such a write fails. Overwriting the whole block would succeed, but the error may
// be transient, and the block may have the last copy of other symbols. So the write is deferred until the
// block is readable again, or until later writes have replaced all its bytes.
#pragma once

#include <bitset>
#include <map>
#include <mutex>

#include "storage/slot_format.h"
#include "storage/store_directory.h"

namespace batchstore::storage {

class DeferredWrites {
 public:
  // Writes bytes at an offset of the file that is passed with it.
  using FileWriter = absl::FunctionRef<absl::Status(uint64_t, Bytes)>;

  explicit DeferredWrites(const StoreDirectory& directory) : directory_(directory) {}

  // Thread-safe. Returns whether the file may be outdated in a block of the range.
  bool overlaps_range(const FileLocation& location, size_t size) const;
  // Thread-safe and blocking. Reads `file` with the deferred bytes in place of its own. After an error, only
  // the unreadable bytes are zeros.
  absl::Status read_range(File& file, const FileLocation& location, MutableBytes output) const;

  // These may block, and only one of them may run at a time.
  bool is_empty() const { return blocks_.empty(); }
  // Writes or defers `data`. Fails like read_and_confirm_errors if too many blocks are unreadable.
  absl::Status write_range(File& file, const FileLocation& location, Bytes data, FileWriter write_file);
  // Defers `data`, which is within one block, without any access to the disk.
  void defer_range(const FileLocation& location, Bytes data);
  // Takes a block's content from `source`, a deleted file that could not be read there while it was copied.
  absl::Status set_block_source(const FileLocation& block_location, std::shared_ptr<File> source);
  // Returns the blocks round-robin.
  std::optional<FileLocation> select_next_block();
  // Returns false if the block stays deferred.
  absl::StatusOr<bool> flush_block(File& file, const FileLocation& block_location, FileWriter write_file);
  void erase_segments(absl::FunctionRef<bool(const InstanceKey&)> should_erase);
  // Emits the deferred bytes for a checkpoint.
  void emit_entries(absl::FunctionRef<void(const LogEntry&)> emit_entry) const;

 private:
  struct Block {
    // Passes the offset and content of each run of deferred bytes.
    void visit_runs(absl::FunctionRef<void(size_t, Bytes)> visit_run) const;

    std::array<std::byte, kBlockBytes> bytes{};
    std::bitset<kBlockBytes> is_deferred;
    std::shared_ptr<File> source;  // If set, it has the other bytes.
  };

  std::shared_ptr<const Block> find_block(const FileLocation& block_location) const;
  void edit_block(const FileLocation& block_location, absl::FunctionRef<void(Block&)> edit);
  // Fails if the block of `file` is unreadable, and no further block may be deferred.
  absl::Status check_block_limit(File& file, const FileLocation& block_location) const;

  const StoreDirectory directory_;
  mutable std::mutex mutex_;
  // Changes and the thread-safe methods hold mutex_.
  std::map<FileLocation, std::shared_ptr<const Block>> blocks_;
  FileLocation last_selected_block_;
};

}  // namespace batchstore::storage
