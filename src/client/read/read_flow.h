// What a client has measured about its lookups of one size class in one group: how many rows may be
// unfinished, and when a read is late or lost. Pure. See journal/flow-control.md.
#pragma once

#include <vector>

#include "client/flow/congestion_window.h"
#include "io/network.h"
#include "protocol/round_range.h"

namespace batchstore::client {

// How the reads of one plan are judged.
struct PlanTiming {
  Duration plan_queue_delay{};  // Of the plan itself.
  Duration target_delay{};
  Duration max_target_delay{};  // Applies instead if most replies say that writes cause the delay.
  // From a late read to a lost one. It ignores the base latency, whose only sample may span a takeover.
  Duration loss_margin{};
  double max_window_factor = 0;  // What the plan's backlog allows.
  size_t read_count = 0;
  size_t row_count = 0;  // Cache hits included.
  // The latencies of its answered runs, after their rounds.
  Duration slowest_read{};
  Duration slowest_standing_read{};  // By each server's StandingLatency.
  Duration latency_sum{};
  int64_t sample_count = 0;
  int64_t write_bound_surplus = 0;  // The replies with SymbolReply::is_write_bound, less the others.
};

class ReadFlow {
 public:
  explicit ReadFlow(size_t initial_row_count) : window_(kMinWindowRows, initial_row_count) {}

  // Its costs are rows.
  CongestionWindow& get_window() { return window_; }

  // A bulk plan that the leader has refused has an appointment in its queue. These count the rows of such
  // plans.
  void replace_queued_rows(size_t old_count, size_t new_count) { queued_row_count_ += new_count - old_count; }
  size_t count_queued_rows() const { return queued_row_count_; }

  struct PlanSample {
    Duration latency{};
    Duration timeout{};         // Of the call.
    Duration quantum{};         // 0 without a read budget.
    Duration polling_period{};  // Of the servers.
    Duration backlog{};         // Until the last read is expected.
    Lane lane = Lane::kSmall;
    bool is_background = false;
    size_t read_count = 0;
    size_t row_count = 0;
  };
  PlanTiming record_plan(Duration now, const PlanSample& plan);
  // A row arrived from `server`, `latency` after its plan. Its round started `round_delay` after the plan.
  void record_row(Duration now, PlanTiming& timing, ServerId server, Duration latency, Duration round_delay);
  // No read of a plan is awaited any more. The window follows the longest queue: one that all reads share
  // shows in their mean, and one at a single server in its StandingLatency. The slowest read would also count
  // pauses, and a large cluster always has a paused server. A lost read may have met a lossy path, not a
  // queue.
  void record_batch(const PlanTiming& timing);

  // Returns how long after its round a read is late.
  Duration get_hedge_delay() const;
  // Returns the urgency with the longest deferral that the present latency exceeds.
  Urgency get_urgency() const;
  // Returns how long further replies may stay unread after one has arrived, so that they share a wake-up.
  Duration get_reply_deferral() const;

 private:
  // A lookup starts when the previous one has fewer stragglers than this.
  static constexpr size_t kMinWindowRows = 8;

  void update_quantile(size_t read_count, Duration latency);

  CongestionWindow window_;
  BaseLatency plan_base_;
  BaseLatency read_base_;
  std::vector<StandingLatency> server_latencies_;  // By ServerId.
  Duration polling_period_{};
  bool is_urgent_ = false;  // A deferred read would miss its round.
  size_t queued_row_count_ = 0;
  Duration read_quantile_{};  // 0 before the first plan.
  Duration plan_delay_mean_{};
  Duration batch_mean_{};
  Duration last_batch_{};
};

}  // namespace batchstore::client
