#include "client/read/read_batch_pool.h"

namespace batchstore::client {
namespace {

constexpr size_t kMaxFreeBatches = 64;

}  // namespace

ReadBatch& ReadBatchPool::create_batch(ReadPart& part, const RetryState& retry) {
  if (free_batches_.empty()) free_batches_.push_back(std::make_unique<ReadBatch>(runtime_, on_timer_));
  const BatchId id = std::exchange(next_id_, get_tag_batch(make_read_tag(next_id_ + kMaxGroupCount, 0)));
  ReadBatch& batch = *batches_.emplace_hint(batches_.end(), id, std::move(free_batches_.back()))->second;
  free_batches_.pop_back();
  batch.assign_part(id, part, retry);
  part.batches.push_back(id);
  return batch;
}

ReadBatch* ReadBatchPool::find_batch(BatchId id) const {
  const auto entry = batches_.find(id);
  return entry == batches_.end() ? nullptr : entry->second.get();
}

void ReadBatchPool::release_batch(ReadBatch& batch) {
  auto& part_batches = batch.get_part().batches;
  part_batches.erase(std::ranges::find(part_batches, batch.get_id()));
  batch.clear();
  auto node = batches_.extract(batch.get_id());
  if (free_batches_.size() < kMaxFreeBatches) free_batches_.push_back(std::move(node.mapped()));
}

std::vector<ReadBatch*> ReadBatchPool::list_batches(ReadBatch::Phase phase) const {
  std::vector<ReadBatch*> batches;
  for (const auto& [id, batch] : batches_) {
    if (batch->get_phase() == phase) batches.push_back(batch.get());
  }
  return batches;
}

}  // namespace batchstore::client
