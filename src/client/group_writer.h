// The write path of one group: sends each row to its primary and retries until the outcome is known.
#pragma once

#include "client/leader_link.h"
#include "client/server_pool.h"

namespace batchstore::client {

class WriteCall;

class GroupWriter {
 public:
  GroupWriter(ClientContext& context, LeaderLink& leader, ServerPool& servers);

  // Writes the row at `index` of `call`, and reports to WriteCall::complete_row, never inside this call.
  void add_write(WriteCall& call, uint32_t index, const RowLocation& location);
  void remove_writes(const WriteCall& call);
  bool has_write_in_doubt(const WriteCall& call) const;
  // Explains why the writes of `call` are incomplete, or returns nullopt if it has none here.
  std::optional<Status> describe_delay(const WriteCall& call) const;

  void handle_reply(ServerId server, const WriteReply& reply);
  void handle_invitation(const WriteInvitation& invitation);
  void on_server_failure(ServerId server);
  void on_view_change();

 private:
  struct Write {
    WriteCall* call = nullptr;
    uint32_t index = 0;
    RowLocation location;
    CommitIndex since = 0;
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
  void send_attempt(uint64_t request_id, Write& write, Duration now);
  void probe_silent_server(ServerId server);
  void process_due_writes();
  void complete_write(Writes::iterator entry, Status status, Version version);

  ClientContext& context_;
  LeaderLink& leader_;
  ServerPool& servers_;
  PositionSet primary_candidates_;
  PositionSet lagging_;
  uint64_t next_request_id_;
  Writes writes_;
  absl::btree_map<ServerId, Epoch> contact_epochs_;  // Of the last write or probe sent to each server.
  Duration timer_deadline_{};
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::client
