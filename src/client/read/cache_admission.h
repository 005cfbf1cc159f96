// Chooses the rows of one bulk plan that use the cache. See journal/cache-admission.md.
#pragma once

#include "cache/row_store.h"
#include "client/read/read_batch.h"

namespace batchstore::client {

// Storing a row costs more than reading it, so a bulk lookup stores a row at its first miss only while the
// cache has unused memory, or most new rows are requested again. Otherwise it leaves a ghost, and a lookup
// that finds the ghost soon afterwards stores the row.
class CacheAdmission {
 public:
  explicit CacheAdmission(cache::RowStore& rows) : rows_(rows) {}

  // Sets ReadTarget::skips_cache for the open attempts of `batch`, and returns the other open ones. The
  // result is valid until the next call.
  std::span<ReadAttempt* const> select_attempts(ReadBatch& batch);
  // Reports that `miss_count` attempts need a read, and that `reuse_count` others have found or await a row
  // that another lookup has just read.
  void record_outcome(size_t miss_count, size_t reuse_count);

 private:
  void probe_rows(ReadBatch& batch);
  void add_credit(int64_t change);

  cache::RowStore& rows_;
  std::vector<ReadAttempt*> selected_attempts_;
  std::vector<uint64_t> hashes_;  // Kept only for its memory.
  // Both are of the last select_attempts.
  bool is_limited_ = false;
  bool spends_credit_ = false;
};

}  // namespace batchstore::client
