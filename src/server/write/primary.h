// Orders the writes of the rows for which this server is the primary. A row is in at most one unit at a time;
// the writes that queue behind it are merged into its next delta, each with its own version. The rows that
// become ready together share one unit per table and RowClass.
#pragma once

#include <absl/container/flat_hash_map.h>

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

  // The phases from kWaiting to kMerging, and kLoaded, have a list of rows below. An entry is ignored if its
  // row is in another phase.
  enum class Phase : uint8_t {
    kUnused,
    kWaiting,  // For capacity.
    kPaced,    // Has a single-row call first, and waits for the WritePacer.
    kBlocked,  // Not Replicator::can_write.
    kMerging,  // Until merge_deadline.
    // The remaining phases count in active_bytes_, unless Replicator::awaits_eviction.
    kLoading,
    kLoaded,  // Waits for the other loads, so that the rows share their PREPAREs and syncs.
    kReplicating,
  };
  // Rows are reused, with the memory of their records.
  struct Row {
    RowId get_id() const { return {key.table, row}; }

    RowKey key;
    uint64_t row = 0;
    uint32_t index = 0;  // In rows_.
    RowClass row_class = 0;
    Phase phase = Phase::kUnused;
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
    uint32_t index = 0;
    auto operator<=>(const WaitingRow&) const = default;
  };

  // A row's checks give the same result for the other rows of its class, until the next forget_admissions.
  struct Admission {
    uint64_t generation = 0;
    TableId table = 0;
    TableId state_table = 0;
    RowClass row_class = 0;
    bool operator==(const Admission&) const = default;
  };

  void forget_admissions() { ++admission_generation_; }
  bool has_writable_row(TableId table, std::span<const RowWrite> writes) const;
  // Answers the queued writes of the rows that cannot be written with kBusy. Batches in flight continue.
  void refuse_blocked_writes();
  void set_phase(Row& row, Phase phase);
  void queue_write(QueuedWrite write, uint64_t turn_offset);
  Row& allocate_row(RowId id);
  void make_waiting(Row& row, uint64_t turn_offset = 0);
  void queue_row(Row& row);
  void make_loaded(Row& row);
  void schedule_progress(Duration time);
  void advance_rows();
  void start_paced_rows(Duration now);
  bool has_capacity() const;
  // Requires that the row has no batch in flight.
  void drop_expired_writes(Row& row, Duration now);
  // Returns whether the row may be written now. Otherwise blocks or releases it.
  bool admit_row(Row& row, Duration now);
  // Returns whether the row's next write is a put that needs no old record.
  bool can_put_blindly(const Row& row) const;
  // Returns whether the row has the records that its next batch needs. Otherwise starts a load.
  bool load_records(Row& row);
  void finish_load(const RowLoader::Load& load, Bytes record);
  void start_units(Duration now);
  // Applies the row's next batch of writes. Returns the list that the row joins, or null if it has no batch.
  std::vector<Row*>* apply_batch(Row& row);
  Version choose_version(QueuedRequest& request);
  // Replicates edited_rows_, and confirms refused_rows_.
  void start_unit();
  // Returns whether `write` was answered from the write history, or moved to a query in peers' histories.
  bool answer_from_history(QueuedWrite& write, const RowKey& key);
  void finish_query(QueuedWrite write, const HistoryReply& reply);
  void finish_batch(Row& row, Replicator::Outcome outcome, Duration now);
  void retire_row(Row& row);
  void fail_row(Row& row, ReplyCode code);
  void release_row(Row& row);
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

  std::deque<Row> rows_;
  absl::flat_hash_map<RowId, Row*> rows_by_id_;  // Those that are in use.
  std::vector<Row*> unused_rows_;
  size_t unused_bytes_ = 0;  // The capacity of their records.
  std::priority_queue<WaitingRow, std::vector<WaitingRow>, std::greater<>> waiting_rows_;
  uint64_t current_turn_ = 0;
  std::deque<Row*> paced_rows_;
  Duration pacing_time_{};  // When the first of them may start.
  std::vector<Row*> blocked_rows_;
  absl::btree_multimap<Duration, Row*> merging_rows_;
  std::vector<Row*> loaded_rows_;
  // These two are used only during start_units. A refused row's batch has no delta.
  std::vector<Row*> edited_rows_;
  std::vector<Row*> refused_rows_;
  Duration loaded_rows_deadline_{};
  uint64_t active_bytes_ = 0;
  size_t loading_count_ = 0;
  // Direct-mapped. Nobody else writes these rows. Keeping them spares the token of a hot row's busiest
  // server.
  std::array<std::pair<RowId, RowRecords>, 128> recent_records_;
  std::array<Admission, 512> admissions_;  // Direct-mapped.
  uint64_t admission_generation_ = 1;
  uint64_t last_load_id_ = 0;
  uint32_t version_counter_ = 0;
  Version min_shared_version_ = 0;  // The lowest that the current start_units has chosen.
};

}  // namespace batchstore
