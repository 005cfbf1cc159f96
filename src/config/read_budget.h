// The limits that follow from a read budget. See docs/scheduler.md.
#pragma once

#include "config/cluster_config.h"

namespace batchstore {

// Horizons, queue lengths and averaging periods are counted in quanta, so that they last equally long on all
// fast disks. A quantum is the whole number of rounds in kQuantum, but at least one.
struct ReadBudget {
  static constexpr Duration kQuantum = std::chrono::microseconds(200);
  // Bounds the calendars' memory. No server reaches a budget above this many tokens per kQuantum.
  static constexpr uint32_t kMaxQuantumRounds = 256;
  static constexpr uint32_t kBurstQuanta = 16;

  // `round` is 0 without a read budget.
  ReadBudget(Duration round, const Limits& limits)
      : round_duration(round),
        quantum_rounds(std::min(count_rounds(kQuantum, 1), kMaxQuantumRounds)),
        token_burst(std::min(count_rounds(kBurstQuanta * kQuantum, kBurstQuanta),
                             limits.token_burst != 0 ? limits.token_burst : UINT32_MAX)),
        queued_reads(static_cast<uint32_t>(
            std::min<uint64_t>(uint64_t{limits.queued_reads} * quantum_rounds, UINT32_MAX))) {}
  explicit ReadBudget(const ClusterConfig& config) : ReadBudget(config.get_round_duration(), config.limits) {}

  bool is_limited() const { return round_duration != Duration{}; }
  Duration get_quantum() const { return round_duration * quantum_rounds; }

  Duration round_duration;
  uint32_t quantum_rounds;
  uint32_t token_burst;
  uint32_t queued_reads;

 private:
  uint32_t count_rounds(Duration duration, uint32_t min_count) const {
    return is_limited() ? std::max(static_cast<uint32_t>(duration / round_duration), min_count) : min_count;
  }
};

}  // namespace batchstore
