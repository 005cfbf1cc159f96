#include "server/write/write_pacer.h"

#include <algorithm>

#include "io/network.h"

namespace batchstore {
namespace {

constexpr Duration kToleratedCommitDelay = std::chrono::milliseconds(5);
constexpr Duration kMaxInterval = std::chrono::milliseconds(500);
// A single-row write takes 40 to 80 us per holder, so this leaves writes 20 to 40% of a server's CPU time.
constexpr Duration kMaxIntervalPerHolder = std::chrono::microseconds(200);
constexpr Duration kIdleTimeout = std::chrono::seconds(5);

}  // namespace

// A server's event loop uses at most one core.
WritePacer::WritePacer(uint64_t server_count, uint32_t core_count)
    : max_interval_per_holder_(kMaxIntervalPerHolder *
                               std::max<int64_t>(static_cast<int64_t>(server_count), core_count) /
                               core_count) {}

void WritePacer::record_commit(Duration now, uint32_t holder_count, Duration quorum_time,
                               Duration commit_time) {
  base_quorum_time_.add_sample(now, quorum_time);
  base_commit_time_.add_sample(now, commit_time);
  const Duration excess_delay = std::min(quorum_time - base_quorum_time_.get_value() - kMaxBatchDeferral,
                                         commit_time - base_commit_time_.get_value() - kToleratedCommitDelay);
  // The limits on each change keep one pause of a process from slowing the writes after it.
  interval_ =
      std::min({std::clamp(excess_delay * holder_count, interval_ * 3 / 4, 4 * interval_ + kMaxBatchDeferral),
                max_interval_per_holder_ * holder_count, kMaxInterval});
}

void WritePacer::record_start(Duration now) {
  if (last_start_time_ < now - kIdleTimeout) interval_ = {};
  last_start_time_ = now;
}

}  // namespace batchstore
