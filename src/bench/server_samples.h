// The servers' counters during one phase: its token capacity, the tokens spent, and whether folds kept up.
#pragma once

#include "bench/bench_options.h"
#include "config/cluster_config.h"
#include "protocol/status_messages.h"

namespace batchstore {

// Times count from the start of the phase. Its first third is not sampled, since retained deltas need that
// long to reach their steady state.
class ServerSamples {
 public:
  ServerSamples(const ClusterConfig& config, const LoadOptions& load) : config_(config), load_(load) {}

  // Returns the shortest phase that check_sustained can judge.
  static double get_min_seconds(const ClusterConfig& config, const LoadOptions& load);

  bool is_due(Duration time) const;
  // `servers` are those that answered.
  void add_sample(Duration time, std::span<const ServerStatus> servers);

  // Both are per second. The capacity is the budget of all live servers, spares included.
  double get_token_capacity() const;
  double get_token_rate() const;
  // Returns whether the retained deltas stopped growing, or nullopt if there are too few samples to tell.
  std::optional<bool> check_sustained() const;

 private:
  struct Sample {
    double seconds = 0;
    size_t server_count = 0;
    uint64_t tokens = 0;
    uint64_t retained_delta_bytes = 0;
  };

  const ClusterConfig& config_;
  LoadOptions load_;
  std::vector<Sample> samples_;
};

}  // namespace batchstore
