#include "client/read/lookup_queue.h"

#include <bit>

#include "common/check.h"

namespace batchstore::client {
namespace {

// A lookup that avoids the overloaded groups overtakes at most this many that do not, which bounds each scan.
constexpr size_t kMaxSkippedCalls = 64;

}  // namespace

LookupQueue::LookupQueue(Runtime& runtime)
    : runtime_(runtime), timer_(runtime.create_timer([this] {
        for (SizeClass& size_class : size_classes_) start_held_calls(size_class);
      })) {}

void LookupQueue::set_group_count(size_t group_count) {
  for (SizeClass& size_class : size_classes_) size_class.groups.resize(group_count);
}

size_t LookupQueue::get_class_index(const ReadOptions& options) {
  const size_t doubling_count = std::bit_width((options.target_count - 1) / kMaxBudgetedPlanItems);
  return std::min((doubling_count + 2) / 3, kSizeClassCount - 1);
}

LookupQueue::GroupLimit& LookupQueue::get_limit(const ReadPart& part) {
  return size_classes_[get_class_index(*part.options)].groups[part.group];
}

const ReadPart* LookupQueue::find_limited_part(const Entry& call) const {
  const SizeClass& size_class = size_classes_[get_class_index(call.options)];
  for (const ReadPart& part : call.parts) {
    const GroupLimit& limit = size_class.groups[part.group];
    if (!part.targets.empty() && limit.pending_count >= limit.max_pending_count) return &part;
  }
  return nullptr;
}

GroupId LookupQueue::find_limiting_group(const Entry& call) const {
  if (const ReadPart* const part = find_limited_part(call)) return part->group;
  return std::ranges::find_if(call.parts, [](const ReadPart& part) { return !part.targets.empty(); })->group;
}

void LookupQueue::add_call(Entry& call) {
  SizeClass& size_class = size_classes_[get_class_index(call.options)];
  if (size_class.recent_calls.empty() && try_start_call(call)) return;
  if (call.is_cached()) return call.start_parts();  // It needs no token.
  BATCHSTORE_PROBE("client.lookup_held");
  size_class.recent_calls[{call.options.start_time, call.options.call}] = &call;
  if (find_limited_part(call) == nullptr) schedule_starts(size_class);
}

void LookupQueue::remove_call(Entry& call) {
  SizeClass& size_class = size_classes_[get_class_index(call.options)];
  size_class.recent_calls.erase({call.options.start_time, call.options.call});
  size_class.overdue_calls.erase({call.options.deadline, call.options.call});
  for (ReadPart& part : call.parts) {
    if (part.pending_count != 0) end_pending_part(part);
  }
}

void LookupQueue::record_refusal(ReadPart& part) {
  part.was_refused = true;
  GroupLimit& limit = get_limit(part);
  limit.max_pending_count = std::max<size_t>(std::min(limit.max_pending_count, limit.pending_count) / 2, 1);
}

void LookupQueue::record_admission(ReadPart& part, size_t target_count) {
  if (part.pending_count == 0) return;
  part.pending_count -= target_count;
  if (part.pending_count != 0) return;
  if (!part.was_refused) ++get_limit(part).max_pending_count;
  end_pending_part(part);
}

void LookupQueue::end_pending_part(ReadPart& part) {
  part.pending_count = 0;
  --get_limit(part).pending_count;
  schedule_starts(size_classes_[get_class_index(*part.options)]);
}

void LookupQueue::schedule_starts(const SizeClass& size_class) {
  if (size_class.recent_calls.empty() && size_class.overdue_calls.empty()) return;
  if (!timer_->is_set()) timer_->set_deadline(Duration{});
}

bool LookupQueue::try_start_call(Entry& call) {
  if (find_limited_part(call) != nullptr) return false;
  for (ReadPart& part : call.parts) {
    part.pending_count = part.targets.size();
    if (part.pending_count != 0) ++get_limit(part).pending_count;
  }
  call.start_parts();
  return true;
}

// In order of arrival, except that a lookup that has spent half of its timeout here goes last. Otherwise a
// standing queue would start every lookup just before its deadline, and none would complete.
void LookupQueue::start_held_calls(SizeClass& size_class) {
  const Duration now = runtime_.get_time();
  CallsByTime& recent = size_class.recent_calls;
  CallsByTime& overdue = size_class.overdue_calls;
  size_t skipped_count = 0;
  for (auto entry = recent.begin(); entry != recent.end() && skipped_count < kMaxSkippedCalls;) {
    Entry& call = *entry->second;
    if (now - call.options.start_time > call.options.deadline - now) {
      overdue[{call.options.deadline, call.options.call}] = &call;
    } else if (!try_start_call(call)) {
      ++skipped_count;
      ++entry;
      continue;
    }
    entry = recent.erase(entry);
  }
  for (auto entry = overdue.end(); entry != overdue.begin() && skipped_count < kMaxSkippedCalls;) {
    --entry;
    if (try_start_call(*entry->second)) {
      entry = overdue.erase(entry);
    } else {
      ++skipped_count;
    }
  }
}

}  // namespace batchstore::client
