#include "client/write/write_call.h"

#include <fmt/core.h>

#include "client/catalog/catalog_call.h"
#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

Status make_stale_handle_status(std::string_view row, std::string_view cause) {
  return {ErrorCode::kStaleHandle,
          fmt::format("cannot write {}: {}; to write to it again, call refresh_info() on the handle, or "
                      "accept_restores() on its client",
                      row, cause)};
}

}  // namespace

WriteCall::WriteCall(ClientContext& context, const GroupClients& groups,
                     std::shared_ptr<const TableContext> table, const WriteArguments& arguments,
                     StatusCallback on_complete)
    : Call(std::move(on_complete)),
      context_(context),
      groups_(groups),
      table_(std::move(table)),
      arguments_(arguments),
      operation_{.table = table_->spec.id,
                 .creation_id = table_->spec.creation_id,
                 .kind = arguments.kind,
                 .expected_version = arguments.expected_version,
                 .update = arguments.update,
                 .incarnation = arguments.incarnation},
      input_bytes_(operation_.get_input_bytes(table_->spec)) {}

Status WriteCall::validate_arguments() const {
  const DataType data_type = table_->spec.options.data_type;
  if (arguments_.kind == WriteKind::kAdd && !is_floating_point(data_type)) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("add requires a floating-point table, but table '{}' has data type {}",
                        table_->spec.name, get_data_type_name(data_type))};
  }
  if (arguments_.kind == WriteKind::kCompareAndSet && arguments_.ids.size() != 1) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("compare-and-set takes 1 id, but ids has {}", arguments_.ids.size())};
  }
  return validate_row_arguments(table_->spec, input_bytes_, arguments_.ids, arguments_.rows.size(),
                                arguments_.versions.size());
}

void WriteCall::start() {
  std::ranges::fill(arguments_.versions, 0);
  if (Status status = validate_arguments(); !status.ok()) return finish(std::move(status));
  if (arguments_.ids.empty()) return finish({});
  if (arguments_.kind == WriteKind::kPut) repeats_ = RepeatIndex(arguments_.ids);
  next_indexes_.resize(groups_.size());
  for (const auto& group : groups_) group->get_writer().add_source(*this);
}

// Only etcd can tell a primary that lags from a restore that a cold copy has undone.
void WriteCall::verify_incarnation() {
  if (is_reading_catalog_ || is_incarnation_undone_) return;
  auto on_catalog = [&calls = context_.calls, id = get_id()](const Result<CatalogReply>& reply) {
    auto* const call = static_cast<WriteCall*>(calls.find_call(id));
    if (call == nullptr) return;
    call->is_reading_catalog_ = false;
    if (!reply.ok() || reply->is_cached) return;
    const TableSpec* const table = reply->catalog.find_table(call->operation_.table);
    call->is_incarnation_undone_ = table != nullptr && table->incarnation != call->operation_.incarnation;
  };
  is_reading_catalog_ = true;
  context_.calls.start_call(
      std::make_unique<CatalogCall>(context_, groups_, ListTables{}, std::move(on_catalog)), get_deadline());
}

size_t WriteCall::get_row_cost() const { return input_bytes_ + kWriteOverheadBytes; }

std::optional<WriteSource::Row> WriteCall::take_next_row(GroupId group) {
  for (size_t& index = next_indexes_[group]; index < arguments_.ids.size() && !has_failed(); ++index) {
    if (repeats_.is_repeat(index)) continue;
    const RowLocation location = table_->placement.locate_row(static_cast<uint64_t>(arguments_.ids[index]));
    if (location.group != group) continue;
    ++open_count_;
    return Row{static_cast<uint32_t>(index++), location};
  }
  return std::nullopt;
}

RowWrite WriteCall::make_row_write(uint32_t index) const {
  const uint32_t last_repeat = repeats_.get_next(index);
  const size_t input_index = last_repeat == RepeatIndex::kEnd ? index : last_repeat;
  const Bytes input = arguments_.rows.subspan(input_index * input_bytes_, input_bytes_);
  const auto row = static_cast<uint64_t>(arguments_.ids[index]);
  return {.row = row, .input_hash = hash_row_content(table_->spec.id, row, input), .input = input};
}

std::string WriteCall::describe_row(uint32_t index) const {
  const TableSpec& table = table_->spec;
  if (!table.is_keyed()) return fmt::format("row {} of table '{}'", arguments_.ids[index], table.name);
  if (arguments_.kind == WriteKind::kSwapPage) return fmt::format("the index of table '{}'", table.name);
  return fmt::format("key {} of table '{}'",
                     read_keyed_input(arguments_.rows.subspan(index * input_bytes_)).key, table.name);
}

Status WriteCall::describe_rejection(uint32_t index, const WriteResult& result) const {
  if (result.code == ReplyCode::kBusy || result.code == ReplyCode::kPreconditionFailed) return {};
  const std::string row = describe_row(index);
  switch (result.code) {
    case ReplyCode::kVersionMismatch:
      if (table_->spec.is_keyed()) {
        return {ErrorCode::kVersionMismatch,
                fmt::format("{} does not have expected_version {}", row, arguments_.expected_version)};
      }
      return {ErrorCode::kVersionMismatch, fmt::format("{} has version {}, but expected_version is {}", row,
                                                       result.version, arguments_.expected_version)};
    case ReplyCode::kUnwrittenRow:
      return {ErrorCode::kUnwrittenRow, row + " was never written"};
    case ReplyCode::kNonFinite:
      return {ErrorCode::kNonFinite, "the update of " + row + " would store an infinity or a NaN"};
    case ReplyCode::kDiskFull:
      return {
          ErrorCode::kDiskFull,
          "cannot write " + row + ": the disk of a server that holds it is full; drop a table or add space"};
    case ReplyCode::kUnknownTable:
    case ReplyCode::kTableMoved:
      return make_table_dropped_status(*table_);
    case ReplyCode::kEarlierIncarnation:
      return make_stale_handle_status(row, "the table has been restored from a snapshot or an earlier copy");
    case ReplyCode::kLaterIncarnation:
      if (!is_incarnation_undone_) return {};
      return make_stale_handle_status(row, "the cluster has returned to an earlier copy");
    case ReplyCode::kHistoryTooShort:
      return {ErrorCode::kOutcomeUnknown, "the primary of " + row + " no longer has the request id"};
    case ReplyCode::kInvalidArgument:
      return {ErrorCode::kInvalidArgument, "the primary rejected the write to " + row + " as invalid"};
    default:
      return {};
  }
}

void WriteCall::record_version(uint32_t index, Version version) {
  do {
    if (!arguments_.versions.empty()) arguments_.versions[index] = version;
    ++completed_count_;
    index = repeats_.get_next(index);
  } while (index != RepeatIndex::kEnd);
}

void WriteCall::complete_rows(size_t row_count, Status status) {
  open_count_ -= row_count;
  last_completion_time_ = context_.runtime.get_time();
  if (!has_failed() || status.code == ErrorCode::kOutcomeUnknown) result_ = std::move(status);
  if (open_count_ == 0 && (has_failed() || completed_count_ == arguments_.ids.size())) finish(result_);
}

void WriteCall::stop() {
  for (const auto& group : groups_) group->get_writer().remove_source(*this, open_count_ != 0);
}

Status WriteCall::describe_timeout() const {
  Status status{ErrorCode::kBusy, "earlier writes of this client fill its window"};
  const Duration timeout = get_deadline() - get_start_time();
  if (last_completion_time_ >= get_deadline() - timeout / 4) {
    const double rate =
        static_cast<double>(completed_count_) / std::chrono::duration<double>(timeout).count();
    status = {
        ErrorCode::kTimeout,
        fmt::format("the call was still progressing, at {:.0f} rows/s; use a longer timeout or fewer ids",
                    rate)};
  } else {
    for (const auto& group : groups_) status = group->get_writer().describe_delay(*this).value_or(status);
  }
  status.message = fmt::format("timed out writing to table '{}' after {} of {} ids: {}", table_->spec.name,
                               completed_count_, arguments_.ids.size(), status.message);
  return status;
}

Status WriteCall::get_abort_status(Status cause) const {
  const auto is_in_doubt = [this](const auto& group) {
    return group->get_writer().has_write_in_doubt(*this);
  };
  if (std::ranges::any_of(groups_, is_in_doubt)) {
    return {ErrorCode::kOutcomeUnknown, "the write may have been applied: " + cause.message};
  }
  return has_failed() ? result_ : cause;
}

}  // namespace batchstore::client
