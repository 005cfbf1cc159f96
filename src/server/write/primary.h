// Orders the writes of the rows for which this server is the primary. A row has one batch in flight; the
// writes that queue behind it are merged into the next delta, each with its own version.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <queue>

#include "server/write/history_query.h"
#include "server/write/replicator.h"
#include "server/write/row_loader.h"
#include "server/write/write_intake.h"

namespace batchstore {

class Primary {
 public:
  Primary(const ServerContext& context, RoundGate& gate, PeerReader& peer_reader, ServerStatus& status,
          SymbolLoader& symbols, Replicator& replicator, HistoryQuery& history_query);

  void handle_write(ConnectionId connection, const WriteRequest& request);
  // Call after Replicator::start_epoch. Refuses the writes of the rows that this server has lost.
  void start_epoch(bool is_continuous);
  // Call for each LogUpdate.
  void resume_blocked_rows();
  bool needs_new_epoch() const { return version_counter_ >= kCounterRenewalThreshold; }

 private:
  using RowId = std::pair<TableId, uint64_t>;

  // Each phase but kLoading and kReplicating has a list of rows below. An entry is ignored if its row has
  // been erased or is in another phase.
  enum class Phase : uint8_t {
    kWaiting,  // For capacity.
    kPaced,    // Has a single-row call first, and waits for the WritePacer.
    kBlocked,  // Not Replicator::can_write.
    kMerging,  // Until merge_deadline.
    // The remaining phases count in active_bytes_, unless Replicator::awaits_eviction.
    kLoading,
    kLoaded,  // Waits for the other loads, so that the rows share their PREPAREs and syncs.
    kReplicating,
  };
  struct Row {
    RowKey key;
    Phase phase = Phase::kWaiting;
    absl::InlinedVector<QueuedWrite, 1> writes;
    size_t batch_size = 0;  // kReplicating: the first `writes`, which are in flight.
    RowRecords records;     // After that batch. Empty if not loaded.
    uint64_t turn = 0;      // Of its last WaitingRow.
    uint64_t load_id = 0;
    uint64_t active_cost = 0;
    uint64_t counted_cost = 0;  // Its share of active_bytes_.
    uint32_t holder_count = 0;
    Duration merge_deadline{};
  };
  // The k-th row of a request starts k turns after the request's arrival, so requests are served round-robin.
  struct WaitingRow {
    uint64_t turn = 0;
    RowId id;
    auto operator<=>(const WaitingRow&) const = default;
  };

  Row* find_row(RowId id, Phase phase);
  bool has_writable_row(TableId table, std::span<const RowWrite> writes) const;
  // Answers the queued writes of the rows that cannot be written with kBusy. Batches in flight continue.
  void refuse_blocked_writes();
  void set_phase(Row& row, Phase phase);
  void queue_write(QueuedWrite write, uint64_t turn_offset);
  void make_waiting(RowId id, Row& row, uint64_t turn_offset = 0);
  void queue_row(RowId id, Row& row);
  void make_loaded(RowId id, Row& row);
  void schedule_progress(Duration time);
  void advance_rows();
  void start_paced_rows(Duration now);
  bool has_capacity() const;
  // Requires that the row has no batch in flight.
  void drop_expired_writes(Row& row);
  // Returns whether the row's next batch can start. Otherwise starts a load, or blocks or erases the row.
  bool prepare_row(RowId id, Row& row);
  void finish_load(const RowLoader::Load& load, Buffer record);
  void start_batch(RowId id, Row& row);
  // Returns whether `write` was answered from the write history, or moved to a query in peers' histories.
  bool answer_from_history(QueuedWrite& write, const RowKey& key);
  void finish_query(QueuedWrite write, const HistoryReply& reply);
  void finish_batch(Row& row, Replicator::Outcome outcome);
  void retire_row(RowId id);
  void fail_row(RowId id, ReplyCode code);
  void finish_write(QueuedWrite& write, ReplyCode code, Version version = 0);
  std::pair<RowId, RowRecords>& get_recent_entry(RowId id);

  const ServerContext& context_;
  Replicator& replicator_;
  HistoryQuery& history_query_;
  WriteIntake intake_;
  RowLoader loader_;
  RowEditor editor_;
  std::unique_ptr<Timer> timer_;
  Duration timer_deadline_ = Duration::max();

  absl::node_hash_map<RowId, Row> rows_;
  std::priority_queue<WaitingRow, std::vector<WaitingRow>, std::greater<>> waiting_rows_;
  uint64_t current_turn_ = 0;
  std::deque<RowId> paced_rows_;
  Duration pacing_time_{};  // When the first of them may start.
  std::vector<RowId> blocked_rows_;
  absl::btree_multimap<Duration, RowId> merging_rows_;
  std::vector<RowId> loaded_rows_;
  Duration loaded_rows_deadline_{};
  uint64_t active_bytes_ = 0;
  size_t loading_count_ = 0;
  // Direct-mapped. Nobody else writes these rows. Keeping them spares the token of a hot row's busiest
  // server.
  std::array<std::pair<RowId, RowRecords>, 128> recent_records_;
  uint64_t last_load_id_ = 0;
  uint32_t version_counter_ = 0;
};

}  // namespace batchstore
