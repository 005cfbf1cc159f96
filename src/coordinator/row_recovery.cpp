#include "coordinator/row_recovery.h"

#include <algorithm>

namespace batchstore {
namespace {

// With more undecided rows, heartbeats that list them all could take longer than the lease.
constexpr size_t kMaxListedRows = 256;
// With more undecided rows, a source is assigned about this many PREPAREs at a time.
constexpr size_t kMaxAssignedPrepares = 2048;

}  // namespace

RowRecovery::RowRecovery(const RowClasses& classes)
    : classes_(classes), members_(classes.get_parameters().position_count) {
  for (const PositionSet& holders : classes.get_holders()) {
    uncovered_.push_back(static_cast<RowClass>(uncovered_.size()));
    uncovered_holders_ |= holders;
  }
}

void RowRecovery::add_report(const GroupView& view, Position position, FenceReply report) {
  for (Position other = 0; other < std::min(members_.size(), report.required_indexes.size()); ++other) {
    raise_required_index(other, report.required_indexes[other]);
  }
  if (!uncovered_.empty()) reported_index_ = std::max(reported_index_, report.stable_index);
  const bool is_catching_up = view.members[position].state == MemberState::kCatchingUp;
  for (const DeltaReport& delta : report.deltas) {
    // A promotion relies on this copy, which with an earlier prepare epoch could lose against a superseded
    // delta.
    if (is_catching_up && delta.prepare_epoch < view.term) continue;
    const auto undecided = roll_forwards_.find(delta.row);
    if (undecided != roll_forwards_.end() && undecided->second.version == delta.version && delta.has_bytes) {
      undecided->second.synced_holders.insert(position);
    }
  }
  members_[position].check = report.has_old_store ? DiskCheck::kOld : DiskCheck::kUndecided;
  members_[position].report = std::move(report);
}

void RowRecovery::remove_report(Position position) {
  members_[position].check = DiskCheck::kNoReport;
  members_[position].report = {};
  for (auto& [row, roll_forward] : roll_forwards_) {
    roll_forward.synced_holders.erase(position);
    roll_forward.prepared_holders.erase(position);
  }
}

void RowRecovery::raise_required_index(Position position, CommitIndex index) {
  members_[position].required_index = std::max(members_[position].required_index, index);
}

void RowRecovery::mark_old_disks(const GroupView& view) {
  for (Position position = 0; position < members_.size(); ++position) {
    auto& [check, report, required_index] = members_[position];
    const Member& member = view.members[position];
    // An index from before the member joined is that of a disk that it has rebuilt, or of another server.
    const bool lacks_commits =
        report.complete_index < required_index && get_stamp_epoch(required_index) >= member.joined_epoch;
    const bool lacks_catch_up =
        member.state != MemberState::kCatchingUp && report.caught_up_epoch != member.joined_epoch;
    if (check == DiskCheck::kUndecided && (lacks_commits || lacks_catch_up)) check = DiskCheck::kOld;
  }
}

RowRecovery::Reporters RowRecovery::classify_reporters(const GroupView& view) const {
  Reporters reporters;
  for (const Position position : view.get_up_to_date_positions()) {
    const MemberReport& member = members_[position];
    if (member.check == DiskCheck::kNoReport) {
      reporters.silent.insert(position);
    } else if (member.check != DiskCheck::kOld) {
      reporters.current.insert(position);
      if (member.report.is_restarted) reporters.restarted.insert(position);
      if (member.report.has_reverted_store) reporters.reverted.insert(position);
    }
  }
  return reporters;
}

// By I1, at most w holders lack a commit, besides old copies. With none silent, more than f have it.
bool RowRecovery::is_covered(const PositionSet& holders, const Reporters& reporters,
                             uint32_t skip_limit) const {
  if (!holders.intersects(reporters.silent)) return (holders & reporters.current).size() > skip_limit;
  const PositionSet counted = (holders & reporters.current) - reporters.reverted;
  return counted.size() > skip_limit + std::min<size_t>(classes_.get_parameters().fault_limit,
                                                        (counted & reporters.restarted).size());
}

bool RowRecovery::is_outdated(Position position) const {
  const MemberReport& member = members_[position];
  return member.check == DiskCheck::kOld ||
         (member.check == DiskCheck::kUndecided && member.report.has_reverted_store);
}

std::vector<CommitEntry> RowRecovery::apply_reports(const GroupView& view, const TableDirectory& tables) {
  mark_old_disks(view);
  const Reporters reporters = classify_reporters(view);
  std::vector<RowClass> covered;
  uncovered_holders_ = {};
  for (const RowClass row_class : std::exchange(uncovered_, {})) {
    const PositionSet& holders = classes_.get_holders()[row_class];
    if (tables.get_entries().empty() || is_covered(holders, reporters, view.skip_limit)) {
      covered.push_back(row_class);
    } else {
      uncovered_.push_back(row_class);
      uncovered_holders_ |= holders;
    }
  }
  for (Position position = 0; position < members_.size(); ++position) {
    MemberReport& member = members_[position];
    if (member.check == DiskCheck::kUndecided &&
        (!member.report.is_restarted || !uncovered_holders_.contains(position) ||
         view.members[position].joined_epoch >= view.term)) {
      member.check = DiskCheck::kPassed;
    }
  }
  return decide_rows(covered, reporters.current, tables);
}

std::vector<CommitEntry> RowRecovery::decide_rows(std::span<const RowClass> covered,
                                                  const PositionSet& sources, const TableDirectory& tables) {
  if (covered.empty() && !uncovered_.empty()) return {};
  RecoveryRule rule;
  for (Position position = 0; position < members_.size(); ++position) {
    std::erase_if(members_[position].report.deltas, [&](const DeltaReport& delta) {
      if (!tables.get_holders(delta.row).contains(position)) return true;
      const RowClass row_class = tables.get_row_class(delta.row);
      if (sources.contains(position) && std::ranges::binary_search(covered, row_class)) {
        rule.add_report(position, delta);
      }
      return !std::ranges::binary_search(uncovered_, row_class);
    });
  }
  Recovery recovery = rule.compute_recovery();
  roll_forwards_.merge(recovery.roll_forwards);
  return std::move(recovery.commits);
}

bool RowRecovery::is_lost(const RollForward& roll_forward, const PositionSet& holders, Reporters reporters,
                          uint32_t skip_limit) const {
  const PositionSet owners = roll_forward.synced_holders & reporters.current;
  if (!owners.empty() && (holders & full_disks_).size() <= skip_limit) return false;
  // The other holders must cover the row as if the owners had failed.
  reporters = {reporters.current - owners, reporters.restarted - owners, reporters.silent | owners,
               reporters.reverted};
  return is_covered(holders, reporters, skip_limit);
}

bool RowRecovery::has_lost_deltas(const GroupView& view, const TableDirectory& tables) const {
  if (roll_forwards_.empty()) return false;
  const Reporters reporters = classify_reporters(view);
  return std::ranges::any_of(roll_forwards_, [&](const auto& entry) {
    return is_lost(entry.second, tables.get_holders(entry.first), reporters, view.skip_limit);
  });
}

void RowRecovery::abandon_lost_deltas(const GroupView& view, const TableDirectory& tables) {
  uncounted_holders_ = {};
  mark_old_disks(view);
  const Reporters reporters = classify_reporters(view);
  absl::erase_if(roll_forwards_, [&](const auto& entry) {
    const auto is_rolled_back_by = [&](const RestoreCut& cut) {
      return cut.rolls_back_version(entry.first.table, entry.second.version);
    };
    if (std::ranges::any_of(view.restore_cuts, is_rolled_back_by)) return true;
    const PositionSet holders = tables.get_holders(entry.first);  // Empty if the table has been dropped.
    if (!is_lost(entry.second, holders, reporters, view.skip_limit)) return holders.empty();
    BATCHSTORE_PROBE("recovery.lost_delta_abandoned");
    return true;
  });
}

// A primary has open connections to the row's holders, and the rows of one unit have the same one.
void RowRecovery::assign_sources(const PositionSet& joined, const PositionSet& lagging,
                                 const TableDirectory& tables) {
  for (auto& [row, roll_forward] : roll_forwards_) {
    const PositionSet candidates = roll_forward.synced_holders & joined;
    if (roll_forward.source && (candidates - lagging).contains(*roll_forward.source)) continue;
    const Pattern pattern = tables.find_table(row.table)->placement.get_pattern(row.stripe);
    roll_forward.source =
        find_primary(classes_.get_layout(), pattern, static_cast<Slot>(row.slot), candidates, lagging);
  }
}

void RowRecovery::summarize_undecided_rows(const GroupView& view, const TableDirectory& tables) {
  if (roll_forwards_.size() <= kMaxListedRows) return;
  const PositionSet active = view.get_active_positions();
  const PositionSet unreachable = view.get_positions(MemberState::kUnreachable);
  assigned_deltas_.assign(members_.size(), {});
  has_undecided_rows_.assign(classes_.get_holders().size(), false);
  // Rows that may wait for an unreachable holder have their own quota.
  struct Quota {
    size_t prepare_count = 0;
    StripeId last_stripe = 0;
  };
  std::vector<std::array<Quota, 2>> quotas(members_.size());
  for (const auto& [row, roll_forward] : roll_forwards_) {
    const RowClass row_class = tables.get_row_class(row);
    has_undecided_rows_[row_class] = true;
    if (!roll_forward.source) continue;
    const PositionSet& holders = classes_.get_holders()[row_class];
    // Only a view lets such a row commit, and that view may await the PREPAREs of the later rows.
    if ((holders & unreachable).size() > view.skip_limit &&
        ((holders & active) - roll_forward.prepared_holders).empty())
      continue;
    Quota& quota = quotas[*roll_forward.source][holders.intersects(unreachable) ? 1 : 0];
    // A row and its optimizer state have one stripe, and must commit together.
    if (quota.prepare_count >= kMaxAssignedPrepares && quota.last_stripe != row.stripe) continue;
    quota = {quota.prepare_count + holders.size(), row.stripe};
    assigned_deltas_[*roll_forward.source].push_back({row, roll_forward.version});
  }
}

void RowRecovery::add_synced_holders(const RowKey& row, const PositionSet& synced_holders) {
  RollForward& roll_forward = roll_forwards_.at(row);
  for (const Position position : synced_holders) {
    if (members_[position].check == DiskCheck::kNoReport) {
      uncounted_holders_.insert(position);
      continue;
    }
    roll_forward.synced_holders.insert(position);
    roll_forward.prepared_holders.insert(position);
  }
}

bool RowRecovery::has_uncounted_holders() const {
  for (const Position position : uncounted_holders_) {
    if (members_[position].check != DiskCheck::kNoReport) return !roll_forwards_.empty();
  }
  return false;
}

uint32_t RowRecovery::count_unprepared_holders(const PositionSet& positions,
                                               const TableDirectory& tables) const {
  size_t max_count = 0;
  for (const auto& [row, roll_forward] : roll_forwards_)
    max_count =
        std::max(max_count, ((tables.get_holders(row) & positions) - roll_forward.prepared_holders).size());
  return static_cast<uint32_t>(max_count);
}

bool RowRecovery::has_unrestarted_member() const {
  return std::ranges::any_of(members_, [](const MemberReport& member) {
    return member.check == DiskCheck::kPassed && !member.report.is_restarted;
  });
}

bool RowRecovery::is_closed(const RowKey& row, RowClass row_class) const {
  return roll_forwards_.contains(row) || std::ranges::binary_search(uncovered_, row_class);
}

bool RowRecovery::awaits_active_holders(const PositionSet& unreachable, const TableDirectory& tables) const {
  const auto is_class_blocked = [&](RowClass index) {
    return classes_.get_holders()[index].intersects(unreachable);
  };
  const auto is_row_blocked = [&](const auto& entry) {
    return tables.get_holders(entry.first).intersects(unreachable);
  };
  return !std::ranges::all_of(uncovered_, is_class_blocked) ||
         !std::ranges::all_of(roll_forwards_, is_row_blocked);
}

bool RowRecovery::may_lack_delta(Position position, const TableDirectory& tables) const {
  return uncovered_holders_.contains(position) || std::ranges::any_of(roll_forwards_, [&](const auto& entry) {
           return (tables.get_holders(entry.first) - entry.second.synced_holders).contains(position);
         });
}

void RowRecovery::list_closed_rows(Position position, const TableDirectory& tables,
                                   WriteAdmission& admission) const {
  if (roll_forwards_.size() > kMaxListedRows) {
    for (RowClass row_class = 0; row_class < has_undecided_rows_.size(); ++row_class) {
      if (classes_.get_holders()[row_class].contains(position) &&
          (has_undecided_rows_[row_class] || std::ranges::binary_search(uncovered_, row_class)))
        admission.uncovered_classes.push_back(row_class);
    }
    for (const DeltaId& delta : assigned_deltas_[position]) {
      if (roll_forwards_.contains(delta.row)) admission.roll_forwards.push_back(delta);
    }
    return;
  }
  for (const RowClass row_class : uncovered_) {
    if (classes_.get_holders()[row_class].contains(position))
      admission.uncovered_classes.push_back(row_class);
  }
  for (const auto& [row, roll_forward] : roll_forwards_) {
    if (tables.get_holders(row).contains(position)) admission.undecided_rows.push_back(row);
    if (roll_forward.source == position) admission.roll_forwards.push_back({row, roll_forward.version});
  }
}

}  // namespace batchstore
