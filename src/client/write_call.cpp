#include "client/write_call.h"

#include <fmt/core.h>

#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

constexpr size_t kMinRowCost = 4096;
constexpr size_t kCallWindowBytes = size_t{2} << 20U;
constexpr size_t kClientWindowBytes = size_t{8} << 20U;

}  // namespace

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
  return validate_row_arguments(table_->spec, get_input_bytes(), arguments_.ids, arguments_.rows.size(),
                                arguments_.versions.size());
}

void WriteCall::start() {
  std::ranges::fill(arguments_.versions, 0);
  if (Status status = validate_arguments(); !status.ok()) return finish(std::move(status));
  if (arguments_.ids.empty()) return finish({});
  if (arguments_.kind == WriteKind::kPut) repeats_ = RepeatIndex(arguments_.ids);
  window_.waiting_calls.insert(get_id());
  admit_waiting_calls();
}

size_t WriteCall::get_input_bytes() const {
  return arguments_.kind == WriteKind::kUpdate ? get_update_bytes(table_->spec.options, arguments_.update)
                                               : table_->row_bytes;
}

size_t WriteCall::get_row_cost() const { return std::max(get_input_bytes(), kMinRowCost); }

// Returns with the call still in waiting_calls only if the client's window is full.
void WriteCall::admit_rows() {
  for (; next_index_ < arguments_.ids.size() && !has_failed(); ++next_index_) {
    if (repeats_.is_repeat(next_index_)) continue;
    if (open_count_ * get_row_cost() >= kCallWindowBytes) break;
    if (window_.used_bytes >= kClientWindowBytes) return;
    const RowLocation location =
        table_->placement.locate_row(static_cast<uint64_t>(arguments_.ids[next_index_]));
    groups_[location.group]->get_writer().add_write(*this, static_cast<uint32_t>(next_index_), location);
    ++open_count_;
    window_.used_bytes += get_row_cost();
  }
  window_.waiting_calls.erase(get_id());
}

void WriteCall::admit_waiting_calls() {
  while (!window_.waiting_calls.empty() && window_.used_bytes < kClientWindowBytes) {
    static_cast<WriteCall*>(context_.calls.find_call(*window_.waiting_calls.begin()))->admit_rows();
  }
}

WriteRequest WriteCall::make_request(uint32_t index) const {
  const uint32_t last_repeat = repeats_.get_next(index);
  const size_t content_index = last_repeat == RepeatIndex::kEnd ? index : last_repeat;
  const Bytes content = arguments_.rows.subspan(content_index * get_input_bytes(), get_input_bytes());
  const auto row = static_cast<uint64_t>(arguments_.ids[index]);
  return {.table = table_->spec.id,
          .row = row,
          .kind = arguments_.kind,
          .expected_version = arguments_.expected_version,
          .content_hash = hash_row_content(table_->spec.id, row, content),
          .content = content,
          .update = arguments_.update};
}

Status WriteCall::describe_rejection(uint32_t index, const WriteReply& reply) const {
  const std::string row = fmt::format("row {} of table '{}'", arguments_.ids[index], table_->spec.name);
  switch (reply.code) {
    case ReplyCode::kVersionMismatch:
      return {ErrorCode::kVersionMismatch, fmt::format("{} has version {}, but expected_version is {}", row,
                                                       reply.version, arguments_.expected_version)};
    case ReplyCode::kUnwrittenRow:
      return {ErrorCode::kUnwrittenRow, row + " was never written"};
    case ReplyCode::kNonFinite:
      return {ErrorCode::kNonFinite, "the update of " + row + " would store an infinity or a NaN"};
    case ReplyCode::kUnknownTable:
      return make_table_dropped_status(*table_);
    case ReplyCode::kHistoryTooShort:
      return {ErrorCode::kOutcomeUnknown, "the primary of " + row + " no longer remembers the request"};
    default:
      return {ErrorCode::kInvalidArgument, "the primary rejected the write to " + row + " as invalid"};
  }
}

void WriteCall::complete_row(uint32_t index, Status status, Version version) {
  --open_count_;
  window_.used_bytes -= get_row_cost();
  if (!has_failed() || status.code == ErrorCode::kOutcomeUnknown) result_ = std::move(status);
  if (!arguments_.versions.empty()) {
    do {
      arguments_.versions[index] = version;
      index = repeats_.get_next(index);
    } while (index != RepeatIndex::kEnd);
  }
  if (open_count_ == 0 && (has_failed() || next_index_ == arguments_.ids.size())) return finish(result_);
  window_.waiting_calls.insert(get_id());
  admit_waiting_calls();
}

void WriteCall::stop() {
  window_.waiting_calls.erase(get_id());
  if (open_count_ != 0) {
    for (const auto& group : groups_) group->get_writer().remove_writes(*this);
    window_.used_bytes -= open_count_ * get_row_cost();
  }
  admit_waiting_calls();
}

Status WriteCall::describe_timeout() const {
  Status status{ErrorCode::kBusy, "earlier writes of this client fill its window"};
  for (const auto& group : groups_) status = group->get_writer().describe_delay(*this).value_or(status);
  status.message = fmt::format("timed out writing to table '{}': {}", table_->spec.name, status.message);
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
