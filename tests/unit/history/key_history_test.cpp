#include "history/key_history.h"

#include <gtest/gtest.h>

namespace batchstore::history {
namespace {

class KeyHistory : public ::testing::Test {
 protected:
  using enum KeyOperation::Kind;

  void add_write(KeyOperation::Kind kind, int start, int end, WriteNumber number = 0,
                 Outcome outcome = Outcome::kOk) {
    operations_.push_back({kind, outcome, Duration(start), Duration(end), number});
  }
  // Returns whether the history with this read is linearizable. The read stays in it only then.
  bool try_read(int start, KeyValue value, KeyOperation::Kind kind = kRead) {
    operations_.push_back({kind, Outcome::kOk, Duration(start), Duration(start + 1), 0, std::move(value)});
    const bool is_valid = check_key_history(operations_).ok();
    if (!is_valid) operations_.pop_back();
    return is_valid;
  }

 private:
  std::vector<KeyOperation> operations_;
};

TEST_F(KeyHistory, ADeletedValueDoesNotReturn) {
  add_write(kPut, 0, 1, 1);
  add_write(kPutState, 2, 3, 1);
  add_write(kDelete, 10, 30);
  EXPECT_TRUE(try_read(12, {.row = {1}}));
  EXPECT_TRUE(try_read(14, {}));
  EXPECT_FALSE(try_read(16, {.row = {1}}));
  EXPECT_FALSE(try_read(16, {.state = 1}, kReadState));
}

TEST_F(KeyHistory, AnAddAppliesExactlyOnce) {
  add_write(kAdd, 0, 1, 0);
  add_write(kAdd, 0, 1, 1, Outcome::kUnknown);
  add_write(kAdd, 0, 1, 2, Outcome::kRejected);
  EXPECT_FALSE(try_read(10, {}));
  EXPECT_FALSE(try_read(10, {.row = {0, {0, 0}}}));
  EXPECT_FALSE(try_read(10, {.row = {0, {0, 2}}}));
  EXPECT_TRUE(try_read(10, {.row = {0, {0}}}));
  EXPECT_TRUE(try_read(20, {.row = {0, {0, 1}}}));
  EXPECT_FALSE(try_read(30, {.row = {0, {0}}}));
}

TEST_F(KeyHistory, AnUnknownDeletionAppliesAtMostOnce) {
  add_write(kDelete, 0, 1, 0, Outcome::kUnknown);
  add_write(kPut, 10, 11, 1);
  EXPECT_TRUE(try_read(20, {}));
  add_write(kPut, 30, 31, 2);
  EXPECT_FALSE(try_read(40, {}));
}

TEST_F(KeyHistory, ARestoreReturnsToTheSnapshot) {
  add_write(kPut, 0, 1, 1);
  add_write(kSnapshot, 2, 3);
  add_write(kPut, 4, 5, 2);
  add_write(kRestore, 6, 7);
  EXPECT_FALSE(try_read(10, {.row = {2}}));
  EXPECT_TRUE(try_read(10, {.row = {1}}));
}

}  // namespace
}  // namespace batchstore::history
