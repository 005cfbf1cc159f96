#include "simulation/cluster/client_node.h"

#include <spdlog/spdlog.h>

#include "cache/host_cache.h"
#include "client/migration/resumable_write.h"
#include "common/check.h"

namespace batchstore::simulation {
namespace {

using history::OperationKind;
using history::Outcome;

OperationKind get_operation_kind(WriteKind kind) {
  if (kind == WriteKind::kPut) return OperationKind::kPut;
  return kind == WriteKind::kAdd ? OperationKind::kAdd : OperationKind::kCompareAndSet;
}

Outcome get_failure_outcome(ErrorCode code) {
  if (code == ErrorCode::kOutcomeUnknown) return Outcome::kUnknown;
  return code == ErrorCode::kVersionMismatch ? Outcome::kVersionMismatch : Outcome::kRejected;
}

}  // namespace

bool adopt_migration(const Catalog& catalog, TableSpec& spec) {
  const TableSpec* entry = find_current_entry(catalog.tables, spec.get_origin_id());
  if (entry == nullptr || entry->id == spec.id) return entry != nullptr;
  const TableSpec previous = std::exchange(spec, *entry);
  spec.incarnation = previous.incarnation;
  spec.options.unwritten_rows = previous.options.unwritten_rows;
  return true;
}

ClientNode::ClientNode(uint32_t index, ClientNode& neighbor)
    : ClientNode(neighbor.get_context(), index, neighbor.options_) {
  host_segment_ = neighbor.host_segment_;
  neighbor.set_fixed_clock(neighbor.get_clock());
  set_fixed_clock(neighbor.get_clock());
}

absl::Status ClientNode::start_program(Process& process) {
  cache_segment_ = host_segment_->lock();
  if (!cache_segment_ && options_.cache_bytes != 0) {
    cache_segment_ =
        cache::SharedSegment::open("", cache::HostCache::get_memory_bytes(options_.cache_bytes)).value();
    *host_segment_ = cache_segment_;
  }
  core_ = std::make_unique<ClientCore>(
      get_config(), get_config().servers.empty() ? nullptr : get_context().layout, process.get_runtime(),
      process.get_network(), options_, cache_segment_ ? cache_segment_->get_memory() : MutableBytes());
  return absl::OkStatus();
}

CallId ClientNode::start_read(RecordedTable& table, std::vector<int64_t> ids, Duration timeout,
                              StatusCallback on_complete) {
  return start_reads({{&table, std::move(ids)}}, timeout, std::move(on_complete));
}

CallId ClientNode::start_attempts(std::vector<TableSpec> tables, bool follows, Duration deadline,
                                  const Attempt& attempt, StatusCallback on_complete) {
  if (!follows) return attempt(tables, std::move(on_complete));
  return attempt(tables, [=, this, on_complete = std::move(on_complete)](const Status& status) mutable {
    if (status.code != ErrorCode::kNotFound) return on_complete(status);
    auto on_catalog = [=, this,
                       on_complete = std::move(on_complete)](const Result<Catalog>& catalog) mutable {
      if (!catalog.ok()) return on_complete(catalog.get_status());
      if (!std::ranges::all_of(tables, [&](TableSpec& table) { return adopt_migration(*catalog, table); }))
        return on_complete(status);
      start_attempts(tables, true, deadline, attempt, std::move(on_complete));
    };
    core_->update_catalog(ListTables{}, deadline, std::move(on_catalog));
  });
}

CallId ClientNode::start_reads(std::vector<std::pair<RecordedTable*, std::vector<int64_t>>> lookups,
                               Duration timeout, StatusCallback on_complete) {
  auto calls = std::make_shared<std::deque<RowCall>>();
  std::vector<TableSpec> specs;
  bool follows = false;
  for (auto& [table, ids] : lookups) {
    calls->emplace_back(*table, std::move(ids));
    // Version 0 is an observation like any other.
    specs.emplace_back(table->spec).options.unwritten_rows = UnwrittenRows::kZeros;
    follows |= table->may_migrate;
  }
  const Duration deadline = get_deadline(timeout);
  // Migrations can take the tables to different pools.
  const auto attempt = [this, calls, deadline](std::span<const TableSpec> tables, StatusCallback on_result) {
    std::map<PoolId, std::vector<TableRows>> rows_by_pool;
    for (size_t index = 0; index < tables.size(); ++index) {
      RowCall& call = (*calls)[index];
      rows_by_pool[tables[index].pool].push_back({&tables[index], call.ids, call.rows, call.versions});
    }
    struct Join {
      size_t open_count = 0;
      StatusCallback on_result;
      Status status;
    };
    const auto join = std::make_shared<Join>(Join{rows_by_pool.size(), std::move(on_result)});
    CallId id = 0;
    for (const auto& [pool, rows] : rows_by_pool) {
      id = core_->get_rows(rows, {}, deadline, [join](const Status& status) {
        if (join->status.ok()) join->status = status;
        if (--join->open_count == 0) join->on_result(join->status);
      });
    }
    return id;
  };
  return start_attempts(std::move(specs), follows, deadline, attempt,
                        [this, calls, start_time = get_true_time(),
                         on_complete = std::move(on_complete)](const Status& status) mutable {
                          for (RowCall& call : *calls) {
                            if (status.ok()) record_read(call, start_time);
                          }
                          if (!status.ok()) spdlog::debug("a read failed: {}", status.message);
                          on_complete(status);
                        });
}

void ClientNode::record_read(RowCall& call, Duration start_time) {
  for (size_t index = 0; index < call.ids.size(); ++index) {
    RecordedRow& row = call.table.get_row(call.ids[index]);
    const Bytes content = call.get_content(index);
    const Version version = call.versions[index];
    std::optional<history::RowValue> value = row.codec.decode_content(content);
    if (!value) {
      return get_context().monitor.report_violation(
          fmt::format("{} read wrong bytes for row {} of table {} at version {:#x}", get_name(),
                      call.ids[index], call.table.spec.id, version));
    }
    row.operations.push_back({OperationKind::kRead, Outcome::kOk, start_time, get_true_time(), version, 0,
                              *std::move(value), 0, index_});
    row.newest_version = std::max(row.newest_version, version);
    if (row.newest_content.empty() || version > row.newest_read_version) {
      row.newest_content.assign(content.begin(), content.end());
      row.newest_read_version = version;
    }
  }
}

CallId ClientNode::start_write(RecordedTable& table, WriteKind kind, std::vector<int64_t> ids,
                               Duration timeout, StatusCallback on_complete) {
  auto owner = std::make_unique<RowCall>(table, std::move(ids));
  RowCall& call = *owner;
  const Version expected_version = table.get_row(call.ids.front()).newest_version;
  for (size_t index = 0; index < call.ids.size(); ++index) {
    RecordedRow& row = table.get_row(call.ids[index]);
    const history::WriteNumber number = kind == WriteKind::kAdd ? row.add_count++ : ++row.put_count;
    kind == WriteKind::kAdd ? row.codec.encode_add(number, call.get_content(index))
                            : row.codec.encode_put(number, call.get_content(index));
    call.operation_indices.push_back(row.operations.size());
    row.operations.push_back({get_operation_kind(kind),
                              Outcome::kUnknown,
                              get_true_time(),
                              get_true_time(),
                              0,
                              number,
                              {},
                              expected_version,
                              index_});
  }
  const Duration deadline = get_deadline(timeout);
  const auto write = std::make_shared<client::ResumableWrite>(
      client::ResumableWrite::Rows{call.ids, call.rows, call.versions});
  const auto attempt = [=, this](std::span<const TableSpec> tables, StatusCallback on_result) {
    const auto start_rows = [&](const client::ResumableWrite::Rows& rows, StatusCallback on_rows) {
      return core_->write_rows(tables.front(), kind, rows.ids, rows.inputs, expected_version, rows.versions,
                               deadline, std::move(on_rows));
    };
    return write->start_attempt(start_rows, std::move(on_result));
  };
  return start_attempts(
      {table.spec}, table.may_migrate, deadline, attempt,
      [this, owner = std::move(owner), on_complete = std::move(on_complete)](const Status& status) mutable {
        record_write(*owner, status);
        on_complete(status);
      });
}

void ClientNode::record_write(RowCall& call, const Status& status) {
  if (!status.ok()) spdlog::debug("a write failed: {}", status.message);
  for (size_t index = 0; index < call.ids.size(); ++index) {
    RecordedRow& row = call.table.get_row(call.ids[index]);
    history::RowOperation& operation = row.operations[call.operation_indices[index]];
    operation.end = get_true_time();
    operation.version = call.versions[index];
    operation.outcome =
        status.ok() || operation.version != 0 ? Outcome::kOk : get_failure_outcome(status.code);
    row.newest_version = std::max(row.newest_version, operation.version);
    if (status.code == ErrorCode::kUnwrittenRow && call.ids.size() == 1) {
      operation = {OperationKind::kRead, Outcome::kOk, operation.start, operation.end, 0, 0, {}, 0, index_};
    }
  }
}

void ClientNode::start_creation(const std::string& name, const TableOptions& options, Duration timeout,
                                TableCallback on_complete, const std::string& pool) {
  start_named_command(CreateTable{name, options, 0, pool}, name, timeout, std::move(on_complete));
}

void ClientNode::start_snapshot(const TableSpec& table, const std::string& name, Duration timeout,
                                TableCallback on_complete) {
  start_named_command(CreateSnapshots{{{table, name}}}, name, timeout, std::move(on_complete));
}

void ClientNode::start_restore(TableSpec& table, const std::string& name, Duration timeout,
                               StatusCallback on_complete) {
  start_command(RestoreSnapshots{{{table, name}}}, timeout,
                [&table, on_complete = std::move(on_complete)](const Result<Catalog>& catalog) mutable {
                  if (const TableSpec* entry =
                          catalog.ok() ? find_current_entry(catalog->tables, table.get_origin_id()) : nullptr)
                    table.incarnation = entry->incarnation;
                  on_complete(catalog.get_status());
                });
}

void ClientNode::start_named_command(CatalogCommand command, const std::string& name, Duration timeout,
                                     TableCallback on_complete) {
  start_command(std::move(command), timeout,
                [name, on_complete = std::move(on_complete)](const Result<Catalog>& catalog) mutable {
                  if (!catalog.ok()) return on_complete(catalog.get_status());
                  const auto created = std::ranges::find(catalog->tables, name, &TableSpec::name);
                  BATCHSTORE_CHECK(created != catalog->tables.end());
                  on_complete(*created);
                });
}

void ClientNode::start_import(const std::string& name, const TableOptions& options, TableCallback on_complete,
                              ImportPart part, const std::string& pool) {
  const auto read_row = [name, options](uint64_t id, MutableBytes content) {
    make_row_codec(name, options, id, /*is_imported=*/true).encode_put(0, content);
    return Status{};
  };
  core_->import_table(name, options, {read_row}, part, std::move(on_complete), IfExists::kFail, pool);
}

void ClientNode::start_command(CatalogCommand command, Duration timeout,
                               absl::AnyInvocable<void(Result<Catalog>)> on_complete) {
  core_->update_catalog(std::move(command), get_deadline(timeout), std::move(on_complete));
}

}  // namespace batchstore::simulation
