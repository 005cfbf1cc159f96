#include "client/read/read_call.h"

#include <fmt/core.h>

#include "client/phases/phase_names.h"
#include "io/backoff.h"

namespace batchstore::client {
namespace {

ExtentCheck make_extent_check(const TableSpec& table, uint64_t row_count) {
  return row_count > table.get_base_row_count()
             ? ExtentCheck{row_count, hash_extents(table, row_count), table.generation}
             : ExtentCheck{};
}

}  // namespace

ReadCall::ReadCall(ClientContext& context, const GroupClients& groups, ReadOptions options,
                   StatusCallback on_complete)
    : Call(std::move(on_complete)),
      context_(context),
      groups_(groups),
      options_(std::move(options)),
      parts_(groups.size()) {
  for (const ReadTable& table : options_.tables) {
    options_.max_reply_bytes = std::max(options_.max_reply_bytes, table.reply_bytes);
    parts_.resize(std::max<size_t>(parts_.size(), table.context->group_count));
  }
  flow_entry_.parts = parts_;
  options_.phase_timer = &phase_timer_;
  for (GroupId group = 0; group < parts_.size(); ++group) {
    parts_[group].options = &options_;
    parts_[group].sink = this;
    parts_[group].group = group;
  }
}

void ReadCall::reserve_targets(size_t target_count, size_t share_count) {
  const size_t mean_count = target_count / share_count / parts_.size();
  for (ReadPart& part : parts_)
    part.targets.reserve(std::min(target_count, mean_count + mean_count / 8 + 16));
}

void ReadCall::submit_targets() {
  for (ReadTable& table : options_.tables)
    table.extent_check = make_extent_check(table.context->spec, table.end_row);
  options_.call = get_id();
  options_.start_time = get_start_time();
  options_.deadline = get_deadline();
  for (const ReadPart& part : parts_) options_.target_count += part.targets.size();
  options_.target_count == 0 ? finish({}) : start_parts();
}

void ReadCall::start_parts() {
  open_part_count_ =
      std::ranges::count_if(parts_, [](const ReadPart& part) { return !part.targets.empty(); });
  context_.flow_controller.add_call(flow_entry_);
}

void ReadCall::record_generations(const GenerationRange& generations) {
  if (generations_.is_empty() || is_finished()) return;
  generations_.intersect_with(generations);
  if (!generations_.is_empty()) return;
  Runtime& runtime = context_.runtime;
  if (!repeat_timer_) repeat_timer_ = runtime.create_timer([this] { repeat_parts(); });
  repeat_timer_->set_deadline(runtime.get_time() + kRetryBackoff.draw_delay(runtime, repeat_count_++));
}

void ReadCall::repeat_parts() {
  if (is_finished()) return;
  remove_parts();
  for (ReadPart& part : parts_) part.admitted_count = part.done_count = 0;
  generations_ = {};
  discard_results();
  start_parts();
}

void ReadCall::complete_part(Status result) {
  if (!result.ok()) return defer_finish(std::move(result));
  if (--open_part_count_ == 0 && !generations_.is_empty()) defer_finish(get_final_status());
}

void ReadCall::stop() {
  record_phases(phase_timer_.stop());
  remove_parts();
}

void ReadCall::remove_parts() {
  context_.flow_controller.remove_call(flow_entry_);
  for (ReadPart& part : parts_) {
    if (!part.targets.empty()) groups_[part.group]->get_reader().remove_part(part);
  }
}

Status ReadCall::describe_delay() const {
  constexpr std::string_view kOverloadCauses = "the client, the network or the cluster is overloaded";
  const Duration call_time = sum_phases(phase_timer_.get_phases());
  if (Status status = check_late_time(phase_timer_.get_late_time(), call_time); !status.ok()) return status;
  const ReadPart* const blocked_part = context_.flow_controller.find_blocked_part(flow_entry_);
  const bool is_held = blocked_part != nullptr && !flow_entry_.has_started;
  const bool has_started_late = flow_entry_.has_waited && flow_entry_.is_overdue;
  // A leader's replies queue behind the symbols on a saturated link, so a short silence explains no long
  // wait.
  const Duration min_leader_silence = is_held || has_started_late ? call_time / 2 : Duration{};
  Status status{ErrorCode::kTimeout, ""};
  const auto describe_part = [&](const ReadPart& part) {
    if (status.code == ErrorCode::kTimeout && part.done_count < part.targets.size())
      status = groups_[part.group]->get_reader().describe_delay(part, min_leader_silence);
  };
  if (is_held) describe_part(*blocked_part);
  std::ranges::for_each(parts_, describe_part);
  if (status.code != ErrorCode::kTimeout) return status;  // A group has refused the call, or is down.
  if (is_held) {
    status = {ErrorCode::kBusy,
              fmt::format("this lookup requested no plan, because this client's earlier lookups fill its "
                          "window for group {}; {}",
                          blocked_part->group, kOverloadCauses)};
  } else if (has_started_late) {
    status = {ErrorCode::kBusy,
              fmt::format("over half of the timeout passed behind this client's earlier lookups; {}",
                          kOverloadCauses)};
  }
  return status;
}

std::string ReadCall::describe_tables() const {
  const size_t other_count = options_.tables.size() - 1;
  return fmt::format("table '{}'{}", get_table().spec.name,
                     other_count == 0 ? "" : fmt::format(" and {} more", other_count));
}

Status ReadCall::describe_timeout() const {
  const std::string phases = describe_phases(phase_timer_.get_phases());
  if (options_.target_count == 0) {
    return {ErrorCode::kTimeout,
            fmt::format("timed out locating the rows of {}; use a longer timeout or fewer ids; {}",
                        describe_tables(), phases)};
  }
  Status status = describe_delay();
  if (repeat_count_ != 0) {
    status.message +=
        fmt::format("{}a restore of the table made the call start again", status.message.empty() ? "" : "; ");
  }
  size_t done_count = 0;
  for (const ReadPart& part : parts_) done_count += part.done_count;
  status.message = fmt::format("timed out after reading {} of {} rows of {}: {}; {}", done_count,
                               options_.target_count, describe_tables(), status.message, phases);
  return status;
}

}  // namespace batchstore::client
