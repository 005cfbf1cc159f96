#include "coordinator/commit_log.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {

void CommitLog::start_epoch(const GroupView& view, const TableDirectory& tables) {
  commit_index_ = make_stamp(view.epoch, 0);
  unreachable_ = view.get_positions(MemberState::kUnreachable);
  PositionSet activated;
  for (const Position position : view.get_active_positions()) {
    if (view.members[position].reachable_epoch == view.epoch) activated.insert(position);
  }
  for (const Entry& entry : std::exchange(blocked_entries_, {})) {
    const auto is_rolled_back_by = [&commit = entry.commit](const RestoreCut& cut) {
      return cut.rolls_back_version(commit.row.table, commit.version);
    };
    if (tables.find_table(entry.commit.row.table) == nullptr ||
        std::ranges::any_of(view.restore_cuts, is_rolled_back_by))
      continue;
    if (entry.holders.intersects(activated)) {
      BATCHSTORE_PROBE("leader.blocked_commit_announced");
      append_commit(entry.commit, entry.holders, entry.synced_holders - activated);
    } else if (entry.holders.intersects(unreachable_)) {
      blocked_entries_.push_back(entry);
    }
  }
}

CommitIndex CommitLog::append_commit(CommitEntry commit, const PositionSet& holders,
                                     const PositionSet& synced_holders) {
  commit.index = ++commit_index_;
  BATCHSTORE_CHECK(static_cast<uint32_t>(commit_index_) != 0);
  entries_.push_back({.commit = commit, .holders = holders, .synced_holders = synced_holders});
  auto& pins = pins_[{commit.row.table, commit.row.stripe}];
  auto* pin = std::ranges::find(pins, commit.row.slot, &RowPin::slot);
  if (pin == pins.end()) pin = &pins.emplace_back(RowPin{commit.row.slot});
  pin->version = std::max(pin->version, commit.version);
  pin->index = commit_index_;
  append_change(commit.row);
  if (observer_) observer_(commit);
  return commit_index_;
}

void CommitLog::advance_stable_index(CommitIndex index) {
  stable_index_ = std::max(stable_index_, index);
  for (; !entries_.empty() && entries_.front().commit.index <= index; entries_.pop_front()) {
    const Entry& entry = entries_.front();
    if (entry.holders.intersects(unreachable_)) blocked_entries_.push_back(entry);
    const auto stripe = pins_.find(PinKey(entry.commit.row.table, entry.commit.row.stripe));
    auto& pins = stripe->second;
    const auto* pin = std::ranges::find(pins, entry.commit.index, &RowPin::index);
    if (pin != pins.end()) pins.erase(pin);
    if (pins.empty()) pins_.erase(stripe);
  }
}

uint32_t CommitLog::count_lacking_holders(const PositionSet& positions,
                                          std::span<const CommitIndex> durable_indexes) const {
  uint32_t max_count = 0;
  const auto count_entry = [&](const Entry& entry) {
    uint32_t count = 0;
    for (const Position holder : (entry.holders & positions) - entry.synced_holders) {
      count += durable_indexes[holder] < entry.commit.index ? 1 : 0;
    }
    max_count = std::max(max_count, count);
  };
  std::ranges::for_each(entries_, count_entry);
  std::ranges::for_each(blocked_entries_, count_entry);
  return max_count;
}

bool CommitLog::has_holder_of_each_commit(const PositionSet& positions,
                                          std::span<const CommitIndex> durable_indexes) const {
  return std::ranges::all_of(entries_, [&](const Entry& entry) {
    for (const Position holder : entry.holders& positions) {
      if (entry.synced_holders.contains(holder) || durable_indexes[holder] >= entry.commit.index) return true;
    }
    return entry.synced_holders.empty();
  });
}

void CommitLog::list_commits(Position position, CommitIndex index, std::vector<CommitEntry>& commits) const {
  auto entry = std::partition_point(entries_.begin(), entries_.end(),
                                    [&](const Entry& other) { return other.commit.index <= index; });
  for (; entry != entries_.end(); ++entry) {
    if (entry->holders.contains(position)) commits.push_back(entry->commit);
  }
}

void CommitLog::list_pins(std::span<const PlanTable> tables, std::span<const PlanItem> items,
                          std::vector<Pin>& pins) const {
  if (pins_.empty()) return;
  for (uint32_t item = 0; item < items.size(); ++item) {
    const auto stripe = pins_.find(PinKey(tables[items[item].table_index].id, items[item].stripe));
    if (stripe == pins_.end()) continue;
    for (const RowPin& pin : stripe->second) pins.push_back({item, pin.slot, pin.version});
  }
}

}  // namespace batchstore
