#include "client/read_call.h"

#include <fmt/core.h>

#include "client/group_client.h"

namespace batchstore::client {

ReadCall::ReadCall(ClientContext& context, std::span<const std::unique_ptr<GroupClient>> groups,
                   std::shared_ptr<const TableContext> table, std::optional<Position> repaired_position,
                   StatusCallback on_complete)
    : Call(std::move(on_complete)),
      context_(context),
      groups_(groups),
      table_(std::move(table)),
      repaired_position_(repaired_position),
      reply_bytes_(get_symbol_bytes(table_->row_bytes,
                                    repaired_position ? context.layout->get_parameters().slot_count : 0)),
      parts_(groups.size()) {
  for (GroupId group = 0; group < parts_.size(); ++group) {
    parts_[group].call = this;
    parts_[group].group = group;
  }
}

void ReadCall::reserve_targets(size_t target_count) {
  const size_t mean_count = target_count / parts_.size();
  for (ReadPart& part : parts_)
    part.targets.reserve(std::min(target_count, mean_count + mean_count / 8 + 16));
}

void ReadCall::submit_targets() {
  for (const ReadPart& part : parts_) target_count_ += part.targets.size();
  if (target_count_ == 0) return finish({});
  if (repaired_position_) return start_parts();
  context_.lookup_queue.add_call(*this);
}

bool ReadCall::is_cached() const {
  return std::ranges::all_of(
      parts_, [&](const ReadPart& part) { return groups_[part.group]->get_reader().is_cached(part); });
}

void ReadCall::start_parts() {
  has_started_parts_ = true;
  for (ReadPart& part : parts_) {
    if (!part.targets.empty()) groups_[part.group]->get_reader().add_part(part);
  }
}

void ReadCall::complete_target(ReadPart& part, ReadTarget& target) {
  target.is_done = true;
  ++part.done_count;
  if (++done_count_ == target_count_) finish({});
}

void ReadCall::stop() {
  context_.lookup_queue.remove_call(*this);
  for (GroupId group = 0; group < parts_.size(); ++group) {
    if (!parts_[group].targets.empty()) groups_[group]->get_reader().remove_part(parts_[group]);
  }
}

Status ReadCall::describe_timeout() const {
  Status status{ErrorCode::kTimeout, ""};
  if (!has_started_parts_) {
    const GroupId group = context_.lookup_queue.find_limiting_group(*this);
    status = groups_[group]->get_reader().describe_delay(parts_[group], RetryCause::kBusy);
  }
  for (GroupId group = 0; group < parts_.size() && status.code == ErrorCode::kTimeout; ++group) {
    const ReadPart& part = parts_[group];
    if (part.done_count < part.targets.size()) status = groups_[group]->get_reader().describe_delay(part);
  }
  status.message = fmt::format("timed out after reading {} of {} rows of table '{}': {}", done_count_,
                               target_count_, table_->spec.name, status.message);
  return status;
}

}  // namespace batchstore::client
