#include "bench/bench_table.h"

#include "bench/random.h"
#include "bench/row_content.h"
#include "bench/worker.h"
#include "config/cluster_config.h"

namespace batchstore {
namespace {

// Stored as TableOptions::initial_seed. It marks the benchmark's tables and versions their row format.
constexpr uint64_t kTableMarker = 0x62656e636801;
constexpr size_t kSparseLoadRows = 256;

Result<Table> open_or_load_table(const Client& client, const BenchOptions& options,
                                 const ProgressCallback& on_progress) {
  const std::string& name = options.table_name;
  Result<Table> table = client.open_table(name);
  if (table.get_status().code != ErrorCode::kNotFound) return table;
  const TableOptions table_options{.row_count = options.row_count,
                                   .dimension = options.row_bytes / get_element_bytes(DataType::kInt64),
                                   .data_type = DataType::kInt64,
                                   .initial_seed = kTableMarker};
  const RowSource source{
      .read_row =
          [](uint64_t id, MutableBytes row) {
            fill_row(id, kImportedTag, row);
            return Status{};
          },
      .on_progress = [&](uint64_t row_count) { return on_progress(row_count, options.row_count); },
      .is_thread_safe = true};
  table = options.is_sparse ? client.create_table(name, table_options, options.pool)
                            : client.import_table(name, table_options, source, options.import_part,
                                                  IfExists::kFail, options.pool);
  return table.get_status().code == ErrorCode::kAlreadyExists ? client.open_table(name) : table;
}

// Writes `ids` unless an earlier run has.
Status load_sparse_rows(const Table& table, std::span<const int64_t> ids, const Verifier& verifier) {
  const size_t row_bytes = get_row_bytes(table.get_info().options);
  Buffer rows(ids.size() * row_bytes);
  std::vector<uint64_t> versions(ids.size());
  const std::vector<uint64_t> minimum_versions(ids.size());
  CallRecord record{ids, minimum_versions, versions};
  if (Status status = table.get(ids, rows, {.versions = versions}); !status.ok()) return status;
  const bool needs_write = std::ranges::count(versions, 0) != 0;
  const uint64_t tag = draw_entropy() | 2U;
  for (size_t index = 0; needs_write && index < ids.size(); ++index) {
    fill_row(ids[index], tag, MutableBytes(rows).subspan(index * row_bytes, row_bytes));
  }
  if (Status status = needs_write ? table.put(ids, rows, {.versions = versions}) : Status{}; !status.ok()) {
    return status;
  }
  record.end_time = static_cast<uint64_t>(get_wall_time().count() / 1000 + 1);
  if (verifier.check_read(record, rows).wrong_rows == 0) return {};
  return {ErrorCode::kInvalidArgument, "one of the --written-rows has wrong content"};
}

Status prepare_table(const BenchOptions& options, const Verifier& verifier,
                     const ProgressCallback& on_progress) {
  // --timeout is meant for the measured calls, and may be far too short for loading.
  const Duration timeout = std::max(options.client.timeout, ClientOptions().timeout);
  const Result<Client> client = Client::connect(options.cluster_file, {.cache_bytes = 0, .timeout = timeout});
  if (!client.ok()) return client.get_status();
  const Result<Table> table = open_or_load_table(*client, options, on_progress);
  if (!table.ok()) return table.get_status();
  const TableOptions& table_options = table->get_info().options;
  if (table_options.initial_seed != kTableMarker || table_options.row_count != options.row_count ||
      get_row_bytes(table_options) != options.row_bytes) {
    return {ErrorCode::kAlreadyExists,
            fmt::format("table {} exists, but bench did not create it", options.table_name)};
  }
  std::vector<int64_t> ids;
  const uint64_t total_row_count = options.sparse_written_row_count;
  const RowPermutation rows(options.row_count, options.seed);
  for (uint64_t first_rank = 0; first_rank < total_row_count; first_rank += ids.size()) {
    ids.resize(std::min(kSparseLoadRows, total_row_count - first_rank));
    for (size_t index = 0; index < ids.size(); ++index) {
      ids[index] = static_cast<int64_t>(rows.get_id(first_rank + index));
    }
    if (Status status = load_sparse_rows(*table, ids, verifier); !status.ok()) return status;
    if (!on_progress(first_rank + ids.size(), total_row_count)) return {ErrorCode::kCancelled, "cancelled"};
  }
  return {};
}

}  // namespace

std::string get_bench_table_name(const BenchOptions& options) {
  const bool names_pool = !options.pool.empty() && options.pool != kDefaultPoolName;
  return fmt::format("bench-{}x{}{}{}", options.row_count, options.row_bytes,
                     options.is_sparse ? "-sparse" : "", names_pool ? "-in-" + options.pool : "");
}

absl::Status prepare_bench_table(const BenchOptions& options, const Verifier& verifier,
                                 const ProgressCallback& on_progress) {
  return convert_client_status(prepare_table(options, verifier, on_progress));
}

}  // namespace batchstore
