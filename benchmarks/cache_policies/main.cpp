// Prints the hit rates of eviction policies for a 256 MiB cache of 4 KiB rows. See journal/worker-cache.md.
#include <fmt/core.h>

#include <set>

#include "bench/random.h"
#include "policies.h"

namespace batchstore::policies {
namespace {

constexpr size_t kCachedRows = (size_t{256} << 20U) / kStoredRowBytes;
constexpr size_t kWarmupAccesses = 1'000'000;
constexpr size_t kMeasuredAccesses = 2'000'000;
constexpr size_t kBatchIds = 64;

struct Workload {
  const char* name;
  double exponent;
  uint64_t row_count = 2'000'000'000;
  uint64_t shift_interval = ~uint64_t{0};  // Accesses after which every rank moves by `shift_rows`.
  uint64_t shift_rows = 2'000'000'000;
};

// Repeats within a batch are removed, as the client does before it consults the cache.
std::vector<uint64_t> generate_trace(const Workload& workload) {
  RandomSource random(1);
  const ZipfDistribution ranks(workload.row_count, workload.exponent);
  std::vector<uint64_t> trace;
  while (trace.size() < kWarmupAccesses + kMeasuredAccesses) {
    const uint64_t shift = trace.size() / workload.shift_interval * workload.shift_rows;
    std::set<uint64_t> batch;
    for (size_t count = 0; count < kBatchIds; ++count) batch.insert(ranks.draw_rank(random) - shift);
    trace.insert(trace.end(), batch.begin(), batch.end());
  }
  trace.resize(kWarmupAccesses + kMeasuredAccesses);
  return trace;
}

template <typename Policy>
double measure_hit_percentage(const std::vector<uint64_t>& trace) {
  Policy policy(kCachedRows);
  double hit_count = 0;
  for (size_t index = 0; index < trace.size(); ++index) {
    if (policy.access_row(trace[index]) && index >= kWarmupAccesses) ++hit_count;
  }
  return 100 * hit_count / kMeasuredAccesses;
}

void print_hit_rates() {
  fmt::print("| workload | LRU | W-TinyLFU | S3-FIFO |\n|---|---|---|---|\n");
  for (const Workload& workload : {
           Workload{"Zipf 0.9", 0.9},
           Workload{"Zipf 0.99", 0.99},
           Workload{"Zipf 1.1", 1.1},
           Workload{"Zipf 1.3", 1.3},
           Workload{"Zipf 0.99, 1 M rows", 0.99, 1'000'000},
           Workload{.name = "Zipf 1.1, new hot set every 1 M", .exponent = 1.1, .shift_interval = 1'000'000},
           Workload{.name = "Zipf 1.1, new hot set every 100 k", .exponent = 1.1, .shift_interval = 100'000},
           Workload{.name = "Zipf 1.1, new hot set every 10 k", .exponent = 1.1, .shift_interval = 10'000},
           Workload{.name = "Zipf 0.99, new top row every 20",
           .exponent = 0.99,
           .shift_interval = 20,
           .shift_rows = 1},
       }) {
    const std::vector<uint64_t> trace = generate_trace(workload);
    fmt::print("| {} | {:.1f} | {:.1f} | {:.1f} |\n", workload.name, measure_hit_percentage<Lru>(trace),
               measure_hit_percentage<WindowTinyLfu>(trace), measure_hit_percentage<Production>(trace));
  }
}

}  // namespace
}  // namespace batchstore::policies

int main() { batchstore::policies::print_hit_rates(); }
