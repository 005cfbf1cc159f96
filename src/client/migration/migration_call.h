// Moves a table to other groups while it serves. See docs/migration.md.
//
// Each round takes a snapshot, lists the rows that have changed since the previous one, and copies their
// stripes into a hidden table. The last round's snapshot pauses the writes. The cluster then switches the
// tables.
#pragma once

#include "client/group_client.h"
#include "client/migration/round_policy.h"
#include "client/migration/stripe_copier.h"

namespace batchstore::client {

class MigrationCall final : public Call {
 public:
  MigrationCall(ClientContext& context, const GroupClients& groups, ClientCore& core, TableSpec table,
                std::string pool_name, MigrationProgress on_progress, StatusCallback on_complete);

  void on_group_change() override { schedule_step(); }

 private:
  enum class Phase : uint8_t {
    kBeginning,
    kFetchingViews,
    kAwaitingRound,
    kListing,  // Includes the creation of the round's snapshot.
    kCopying,
    kSyncing,
    kSealing,
    kSwitching,
    kAbandoning,
  };
  using ReplyHandler = void (MigrationCall::*)(const Result<CatalogReply>&);

  // What a new beginning discards.
  struct Attempt {
    std::vector<TableSpec> sources;  // The table, and then its optimizer states.
    std::deque<TableContext> destinations;
    std::map<GroupId, SparseStripeSet> stripes;  // Of the destination, for this round.
    std::deque<StripeCopier> copiers;
    uint64_t creation_id = 0;  // Of the destination.
    Catalog catalog;           // One that has the destination.
    TableId base_snapshot =
        0;                 // The stripes that were sent, or are in `stripes`, cover all changes before it.
    TableId snapshot = 0;  // Of this round.
    std::string snapshot_name;
    bool is_paused = false;
    bool is_continuing = false;  // A ContinueMigration is in progress.
    bool is_resuming = false;    // The last one ends a pause.
    bool is_renewing = false;
    bool is_renewing_pause = false;
    bool needs_sync =
        false;  // At the end of this round, so that the sync during the pause has little to write.
    Duration round_time{};
    Duration copy_time{};
    uint64_t stripe_count = 0;  // Of this round.
    uint64_t copied_stripe_count = 0;
    uint64_t earlier_row_count = 0;  // Copied by the earlier rounds.
  };

  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;

  Duration get_time() const { return context_.runtime.get_time(); }
  const TableContext& get_destination() const { return attempt_.destinations.front(); }
  // Returns a callback that calls `handler` unless the call has ended or cancel_work has run since.
  template <typename Handler>
  auto bind_handler(Handler handler);
  void submit_command(CatalogCommand command, ReplyHandler handler, std::optional<Duration> timeout = {});
  void cancel_work();
  void enter_phase(Phase phase);
  void schedule_step() { step_timer_->set_deadline(Duration{}); }
  void run_step();
  bool report_progress();
  uint64_t count_round_rows() const;
  void handle_renewal(const Result<CatalogReply>& reply);
  void renew_pause();
  void handle_pause_renewal(const Result<CatalogReply>& reply);

  void handle_beginning(const Result<CatalogReply>& reply);
  bool fetch_views();
  void start_round();
  void handle_snapshot(const Result<CatalogReply>& reply);
  void list_rows(uint64_t first_row);
  void handle_rows(const Status& status);
  void retry_round(const Status& cause);
  void start_copy();
  void continue_migration();
  void handle_continuation(const Result<CatalogReply>& reply);
  Status copy_stripes();
  Status finish_copy();
  void handle_seal(const Result<CatalogReply>& reply);
  void await_switch(const Result<CatalogReply>& reply);

  void abandon_migration(Status cause);
  void handle_last_catalog(const Result<CatalogReply>& reply);
  void handle_abandonment(const Result<CatalogReply>& reply);

  ClientContext& context_;
  const GroupClients& groups_;
  ClientCore& core_;
  const TableSpec table_;
  const std::string pool_name_;
  const MigrationProgress on_progress_;
  Attempt attempt_;
  RoundPolicy policy_;
  uint32_t attempt_count_ = 0;
  uint64_t work_id_ = 0;
  Phase phase_ = Phase::kBeginning;
  Duration phase_time_{};
  Duration progress_time_{};
  Duration renewal_time_{};
  Duration pause_renewal_time_{};  // The earliest time of the next one.
  Duration next_round_time_{};
  RowList rows_;
  CallId list_call_ = 0;
  Status failure_;  // The last one. In kAbandoning, the cause.
  bool is_cancelled_ = false;
  bool is_sealed_ = false;  // The seal has been sent.
  bool may_begin_again_ = false;
  std::unique_ptr<Timer> step_timer_;
};

}  // namespace batchstore::client
