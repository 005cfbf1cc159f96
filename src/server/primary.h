// Orders the writes of the rows for which this server is the primary. A row has one batch in flight; the
// writes that queue behind it are merged into the next delta, each with its own version.
#pragma once

#include <deque>
#include <map>

#include "server/history_query.h"
#include "server/refused_writes.h"
#include "server/repairer.h"
#include "server/replicator.h"

namespace batchstore {

class Primary {
 public:
  Primary(const ServerContext& context, Replicator& replicator, Repairer& repairer,
          HistoryQuery& history_query)
      : context_(context),
        replicator_(replicator),
        repairer_(repairer),
        history_query_(history_query),
        merge_timer_(context.environment.runtime.create_timer([this] { release_merged_rows(); })) {}

  void handle_write(ConnectionId connection, const WriteRequest& request);
  // Call after Replicator::start_epoch. Refuses the writes of the rows that this server has lost.
  void start_epoch(bool is_continuous);
  // Call for each LogUpdate.
  void resume_blocked_rows();
  bool needs_new_epoch() const { return version_counter_ >= kCounterRenewalThreshold; }

 private:
  using RowId = std::pair<TableId, uint64_t>;

  struct Write {
    ConnectionId connection = 0;
    WriteRequest request;  // Its content is in `content`.
    Buffer content;
    Duration arrival_time{};
    bool is_in_doubt = false;
    bool has_asked_peers = false;
    ReplyCode code = ReplyCode::kOk;  // The outcome, once it is in a batch.
    Version version = 0;
  };
  struct Row {
    std::deque<Write> queue;
    std::vector<Write> batch;
    Buffer record;              // The value after `batch`; empty if not loaded.
    uint64_t load_id = 0;       // Not 0 while the record is being loaded.
    Duration merge_deadline{};  // Writes that queue behind `batch` wait at least until then.
  };

  ReplyCode check_row(RowId id) const;
  bool is_queue_full() const {
    return queued_bytes_ >= context_.environment.config.limits.queued_write_bytes;
  }
  void queue_write(Write write);
  void start_batches();
  void load_record(RowId id);
  void start_batch(RowId id, Row& row);
  // Returns whether `write` was answered from the write history, or moved to a query in peers' histories.
  bool answer_from_history(Write& write, const RowKey& row);
  void finish_query(Write write, const HistoryReply& reply);
  void apply_write(const TableEntry& table, Write& write, Buffer& record, std::vector<AppliedWrite>& applied);
  // For an aborted batch. The write history tells later which of its writes were applied.
  void requeue_batch(RowId id);
  void finish_batch(RowId id);
  void release_merged_rows();
  void retire_row(RowId id);
  // Returns an empty buffer unless the row was written recently.
  Buffer take_recent_record(RowId id);
  void fail_row(RowId id, ReplyCode code);
  void finish_write(const Write& write, ReplyCode code, Version version);
  void send_reply(ConnectionId connection, WriteReply reply);

  const ServerContext& context_;
  Replicator& replicator_;
  Repairer& repairer_;
  HistoryQuery& history_query_;
  std::map<RowId, Row> rows_;
  std::deque<RowId> waiting_rows_;               // The rows whose next load or batch can start.
  std::vector<RowId> blocked_rows_;              // Not Replicator::can_write.
  std::multimap<Duration, RowId> merging_rows_;  // By Row::merge_deadline.
  std::unique_ptr<Timer> merge_timer_;
  // Nobody else writes these rows. Keeping them spares the token of a hot row's busiest server.
  std::deque<std::pair<RowId, Buffer>> recent_records_;
  uint64_t queued_bytes_ = 0;
  RefusedWrites refused_writes_;
  uint64_t last_load_id_ = 0;
  uint32_t version_counter_ = 0;
};

}  // namespace batchstore
