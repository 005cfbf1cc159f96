#include "client/read/flow_controller.h"

#include <bit>

#include "client/read/group_reader.h"
#include "common/check.h"

namespace batchstore::client {
namespace {

// A plan has up to the rows that its group serves in this time.
constexpr size_t kSmallPlanQuanta = 37;  // The longest job that the leader admits within the latency bound.
constexpr size_t kBackgroundPlanQuanta = 2;
constexpr size_t kBulkPlanQuanta = 128;
constexpr size_t kMinPlanRows = 64;
// The window of small lookups starts at twice the rows of this time.
constexpr size_t kSmallWindowQuanta = 2;
// These keep the replies within the servers' send queues, and small rows within their read queues.
constexpr size_t kWindowBytesPerServer = kMaxQueuedReplyBytes / 8;
constexpr size_t kMaxWindowBytes = size_t{64} << 20U;
constexpr size_t kMinRowCost = 2048;
// Bounds each search for a call that avoids the blocked groups.
constexpr size_t kMaxSkippedCalls = 16;

std::pair<Duration, CallId> get_arrival_key(const FlowController::Entry& call) {
  return {call.options.start_time, call.options.call};
}

std::pair<Duration, CallId> get_deadline_key(const FlowController::Entry& call) {
  return {call.options.deadline, call.options.call};
}

}  // namespace

FlowController::FlowController(Runtime& runtime, const ClusterConfig& config)
    : runtime_(runtime), config_(config), timer_(runtime.create_timer([this] {
        for (SizeClass& size_class : size_classes_) advance_class(size_class);
      })) {}

size_t FlowController::get_width_class(size_t row_bytes) {
  return std::bit_width((row_bytes - 1) / kMinRowCost);
}

size_t FlowController::get_max_rows(const ReadOptions& options) {
  const size_t server_count = std::max(options.count_positions(), 4U);
  return std::min(kWindowBytesPerServer * server_count, kMaxWindowBytes) /
         std::max(options.max_reply_bytes, kMinRowCost);
}

ReadBudget FlowController::get_budget(const ReadOptions& options) const {
  return {compute_round_duration(config_.get_read_budget(options.get_pool())), config_.limits};
}

size_t FlowController::count_served_rows(const ReadOptions& options, size_t quantum_count) const {
  const ReadBudget budget = get_budget(options);
  const size_t server_count = options.count_positions();
  return budget.is_limited() ? budget.quantum_rounds * std::max(quantum_count * server_count, kMinPlanRows)
                             : SIZE_MAX;
}

size_t FlowController::get_plan_rows(const ReadOptions& options, Lane lane) const {
  const size_t max_rows = std::min(get_max_rows(options) / 2, kMaxPlanItems);
  const ReadBudget budget = get_budget(options);
  if (!budget.is_limited()) {
    const size_t server_count = options.count_positions();
    return std::min({max_rows, lane == Lane::kSmall ? kMaxSmallLookupRows : kMaxPlanItems,
                     budget.queued_reads * server_count});
  }
  const size_t small_rows = std::min(count_served_rows(options, kSmallPlanQuanta), kMaxSmallLookupRows);
  const size_t bulk_rows = options.is_background ? std::min(count_served_rows(options, kBackgroundPlanQuanta),
                                                            budget.quantum_rounds * kMaxSmallLookupRows)
                                                 : count_served_rows(options, kBulkPlanQuanta);
  // A row takes at most one read from each server, so such a plan fits an empty queue.
  return std::min<size_t>(lane == Lane::kSmall ? small_rows : std::min(bulk_rows, max_rows),
                          budget.queued_reads);
}

// A small lookup needs one plan in each group.
Lane FlowController::choose_lane(const Entry& call) const {
  const size_t plan_rows = get_plan_rows(call.options, Lane::kSmall);
  const bool is_small =
      !call.options.is_background &&
      call.options.target_count * call.options.share_count <= kMaxSmallLookupRows &&
      std::ranges::all_of(call.parts, [&](const ReadPart& part) { return part.targets.size() <= plan_rows; });
  return is_small ? Lane::kSmall : Lane::kBulk;
}

void FlowController::add_call(Entry& call) {
  const Lane lane = choose_lane(call);
  const size_t doubling_count = std::bit_width((call.options.target_count - 1) / kMaxSmallLookupRows);
  const size_t size_index =
      std::clamp<size_t>((doubling_count + 2) / 3, lane == Lane::kSmall ? 0 : 1, kSizeClassCount - 1);
  call.class_index = call.options.is_background ? kSizeClassCount : size_index;
  SizeClass& size_class = size_classes_[call.class_index];
  const size_t plan_rows = get_plan_rows(call.options, lane);
  while (size_class.flows.size() < call.parts.size()) {
    const size_t max_rows =
        lane == Lane::kSmall ? count_served_rows(call.options, kSmallWindowQuanta) : SIZE_MAX;
    size_class.flows.emplace_back(2 *
                                  std::min({plan_rows, max_rows, kMaxSmallLookupRows << (3 * size_index)}));
  }
  size_t plan_count = 1;
  for (const ReadPart& part : call.parts)
    plan_count = std::max(plan_count, (part.targets.size() + plan_rows - 1) / plan_rows);
  for (ReadPart& part : call.parts) {
    part.lane = lane;
    part.flow = &size_class.flows[part.group];
    part.call_parts = call.parts;
    if (!call.options.is_background) part.progress.plan_count = static_cast<uint32_t>(plan_count);
  }
  call.has_waited = !size_class.recent_calls.empty();
  size_class.recent_calls[get_arrival_key(call)] = &call;
  schedule_steps();
}

void FlowController::remove_call(Entry& call) {
  SizeClass& size_class = size_classes_[call.class_index];
  size_class.recent_calls.erase(get_arrival_key(call));
  size_class.overdue_calls.erase(get_deadline_key(call));
  schedule_steps();
}

void FlowController::record_grants(const ReadPart& granted_part) {
  if (granted_part.options->is_background || granted_part.progress.has_grants) return;
  for (ReadPart& part : granted_part.call_parts) {
    part.progress.has_grants = true;
    if (!part.batches.empty()) readers_[part.group]->repeat_refused_plans(part);
  }
  schedule_steps();
}

void FlowController::schedule_steps() {
  if (!timer_->is_set() && std::ranges::any_of(size_classes_, &SizeClass::has_calls))
    timer_->set_deadline(Duration{});
}

// A refused plan reserves the cost of its whole lookup in the leader's queue, so a lookup has only one at
// first.
bool FlowController::awaits_admission(const ReadPart& part) const {
  return part.lane == Lane::kBulk && !part.options->is_background && !part.progress.has_grants &&
         !part.batches.empty() && get_budget(*part.options).is_limited();
}

// A call that overtakes another may fill only half of a window, so it cannot starve one that needs more
// groups.
const ReadPart* FlowController::find_blocked_part(const Entry& call, bool is_overtaking) const {
  const size_t max_rows = get_max_rows(call.options);
  for (const ReadPart& part : call.parts) {
    if (part.admitted_count == part.targets.size()) continue;
    const CongestionWindow& window = part.flow->get_window();
    // Rows in a backoff count against their own call only.
    const size_t open_rows = std::max(window.get_open_cost(), part.admitted_count - part.done_count);
    // Every client may have one full plan's rows in the leader's queue, whatever the size of its lookups.
    const size_t queued_rows = part.flow->count_queued_rows();
    const bool is_queue_full = queued_rows != 0 && queued_rows + part.targets.size() - part.admitted_count >
                                                       get_plan_rows(call.options, part.lane);
    if (!readers_[part.group]->has_route() || is_queue_full || awaits_admission(part) ||
        open_rows * (is_overtaking ? 2 : 1) >= std::min(window.get_size(), max_rows)) {
      return &part;
    }
  }
  return nullptr;
}

bool FlowController::advance_call(Entry& call, bool is_overtaking) {
  const size_t plan_rows = get_plan_rows(call.options, call.parts.front().lane);
  while (find_blocked_part(call, is_overtaking) == nullptr) {
    call.has_started = true;
    bool has_more_steps = false;
    for (ReadPart& part : call.parts) {
      // The window does not split a lookup's plan: shorter runs cost more per row, so overload would persist.
      const size_t window_rows = call.options.is_background
                                     ? std::max(part.flow->get_window().get_size(), kMaxSmallLookupRows)
                                     : plan_rows;
      const size_t row_count = std::min({part.targets.size() - part.admitted_count, plan_rows, window_rows});
      if (row_count == 0) continue;
      const size_t first_index = std::exchange(part.admitted_count, part.admitted_count + row_count);
      readers_[part.group]->start_targets(part, std::span(part.targets).subspan(first_index, row_count));
      if (part.admitted_count < part.targets.size()) has_more_steps = true;
    }
    call.options.phase_timer->set_wait(call.wait, Wait::kNone);
    if (!has_more_steps) return true;
  }
  BATCHSTORE_PROBE("client.lookup_held");
  if (!call.has_started) call.has_waited = true;
  Wait wait = Wait::kNone;
  for (const ReadPart& part : call.parts) {
    if (part.admitted_count < part.targets.size() && !readers_[part.group]->require_route())
      wait = Wait::kPlan;
  }
  call.options.phase_timer->set_wait(call.wait, wait);
  return false;
}

// In order of arrival, except that an overdue lookup goes last. Otherwise a standing queue would start every
// lookup just before its deadline, and none would complete.
void FlowController::advance_class(SizeClass& size_class) {
  CallsByTime& recent = size_class.recent_calls;
  const Duration now = recent.empty() ? Duration{} : runtime_.get_time();
  size_t skipped_count = 0;
  for (auto entry = recent.begin(); entry != recent.end() && skipped_count < kMaxSkippedCalls;) {
    Entry& call = *entry->second;
    if (!call.has_started && now - call.options.start_time > call.options.deadline - now) {
      call.is_overdue = true;
      size_class.overdue_calls[get_deadline_key(call)] = &call;
    } else if (!advance_call(call, /*is_overtaking=*/skipped_count != 0)) {
      ++skipped_count;
      ++entry;
      continue;
    }
    entry = recent.erase(entry);
  }
  // A group that is down can hold any number of calls in front of those that do not need it.
  if (recent.size() > skipped_count) advance_newest_calls(size_class, recent);
  advance_newest_calls(size_class, size_class.overdue_calls);
}

void FlowController::advance_newest_calls(SizeClass& size_class, CallsByTime& calls) {
  const bool is_overtaking = !size_class.recent_calls.empty();
  size_t skipped_count = 0;
  for (auto entry = calls.end(); entry != calls.begin() && skipped_count < kMaxSkippedCalls;) {
    --entry;
    if (advance_call(*entry->second, is_overtaking || skipped_count != 0)) {
      entry = calls.erase(entry);
    } else {
      ++skipped_count;
    }
  }
}

}  // namespace batchstore::client
