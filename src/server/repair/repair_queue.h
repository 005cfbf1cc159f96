// The symbols that a server is known to lack. Pure: Repairer takes them from here and decodes them.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>
#include <functional>

#include "node/table_directory.h"

namespace batchstore {

class RepairQueue {
 public:
  // Scans for damage pause while more repairs than this are blocking.
  static constexpr size_t kMaxBacklog = 4096;

  // The stripe stays pending until a symbol from a later plan is installed, or its table is dropped.
  void request_repair(StripeKey stripe);
  // For damage that the result of a running decode would repair too, as would a successful read.
  void request_repair_unless_active(StripeKey stripe);
  // Returns is_repairing, and then queues another repair, since the active one may have installed its symbol.
  bool repeat_active_repair(StripeKey stripe);
  // Returns whether the stripe's repair was requested by request_repair, so that only a decode can finish it.
  bool needs_decode(StripeKey stripe) const { return outdated_stripes_.contains(stripe); }
  // Moves a waiting stripe ahead of the others of its table, for one attempt.
  void prioritize_repair(StripeKey stripe);
  bool has_prioritized_repairs() const;
  // Folds must skip such a stripe: the decoded symbol could be older than the folded one.
  bool is_repairing(StripeKey stripe) const {
    const auto table = tables_.find(stripe.table);
    return (table != tables_.end() && table->second.active.contains(stripe.stripe)) || is_in_transfer(stripe);
  }
  // Between these calls the stripes of the bucket that starts at `first` count as is_repairing, and are not
  // activated. They must not be active.
  void begin_transfer(StripeKey first, const StripeSet& stripes) { transferred_stripes_[first] |= stripes; }
  void end_transfer(StripeKey first, const StripeSet& stripes);
  // The repairs that wait for these stripes count as failed, since their decodes need the same peers.
  void record_failed_transfer(StripeKey first, const StripeSet& stripes);
  // Returns whether a transfer of the stripe is queued or running.
  bool awaits_transfer(StripeKey stripe) const {
    return is_in_transfer(stripe) || (is_queued_for_transfer && is_queued_for_transfer(stripe));
  }
  // For a snapshot's symbol that was installed otherwise.
  void withdraw_repair(StripeKey stripe);
  // Returns whether the stripe's last finished attempt has failed. A transfer counts as that, since a request
  // during it costs one decode, and no other attempt.
  bool has_failed(StripeKey stripe) const {
    const auto table = tables_.find(stripe.table);
    return (table != tables_.end() && table->second.failed.contains(stripe.stripe)) || is_in_transfer(stripe);
  }
  // Returns the lowest stripe at or after `first` whose repair is pending.
  std::optional<StripeId> find_pending_stripe(TableId table, StripeId first) const;
  size_t count_pending_repairs() const { return count_repairs(/*includes_stalled=*/true); }
  size_t count_table_repairs(TableId table) const;
  // Leaves out the stalled tables. Catch-ups wait only for these repairs.
  size_t count_blocking_repairs() const { return count_repairs(/*includes_stalled=*/false); }

  // These rotate through the tables with pending repairs, and through each table's stripes, so that an
  // undecodable stripe blocks no other.
  size_t get_table_count() const { return tables_.size(); }
  TableId select_next_table();
  // Makes up to `max_count` waiting stripes active, or none if the table is stalled and has active ones.
  std::vector<StripeId> activate_stripes(TableId table, size_t max_count);
  // Unless `is_repaired`, the active `stripe` waits again.
  void deactivate_stripe(StripeKey stripe, bool is_repaired);
  void discard_waiting_stripes(TableId table);
  // A table is stalled while its symbols cannot be decoded. The flag ends with its last repair.
  void set_stalled(TableId table, bool is_stalled);

  std::function<void()> on_request;
  std::function<bool(StripeKey)> is_queued_for_transfer;
  // Returns whether the stripe's bucket is empty, and a transfer that starts later will fill it. A fold would
  // keep that transfer from importing the bucket.
  std::function<bool(StripeKey)> is_ahead_of_rebuild;

 private:
  struct TableRepairs {
    absl::btree_set<StripeId> waiting;
    absl::btree_set<StripeId> active;
    absl::btree_set<StripeId> failed;
    std::deque<StripeId> priority_order;  // The stripes of `prioritized`, oldest first.
    absl::btree_set<StripeId> prioritized;
    StripeId next_stripe = 0;
    bool is_stalled = false;
  };

  bool is_in_transfer(StripeKey stripe) const;
  void add_waiting_stripe(StripeKey stripe);
  size_t count_repairs(bool includes_stalled) const;
  void erase_table_if_idle(TableId table);

  absl::btree_map<TableId, TableRepairs> tables_;
  absl::btree_set<StripeKey> outdated_stripes_;
  absl::btree_map<StripeKey, StripeSet> transferred_stripes_;  // By the first stripe of their bucket.
  TableId selected_table_ = 0;
};

}  // namespace batchstore
