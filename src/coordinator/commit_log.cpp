#include "coordinator/commit_log.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {

void CommitLog::start_epoch(Epoch epoch, std::span<const CommitEntry> inherited, const TableDirectory& tables,
                            const PositionSet& unreachable) {
  commit_index_ = make_stamp(epoch, 0);
  entries_.clear();
  unconfirmed_commits_.clear();
  pins_.clear();
  for (CommitEntry commit : inherited) {
    commit.index = commit_index_;
    const PositionSet holders = tables.get_holders(commit.row);
    if (!holders.empty()) add_entry({commit, holders});  // Empty if the table has been dropped.
    if (holders.intersects(unreachable)) unconfirmed_commits_.push_back(commit);
  }
}

CommitIndex CommitLog::append_commit(CommitEntry commit, const PositionSet& holders) {
  commit.index = ++commit_index_;
  BATCHSTORE_CHECK(static_cast<uint32_t>(commit_index_) != 0);
  add_entry({commit, holders});
  return commit_index_;
}

void CommitLog::add_entry(const Entry& entry) {
  const RowKey& row = entry.commit.row;
  entries_.push_back(entry);
  auto& pins = pins_[{row.table, row.stripe}];
  auto* pin =
      std::find_if(pins.begin(), pins.end(), [&](const RowPin& other) { return other.slot == row.slot; });
  if (pin == pins.end()) pin = &pins.emplace_back(RowPin{row.slot});
  pin->version = std::max(pin->version, entry.commit.version);
  changes_.push_back(row);
  if (changes_.size() > remembered_changes_) {
    changes_.pop_front();
    ++first_change_cursor_;
  }
}

void CommitLog::advance_stable_index(CommitIndex index) {
  stable_index_ = std::max(stable_index_, index);
  for (; !entries_.empty() && entries_.front().commit.index <= index; entries_.pop_front()) {
    const CommitEntry& commit = entries_.front().commit;
    const auto stripe = pins_.find(PinKey(commit.row.table, commit.row.stripe));
    if (stripe == pins_.end()) continue;
    auto& pins = stripe->second;
    pins.erase(std::remove_if(pins.begin(), pins.end(),
                              [&](const RowPin& pin) {
                                return pin.slot == commit.row.slot && pin.version == commit.version;
                              }),
               pins.end());
    if (pins.empty()) pins_.erase(stripe);
  }
}

void CommitLog::list_commits(Position position, CommitIndex index, std::vector<CommitEntry>& commits) const {
  auto entry = std::partition_point(entries_.begin(), entries_.end(),
                                    [&](const Entry& other) { return other.commit.index <= index; });
  for (; entry != entries_.end(); ++entry) {
    if (entry->holders.contains(position)) commits.push_back(entry->commit);
  }
}

void CommitLog::list_pins(TableId table, std::span<const PlanItem> items, std::vector<Pin>& pins) const {
  if (pins_.empty()) return;
  for (uint32_t item = 0; item < items.size(); ++item) {
    const auto stripe = pins_.find(PinKey(table, items[item].stripe));
    if (stripe == pins_.end()) continue;
    for (const RowPin& pin : stripe->second) pins.push_back({item, pin.slot, pin.version});
  }
}

bool CommitLog::list_changes(uint64_t cursor, std::vector<RowKey>& rows) const {
  if (cursor < first_change_cursor_ || cursor > get_change_cursor()) return false;
  rows.insert(rows.end(), changes_.begin() + static_cast<ptrdiff_t>(cursor - first_change_cursor_),
              changes_.end());
  return true;
}

}  // namespace batchstore
