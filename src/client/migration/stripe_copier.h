// Copies stripes of one destination group: looks their rows up in the source table, and sends them with their
// versions. A stripe may be copied any number of times, and the servers keep the last copy.
#pragma once

#include "client/import/stripe_sender.h"
#include "client/migration/stripe_set.h"

namespace batchstore::client {

class StripeCopier final : public StripeSender {
 public:
  struct Tables {
    const TableSpec& source;
    const TableContext& destination;
  };

  // Starts to copy `stripes`, which are of `group`. `on_change` runs when a lookup or a server's request
  // ends. `buffer_bytes` bounds the lookups in progress. `core`, the destination and `stripes` must outlive
  // the object.
  StripeCopier(ClientContext& context, ClientCore& core, const Tables& tables, GroupId group,
               const GroupView& view, const SparseStripeSet& stripes, size_t buffer_bytes,
               const std::function<void()>& on_change);

  // Copies the stripes that the set has now. Requires is_complete().
  void start_pass();
  // Starts lookups, and sends stripes until a window is full or a time slice's worth of bytes is sent.
  Status copy_stripes(bool is_background);
  bool can_send() const { return !batches_.empty() && batches_.front().result && !is_blocked(); }
  bool is_complete() const { return is_sent_ && !is_awaiting_servers(); }
  // Of this pass.
  uint64_t get_copied_stripe_count() const { return copied_stripe_count_; }
  // Of the last lookup, if that has failed.
  const Status& get_lookup_failure() const { return lookup_failure_; }
  // Must precede the destruction, unless the core is being destroyed.
  void cancel_lookups();

 private:
  struct Batch {
    std::vector<StripeId> stripes;
    std::vector<int64_t> ids;  // By stripe, and then by slot.
    std::vector<uint64_t> versions;
    Buffer rows;
    CallId call = 0;
    Duration start_time{};
    std::optional<Status> result;
    size_t sent_stripe_count = 0;
    size_t sent_row_count = 0;
  };

  bool start_lookup(bool is_background);
  size_t send_next_stripe(Batch& batch);

  ClientCore& core_;
  TableSpec source_;
  const SparseStripeSet& stripes_;
  const std::function<void()> on_change_;
  const uint32_t slot_count_;
  const size_t max_batch_stripes_;
  size_t batch_stripes_;
  std::deque<Batch> batches_;
  Buffer spare_rows_;
  StripeId next_stripe_ = 0;
  SparseStripeSet stored_stripes_;  // Those that any pass has sent.
  uint64_t copied_stripe_count_ = 0;
  bool is_sent_ = false;
  Status lookup_failure_;
};

}  // namespace batchstore::client
