// Shows that peers can supply every symbol that this server lacks, by decoding each one and discarding it.
// Digests cannot show that, because they come from index pages, and the symbols may be corrupt.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "client/read/peer_reader.h"
#include "server/repair/digest_comparison.h"
#include "server/repair/repair_queue.h"

namespace batchstore {

class PeerCopyCheck {
 public:
  // Calls `on_progress`, never inline, after each step.
  PeerCopyCheck(const ServerContext& context, DigestComparison& comparison, const RepairQueue& repairs,
                PeerReader& peer_reader, std::function<void()> on_progress)
      : context_(context),
        comparison_(comparison),
        repairs_(repairs),
        peer_reader_(peer_reader),
        on_progress_(std::move(on_progress)) {}

  // Takes the next step. No comparison may be running. A symbol that fails to decode is retried forever.
  void advance_check();
  bool has_passed() const { return has_passed_; }
  // Returns whether the check is unfinished, and has recently started or completed a step.
  bool is_advancing() const;

 private:
  void list_buckets(const TableEntry& table);
  void compare_stripes(const TableEntry& table);
  // Returns false if `table` has no further pending repair.
  bool add_pending_repairs(const TableEntry& table);
  // Also adds the stripe of each snapshot of `table`.
  void add_stripe(const TableEntry& table, StripeId stripe);
  void start_decodes();
  void start_decode(const TableEntry& table, std::vector<StripeId> stripes);
  void retry_later();
  void record_progress();

  const ServerContext& context_;
  DigestComparison& comparison_;
  const RepairQueue& repairs_;
  PeerReader& peer_reader_;
  std::function<void()> on_progress_;
  TableId table_id_ = 0;  // The tables with lower ids have passed.
  uint64_t next_bucket_ = 0;
  std::deque<uint64_t> listed_buckets_;
  StripeId next_pending_stripe_ = 0;
  absl::btree_set<StripeKey> waiting_stripes_;
  size_t active_decode_count_ = 0;
  Duration retry_time_{};
  std::optional<Duration> last_progress_time_;
  bool has_passed_ = false;
};

}  // namespace batchstore
