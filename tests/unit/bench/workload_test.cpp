#include "bench/workload.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "bench/random.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

std::vector<Request> list_requests(const BenchOptions& options, uint32_t worker, RequestKind kind) {
  RequestSource source = make_request_source(options, {options.loads.front()}, worker, kind);
  std::vector<Request> requests;
  for (Request request; source(request);) requests.push_back(request);
  return requests;
}

int64_t find_hottest_id(const std::vector<Request>& requests, Duration begin, Duration end) {
  std::map<int64_t, int> counts;
  for (const Request& request : requests) {
    for (const int64_t id : request.ids) counts[id] += request.time >= begin && request.time < end ? 1 : 0;
  }
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

TEST(Zipf, MatchesTheExactDistribution) {
  constexpr int kRankCount = 200;
  constexpr int kSampleCount = 2'000'000;
  for (const double exponent : {0.0, 0.5, 0.99, 1.0, 1.1, 1.3, 2.0}) {
    const ZipfDistribution distribution(kRankCount, exponent);
    RandomSource random(1);
    std::vector<int> counts(kRankCount);
    for (int sample = 0; sample < kSampleCount; ++sample) ++counts.at(distribution.draw_rank(random));
    double total_weight = 0;
    for (int rank = 1; rank <= kRankCount; ++rank) total_weight += std::pow(rank, -exponent);
    double chi_squared = 0;
    for (int rank = 1; rank <= kRankCount; ++rank) {
      const double expected = kSampleCount * std::pow(rank, -exponent) / total_weight;
      chi_squared += std::pow(counts[rank - 1] - expected, 2) / expected;
    }
    EXPECT_LT(chi_squared, 282) << exponent;  // The 99.99th percentile for 199 degrees of freedom.
  }
}

TEST(Zipf, CoversTwoBillionRows) {
  const ZipfDistribution distribution(2'000'000'000, 1);
  RandomSource random(1);
  int upper_half_count = 0;
  for (int sample = 0; sample < 1'000'000; ++sample) {
    const uint64_t rank = distribution.draw_rank(random);
    ASSERT_LT(rank, 2'000'000'000);
    upper_half_count += rank >= 1'000'000'000 ? 1 : 0;
  }
  EXPECT_NEAR(upper_half_count, 1e6 * std::log(2) / (std::log(2e9) + std::numbers::egamma), 800);
}

TEST(RowPermutation, IsABijectionForAnyRowCount) {
  for (const uint64_t row_count : {1, 2, 3, 64, 65, 1000}) {
    const RowPermutation rows(row_count, 7);
    for (uint64_t rank = 0; rank < row_count; ++rank) {
      ASSERT_LT(rows.get_id(rank), row_count);
      ASSERT_EQ(rows.get_rank(rows.get_id(rank)), rank);
    }
  }
}

TEST(RowPermutation, ScattersTheHottestRanks) {
  const RowPermutation rows(2'000'000'000, 1);
  std::array<int, 10> decile_counts{};
  for (uint64_t rank = 0; rank < 10'000; ++rank) ++decile_counts.at(rows.get_id(rank) / 200'000'000);
  for (const int count : decile_counts) EXPECT_NEAR(count, 1000, 120);
  EXPECT_NE(rows.get_id(0), RowPermutation(2'000'000'000, 2).get_id(0));
}

TEST(Workload, DistinctFractionMatchesTheOccupancyFormula) {
  EXPECT_NEAR(estimate_distinct_fraction({.row_count = 100}, {.batch_size = 64}),
              100 * (1 - std::pow(0.99, 64)) / 64, 0.003);
}

TEST(Workload, ArrivalsArePoissonAtTheRequestedRowRate) {
  const BenchOptions options{
      .row_count = 1000, .worker_count = 4, .loads = {{.rate = 32'000, .batch_size = 8}}};
  const std::vector<Request> requests = list_requests(options, 0, RequestKind::kRead);
  EXPECT_NEAR(requests.size(), 10'000, 400);
  int long_gap_count = 0;
  for (size_t index = 1; index < requests.size(); ++index) {
    long_gap_count += requests[index].time - requests[index - 1].time > 1ms ? 1 : 0;
  }
  EXPECT_NEAR(long_gap_count, 10'000 / std::numbers::e, 250);
  EXPECT_EQ(requests[0].ids, list_requests(options, 0, RequestKind::kRead)[0].ids);
  EXPECT_NE(requests[0].ids, list_requests(options, 1, RequestKind::kRead)[0].ids);
  EXPECT_TRUE(list_requests(options, 0, RequestKind::kWrite).empty());
}

TEST(Workload, UpdatesFollowTheHotSetUnlessUniform) {
  BenchOptions options{
      .row_count = 1'000'000,
      .loads = {{.zipf_exponent = 1.3, .rate = 6400, .update_rate = 100, .hot_shift_seconds = 5}}};
  const std::vector<Request> reads = list_requests(options, 0, RequestKind::kRead);
  const std::vector<Request> writes = list_requests(options, 1, RequestKind::kWrite);
  const int64_t hottest_id = find_hottest_id(reads, 0s, 5s);
  EXPECT_EQ(hottest_id, RowPermutation(options.row_count, options.seed).get_id(0));
  EXPECT_NE(find_hottest_id(reads, 5s, 10s), hottest_id);
  EXPECT_EQ(find_hottest_id(writes, 5s, 10s), find_hottest_id(reads, 5s, 10s));
  options.loads.front().has_uniform_updates = true;
  const std::vector<Request> uniform_writes = list_requests(options, 1, RequestKind::kWrite);
  EXPECT_LT(
      std::ranges::count_if(uniform_writes, [&](const Request& write) { return write.ids[0] == hottest_id; }),
      2);
}

TEST(Workload, UpdateBatchesKeepTheRowRate) {
  const BenchOptions options{
      .row_count = 1000, .worker_count = 2, .loads = {{.update_rate = 20'000, .update_batch_size = 50}}};
  const std::vector<Request> writes = list_requests(options, 0, RequestKind::kWrite);
  EXPECT_NEAR(writes.size(), 2000, 150);
  for (const Request& write : writes) ASSERT_EQ(write.ids.size(), 50);
}

TEST(Workload, WorkersShareStepTimesAndBurstRows) {
  const BenchOptions options{.row_count = 1000,
                             .worker_count = 2,
                             .loads = {{.rate = 1280, .is_lock_step = true, .burst_seconds = 2}}};
  const std::vector<Request> steps = list_requests(options, 1, RequestKind::kRead);
  ASSERT_EQ(steps.size(), 100);
  EXPECT_EQ(steps[7].time, 700ms);
  const std::vector<Request> bursts = list_requests(options, 1, RequestKind::kBurst);
  ASSERT_EQ(bursts.size(), 5);
  EXPECT_EQ(bursts[3].time, 7s);
  EXPECT_GE(RowPermutation(options.row_count, options.seed).get_rank(bursts[3].ids[0]), 500);
  EXPECT_EQ(bursts[3].ids, list_requests(options, 0, RequestKind::kBurst)[3].ids);
}

}  // namespace
}  // namespace batchstore
