#include <gtest/gtest.h>

#include "protocol/row_update.h"
#include "server/write/row_editor.h"

namespace batchstore {
namespace {

// One data row of one element, with an Adagrad state. Each finish_batch stands for a commit.
class KeyedRowEditor : public ::testing::Test {
 protected:
  static constexpr TableId kStateTable = 2;

  KeyedRowEditor() {
    records_ = {Buffer(table_.record_bytes), kStateTable, Buffer(get_record_bytes(sizeof(float)))};
    editor_.start_edit(table_, 0, records_);
  }

  static TableEntry make_table() {
    const TableSpec spec{.id = 1,
                         .options = {.row_count = 100, .dimension = 1, .key_type = KeyType::kUint64},
                         .shard_groups = {0}};
    return {spec, Placement(spec, make_layout("replica3", 3).value()->get_parameters()),
            get_record_bytes(get_stored_row_bytes(spec))};
  }

  ReplyCode apply_write(WriteKind kind, KeyedInput prefix, float value = 0) {
    Buffer input(sizeof prefix + sizeof value);
    std::memcpy(input.data(), &prefix, sizeof prefix);
    std::memcpy(&input[sizeof prefix], &value, sizeof value);
    QueuedWrite write{std::make_shared<QueuedRequest>()};
    write.request->operation = {
        .kind = kind,
        .update = {{.kind = OptimizerKind::kAdagrad, .learning_rate = 1, .epsilon = 0}, kStateTable}};
    write.input = input;
    write.result.request_id = ++last_version_;
    editor_.apply_write(write, last_version_);
    return write.result.code;
  }
  void finish_batch() {
    editor_.finish_edit({.table = 1});
    editor_.clear_deltas();
    editor_.start_edit(table_, 0, records_);
  }
  static float read_element(Bytes record) {
    float element = 0;
    std::memcpy(&element, record.data(), sizeof element);
    return element;
  }

  const TableEntry table_ = make_table();
  RowRecords records_;
  RowEditor editor_{/*uses_images=*/false};
  uint64_t last_version_ = 0;
};

TEST_F(KeyedRowEditor, ADelayedDeletionDoesNotLowerTheFence) {
  ASSERT_EQ(apply_write(WriteKind::kDelete, {2, 20, kAnyTime}), ReplyCode::kOk);
  ASSERT_EQ(apply_write(WriteKind::kDelete, {1, 10, kAnyTime}), ReplyCode::kOk);
  EXPECT_EQ(apply_write(WriteKind::kPut, {2, 20}), ReplyCode::kPreconditionFailed);
  ASSERT_EQ(apply_write(WriteKind::kPut, {3, 21}, 5), ReplyCode::kOk);
  EXPECT_EQ(apply_write(WriteKind::kDelete, {2, 20, kAnyTime}), ReplyCode::kPreconditionFailed);
  EXPECT_EQ(read_element(records_.record), 5);
}

TEST_F(KeyedRowEditor, AWriteDoesNotChangeTheRowOfAnotherKey) {
  ASSERT_EQ(apply_write(WriteKind::kPut, {1, 10}, 5), ReplyCode::kOk);
  EXPECT_EQ(apply_write(WriteKind::kPut, {2, 20}, 7), ReplyCode::kPreconditionFailed);
  EXPECT_EQ(read_element(records_.record), 5);
}

TEST_F(KeyedRowEditor, AnExpirySparesTheLatestWriteTime) {
  ASSERT_EQ(apply_write(WriteKind::kPut, {1, 10, 500}), ReplyCode::kOk);
  ASSERT_EQ(apply_write(WriteKind::kAdd, {1, 10, 400}), ReplyCode::kOk);
  EXPECT_EQ(apply_write(WriteKind::kDelete, {1, 10, 500}), ReplyCode::kPreconditionFailed);
  EXPECT_EQ(apply_write(WriteKind::kDelete, {1, 10, 501}), ReplyCode::kOk);
}

TEST_F(KeyedRowEditor, AStateDoesNotOutliveItsKeyWithinOneBatch) {
  ASSERT_EQ(apply_write(WriteKind::kUpdate, {1, 10}, 3), ReplyCode::kOk);
  ASSERT_EQ(apply_write(WriteKind::kDelete, {1, 10, kAnyTime}), ReplyCode::kOk);
  ASSERT_EQ(apply_write(WriteKind::kPut, {1, 11}), ReplyCode::kOk);
  finish_batch();
  ASSERT_EQ(apply_write(WriteKind::kUpdate, {1, 11}, 2), ReplyCode::kOk);
  EXPECT_EQ(read_element(records_.state_record), 4);
}

// The primary keeps the records as the bases of later deltas.
TEST_F(KeyedRowEditor, ARefusedCreationChangesNoRecord) {
  ASSERT_EQ(apply_write(WriteKind::kUpdate, {1, 10}, 3), ReplyCode::kOk);
  finish_batch();
  ASSERT_EQ(apply_write(WriteKind::kDelete, {1, 10, kAnyTime}), ReplyCode::kOk);
  finish_batch();
  const RowRecords stored = records_;
  ASSERT_EQ(apply_write(WriteKind::kUpdate, {2, 11}, 0), ReplyCode::kNonFinite);  // 0 / sqrt(0).
  EXPECT_EQ(records_.record, stored.record);
  EXPECT_EQ(records_.state_record, stored.state_record);
}

}  // namespace
}  // namespace batchstore
