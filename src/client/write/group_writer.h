// The write path of one group: sends rows to their primaries in batches, and retries until each outcome is
// known.
#pragma once

#include "client/links/leader_link.h"
#include "client/links/server_pool.h"

namespace batchstore::client {

// The rows of one call, identified by their indexes in it.
class WriteSource {
 public:
  virtual ~WriteSource() = default;
  virtual const WriteOperation& get_operation() const = 0;
  // Leaves request_id and since unset.
  virtual RowWrite make_row_write(uint32_t index) const = 0;
  // Returns the error for a result that no retry can change, or OK for any other result.
  virtual Status describe_rejection(uint32_t index, const WriteResult& result) const = 0;
  // A primary knows of a later restore than get_operation() names.
  virtual void handle_restore(uint64_t restore_generation) = 0;
  // After a row has failed, only the attempts that are in doubt are settled.
  virtual bool has_failed() const = 0;
  // `version` is 0 unless the row was written. May call add_write and remove_writes.
  virtual void complete_row(uint32_t index, Status status, Version version) = 0;
};

class GroupWriter {
 public:
  GroupWriter(ClientContext& context, LeaderLink& leader, ServerPool& servers);

  // Writes the row at `index` of `source`, and reports to its complete_row, never inside this call.
  void add_write(WriteSource& source, uint32_t index, const RowLocation& location);
  void remove_writes(const WriteSource& source);
  bool has_write_in_doubt(const WriteSource& source) const;
  // Explains why the writes of `source` are incomplete, or returns nullopt if it has none here.
  std::optional<Status> describe_delay(const WriteSource& source) const;

  void handle_reply(ServerId server, const WriteReply& reply);
  void handle_retry_notification(const RetryNotification& notification);
  void on_server_failure(ServerId server);
  void on_view_change();

 private:
  struct Write {
    WriteSource* source = nullptr;
    RowLocation location;
    CommitIndex since = 0;
    uint32_t index = 0;
    uint32_t doubt_count = 0;  // Attempts that may have been applied.
    uint32_t retry_count = 0;
    bool was_sent = false;
    ReplyCode last_code = ReplyCode::kOk;
    std::optional<ServerId> server;  // That has yet to answer the last attempt.
    Duration due_time{};             // Of the next attempt, or of the next check for a silent server.
  };
  using Writes = absl::btree_map<uint64_t, Write>;  // By request id.

  std::optional<ServerId> find_primary_server(const Write& write) const;
  void set_due_time(Write& write, Duration time);
  void schedule_retry(Write& write, ReplyCode code);
  void process_due_writes();
  void add_attempt(uint64_t request_id, Write& write, Duration now);
  void send_attempts(ServerId server, std::vector<RowWrite>& attempts);
  void send_all_attempts();
  void probe_silent_server(ServerId server);
  void handle_result(ServerId server, const WriteResult& result);
  void complete_write(Writes::iterator entry, Status status, Version version);

  ClientContext& context_;
  LeaderLink& leader_;
  ServerPool& servers_;
  PositionSet primary_candidates_;
  PositionSet lagging_;
  uint64_t next_request_id_;
  Writes writes_;
  // During process_due_writes: the attempts of unsent_source_ that are not yet in a request.
  const WriteSource* unsent_source_ = nullptr;
  absl::btree_map<ServerId, std::vector<RowWrite>> unsent_attempts_;
  // By Write::retry_count. Writes that fail together are retried together.
  absl::btree_map<uint32_t, Duration> retry_times_;
  absl::btree_map<ServerId, Epoch> contact_epochs_;  // Of the last write or probe sent to each server.
  Duration timer_deadline_ = Duration::max();
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::client
