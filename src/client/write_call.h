// Writes rows through a bounded window, and reports exactly which of them were written.
#pragma once

#include <set>

#include "client/group_client.h"
#include "client/row_ids.h"

namespace batchstore::client {

struct WriteArguments {
  WriteKind kind = WriteKind::kPut;
  std::span<const int64_t> ids;
  Bytes rows;
  Version expected_version = 0;
  std::span<Version> versions;
  RowUpdate update;
};

// The limit that all write calls of a client share.
struct WriteWindow {
  size_t used_bytes = 0;
  std::set<CallId> waiting_calls;
};

class WriteCall final : public Call {
 public:
  WriteCall(ClientContext& context, const GroupClients& groups, WriteWindow& window,
            std::shared_ptr<const TableContext> table, const WriteArguments& arguments,
            StatusCallback on_complete)
      : Call(std::move(on_complete)),
        context_(context),
        groups_(groups),
        window_(window),
        table_(std::move(table)),
        arguments_(arguments) {}

  int64_t get_row_id(uint32_t index) const { return arguments_.ids[index]; }
  // Leaves request_id and since unset.
  WriteRequest make_request(uint32_t index) const;
  Status describe_rejection(uint32_t index, const WriteReply& reply) const;
  // After a row has failed, the call only settles the attempts that are in doubt.
  bool has_failed() const { return !result_.ok(); }
  // `version` is 0 unless the row was written.
  void complete_row(uint32_t index, Status status, Version version);

 private:
  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;
  Status validate_arguments() const;
  size_t get_input_bytes() const;
  size_t get_row_cost() const;
  void admit_rows();
  void admit_waiting_calls();

  ClientContext& context_;
  const GroupClients& groups_;
  WriteWindow& window_;
  std::shared_ptr<const TableContext> table_;
  WriteArguments arguments_;
  RepeatIndex repeats_;
  size_t next_index_ = 0;
  size_t open_count_ = 0;
  Status result_;
};

}  // namespace batchstore::client
