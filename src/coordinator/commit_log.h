// A leader's memory of the commits that are not yet stable. It passes each one on to the PlanLog. Pure.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "coordinator/plan_log.h"

namespace batchstore {

class CommitLog {
 public:
  explicit CommitLog(PlanLog& plan_log) : plan_log_(plan_log) {}

  // Moves on to the first index of the view's epoch. Appends the blocked commits again if one of their
  // holders has become active. Tests pass `first_counter` to begin near the epoch's last index.
  void start_epoch(const GroupView& view, const TableDirectory& tables, uint32_t first_counter = 0);
  // Gives `commits` consecutive indexes, and returns the last. They are not empty, and become stable
  // together.
  CommitIndex append_commits(std::span<const CommitEntry> commits, const PositionSet& holders,
                             const PositionSet& synced_holders = {});
  // Drops the batches that end at `index` or before. Those with an unreachable holder become blocked.
  void advance_stable_index(CommitIndex index);

  CommitIndex get_commit_index() const { return commit_index_; }
  CommitIndex get_stable_index() const { return stable_index_; }
  size_t get_unstable_count() const { return unstable_count_; }
  // Returns the most holders in `positions` that may lack one commit, given each position's durable index.
  uint32_t count_lacking_holders(const PositionSet& positions,
                                 std::span<const CommitIndex> durable_indexes) const;
  // Returns whether some holder in `positions` has each unstable commit of this term.
  bool has_holder_of_each_commit(const PositionSet& positions,
                                 std::span<const CommitIndex> durable_indexes) const;
  // Appends the commits of the batches that end after `index`, and whose rows `position` holds.
  void list_commits(Position position, CommitIndex index, std::vector<CommitEntry>& commits) const;

 private:
  struct Entry {
    std::shared_ptr<const CommitBatch> batch;
    CommitIndex last_index = 0;
    PositionSet holders;
    PositionSet synced_holders;  // Holders that were known to have the bytes on disk at the commit.
  };
  // An index of 64 consecutive entries, so that a heartbeat reads only its member's commits, and in order.
  struct Block {
    std::vector<uint64_t> holder_bits;  // By position: the entries that it holds.
    std::array<uint32_t, 65> starts{};  // By entry, into `commits`.
    std::vector<CommitEntry> commits;
  };

  PlanLog& plan_log_;
  CommitIndex commit_index_ = 0;
  CommitIndex stable_index_ = 0;
  size_t unstable_count_ = 0;
  PositionSet unreachable_;
  std::deque<Entry> entries_;
  std::deque<Block> blocks_;
  size_t first_bit_ = 0;                // That of the first entry, in the first block.
  std::vector<Entry> blocked_entries_;  // Their rows take no writes, which bounds them.
};

}  // namespace batchstore
