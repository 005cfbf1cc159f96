// Writes rows through the windows of their groups, and reports exactly which of them were written.
#pragma once

#include "client/group_client.h"
#include "client/row_ids.h"

namespace batchstore::client {

struct WriteArguments {
  WriteKind kind = WriteKind::kPut;
  std::span<const int64_t> ids;
  Bytes rows;
  Version expected_version = 0;
  std::span<uint64_t> versions;
  RowUpdate update;
  uint64_t incarnation = 0;
};

class WriteCall final : public Call, private WriteSource {
 public:
  WriteCall(ClientContext& context, const GroupClients& groups, std::shared_ptr<const TableContext> table,
            const WriteArguments& arguments, StatusCallback on_complete);

 private:
  const WriteOperation& get_operation() const override { return operation_; }
  const Call& get_call() const override { return *this; }
  size_t get_id_count() const override { return arguments_.ids.size(); }
  size_t get_row_cost() const override;
  std::optional<Row> take_next_row(GroupId group) override;
  RowWrite make_row_write(uint32_t index) const override;
  Status describe_rejection(uint32_t index, const WriteResult& result) const override;
  void verify_incarnation() override;
  bool has_failed() const override { return !result_.ok(); }
  void record_version(uint32_t index, Version version) override;
  void complete_rows(size_t row_count, Status status) override;

  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;

  Status validate_arguments() const;
  std::string describe_row(uint32_t index) const;

  ClientContext& context_;
  const GroupClients& groups_;
  std::shared_ptr<const TableContext> table_;
  WriteArguments arguments_;
  WriteOperation operation_;
  size_t input_bytes_;
  RepeatIndex repeats_;
  std::vector<size_t> next_indexes_;  // By group: where the search for its next row continues.
  size_t open_count_ = 0;
  size_t completed_count_ = 0;  // Includes repeated ids.
  Duration last_completion_time_ = Duration::min();
  bool is_reading_catalog_ = false;
  bool is_incarnation_undone_ = false;
  Status result_;
};

}  // namespace batchstore::client
