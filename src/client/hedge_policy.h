// When a read counts as late, and how many may be hedged. Pure.
#pragma once

#include <array>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"

namespace batchstore::client {

class HedgePolicy {
 public:
  HedgePolicy(const ClusterConfig& config, const LayoutParameters& layout);

  // Returns how long after its granted round a read of a batch with `read_count` reads is late.
  Duration get_hedge_delay(size_t read_count) const;
  // Returns kDeferrable if a deferral is short beside the present latency of such a batch.
  Urgency get_urgency(size_t read_count) const;
  // `latency` runs from the batch's last granted round to its completion.
  void record_batch(size_t read_count, Duration latency);

  // Returns whether so many servers are late that overload or a pause is likelier than their failure.
  bool is_general_delay(size_t late_server_count, size_t server_count) const;
  // Returns false if the hedge budget is exhausted.
  bool spend_hedge(Duration now);

 private:
  // Smoothed like TCP's round-trip time (RFC 6298).
  struct LatencyEstimate {
    Duration mean = std::chrono::milliseconds(10);
    Duration deviation = std::chrono::milliseconds(10);
    Duration last_sample{};
  };

  bool has_budget_;
  Duration min_delay_;
  Duration max_delay_;
  size_t fault_limit_;
  std::array<LatencyEstimate, 2> estimates_;  // Of small and of large batches.
  double hedge_budget_;
  Duration refill_time_{};
};

}  // namespace batchstore::client
