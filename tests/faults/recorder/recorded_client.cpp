#include "recorded_client.h"

#include <fmt/format.h>

#include "common/check.h"
#include "history/row_codec.h"

namespace batchstore::history {
namespace {

constexpr const char* kCreatedTableName = "faults-created";
constexpr const char* kImportedTableName = "faults-imported";

template <typename T>
T get_value_or_exit(Result<T> result) {
  if (result.ok()) return std::move(*result);
  fmt::print(stderr, "error: {}\n", result.get_status().message);
  std::quick_exit(1);
}

RowCodec make_codec(bool is_imported, uint64_t id, uint32_t dimension) {
  return {2 * id + (is_imported ? 1 : 0), dimension, !is_imported};
}

int64_t get_time_ns() { return Duration(std::chrono::steady_clock::now().time_since_epoch()).count(); }

MutableBytes get_row(MutableBytes buffer, size_t index, uint32_t dimension) {
  return buffer.subspan(index * dimension * sizeof(float), dimension * sizeof(float));
}

void decode_rows(CallRecord& call, MutableBytes buffer, uint32_t dimension) {
  for (size_t index = 0; index < call.rows.size(); ++index) {
    RowRecord& row = call.rows[index];
    const std::optional<RowValue> value =
        make_codec(call.is_imported, row.id, dimension).decode_content(get_row(buffer, index, dimension));
    row.is_valid = value.has_value();
    if (!value) continue;
    row.number = value->put;
    row.adds = value->adds;
  }
  // Equal results of a repeated id add no information.
  call.rows.erase(std::unique(call.rows.begin(), call.rows.end()), call.rows.end());
}

}  // namespace

Recording::Recording(const std::filesystem::path& history_file, size_t row_count)
    : row_states_(2 * row_count), output_(history_file) {}

void Recording::append_call(const CallRecord& call) {
  const std::string line = nlohmann::json(call).dump();
  const std::scoped_lock lock(mutex_);
  output_ << line << '\n' << std::flush;
  BATCHSTORE_CHECK(output_.good());
}

void create_tables(const std::filesystem::path& cluster_file, const TableOptions& options) {
  const Client client = get_value_or_exit(Client::connect(cluster_file));
  get_value_or_exit(client.create_table(kCreatedTableName, options));
  const auto read_row = [&](uint64_t id, MutableBytes row) {
    make_codec(true, id, options.dimension).encode_put(0, row);
    return Status{};
  };
  get_value_or_exit(client.import_table(kImportedTableName, options, {.read_row = read_row}));
}

void discard_hot_copies(const std::filesystem::path& cluster_file) {
  const Client client = get_value_or_exit(Client::connect(cluster_file));
  get_value_or_exit(client.create_table("faults-unused", {.row_count = 1, .dimension = 1}));
}

RecordedClient::RecordedClient(const std::filesystem::path& cluster_file, const ClientOptions& options,
                               uint32_t index, Recording& recording)
    : client_(get_value_or_exit(Client::connect(cluster_file, options))),
      created_table_(get_value_or_exit(client_.open_table(kCreatedTableName))),
      imported_table_(get_value_or_exit(client_.open_table(kImportedTableName))),
      dimension_(created_table_.get_info().options.dimension),
      index_(index),
      recording_(recording) {}

Status RecordedClient::execute_call(const CallRequest& request) const {
  CallRecord call{.client = index_,
                  .kind = request.kind,
                  .is_imported = request.is_imported,
                  .has_short_timeout = request.short_timeout.has_value()};
  for (const int64_t id : request.ids) call.rows.push_back({.id = id});
  // Not zeros, so that a read that leaves the buffer untouched does not pass for an unwritten row.
  Buffer buffer(request.ids.size() * dimension_ * sizeof(float), std::byte{0xff});
  std::vector<uint64_t> versions(request.ids.size());
  if (call.kind != OperationKind::kRead) prepare_write(call, buffer);

  call.start_ns = get_time_ns();
  Status status = invoke_table(call, request, buffer, versions);
  call.end_ns = get_time_ns();

  call.code = status.code;
  call.message = status.message;
  for (size_t index = 0; index < versions.size(); ++index) {
    call.rows[index].version = versions[index];
    if (!status.ok()) continue;
    recording_.get_row_state(call.is_imported, request.ids[index]).last_returned_version = versions[index];
  }
  if (call.kind == OperationKind::kRead && status.ok()) decode_rows(call, buffer, dimension_);
  recording_.append_call(call);
  return status;
}

void RecordedClient::prepare_write(CallRecord& call, MutableBytes buffer) const {
  const WriteNumber add_limit = make_codec(false, 0, dimension_).get_add_limit();
  for (RowRecord& row : call.rows) {
    if (call.kind != OperationKind::kAdd) break;
    row.number = recording_.get_row_state(call.is_imported, row.id).add_count++;
    if (row.number >= add_limit) call.kind = OperationKind::kPut;
  }
  for (size_t index = 0; index < call.rows.size(); ++index) {
    RowRecord& row = call.rows[index];
    Recording::RowState& state = recording_.get_row_state(call.is_imported, row.id);
    const RowCodec codec = make_codec(call.is_imported, row.id, dimension_);
    if (call.kind == OperationKind::kAdd) {
      codec.encode_add(row.number, get_row(buffer, index, dimension_));
    } else {
      row.number = ++state.put_count;
      codec.encode_put(row.number, get_row(buffer, index, dimension_));
    }
    if (call.kind == OperationKind::kCompareAndSet) call.expected_version = state.last_returned_version;
  }
}

Status RecordedClient::invoke_table(const CallRecord& call, const CallRequest& request, MutableBytes buffer,
                                    std::span<uint64_t> versions) const {
  const Table& table = get_table(call.is_imported);
  const CallOptions options{.timeout = request.short_timeout, .versions = versions};
  if (call.kind == OperationKind::kRead) return table.get(request.ids, buffer, options);
  if (call.kind == OperationKind::kPut) return table.put(request.ids, buffer, options);
  if (call.kind == OperationKind::kAdd && request.is_gradient) {
    const TableWrite write{table, WriteType::kGradient, request.ids, buffer, versions, {.learning_rate = -1}};
    return client_.write_many({&write, 1}, {.timeout = request.short_timeout});
  }
  if (call.kind == OperationKind::kAdd) return table.add(request.ids, buffer, options);
  return table.compare_and_set(request.ids.front(), call.expected_version, buffer, options);
}

}  // namespace batchstore::history
