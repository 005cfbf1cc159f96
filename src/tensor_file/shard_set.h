// The shards of a matrix, read as one.
#pragma once

#include <algorithm>
#include <deque>
#include <shared_mutex>

#include "tensor_file/shard_list.h"

namespace batchstore {

// Keeps at most kOpenBandCount times the files of the widest band open. If it needs more than kOpenBandCount
// files, it raises the process's soft descriptor limit and uses at most half of that.
class ShardSet {
 public:
  // See open_shard_list. Fails if the matrix has no rows.
  absl::Status open_shards(const InputFiles& input, const ShardOptions& options);
  // Fails if two shards of one region differ. This and convert_to_c_order fail with kCancelled once
  // `should_continue` returns false.
  absl::Status compare_replicas(const std::function<bool()>& should_continue);
  absl::Status convert_to_c_order(const std::function<bool()>& should_continue);
  // Call between open_shards and the first read. At least one file stays open.
  void limit_open_files(size_t file_count) {
    max_open_count_ = std::clamp<size_t>(file_count, 1, max_open_count_);
  }

  TableOptions get_table_options() const;
  // Thread-safe. Requires C order.
  absl::Status read_row(uint64_t id, MutableBytes row);
  // Returns a RowSource::source_id, from the files' identities and a sample of rows. Requires C order.
  absl::StatusOr<uint64_t> compute_source_id();
  // Fails if a file was modified or replaced since open_shards.
  absl::Status check_unchanged() const;
  // TensorReader::compare_next_block for all shards in turn.
  absl::StatusOr<bool> compare_next_block();

 private:
  static constexpr size_t kOpenBandCount = 128;

  // `first_row` counts from the shard's first.
  absl::Status read_shard_rows(size_t index, uint64_t first_row, MutableBytes rows);

  ShardList list_;
  size_t compared_shard_count_ = 0;
  size_t max_open_count_ = kOpenBandCount;
  std::shared_mutex mutex_;          // Exclusive while a file is opened or closed.
  std::deque<size_t> open_indexes_;  // Oldest first.
};

}  // namespace batchstore
