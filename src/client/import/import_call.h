// Creates a table as kImporting, streams its symbols to every group, and seals it. The cluster then
// publishes it. Of several parts, each streams its share, and part 0 does the rest.
#pragma once

#include "client/catalog/catalog_call.h"
#include "client/import/group_import.h"
#include "client/import/import_parts.h"
#include "client/import/source_hasher.h"

namespace batchstore::client {

class ImportCall final : public Call {
 public:
  using ResultCallback = absl::AnyInvocable<void(Result<TableSpec>)>;

  ImportCall(ClientContext& context, const GroupClients& groups, TableSpec table, RowSource source,
             ImportPart part, ResultCallback on_complete);

  void on_group_change() override { schedule_step(); }

 private:
  enum class Phase : uint8_t {
    kCreating,
    kJoining,
    kComparingRows,
    kFetchingViews,
    kStreaming,
    kCheckingSource,
    kAwaitingParts,
    kSyncing,
    kConfirmingViews,
    kSealing,
    kAbandoning,  // The seal has an unknown outcome.
    kEnded,
  };

  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;
  void submit_command(CatalogCommand command);
  void handle_creation(const Result<CatalogReply>& reply);
  void handle_publication(const Result<CatalogReply>& reply);
  void enter_phase(Phase phase);
  void schedule_step();
  void run_step();
  bool refresh_views();
  void record_progress();
  void join_parts();
  Status advance_phase();
  Status compare_rows();
  void start_streams();
  Status stream_symbols();
  Status check_source();
  Status seal_table();

  ClientContext& context_;
  const GroupClients& groups_;
  TableSpec spec_;
  RowSource source_;
  SourceHasher hasher_{source_, spec_.options};
  SourceHasher second_hasher_{source_, spec_.options};
  ImportPart part_;
  ResultCallback on_result_;
  Phase phase_ = Phase::kCreating;
  Duration phase_time_{};
  Duration progress_time_{};
  uint64_t reported_row_count_ = 0;
  Status seal_failure_;
  std::unique_ptr<ImportParts> parts_;
  std::optional<TableContext> table_;
  std::deque<GroupImport> imports_;
  std::unique_ptr<Timer> step_timer_;
};

}  // namespace batchstore::client
