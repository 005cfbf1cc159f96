// The write path of one group: sends rows to their primaries in batches, and retries until each outcome is
// known.
#pragma once

#include "client/links/leader_link.h"
#include "client/links/server_pool.h"
#include "client/write/relay_selector.h"
#include "client/write/write_window.h"

namespace batchstore::client {

class GroupWriter {
 public:
  GroupWriter(ClientContext& context, LeaderLink& leader, ServerPool& servers);

  // Writes the rows that `source` has in this group, and reports to its complete_row, never inside this call.
  void add_source(WriteSource& source);
  void remove_source(const WriteSource& source, bool has_open_rows);
  bool has_write_in_doubt(const WriteSource& source) const;
  // Explains why the writes of `source` are incomplete, or returns nullopt if it has none here.
  std::optional<Status> describe_delay(const WriteSource& source) const;

  void handle_reply(ServerId server, const WriteReply& reply);
  void handle_probe_reply(ServerId server) { relays_.record_stream_reply(server); }
  void on_server_failure(ServerId server);
  void on_view_change();

 private:
  static constexpr size_t kMaxSmallCallBytes = size_t{32} << 10U;

  struct Write {
    WriteSource* source = nullptr;
    RowLocation location;
    CommitIndex since = 0;
    uint32_t index = 0;
    uint32_t doubt_count = 0;  // Attempts that may have been applied.
    uint32_t retry_count = 0;
    uint32_t attempt_count = 0;
    bool is_suspended = false;     // See WriteWindow::suspend_row.
    bool is_excluded = false;      // See WriteWindow::exclude_row.
    uint32_t repeat_count = 0;     // Attempts that followed an unanswered datagram.
    uint32_t duplicate_count = 0;  // Attempts besides the last that `server` may still answer.
    bool is_refused = false;       // By one of those.
    ReplyCode last_code = ReplyCode::kOk;
    std::optional<ServerId> server;        // That has yet to answer the last attempt.
    ServerId primary = 0;                  // Of the last attempt. If `server` differs, that is a relay.
    Duration send_time{};                  // Of the last attempt.
    Duration loss_time = Duration::max();  // When the last attempt is repeated, unless it is answered.
    Duration due_time{};                   // Of the next attempt, or of the next check for a silent server.
  };
  using Writes = absl::btree_map<uint64_t, Write>;  // By request id.
  using Route = std::pair<ServerId, ServerId>;      // Write::server and Write::primary.

  std::optional<ServerId> find_primary_server(const Write& write) const;
  WriteWindow& get_window(const WriteSource& source);
  void schedule_start(const WriteSource& source);
  bool start_next_row(WriteSource& source);
  void release_window(const Write& write);
  void suspend_write(Write& write);
  void exclude_write(Write& write);
  void resume_write(Write& write);
  void set_timer(Duration time);
  void set_due_time(Write& write, Duration time);
  void schedule_retry(Write& write, ReplyCode code);
  void retry_after_busy(Write& write, Duration retry_time);
  void process_due_writes();
  void add_attempt(uint64_t request_id, Write& write, Duration now);
  // Returns false if the attempt must use the stream.
  bool try_send_datagram(const Write& write, ServerId server, const RowWrite& attempt);
  Duration get_loss_timeout(const Write& write) const;
  void repeat_attempt(uint64_t request_id, Write& write, Duration now);
  void send_attempts(Route route, std::vector<RowWrite>& attempts);
  void send_all_attempts();
  void probe_silent_server(ServerId server, Duration oldest_send_time);
  void handle_result(ServerId server, const WriteResult& result, Duration now, Duration retry_time);
  void complete_write(Writes::iterator entry, Status status, Version version);

  ClientContext& context_;
  LeaderLink& leader_;
  ServerPool& servers_;
  RelaySelector relays_{leader_, servers_};
  PositionSet primary_candidates_;
  PositionSet lagging_;
  uint64_t next_request_id_;
  // A small call does not wait for the batches of large ones.
  WriteWindow small_call_window_{kMaxSmallCallBytes};
  WriteWindow large_call_window_{WriteWindow::kLargeBatchBytes};
  Writes writes_;
  // During process_due_writes: the attempts of unsent_source_ that are not yet in a request.
  WriteSource* unsent_source_ = nullptr;
  absl::btree_map<Route, std::vector<RowWrite>> unsent_attempts_;
  // By Write::retry_count. Writes that fail together are retried together.
  absl::btree_map<uint32_t, Duration> retry_times_;
  absl::btree_map<ServerId, Epoch> contact_epochs_;  // Of the last write or probe sent to each server.
  absl::btree_map<ServerId, Duration> probe_times_;
  Duration peak_latency_{};  // Of single-row calls. It decays with each.
  Duration next_refresh_time_ = Duration::min();
  Duration small_message_end_time_ = Duration::min();
  Duration timer_deadline_ = Duration::max();
  std::unique_ptr<Timer> timer_;
};

}  // namespace batchstore::client
