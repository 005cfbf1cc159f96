#include <gtest/gtest.h>

#include "bench/goodput_search.h"
#include "bench/phase_report.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;

TEST(Histogram, QuantilesAreUpperBoundsWithinOnePercent) {
  for (int64_t microseconds = 1; microseconds < 4'000'000'000; microseconds += microseconds / 7 + 1) {
    SharedHistogram histogram;
    for (int sample = 0; sample < 99; ++sample) histogram.add_sample(microseconds * 1us);
    histogram.add_sample(24h);
    const double expected_ms = static_cast<double>(microseconds) / 1000;
    ASSERT_GE(histogram.get_quantile_ms(0.99), expected_ms);
    ASSERT_LE(histogram.get_quantile_ms(0.99), expected_ms * 1.008);
    ASSERT_GT(histogram.get_quantile_ms(0.991), 4e6);
  }
  EXPECT_EQ(SharedHistogram().get_quantile_ms(0.99), 0);
}

TEST(PhaseReport, CountsOnlyVerifiedRowsOverTheRealDuration) {
  const BenchOptions options{.row_count = 10, .has_timeline = true};
  const Verifier verifier({.row_count = 10});
  const Measurements measurements(options);
  const Phase phase{{.seconds = 1, .rate = 128, .is_lock_step = true}};
  measurements.record_call(phase,
                           {RequestKind::kRead, 0ms, 10ms, 64, {}, {.wrong_rows = 3, .stale_rows = 1}});
  measurements.record_call(phase, {RequestKind::kRead, 0ms, 20ms, 64});
  measurements.record_call(phase, {RequestKind::kRead, 500ms, 2000ms, 64, "busy"});
  measurements.record_call(phase, {RequestKind::kWrite, 250ms, 950ms, 1});
  const BenchReport report = make_phase_report({options, verifier, measurements}, phase);
  EXPECT_EQ(report["rows_per_second"], 62);
  EXPECT_EQ(report["failed_batches"], 1);
  EXPECT_EQ(report["first_error"], "busy");
  EXPECT_EQ(report["wrong_rows"], 3);
  EXPECT_EQ(report["batch_p99_ms"], 1500);
  EXPECT_NEAR(report["step_p50_ms"], 20, 0.2);
  EXPECT_EQ(report["timeline"].size(), 20);
  EXPECT_EQ(report["timeline"][2]["write_max_ms"], 700);
  EXPECT_EQ(report["timeline"][5]["batch_max_ms"], 1500);
}

// Returns the highest passed rate. The trial with index `stalled_trial` fails at any rate.
double search_goodput(double capacity, TrialResult pass_result, int stalled_trial = -1) {
  GoodputSearch search(1000, 10, 0.03);
  double goodput = 0;
  for (int trial = 0; const std::optional<double> rate = search.get_next_rate(); ++trial) {
    const bool has_passed = *rate <= capacity && trial != stalled_trial;
    if (has_passed) goodput = std::max(goodput, *rate);
    search.record_trial(has_passed ? pass_result : TrialResult::kFailed);
  }
  return goodput;
}

TEST(GoodputSearch, ConvergesFromEitherSide) {
  for (const double capacity : {150.0, 950.0, 1050.0, 1e6}) {
    EXPECT_GE(search_goodput(capacity, TrialResult::kPassed), capacity / 1.03);
  }
  EXPECT_EQ(search_goodput(5, TrialResult::kPassed), 0);
}

TEST(GoodputSearch, RepeatsAFailedRateOnlyAboveAPassWithMargin) {
  EXPECT_GE(search_goodput(5000, TrialResult::kPassedWithMargin, 1), 5000 / 1.03);
  EXPECT_LT(search_goodput(5000, TrialResult::kPassed, 1), 1120);
}

}  // namespace
}  // namespace batchstore
