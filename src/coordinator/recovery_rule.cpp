#include "coordinator/recovery_rule.h"

#include <absl/container/btree_set.h>

namespace batchstore {
namespace {

// Spreads the roll-forwards over the holders. One member that sent them all could miss its heartbeats.
uint64_t get_source_rank(const RowKey& row, Position source) {
  return mix_bits(mix_bits(row.stripe) + (uint64_t{row.slot} << 16U | source));
}

}  // namespace

void RecoveryRule::add_report(Position source, const DeltaReport& report) {
  Candidate& candidate =
      rows_[report.row].try_emplace(report.version, Candidate{report, source}).first->second;
  if (get_source_rank(report.row, source) > get_source_rank(report.row, candidate.source))
    candidate.source = source;
  candidate.report.is_committed |= report.is_committed;
  if (candidate.report.index == 0 || (report.index != 0 && report.index < candidate.report.index)) {
    candidate.report.index = report.index;
  }
  candidate.report.prepare_epoch = std::max(candidate.report.prepare_epoch, report.prepare_epoch);
}

void RecoveryRule::add_confirmation(const DeltaReport& report) {
  const auto row = rows_.find(report.row);
  if (row == rows_.end()) return;
  const auto candidate = row->second.find(report.version);
  if (candidate != row->second.end()) candidate->second.report.is_committed |= report.is_committed;
}

Recovery RecoveryRule::decide() const {
  Recovery recovery;
  for (const auto& [row, candidates] : rows_) {
    absl::btree_set<Version> committed;
    for (const auto& [version, candidate] : candidates) {
      committed.insert(candidate.report.base_version);  // Primaries build only on committed versions.
      if (candidate.report.is_committed) committed.insert(version);
    }
    const Candidate* newest = nullptr;
    for (const auto& [version, candidate] : candidates) {
      const DeltaReport& report = candidate.report;
      if (committed.contains(version)) {
        recovery.commits.push_back({row, report.base_version, version, 0, report.index});
      } else if (report.base_version == *committed.rbegin()) {
        // As in Paxos, the later prepare wins: had the earlier one committed, it would not have been made.
        if (newest == nullptr || report.prepare_epoch > newest->report.prepare_epoch) newest = &candidate;
      }
    }
    if (newest != nullptr) recovery.roll_forwards[row] = {newest->source, newest->report.version};
  }
  return recovery;
}

bool is_stable_index_current(const GroupView& view, const PositionSet& replied, CommitIndex stable_index,
                             size_t fault_limit) {
  // Each row then has a current holder that reports either its deltas or a stable index that covers them.
  const PositionSet copies =
      view.get_positions(MemberState::kInSync) | view.get_positions(MemberState::kUnreachable);
  if ((copies - replied).empty()) return true;
  size_t witness_count = 0;
  size_t silent_count = view.members.size() - replied.size();
  for (const Position position : replied) {
    const Member& member = view.members[position];
    // A member that has been active since `stable_index` would have received any later one.
    witness_count += is_active_since(member, stable_index) ? 1 : 0;
    // A spare does not know what its position received earlier.
    silent_count += std::min(member.joined_epoch, view.roster_epoch) > get_stamp_epoch(stable_index) ? 1 : 0;
  }
  // Every stable index was also sent to a majority of the positions.
  return witness_count > fault_limit || silent_count + fault_limit <= view.members.size() / 2;
}

bool is_disk_current(const Member& member, const FenceReply& reply, CommitIndex stable_index) {
  return reply.applied_index >= get_required_index(member, stable_index) &&
         (member.state == MemberState::kCatchingUp || reply.caught_up_epoch == member.joined_epoch);
}

PositionSet find_verified_positions(const Layout& layout, const PositionSet& copies,
                                    const PositionSet& recovered) {
  const PositionSet missing = copies - recovered;
  if (missing.empty()) return recovered;
  const LayoutParameters& parameters = layout.get_parameters();
  PositionSet verified = recovered;
  for (Pattern pattern = 0; pattern < parameters.pattern_count; ++pattern) {
    for (uint32_t slot = 0; slot < parameters.slot_count; ++slot) {
      const PositionSet holders = layout.get_holders(pattern, static_cast<Slot>(slot));
      if (holders.intersects(missing) && (holders & recovered).size() <= parameters.fault_limit) {
        verified = verified - holders;
      }
    }
  }
  return verified;
}

}  // namespace batchstore
