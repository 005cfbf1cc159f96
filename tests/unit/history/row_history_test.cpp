#include "history/row_history.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace batchstore::history {
namespace {

using ::testing::HasSubstr;
using enum OperationKind;
using enum Outcome;

RowOperation make_read(int start, int end, Version version, RowValue value) {
  return {kRead, kOk, Duration(start), Duration(end), version, 0, std::move(value)};
}

RowOperation make_write(OperationKind kind, int start, int end, WriteNumber number, Version version,
                        Version expected_version = 0) {
  return {kind, kOk, Duration(start), Duration(end), version, number, {}, expected_version};
}

RowOperation make_failed_write(OperationKind kind, int start, int end, WriteNumber number, Outcome outcome,
                               Version expected_version = 0) {
  return {kind, outcome, Duration(start), Duration(end), 0, number, {}, expected_version};
}

std::string find_violation(const std::vector<RowOperation>& operations, Version initial_version = 0) {
  return std::string(check_row_history(initial_version, operations).message());
}

TEST(RowHistoryTest, AcceptsEitherVersionDuringAWrite) {
  EXPECT_EQ(find_violation({make_write(kPut, 0, 9, 1, 5), make_read(1, 4, 5, {1}), make_read(2, 8, 0, {})}),
            "");
}

TEST(RowHistoryTest, RejectsAStaleRead) {
  EXPECT_THAT(find_violation({make_write(kPut, 0, 1, 1, 5), make_read(2, 3, 0, {})}), HasSubstr("ordered"));
}

TEST(RowHistoryTest, RejectsAnOlderReadAfterANewerOne) {
  EXPECT_THAT(find_violation({make_write(kPut, 0, 9, 1, 5), make_read(1, 2, 5, {1}), make_read(3, 4, 0, {})}),
              HasSubstr("ordered"));
}

TEST(RowHistoryTest, RejectsAReadOfAFutureWrite) {
  EXPECT_THAT(find_violation({make_read(0, 1, 5, {1}), make_write(kPut, 2, 3, 1, 5)}), HasSubstr("ordered"));
  EXPECT_THAT(find_violation({make_read(0, 1, 5, {1}), make_failed_write(kPut, 2, 3, 1, kUnknown)}),
              HasSubstr("ordered"));
}

TEST(RowHistoryTest, RejectsVersionsThatDecreaseOrRepeat) {
  EXPECT_THAT(find_violation({make_write(kPut, 0, 1, 1, 5), make_write(kPut, 2, 3, 2, 4)}),
              HasSubstr("ordered"));
  EXPECT_THAT(find_violation({make_write(kAdd, 0, 3, 0, 5), make_write(kAdd, 0, 3, 1, 5)}),
              HasSubstr("same version"));
}

TEST(RowHistoryTest, RejectsAnImportedRowThatReadsAsUnwritten) {
  EXPECT_THAT(find_violation({make_read(0, 1, 0, {})}, kImportedVersion), HasSubstr("initial"));
}

TEST(RowHistoryTest, RejectsTwoValuesOfOneVersion) {
  EXPECT_THAT(find_violation({make_write(kPut, 0, 1, 1, 5), make_read(2, 3, 5, {2})}),
              HasSubstr("two values"));
}

TEST(RowHistoryTest, RejectsALostAdd) {
  EXPECT_THAT(find_violation(
                  {make_write(kAdd, 0, 1, 0, 5), make_write(kAdd, 2, 3, 1, 6), make_read(4, 5, 6, {0, {1}})}),
              HasSubstr("lost"));
}

TEST(RowHistoryTest, RejectsAnAddAppliedTwice) {
  for (const RowOperation& add : {make_write(kAdd, 0, 1, 0, 6), make_failed_write(kAdd, 0, 1, 0, kUnknown)}) {
    EXPECT_THAT(find_violation({add, make_read(2, 3, 6, {0, {0, 0}})}), HasSubstr("twice"));
  }
}

TEST(RowHistoryTest, RejectsAnUnknownWriteAppliedAgainAfterAPut) {
  EXPECT_THAT(find_violation({make_failed_write(kAdd, 0, 1, 0, kUnknown), make_read(2, 3, 5, {0, {0}}),
                              make_write(kPut, 4, 5, 1, 6), make_read(6, 7, 7, {1, {0}})}),
              HasSubstr("twice"));
  EXPECT_THAT(find_violation({make_failed_write(kPut, 0, 1, 1, kUnknown), make_read(2, 3, 5, {1}),
                              make_write(kPut, 4, 5, 2, 6), make_read(6, 7, 7, {1})}),
              HasSubstr("overwritten"));
}

TEST(RowHistoryTest, RejectsAPutWithTwoVersions) {
  EXPECT_THAT(find_violation({make_write(kPut, 0, 9, 1, 5), make_read(1, 2, 6, {1})}), HasSubstr("no write"));
  EXPECT_THAT(find_violation({make_write(kPut, 0, 9, 1, 6), make_read(1, 2, 5, {1})}), HasSubstr("the put"));
}

TEST(RowHistoryTest, RejectsTheEffectOfARejectedWrite) {
  EXPECT_THAT(find_violation({make_failed_write(kPut, 0, 1, 1, kRejected), make_read(2, 3, 5, {1})}),
              HasSubstr("rejected"));
  EXPECT_THAT(find_violation({make_failed_write(kAdd, 0, 1, 0, kRejected), make_read(2, 3, 5, {0, {0}})}),
              HasSubstr("rejected"));
}

TEST(RowHistoryTest, AcceptsAnUnknownPutLongAfterItsTimeoutAndBetweenAdds) {
  EXPECT_EQ(find_violation({make_failed_write(kPut, 0, 1, 1, kUnknown), make_read(2, 3, 0, {}),
                            make_write(kAdd, 4, 5, 0, 5), make_write(kAdd, 6, 7, 1, 8),
                            make_read(8, 9, 8, {1, {1}})}),
            "");
}

TEST(RowHistoryTest, RejectsACompareAndSetOnAnotherVersion) {
  EXPECT_THAT(
      find_violation({make_write(kCompareAndSet, 0, 3, 1, 5, 0), make_write(kCompareAndSet, 0, 3, 2, 6, 0)}),
      HasSubstr("expected one"));
  EXPECT_THAT(
      find_violation({make_write(kPut, 0, 1, 1, 5), make_failed_write(kCompareAndSet, 2, 3, 2, kUnknown, 0),
                      make_read(4, 5, 6, {2})}),
      HasSubstr("expected one"));
}

TEST(RowHistoryTest, RejectsAMismatchOnlyIfTheVersionMatchedThroughout) {
  const RowOperation put = make_write(kPut, 0, 1, 1, 5);
  const RowOperation mismatch = make_failed_write(kCompareAndSet, 4, 6, 2, kVersionMismatch, 5);
  const RowOperation unknown_add = make_failed_write(kAdd, 2, 3, 0, kUnknown);
  EXPECT_THAT(find_violation({put, mismatch}), HasSubstr("had its version"));
  EXPECT_THAT(find_violation({put, mismatch, make_write(kPut, 7, 8, 3, 6)}), HasSubstr("had its version"));
  EXPECT_THAT(find_violation({put, mismatch, unknown_add, make_read(7, 8, 5, {1})}),
              HasSubstr("had its version"));
  EXPECT_EQ(find_violation({put, mismatch, unknown_add}), "");
  EXPECT_EQ(find_violation({put, mismatch, make_write(kPut, 5, 8, 3, 6)}), "");
}

// Runs random operations on a sequential row, and widens their intervals around the linearization point.
std::vector<RowOperation> generate_linearizable_history(uint32_t seed) {
  std::mt19937 random(seed);
  const auto draw_below = [&](int limit) {
    return static_cast<int>(random() % static_cast<unsigned>(limit));
  };
  std::vector<RowOperation> operations;
  RowValue value;
  Version version = 0;
  Version observed_version = 0;
  for (int time = 1; time < 60; ++time) {
    const auto number = static_cast<WriteNumber>(time);
    RowOperation& operation =
        operations.emplace_back(make_write(static_cast<OperationKind>(draw_below(4)), time - draw_below(6),
                                           time + draw_below(6), number, 0, observed_version));
    if (operation.kind == kCompareAndSet && observed_version != version) {
      operation.outcome = kVersionMismatch;
      continue;
    }
    if (operation.kind != kRead && draw_below(3) == 0) operation.outcome = kUnknown;
    if (operation.outcome == kUnknown && draw_below(2) == 0) continue;
    if (operation.kind != kRead) ++version;
    if (operation.kind == kAdd) value.adds.push_back(number);
    if (operation.kind == kPut || operation.kind == kCompareAndSet) value = {number};
    operation.value = value;
    operation.version = version;
    if (operation.outcome == kOk && draw_below(2) == 0) observed_version = version;
  }
  std::ranges::shuffle(operations, random);
  return operations;
}

TEST(RowHistoryTest, AcceptsRandomLinearizableHistories) {
  for (uint32_t seed = 0; seed < 20000; ++seed) {
    ASSERT_EQ(find_violation(generate_linearizable_history(seed)), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace batchstore::history
