// Hashes all rows of an import's source, so that parts with different sources can be compared.
#pragma once

#include "batchstore/client.h"

namespace batchstore::client {

// Works in steps, between which the caller's event loop runs.
class SourceHasher {
 public:
  SourceHasher(const RowSource& source, const TableOptions& options)
      : source_(source), row_count_(options.row_count), row_bytes_(get_row_bytes(options)) {}

  Status hash_next_rows();
  bool is_complete() const { return next_row_ == row_count_; }
  // Nonzero, and independent of RowSource::is_thread_safe. Requires is_complete().
  uint64_t get_hash() const { return hash_ | 1U; }

 private:
  Result<uint64_t> hash_rows(uint64_t begin_row, uint64_t end_row) const;

  const RowSource& source_;
  uint64_t row_count_;
  uint64_t row_bytes_;
  uint64_t next_row_ = 0;
  uint64_t hash_ = 0;
};

}  // namespace batchstore::client
