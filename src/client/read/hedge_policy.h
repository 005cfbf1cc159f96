// When a read counts as late, and how many tokens hedges may spend. Pure. See journal/hedging.md.
#pragma once

#include <array>

#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"

namespace batchstore::client {

// `read_count` is always that of a whole batch, and latencies run from the granted round.
class HedgePolicy {
 public:
  HedgePolicy(const ClusterConfig& config, const LayoutParameters& layout);

  // Returns the latency at which a read is late.
  Duration get_hedge_delay(size_t read_count) const;
  // Returns kDeferrable if a deferral is short beside the present latency of such a batch.
  Urgency get_urgency(size_t read_count) const;
  void record_attempt(size_t read_count, Duration latency);
  void record_batch(size_t read_count, Duration latency);

  // Returns whether so many servers are late that overload or a pause is likelier than their failure.
  bool is_general_delay(size_t late_server_count, size_t server_count) const;
  // Takes a hedge's first token from the allowance, or returns false.
  bool try_start_hedge(Duration now);
  // Takes the further tokens that the plans of hedges were granted. The allowance may become negative.
  void charge_tokens(size_t token_count) { allowance_ -= static_cast<double>(token_count); }
  // Adds a share of the tokens of finished attempts that are not hedges.
  void earn_tokens(size_t token_count);

 private:
  struct LatencyEstimate {
    Duration attempt_quantile = std::chrono::milliseconds(30);
    Duration attempt_mean{};  // Limits the effect of the quantile's high initial value.
    Duration batch_mean = std::chrono::milliseconds(10);
    Duration last_batch{};
  };
  static constexpr size_t kSizeClassCount = 7;

  static size_t get_size_class(size_t read_count);

  bool has_budget_;
  Duration min_delay_;
  Duration base_latency_ = std::chrono::seconds(1);  // The lowest of any attempt.
  size_t fault_limit_;
  std::array<LatencyEstimate, kSizeClassCount> estimates_;
  double allowance_;
  Duration refill_time_{};
};

}  // namespace batchstore::client
