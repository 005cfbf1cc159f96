// Which rows a leader may read and write (I3), and whose disks are current (I6), as the members' reports
// arrive. Pure. See docs/protocol.md.
#pragma once

#include "coordinator/recovery_rule.h"
#include "coordinator/row_classes.h"
#include "node/table_directory.h"

namespace batchstore {

enum class DiskCheck : uint8_t {
  kNoReport,
  kUndecided,  // A silent holder may still show that the disk is old.
  kOld,
  kPassed,  // Lasts for the session.
};

class RowRecovery {
 public:
  // Starts with every row closed.
  explicit RowRecovery(const RowClasses& classes);

  void add_report(const GroupView& view, Position position, FenceReply report);
  // The position's session has ended.
  void remove_report(Position position);
  void raise_required_index(Position position, CommitIndex index);
  void set_full_disks(const PositionSet& full_disks) { full_disks_ = full_disks; }

  // Opens the rows that the reports now cover, except those that it leaves undecided, and checks the disks.
  // Returns the inherited commits.
  std::vector<CommitEntry> apply_reports(const GroupView& view, const TableDirectory& tables);
  // Opens the undecided rows whose delta no member has, or too few have space for, if the reports
  // show that it was not acknowledged, and those whose delta a restore has rolled back.
  // Call only at the start of an epoch, so that later deltas are prepared in a higher one than it.
  void abandon_lost_deltas(const GroupView& view, const TableDirectory& tables);
  bool has_lost_deltas(const GroupView& view, const TableDirectory& tables) const;
  // Returns whether a member has reported only after add_synced_holders named it in this epoch. A source
  // requests a commit once per epoch.
  bool has_uncounted_holders() const;
  // Gives each roll-forward a source among `joined`, outside `lagging` if possible.
  void assign_sources(const PositionSet& joined, const PositionSet& lagging, const TableDirectory& tables);
  // Must follow apply_reports and assign_sources before the next list_closed_rows.
  void summarize_undecided_rows(const GroupView& view, const TableDirectory& tables);
  void add_synced_holders(const RowKey& row, const PositionSet& synced_holders);
  void finish_roll_forward(const RowKey& row) { roll_forwards_.erase(row); }

  DiskCheck get_disk_check(Position position) const { return members_[position].check; }
  // Returns whether the disk is old but not empty, so that its server has refused the FENCE.
  bool has_old_store(Position position) const { return members_[position].report.has_old_store; }
  // Returns whether the disk is old, or may lack commits that only silent holders have.
  bool is_outdated(Position position) const;
  CommitIndex get_required_index(Position position) const { return members_[position].required_index; }
  // Returns the highest stable index in the reports. Each later commit of a covered row has been inherited.
  CommitIndex get_reported_index() const { return reported_index_; }
  const absl::btree_map<RowKey, RollForward>& get_roll_forwards() const { return roll_forwards_; }
  const std::vector<RowClass>& get_uncovered_classes() const { return uncovered_; }
  bool has_unrestarted_member() const;
  bool has_closed_rows() const { return !uncovered_.empty() || !roll_forwards_.empty(); }
  bool is_closed(const RowKey& row, RowClass row_class) const;
  // Returns whether a row is closed although none of its holders is in `unreachable`.
  bool awaits_active_holders(const PositionSet& unreachable, const TableDirectory& tables) const;
  // Returns whether `position` may lack an acknowledged delta that the leader has not announced.
  bool may_lack_delta(Position position, const TableDirectory& tables) const;
  // Returns the most holders among `positions` that have not synced a roll-forward's PREPARE of this term.
  uint32_t count_unprepared_holders(const PositionSet& positions, const TableDirectory& tables) const;
  // Takes bounded time. Of many undecided rows, it closes the classes, and assigns only the first
  // roll-forwards.
  void list_closed_rows(Position position, const TableDirectory& tables, WriteAdmission& admission) const;

 private:
  struct MemberReport {
    DiskCheck check = DiskCheck::kNoReport;
    FenceReply report;  // Keeps only the deltas of uncovered classes.
    CommitIndex required_index = 0;
  };
  // The members with every stable commit, by what they have reported.
  struct Reporters {
    PositionSet current;
    PositionSet restarted;  // A subset of `current`.
    PositionSet silent;
    PositionSet reverted;  // See FenceReply::has_reverted_store.
  };

  void mark_old_disks(const GroupView& view);
  Reporters classify_reporters(const GroupView& view) const;
  bool is_lost(const RollForward& roll_forward, const PositionSet& holders, Reporters reporters,
               uint32_t skip_limit) const;
  bool is_covered(const PositionSet& holders, const Reporters& reporters, uint32_t skip_limit) const;
  std::vector<CommitEntry> decide_rows(std::span<const RowClass> covered, const PositionSet& sources,
                                       const TableDirectory& tables);

  const RowClasses& classes_;
  std::vector<MemberReport> members_;
  std::vector<RowClass> uncovered_;  // In increasing order.
  PositionSet uncovered_holders_;
  PositionSet full_disks_;
  PositionSet uncounted_holders_;
  absl::btree_map<RowKey, RollForward> roll_forwards_;
  std::vector<bool> has_undecided_rows_;               // By class, as of the last summary.
  std::vector<std::vector<DeltaId>> assigned_deltas_;  // By source, likewise.
  CommitIndex reported_index_ = 0;
};

}  // namespace batchstore
