// Reads and hashes the rows of consecutive stripes of one group, ahead of the encoder.
#pragma once

#include <deque>
#include <future>

#include "client/client_context.h"

namespace batchstore::client {

struct StripeRecords {
  StripeId stripe = 0;
  Bytes records;  // One per slot. That of an unused slot is zero.
};

class StripeReader {
 public:
  // Calls `source` on up to `thread_count` threads, or inside read_next_stripe if that is 0. The references
  // must outlive the object, whose destructor waits for the calls in progress.
  StripeReader(const TableContext& table, uint32_t slot_count, const RowSource& source, GroupId group,
               size_t thread_count);
  ~StripeReader() { is_stopping_ = true; }

  // Selects the group's stripes with the indices [begin_index, end_index) among its own.
  void start_reading(uint64_t begin_index, uint64_t end_index);
  bool has_next_stripe() const { return next_index_ < batch_.stripes.size() || !pending_batches_.empty(); }
  // Blocks until the rows are read. The records are valid until the next call.
  Result<StripeRecords> read_next_stripe();

 private:
  struct Batch {
    std::vector<StripeId> stripes;
    Buffer records;
    Status status;
  };

  void skip_other_groups();
  // Reuses the memory of `batch`.
  void submit_batch(Batch batch);
  Status read_records(std::span<const StripeId> stripes, MutableBytes records) const;

  const TableContext& table_;
  const uint32_t slot_count_;
  const size_t stripe_bytes_;
  const RowSource& source_;
  const GroupId group_;
  const size_t thread_count_;
  StripeId next_stripe_ = 0;
  uint64_t unsubmitted_stripe_count_ = 0;
  Batch batch_;
  size_t next_index_ = 0;  // In batch_.
  std::atomic<bool> is_stopping_ = false;
  std::deque<std::future<Batch>> pending_batches_;  // Last, because its threads use the other members.
};

}  // namespace batchstore::client
