#include "client/api/split_policy.h"

#include <algorithm>
#include <utility>

#include "protocol/read_messages.h"

namespace batchstore::client {
namespace {

constexpr uint32_t kMaxThreadCount = 8;
constexpr Duration kUtilizationInterval = std::chrono::milliseconds(50);
// The thread count doubles above the first mean utilization, and halves below the second.
constexpr double kHighUtilization = 0.6;
constexpr double kLowUtilization = 0.25;

// The cost of a lookup is in bytes: apart from its content, a row takes the CPU time of this many.
constexpr size_t kRowOverheadBytes = 2048;
// Each share sends a request to each server, and names each table.
constexpr size_t kMinShareCostPerServer = size_t{160} << 10U;
constexpr size_t kMinShareIdsPerTable = 64;
constexpr size_t kMinShareIds = 2 * kMaxSmallLookupRows;
// A huge lookup takes a thread for a whole kUtilizationInterval, so no measurement need precede it.
constexpr size_t kMinHugeCost = size_t{256} << 20U;
constexpr uint64_t kRowsPerThreadSecond = 500'000;

}  // namespace

SplitPolicy::SplitPolicy(Host host)
    : host_(std::move(host)), max_thread_count_(std::clamp(host_.core_count / 2, 1U, kMaxThreadCount)) {}

bool SplitPolicy::is_large_lookup(size_t id_count) { return id_count >= 2 * kMinShareIds; }

void SplitPolicy::update_thread_count(Duration now) {
  if (sample_time_ && now - *sample_time_ < kUtilizationInterval) return;
  const std::optional<Duration> start_time = std::exchange(sample_time_, now);
  const Duration initial_cpu_time = std::exchange(sample_cpu_time_, host_.get_cpu_time());
  if (!start_time) return;
  const double used_cores = std::chrono::duration<double>(sample_cpu_time_ - initial_cpu_time) /
                            std::chrono::duration<double>(now - *start_time);
  while (thread_count_ > 1 && used_cores < kLowUtilization * thread_count_) thread_count_ /= 2;
  const bool is_saturated = used_cores > kHighUtilization * thread_count_;
  // The host's load is a mean since the previous query, so only the second in a row is current.
  if (is_saturated && thread_count_ < max_thread_count_ && !host_.is_busy() && was_saturated_)
    thread_count_ = std::min(2 * thread_count_, max_thread_count_);
  was_saturated_ = is_saturated;
}

// It always leaves the I/O thread, where it would delay the small lookups.
uint32_t SplitPolicy::count_huge_lookup_threads(const LookupSize& size) {
  if (host_.is_busy()) return 1;
  if (size.read_budget == 0) return max_thread_count_;
  return static_cast<uint32_t>(std::clamp<uint64_t>(
      uint64_t{size.read_budget} * size.server_count / kRowsPerThreadSecond, 1, max_thread_count_));
}

LookupSplit SplitPolicy::choose_split(Duration now, const LookupSize& size, size_t running_count) {
  if (!is_large_lookup(size.id_count)) return {};
  update_thread_count(now);
  const size_t cost = size.output_bytes + size.id_count * kRowOverheadBytes;
  const bool is_huge = cost >= kMinHugeCost;
  if (!is_huge && thread_count_ == 1) return {};
  const uint32_t thread_count = std::max(thread_count_, is_huge ? count_huge_lookup_threads(size) : 0);
  const size_t max_share_count =
      std::min(cost / (kMinShareCostPerServer * std::max<size_t>(size.server_count, 1)),
               size.id_count / std::max(kMinShareIds, kMinShareIdsPerTable * size.table_count));
  // Whole lookups cost less CPU time than shares, if there are enough to occupy the threads.
  const size_t useful_count = is_huge ? thread_count : (thread_count + running_count) / (running_count + 1);
  return {thread_count, static_cast<uint32_t>(std::clamp<size_t>(max_share_count, 1, useful_count)), is_huge};
}

}  // namespace batchstore::client
