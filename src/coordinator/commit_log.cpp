#include "coordinator/commit_log.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "common/check.h"

namespace batchstore {

void CommitLog::start_epoch(const GroupView& view, const TableDirectory& tables, uint32_t first_counter) {
  commit_index_ = make_stamp(view.epoch, first_counter);
  unreachable_ = view.get_positions(MemberState::kUnreachable);
  PositionSet activated;
  for (const Position position : view.get_active_positions()) {
    if (view.members[position].reachable_epoch == view.epoch) activated.insert(position);
  }
  const auto is_void = [&](const CommitEntry& commit) {
    return tables.find_table(commit.row.table) == nullptr ||
           std::ranges::any_of(view.restore_cuts, [&](const RestoreCut& cut) {
             return cut.rolls_back_version(commit.row.table, commit.version);
           });
  };
  for (Entry& entry : std::exchange(blocked_entries_, {})) {
    if (std::ranges::any_of(entry.batch->commits, is_void)) {
      auto batch = std::make_shared<CommitBatch>();
      std::ranges::remove_copy_if(entry.batch->commits, std::back_inserter(batch->commits), is_void);
      if (batch->commits.empty()) continue;
      entry.batch = std::move(batch);
    }
    if (entry.holders.intersects(activated)) {
      BATCHSTORE_PROBE("leader.blocked_commit_announced");
      append_commits(entry.batch->commits, entry.holders, entry.synced_holders - activated);
    } else if (entry.holders.intersects(unreachable_)) {
      blocked_entries_.push_back(entry);
    }
  }
}

CommitIndex CommitLog::append_commits(std::span<const CommitEntry> commits, const PositionSet& holders,
                                      const PositionSet& synced_holders) {
  BATCHSTORE_CHECK(!commits.empty() && commits.size() <= UINT32_MAX - static_cast<uint32_t>(commit_index_));
  CommitBatch batch{{commits.begin(), commits.end()}};
  for (CommitEntry& commit : batch.commits) commit.index = ++commit_index_;
  const size_t bit = (first_bit_ + entries_.size()) % 64;
  if (bit == 0) blocks_.emplace_back().commits.reserve(64);
  Block& block = blocks_.back();
  holders.visit_members([&](Position holder) {
    if (holder >= block.holder_bits.size()) block.holder_bits.resize(std::bit_ceil(holder + 1U));
    block.holder_bits[holder] |= uint64_t{1} << bit;
  });
  block.commits.insert(block.commits.end(), batch.commits.begin(), batch.commits.end());
  block.starts[bit + 1] = static_cast<uint32_t>(block.commits.size());
  const std::shared_ptr<const PlanLog::Entry>& logged = plan_log_.append_entry(std::move(batch));
  entries_.push_back({{logged, &std::get<CommitBatch>(*logged)}, commit_index_, holders, synced_holders});
  unstable_count_ += commits.size();
  return commit_index_;
}

void CommitLog::advance_stable_index(CommitIndex index) {
  for (; !entries_.empty() && entries_.front().last_index <= index; entries_.pop_front()) {
    const Entry& entry = entries_.front();
    if (entry.holders.intersects(unreachable_)) blocked_entries_.push_back(entry);
    unstable_count_ -= entry.batch->commits.size();
    first_bit_ = (first_bit_ + 1) % 64;
    if (first_bit_ == 0) blocks_.pop_front();
  }
  // A holder that returns before the rest of a batch is stable still gets all of it.
  if (!entries_.empty())
    index = std::min<CommitIndex>(index, entries_.front().batch->commits.front().index - 1);
  if (index <= stable_index_) return;
  stable_index_ = index;
  plan_log_.append_entry(StableIndex{index});
}

uint32_t CommitLog::count_lacking_holders(const PositionSet& positions,
                                          std::span<const CommitIndex> durable_indexes) const {
  uint32_t max_count = 0;
  const auto count_entry = [&](const Entry& entry) {
    uint32_t count = 0;
    for (const Position holder : (entry.holders & positions) - entry.synced_holders) {
      count += durable_indexes[holder] < entry.last_index ? 1 : 0;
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
      if (entry.synced_holders.contains(holder) || durable_indexes[holder] >= entry.last_index) return true;
    }
    return entry.synced_holders.empty();
  });
}

void CommitLog::list_commits(Position position, CommitIndex index, std::vector<CommitEntry>& commits) const {
  const auto first = std::ranges::upper_bound(entries_, index, {}, &Entry::last_index);
  const size_t start_bit = first_bit_ + (first - entries_.begin());
  uint64_t mask = UINT64_MAX << start_bit % 64;
  for (size_t block_index = start_bit / 64; block_index < blocks_.size(); ++block_index) {
    const Block& block = blocks_[block_index];
    uint64_t bits = position < block.holder_bits.size() ? block.holder_bits[position] : 0;
    for (bits &= std::exchange(mask, UINT64_MAX); bits != 0; bits &= bits - 1) {
      const int bit = std::countr_zero(bits);
      for (uint32_t next = block.starts[bit]; next != block.starts[bit + 1]; ++next)
        commits.push_back(block.commits[next]);
    }
  }
}

}  // namespace batchstore
