// The write path of one group: sends rows to their primaries in batches, and retries until each outcome is
// known.
#pragma once

#include "client/links/leader_link.h"
#include "client/links/server_pool.h"
#include "client/write/relay_selector.h"
#include "client/write/write_batch.h"
#include "client/write/write_window.h"

namespace batchstore::client {

class GroupWriter {
 public:
  GroupWriter(ClientContext& context, LeaderLink& leader, ServerPool& servers);

  // Writes the rows that `source` has in this group, and completes them, never inside this call.
  void add_source(WriteSource& source);
  void remove_source(const WriteSource& source, bool has_open_rows);
  bool has_write_in_doubt(const WriteSource& source) const;
  // Explains why the writes of `source` are incomplete, or returns nullopt if it has none here.
  std::optional<Status> describe_delay(const WriteSource& source) const;

  // Otherwise no write is sent before the next view.
  bool has_recent_commit_index() const;

  void handle_reply(ServerId server, const WriteReply& reply);
  void handle_probe_reply(ServerId server) { relays_.record_stream_reply(server); }
  void on_server_failure(ServerId server);
  void on_view_change();

 private:
  static constexpr size_t kMaxSmallCallBytes = size_t{32} << 10U;

  // By the request id of the first row. Each has an open row.
  using Batches = absl::btree_map<uint64_t, WriteBatch>;
  using Route = std::pair<ServerId, ServerId>;  // WriteBatch::server and WriteBatch::primary.

  std::optional<Position> find_primary_position(const BatchRow& row) const;
  std::optional<ServerId> find_primary_server(const WriteBatch& batch) const;
  WriteWindow& get_window(const WriteSource& source);
  void schedule_start(const WriteSource& source);
  size_t start_rows(WriteSource& source, size_t max_count);
  void add_batches(WriteSource& source, std::vector<BatchRow> rows);
  // Returns the batch that then begins at `offset`, which must be that of an open row.
  Batches::iterator split_batch(Batches::iterator entry, size_t offset);
  void split_batches_by_primary();
  void release_rows(WriteBatch& batch, size_t row_count);
  void suspend_batch(WriteBatch& batch);
  void exclude_batch(WriteBatch& batch);
  void resume_batch(WriteBatch& batch);
  void set_timer(Duration time);
  void set_due_time(WriteBatch& batch, Duration time);
  void schedule_retry(WriteBatch& batch, ReplyCode code);
  void retry_after_busy(WriteBatch& batch, Duration retry_time);
  void process_due_writes();
  void add_attempt(uint64_t request_id, WriteBatch& batch, Duration now);
  // Returns false if the attempt must use the stream.
  bool try_send_datagram(uint64_t request_id, const WriteBatch& batch, ServerId server);
  Duration get_loss_timeout(const WriteBatch& batch) const;
  void repeat_attempt(uint64_t request_id, WriteBatch& batch, Duration now);
  void queue_attempts(uint64_t request_id, const WriteBatch& batch, Route route, Duration now);
  void send_attempts(Route route, std::vector<RowWrite>& attempts);
  void send_all_attempts();
  void probe_silent_server(ServerId server, Duration oldest_send_time);
  // Handles the leading results that belong to one batch and have the same code, and returns their number.
  size_t handle_results(ServerId server, std::span<const WriteResult> results, Duration now,
                        Duration retry_time);
  void complete_written_rows(Batches::iterator entry, std::span<const WriteResult> results, Duration now);
  void handle_refusal(Batches::iterator entry, ServerId server, const WriteResult& result, Duration now,
                      Duration retry_time);
  void fail_batch(Batches::iterator entry, Status status);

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
  Batches batches_;
  size_t open_row_count_ = 0;
  // During process_due_writes: the attempts of unsent_source_ that are not yet in a request.
  WriteSource* unsent_source_ = nullptr;
  absl::btree_map<Route, std::vector<RowWrite>> unsent_attempts_;
  // By WriteBatch::retry_count. Batches that fail together are retried together.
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
