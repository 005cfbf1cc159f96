// Owns the batches of one group, and finds them by id.
#pragma once

#include <absl/container/btree_map.h>

#include "client/read/read_batch.h"

namespace batchstore::client {

class ReadBatchPool {
 public:
  ReadBatchPool(Runtime& runtime, GroupId group, absl::AnyInvocable<void(ReadBatch&)> on_timer)
      : runtime_(runtime), on_timer_(std::move(on_timer)), next_id_(group) {}

  ReadBatch& create_batch(ReadPart& part, const RetryState& retry = {});
  // Returns nullptr if the batch has been released.
  ReadBatch* find_batch(BatchId id) const;
  // `batch` may be destroyed.
  void release_batch(ReadBatch& batch);
  std::vector<ReadBatch*> list_batches(ReadBatch::Phase phase) const;

 private:
  Runtime& runtime_;
  absl::AnyInvocable<void(ReadBatch&)> on_timer_;
  BatchId next_id_;  // Modulo kMaxGroupCount, the group.
  absl::btree_map<BatchId, std::unique_ptr<ReadBatch>> batches_;
  std::vector<std::unique_ptr<ReadBatch>> free_batches_;
};

}  // namespace batchstore::client
