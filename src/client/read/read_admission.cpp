#include "client/read/read_admission.h"

namespace batchstore::client {

std::span<ReadTarget> ReadAdmission::select_targets(ReadPart& part) const {
  const size_t row_cost = window_.get_row_cost(part.options->reply_bytes);
  const size_t row_count =
      std::min(part.targets.size() - part.admitted_count, window_.get_plan_rows(part.options->reply_bytes));
  // Targets that wait for a retry count against their own call only.
  const size_t own_cost = (part.admitted_count - part.done_count) * row_cost;
  if (own_cost != 0 &&
      std::max(own_cost, window_.get_open_cost()) + row_count * row_cost > window_.get_window()) {
    return {};
  }
  return std::span(part.targets).subspan(part.admitted_count, row_count);
}

void ReadAdmission::admit_targets(absl::FunctionRef<void(ReadPart&, std::span<ReadTarget>)> start_batch) {
  CallId cursor = last_admitted_call_;
  size_t refused_count = 0;
  while (refused_count < waiting_parts_.size() && window_.get_open_cost() < window_.get_hard_limit()) {
    auto entry = waiting_parts_.upper_bound(cursor);
    if (entry == waiting_parts_.end()) entry = waiting_parts_.begin();
    cursor = entry->first;
    ReadPart& part = *entry->second;
    const std::span<ReadTarget> targets = select_targets(part);
    if (targets.empty()) {
      ++refused_count;
      continue;
    }
    part.admitted_count += targets.size();
    if (part.admitted_count == part.targets.size()) waiting_parts_.erase(entry);
    last_admitted_call_ = cursor;
    refused_count = 0;
    start_batch(part, targets);
  }
}

}  // namespace batchstore::client
