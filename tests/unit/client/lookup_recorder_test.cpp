#include "client/phases/lookup_recorder.h"

#include <gmock/gmock.h>

namespace batchstore::client {
namespace {

using namespace std::chrono_literals;

constexpr LookupRecorder::Lookup kSlowLookup{{.plan = 300ms, .read = 1200ms}, "items", 3, 4096};

TEST(LookupRecorder, LogsSlowLookupsAtALimitedRate) {
  LookupRecorder recorder(1s);
  EXPECT_EQ(recorder.record_lookup({{.read = 1s}}, 0s), std::nullopt);
  EXPECT_EQ(recorder.record_lookup(kSlowLookup, 0s),
            "slow lookup of 4096 ids in table 'items' and 2 more took 1500.0 ms; the longest phase was read "
            "(client_queue 0.0 ms, plan 300.0 ms, confirmation 0.0 ms, read 1200.0 ms, decode 0.0 ms)");
  EXPECT_EQ(recorder.record_lookup(kSlowLookup, 1s), std::nullopt);
  EXPECT_EQ(recorder.record_lookup(kSlowLookup, 9s), std::nullopt);
  EXPECT_THAT(recorder.record_lookup(kSlowLookup, 10s).value_or(""),
              ::testing::EndsWith("; 2 earlier slow lookups were not logged"));
  ClientStatistics statistics;
  recorder.fill_statistics(statistics);
  EXPECT_EQ(statistics.lookups, 5);
  EXPECT_EQ(statistics.lookup_phases.plan, 1200ms);
  EXPECT_EQ(statistics.lookup_phases.read, 5800ms);
}

TEST(LookupRecorder, LogsNeitherBackgroundLookupsNorWithoutAThreshold) {
  EXPECT_EQ(LookupRecorder(0s).record_lookup(kSlowLookup, 0s), std::nullopt);
  EXPECT_EQ(LookupRecorder(1s).record_lookup({.phases = kSlowLookup.phases, .is_background = true}, 0s),
            std::nullopt);
}

}  // namespace
}  // namespace batchstore::client
