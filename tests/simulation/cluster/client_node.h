// A host that runs the production ClientCore and records each row operation in its table's history.
#pragma once

#include "cache/shared_segment.h"
#include "client/client_core.h"
#include "simulation/cluster/nodes.h"
#include "simulation/cluster/recorded_table.h"

namespace batchstore::simulation {

using TableCallback = absl::AnyInvocable<void(Result<TableSpec>)>;

// Replaces `spec` by the table's entry in `catalog` if it has migrated, but keeps the handle's incarnation
// and UnwrittenRows. Returns false if the table is gone.
bool adopt_migration(const Catalog& catalog, TableSpec& spec);

// Calls require a running client. After a crash their callbacks never run, and writes stay unknown.
class ClientNode final : public Node {
 public:
  ClientNode(const NodeContext& context, uint32_t index, const ClientOptions& options)
      : Node(context, "client" + std::to_string(index), Role::kAdministrator),
        index_(index),
        options_(options) {}
  // Shares the cache and the clock of `neighbor`, which has been started. Network faults stay independent.
  ClientNode(uint32_t index, ClientNode& neighbor);
  ~ClientNode() override { crash(); }

  CallId start_read(RecordedTable& table, std::vector<int64_t> ids, Duration timeout,
                    StatusCallback on_complete);
  // One lookup of several tables of one pool.
  CallId start_reads(std::vector<std::pair<RecordedTable*, std::vector<int64_t>>> lookups, Duration timeout,
                     StatusCallback on_complete);
  // The ids must be distinct, except with kAdd. A compare-and-set expects the newest version that any client
  // has seen. An add requires that RecordedRow::add_count is below the limit of the codec.
  CallId start_write(RecordedTable& table, WriteKind kind, std::vector<int64_t> ids, Duration timeout,
                     StatusCallback on_complete);

  void start_creation(const std::string& name, const TableOptions& options, Duration timeout,
                      TableCallback on_complete, const std::string& pool = {});
  void start_import(const std::string& name, const TableOptions& options, TableCallback on_complete,
                    ImportPart part = {}, const std::string& pool = {});
  void start_snapshot(const TableSpec& table, const std::string& name, Duration timeout,
                      TableCallback on_complete);
  // Gives `table` its new incarnation if the call succeeds.
  void start_restore(TableSpec& table, const std::string& name, Duration timeout, StatusCallback on_complete);
  void start_command(CatalogCommand command, Duration timeout,
                     absl::AnyInvocable<void(Result<Catalog>)> on_complete);

  // Starts a call on copies of `tables`. If `follows`, repeats it on their new entries after a migration, as
  // the public client does.
  using Attempt = std::function<CallId(std::span<const TableSpec>, StatusCallback)>;
  CallId start_attempts(std::vector<TableSpec> tables, bool follows, Duration deadline,
                        const Attempt& attempt, StatusCallback on_complete);

  ClientCore& get_core() { return *core_; }

 private:
  struct RowCall {
    RecordedTable& table;
    std::vector<int64_t> ids;
    Buffer rows = Buffer(ids.size() * get_row_bytes(table.spec.options));
    std::vector<uint64_t> versions = std::vector<uint64_t>(ids.size());
    std::vector<size_t> operation_indices;  // Writes: into RecordedRow::operations.

    MutableBytes get_content(size_t index) {
      const size_t row_bytes = get_row_bytes(table.spec.options);
      return MutableBytes(rows).subspan(index * row_bytes, row_bytes);
    }
  };

  absl::Status start_program(Process& process) override;
  void destroy_program() override {
    core_.reset();
    cache_segment_.reset();
  }

  void start_named_command(CatalogCommand command, const std::string& name, Duration timeout,
                           TableCallback on_complete);
  void record_read(RowCall& call, Duration start_time);
  void record_write(RowCall& call, const Status& status);
  Duration get_true_time() const { return get_context().world.events.get_time(); }
  Duration get_deadline(Duration timeout) { return get_process()->get_runtime().get_time() + timeout; }

  uint32_t index_;
  ClientOptions options_;
  // The memory lasts while any client of the host is running.
  std::shared_ptr<std::weak_ptr<cache::SharedSegment>> host_segment_ =
      std::make_shared<std::weak_ptr<cache::SharedSegment>>();
  std::shared_ptr<cache::SharedSegment> cache_segment_;
  std::unique_ptr<ClientCore> core_;
};

}  // namespace batchstore::simulation
