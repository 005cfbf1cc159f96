// A row with as many unstable deltas as an outage of etcd can leave.
#include <gtest/gtest.h>

#include <ctime>

#include "server/state/delta_ledger.h"

namespace batchstore {
namespace {

// Takes a row through `delta_count` commits, their announcement by a new leader, and stability.
std::clock_t measure_cpu_time(uint32_t delta_count) {
  constexpr RowKey kHotRow{.table = 1};
  const Buffer bytes(1);
  DeltaLedger ledger(16);
  const auto make_entry = [&](uint32_t counter, Epoch epoch) {
    return CommitEntry{.row = kHotRow,
                       .base_version = make_stamp(1, counter - 1),
                       .version = make_stamp(1, counter),
                       .index = make_stamp(epoch, counter)};
  };
  const std::clock_t start_time = std::clock();
  for (uint32_t counter = 1; counter <= delta_count; ++counter) {
    const CommitEntry entry = make_entry(counter, 1);
    ledger.add_prepared({.epoch = 1,
                         .deltas = {{.row = kHotRow,
                                     .base_version = entry.base_version,
                                     .version = entry.version,
                                     .bytes = bytes}}});
    ledger.mark_committed(entry);
  }
  for (uint32_t counter = 1; counter <= delta_count; ++counter) ledger.mark_committed(make_entry(counter, 2));
  ledger.mark_stable(make_stamp(2, delta_count - 1), {}, [](const RowKey&) { return false; });
  EXPECT_TRUE(ledger.find_delta({kHotRow, make_stamp(1, delta_count - 1)})->is_stable());
  EXPECT_FALSE(ledger.find_delta({kHotRow, make_stamp(1, delta_count)})->is_stable());
  return std::clock() - start_time;
}

// A quadratic algorithm would take 64 times as long for the long chain as for the short ones together.
TEST(LongChain, GrowsIsAnnouncedAgainAndBecomesStableInLinearTime) {
  std::clock_t short_time = 0;
  for (int count = 0; count < 64; ++count) short_time += measure_cpu_time(1000);
  EXPECT_LT(measure_cpu_time(64000), 8 * short_time);
}

}  // namespace
}  // namespace batchstore
