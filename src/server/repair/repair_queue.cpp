#include "server/repair/repair_queue.h"

#include "common/check.h"

namespace batchstore {

void RepairQueue::request_repair(StripeKey stripe) {
  outdated_stripes_.insert(stripe);
  add_waiting_stripe(stripe);
}

void RepairQueue::request_repair_unless_active(StripeKey stripe) {
  if (!is_repairing(stripe)) add_waiting_stripe(stripe);
}

bool RepairQueue::repeat_active_repair(StripeKey stripe) {
  if (!is_repairing(stripe)) return false;
  add_waiting_stripe(stripe);
  return true;
}

bool RepairQueue::is_in_transfer(StripeKey stripe) const {
  const auto next = transferred_stripes_.upper_bound(stripe);
  if (next == transferred_stripes_.begin()) return false;
  const auto& [first, stripes] = *std::prev(next);
  return first.table == stripe.table && stripe.stripe - first.stripe < kMaxBucketStripes &&
         stripes.contains(stripe.stripe - first.stripe);
}

void RepairQueue::end_transfer(StripeKey first, const StripeSet& stripes) {
  StripeSet& remaining = transferred_stripes_[first];
  remaining -= stripes;
  if (remaining.empty()) transferred_stripes_.erase(first);
}

void RepairQueue::record_failed_transfer(StripeKey first, const StripeSet& stripes) {
  const auto table = tables_.find(first.table);
  if (table == tables_.end()) return;
  stripes.visit_members([&](size_t index) {
    if (table->second.waiting.contains(first.stripe + index))
      table->second.failed.insert(first.stripe + index);
  });
}

void RepairQueue::withdraw_repair(StripeKey stripe) {
  const auto table = tables_.find(stripe.table);
  if (table == tables_.end() || table->second.waiting.erase(stripe.stripe) == 0) return;
  table->second.failed.erase(stripe.stripe);
  outdated_stripes_.erase(stripe);
  erase_table_if_idle(stripe.table);
}

void RepairQueue::add_waiting_stripe(StripeKey stripe) {
  tables_[stripe.table].waiting.insert(stripe.stripe);
  if (on_request) on_request();
}

std::optional<StripeId> RepairQueue::find_pending_stripe(TableId table, StripeId first) const {
  const auto entry = tables_.find(table);
  if (entry == tables_.end()) return std::nullopt;
  std::optional<StripeId> lowest;
  for (const auto* stripes : {&entry->second.waiting, &entry->second.active}) {
    const auto stripe = stripes->lower_bound(first);
    if (stripe != stripes->end()) lowest = std::min(*stripe, lowest.value_or(*stripe));
  }
  return lowest;
}

void RepairQueue::prioritize_repair(StripeKey stripe) {
  const auto entry = tables_.find(stripe.table);
  if (entry == tables_.end() || !entry->second.waiting.contains(stripe.stripe)) return;
  if (entry->second.prioritized.insert(stripe.stripe).second)
    entry->second.priority_order.push_back(stripe.stripe);
}

bool RepairQueue::has_prioritized_repairs() const {
  return std::any_of(tables_.begin(), tables_.end(),
                     [](const auto& entry) { return !entry.second.prioritized.empty(); });
}

size_t RepairQueue::count_table_repairs(TableId table) const {
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? 0 : entry->second.waiting.size() + entry->second.active.size();
}

size_t RepairQueue::count_repairs(bool includes_stalled) const {
  size_t count = 0;
  for (const auto& [id, table] : tables_) {
    if (includes_stalled || !table.is_stalled) count += table.waiting.size() + table.active.size();
  }
  return count;
}

TableId RepairQueue::select_next_table() {
  BATCHSTORE_CHECK(!tables_.empty());
  const auto next = tables_.upper_bound(selected_table_);
  return selected_table_ = (next == tables_.end() ? tables_.begin() : next)->first;
}

std::vector<StripeId> RepairQueue::activate_stripes(TableId table, size_t max_count) {
  auto& [waiting, active, failed, priority_order, prioritized, next_stripe, is_stalled] = tables_.at(table);
  std::vector<StripeId> stripes;
  if (is_stalled && !active.empty()) return stripes;
  // Half of the batch follows the rotation, because the prioritized stripes may be undecodable.
  for (; !priority_order.empty() && 2 * stripes.size() < max_count; priority_order.pop_front()) {
    const StripeId first = priority_order.front();
    prioritized.erase(first);
    if (!waiting.contains(first) || is_in_transfer({table, first}) || !active.insert(first).second) continue;
    waiting.erase(first);
    stripes.push_back(first);
  }
  auto stripe = waiting.lower_bound(next_stripe);
  for (size_t count = waiting.size(); count > 0 && stripes.size() < max_count; --count) {
    if (stripe == waiting.end()) stripe = waiting.begin();
    next_stripe = *stripe + 1;
    if (!is_in_transfer({table, *stripe}) && active.insert(*stripe).second) {
      stripes.push_back(*stripe);
      stripe = waiting.erase(stripe);
    } else {
      ++stripe;
    }
  }
  return stripes;
}

void RepairQueue::deactivate_stripe(StripeKey stripe, bool is_repaired) {
  TableRepairs& table = tables_.at(stripe.table);
  BATCHSTORE_CHECK(table.active.erase(stripe.stripe) == 1);
  if (is_repaired) {
    table.failed.erase(stripe.stripe);
  } else {
    table.failed.insert(stripe.stripe);
    table.waiting.insert(stripe.stripe);
  }
  if (!table.waiting.contains(stripe.stripe)) outdated_stripes_.erase(stripe);
  erase_table_if_idle(stripe.table);
}

void RepairQueue::discard_waiting_stripes(TableId table) {
  for (const StripeId stripe : std::exchange(tables_.at(table).waiting, {}))
    outdated_stripes_.erase({table, stripe});
  erase_table_if_idle(table);
}

void RepairQueue::set_stalled(TableId table, bool is_stalled) { tables_.at(table).is_stalled = is_stalled; }

void RepairQueue::erase_table_if_idle(TableId table) {
  const auto entry = tables_.find(table);
  if (entry->second.waiting.empty() && entry->second.active.empty()) tables_.erase(entry);
}

}  // namespace batchstore
