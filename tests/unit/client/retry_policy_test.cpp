#include "client/read/retry_policy.h"

#include <gtest/gtest.h>

namespace batchstore::client {
namespace {

constexpr ReadSource kMemberSource{.server = 10, .position = 3};

TEST(RetryPolicy, ExcludesASourceThatLacksTheSymbolAtOnce) {
  EXPECT_TRUE(compute_retry_state({}, ReadFailure::kSymbolMissing, kMemberSource).excluded.contains(3));
}

TEST(RetryPolicy, ExcludesASourceAtItsSecondTransientFailure) {
  for (const ReadFailure failure :
       {ReadFailure::kGrantRefused, ReadFailure::kDisconnected, ReadFailure::kVerification}) {
    const RetryState first = compute_retry_state({}, failure, kMemberSource);
    EXPECT_TRUE(first.excluded.empty());
    EXPECT_TRUE(compute_retry_state(first, failure, kMemberSource).excluded.contains(3));
  }
}

TEST(RetryPolicy, NeverExcludesABusySource) {
  RetryState retry;
  for (int index = 0; index < 3; ++index)
    retry = compute_retry_state(retry, ReadFailure::kBusy, kMemberSource);
  EXPECT_TRUE(retry.excluded.empty());
  EXPECT_EQ(describe_retry_cause(retry.cause, 0).code, ErrorCode::kBusy);
}

TEST(RetryPolicy, DropsSuspectsBeforeItsOwnExclusions) {
  RetryState retry = compute_retry_state({}, ReadFailure::kSymbolMissing, kMemberSource);
  retry = compute_retry_state(retry, ReadFailure::kUndecodableWithSuspects);
  EXPECT_TRUE(retry.ignores_suspects);
  EXPECT_TRUE(retry.excluded.contains(3));
  EXPECT_TRUE(compute_retry_state(retry, ReadFailure::kUndecodable).excluded.empty());
}

}  // namespace
}  // namespace batchstore::client
