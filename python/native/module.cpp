// batchstore._native: the C++ client, with unchecked buffers. python/batchstore holds the public API.
#include <nanobind/stl/filesystem.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/unique_ptr.h>
#include <nanobind/stl/vector.h>

#include "client/api/catalog_access.h"
#include "client/phases/phase_names.h"
#include "final_flush.h"
#include "operation.h"
#include "row_sums.h"
#include "scans.h"
#include "tensor_file/table_transfer.h"

namespace batchstore::python {
namespace {

namespace nb = nanobind;
using Path = std::filesystem::path;

void bind_enums(nb::module_& module) {
  nb::enum_<ErrorCode>(module, "ErrorCode")
      .value("invalid_argument", ErrorCode::kInvalidArgument)
      .value("not_found", ErrorCode::kNotFound)
      .value("already_exists", ErrorCode::kAlreadyExists)
      .value("permission_denied", ErrorCode::kPermissionDenied)
      .value("busy", ErrorCode::kBusy)
      .value("timeout", ErrorCode::kTimeout)
      .value("unavailable", ErrorCode::kUnavailable)
      .value("outcome_unknown", ErrorCode::kOutcomeUnknown)
      .value("version_mismatch", ErrorCode::kVersionMismatch)
      .value("unwritten_row", ErrorCode::kUnwrittenRow)
      .value("cancelled", ErrorCode::kCancelled)
      .value("non_finite", ErrorCode::kNonFinite)
      .value("disk_full", ErrorCode::kDiskFull)
      .value("stale_handle", ErrorCode::kStaleHandle)
      .value("table_full", ErrorCode::kTableFull);
  nb::enum_<DataType> data_types(module, "DataType");
  for (const ElementType& element : kElementTypes) {
    if (element.data_type) data_types.value(std::string(element.name).c_str(), *element.data_type);
  }
  nb::enum_<UnwrittenRows>(module, "UnwrittenRows")
      .value("zeros", UnwrittenRows::kZeros)
      .value("random", UnwrittenRows::kRandom)
      .value("error", UnwrittenRows::kError);
  nb::enum_<KeyType>(module, "KeyType").value("row_id", KeyType::kRowId).value("uint64", KeyType::kUint64);
  nb::enum_<ShardOrder>(module, "ShardOrder")
      .value("checked", ShardOrder::kChecked)
      .value("numeric", ShardOrder::kNumeric)
      .value("given", ShardOrder::kGiven);
  nb::enum_<CallKind>(module, "CallKind")
      .value("put", CallKind::kPut)
      .value("add", CallKind::kAdd)
      .value("compare_and_set", CallKind::kCompareAndSet)
      .value("gradient", CallKind::kGradient)
      .value("delete", CallKind::kDelete);
  nb::enum_<OptimizerKind>(module, "OptimizerKind")
      .value("sgd", OptimizerKind::kSgd)
      .value("adagrad", OptimizerKind::kAdagrad)
      .value("row_wise_adagrad", OptimizerKind::kRowWiseAdagrad)
      .value("adam", OptimizerKind::kAdam);
}

// The fields of batchstore.TableInfo, in order.
nb::tuple convert_info(const TableInfo& info) {
  const TableOptions& options = info.options;
  return nb::make_tuple(
      info.name, options.row_count, options.dimension, nb::cast(options.data_type).attr("name"),
      nb::cast(options.unwritten_rows).attr("name"), options.initial_seed, options.initial_scale,
      info.is_snapshot, info.pool, nb::cast(options.key_type).attr("name"));
}

// The fields of batchstore.Statistics, in order.
nb::tuple get_statistics(const Client& client) {
  const ClientStatistics totals = client.get_statistics();
  nb::dict phase_seconds;
  for (const auto& [name, member] : client::kPhaseFields)
    phase_seconds[nb::str(name.data(), name.size())] =
        std::chrono::duration<double>(totals.lookup_phases.*member).count();
  return nb::make_tuple(totals.requested_rows, totals.cache_hits, totals.symbols_read, totals.busy_replies,
                        totals.hedged_reads, totals.decode_failures, totals.write_retries,
                        totals.datagram_reads, totals.lookups, phase_seconds);
}

// Returns transfer(on_progress), and passes its progress to `python_callback` on the calling thread.
template <typename Transfer>
auto run_transfer(const nb::callable& python_callback, Transfer transfer) {
  struct Progress {
    std::atomic<uint64_t> row_count;
    std::atomic<uint64_t> total_row_count;
  };
  const auto progress = std::make_shared<Progress>();
  return run_interruptibly(
      [progress, transfer = std::move(transfer)] {
        const std::stop_token stop_token = client::CancellationScope::get_token();
        return transfer([&](uint64_t row_count, uint64_t total_row_count) {
          progress->total_row_count = total_row_count;
          progress->row_count = row_count;
          return !stop_token.stop_requested();
        });
      },
      [&] {
        if (progress->total_row_count != 0)
          python_callback(progress->row_count.load(), progress->total_row_count.load());
      });
}

// Keeps the GIL, so that no other thread can fork() during the libraries' one-time initialization.
Client connect_client(const Path& cluster_file, size_t cache_bytes, bool deduplicate, double timeout_seconds,
                      size_t max_queued_writes, const std::string& cache_name, double slow_lookup_seconds,
                      size_t index_cache_bytes) {
  return get_value(Client::connect(
      cluster_file, {cache_bytes, deduplicate, convert_timeout(timeout_seconds), max_queued_writes,
                     cache_name, convert_timeout(slow_lookup_seconds), index_cache_bytes}));
}

Table create_table(const Client& client, const std::string& name, const TableOptions& options,
                   const std::string& pool) {
  return get_value(run_interruptibly([=] { return client.create_table(name, options, pool); }));
}

Table open_table(const Client& client, const std::string& name, bool follows_name, uint64_t creation_id,
                 std::optional<uint64_t> incarnation) {
  return get_value(run_interruptibly([=] {
    return client.open_table(name, {follows_name, creation_id, incarnation});
  }));
}

void rename_tables(const Client& client, const std::vector<std::pair<std::string, std::string>>& names,
                   bool replaces) {
  const IfExists if_exists = replaces ? IfExists::kReplace : IfExists::kFail;
  std::vector<TableRename> renames;
  for (const auto& [name, new_name] : names) renames.push_back({name, new_name});
  check_status(run_interruptibly([=] { return client.rename_tables(renames, if_exists); }));
}

using SnapshotPairs = std::vector<std::pair<Table, std::string>>;

std::vector<TableSnapshot> convert_snapshots(const SnapshotPairs& pairs) {
  std::vector<TableSnapshot> snapshots;
  for (const auto& [table, name] : pairs) snapshots.push_back({table, name});
  return snapshots;
}

std::vector<Table> create_snapshots(const Client& client, const SnapshotPairs& pairs) {
  return get_value(run_interruptibly([=] { return client.create_snapshots(convert_snapshots(pairs)); }));
}

void restore_snapshots(const Client& client, const SnapshotPairs& pairs) {
  check_status(run_interruptibly([=] { return client.restore_snapshots(convert_snapshots(pairs)); }));
}

void accept_restores(const Client& client) {
  check_status(run_interruptibly([=] { return client.accept_restores(); }));
}

// Returns the incarnation of a handle that open_table would open with these arguments.
uint64_t resolve_incarnation(const Client& client, uint64_t creation_id, uint64_t incarnation) {
  return client.get_state().incarnations.get_incarnation({creation_id, incarnation});
}

void resize_table(const Table& table, uint64_t row_count) {
  check_status(run_interruptibly([=] { return table.resize(row_count); }));
}

void refresh_info(const Table& table) {
  check_status(run_interruptibly([=] { return table.refresh_info(); }));
}

nb::list list_tables(const Client& client) {
  const auto infos = get_value(run_interruptibly([=] { return client.list_tables(); }));
  nb::list tuples;
  for (const TableInfo& info : infos) tuples.append(convert_info(info));
  return tuples;
}

void drop_table(const Client& client, const std::string& name) {
  check_status(run_interruptibly([=] { return client.drop_table(name); }));
}

Table import_table(const Client& client, const std::string& name, const std::vector<Path>& paths,
                   const std::string& tensor_name, std::optional<DataType> data_type, uint32_t raw_dimension,
                   std::optional<uint64_t> expected_row_count, uint32_t part_index, uint32_t part_count,
                   ShardOrder order, bool replaces, const std::string& pool,
                   const std::optional<Path>& keys_path, const TableOptions& table_options,
                   const nb::callable& on_progress) {
  return get_value(run_transfer(on_progress, [=](const ProgressCallback& record_progress) {
    return import_files(client, name, paths,
                        {{tensor_name, data_type, raw_dimension},
                         expected_row_count,
                         record_progress,
                         {part_index, part_count},
                         order,
                         replaces ? IfExists::kReplace : IfExists::kFail,
                         pool,
                         keys_path.value_or(Path()),
                         table_options});
  }));
}

void export_file(const Table& table, const Path& path, const std::string& tensor_name, bool is_written_only,
                 uint32_t part_index, uint32_t part_count, const std::string& base_snapshot,
                 bool uses_snapshot, const nb::callable& on_progress) {
  check_status(run_transfer(on_progress, [=](const ProgressCallback& record_progress) {
    return export_table(table, path,
                        {.tensor_name = tensor_name,
                         .on_progress = record_progress,
                         .is_written_only = is_written_only,
                         .part = {part_index, part_count},
                         .base_snapshot = base_snapshot,
                         .uses_snapshot = uses_snapshot});
  }));
}

void migrate_table(const Table& table, const std::string& pool, const nb::callable& on_progress) {
  check_status(run_transfer(on_progress, [=](const ProgressCallback& record_progress) {
    return table.migrate(pool, record_progress);
  }));
}

void cancel_migration(const Table& table) {
  check_status(run_interruptibly([=] { return table.cancel_migration(); }));
}

Table open_optimizer_state(const Table& table, OptimizerKind kind) {
  return get_value(run_interruptibly([=] { return table.open_optimizer_state(kind); }));
}

Table find_optimizer_state(const Table& table, OptimizerKind kind) {
  return get_value(run_interruptibly([=] { return client::find_optimizer_state(table, kind); }));
}

void drop_optimizer_state(const Table& table, OptimizerKind kind) {
  check_status(run_interruptibly([=] { return table.drop_optimizer_state(kind); }));
}

void bind_operation(nb::module_& module) {
  // The I/O thread may release the queue last, so Python must not own it.
  struct QueueHandle {
    std::shared_ptr<CompletionQueue> queue = std::make_shared<CompletionQueue>();
  };
  nb::class_<QueueHandle>(module, "CompletionQueue")
      .def(nb::init<>())
      .def("get_descriptor", [](const QueueHandle& handle) { return handle.queue->get_descriptor(); })
      .def("take_tokens", [](const QueueHandle& handle) { return handle.queue->take_tokens(); });
  const nb::arg required;
  const auto nullable = nb::arg().none();
  // Not methods of Client, because torch.compile drops the instance when it calls a bound method of nanobind.
  module.def("start_lookups", &BufferedOperation::start_lookups, required, required, nullable, required)
      .def("start_array_lookups", &BufferedOperation::start_array_lookups, required, required, required,
           required, required, nullable, required)
      .def("run_writes", &BufferedOperation::run_writes, required, required, nullable)
      .def("run_compare_and_set", &BufferedOperation::run_compare_and_set, required, required, required,
           nullable)
      .def("enqueue_writes", &BufferedOperation::enqueue_writes, required, required, nullable);
  nb::class_<BufferedOperation>(module, "Operation")
      .def("wait", &BufferedOperation::wait, nullable)
      .def("is_complete", &BufferedOperation::is_complete)
      .def("cancel", &BufferedOperation::cancel)
      .def("add_subscriber",
           [](const BufferedOperation& operation, const QueueHandle& handle, uint64_t token) {
             operation.get_completion_signal().add_subscriber(handle.queue, token);
           });
}

void bind_classes(nb::module_& module) {
  const nb::arg required;
  const auto nullable = nb::arg().none();
  nb::class_<Table>(module, "Table")
      .def("get_info", [](const Table& table) { return convert_info(table.get_info()); })
      .def("refresh_info", &refresh_info)
      .def("is_snapshot", &Table::is_snapshot)
      .def("resize", &resize_table)
      .def("migrate", &migrate_table)
      .def("cancel_migration", &cancel_migration)
      .def("get_creation_id", &Table::get_creation_id)
      .def("get_incarnation", &Table::get_incarnation)
      .def("open_optimizer_state", &open_optimizer_state)
      .def("find_optimizer_state", &find_optimizer_state)
      .def("drop_optimizer_state", &drop_optimizer_state)
      .def("export_file", &export_file, required, required, required, required, required, required, nullable,
           required);
  nb::class_<TableOptions>(module, "TableOptions")
      .def(nb::init<uint64_t, uint32_t, DataType, UnwrittenRows, uint64_t, float, KeyType>());
  nb::class_<OptimizerStep>(module, "OptimizerStep")
      .def(nb::init<OptimizerKind, double, double, double, double, double, uint64_t, bool>());
  nb::class_<Client>(module, "Client")
      // A client that an earlier release has pickled lacks the last two arguments.
      .def_static("connect", &connect_client, required, required, required, required, required, required,
                  nb::arg() = std::chrono::duration<double>(ClientOptions{}.slow_lookup_threshold).count(),
                  nb::arg() = ClientOptions{}.index_cache_bytes)
      .def("create_table", &create_table)
      .def("open_table", &open_table, required, required, required, nullable)
      .def("list_tables", &list_tables)
      .def("rename_tables", &rename_tables)
      .def("drop_table", &drop_table)
      .def("create_snapshots", &create_snapshots)
      .def("restore_snapshots", &restore_snapshots)
      .def("accept_restores", &accept_restores)
      .def("resolve_incarnation", &resolve_incarnation)
      .def("import_table", &import_table, required, required, required, nullable, required, nullable,
           required, required, required, required, required, nullable, required, required)
      .def("wait_for_queued_writes", &wait_for_queued_writes)
      .def("flush", &flush_client)
      .def("get_statistics", &get_statistics);
  nb::class_<FinalFlush>(module, "FinalFlush")
      .def(nb::init<Client>())
      .def("flush_writes", &FinalFlush::flush_writes);
}

}  // namespace
}  // namespace batchstore::python

NB_MODULE(_native, module) {
  // Daemon threads and forked children legitimately hold instances at exit.
  nanobind::set_leak_warnings(false);
  batchstore::python::load_error_types();
  batchstore::python::bind_enums(module);
  batchstore::python::bind_operation(module);
  batchstore::python::bind_classes(module);
  batchstore::python::bind_row_sums(module);
  batchstore::python::bind_scans(module);
  module.def("fail_process_at_exit", &batchstore::client::fail_process_at_exit);
}
