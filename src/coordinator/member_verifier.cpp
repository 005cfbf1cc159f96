#include "coordinator/member_verifier.h"

#include <spdlog/spdlog.h>

#include "common/check.h"

namespace batchstore {

void MemberVerifier::start_epoch() {
  const PositionSet in_sync = group_.view.get_positions(MemberState::kInSync);
  candidates_ = find_verified_positions(layout_, in_sync | group_.unreachable, in_sync | recovered_);
  update_verdicts();
  const PositionSet unverified = in_sync - candidates_;
  if (unverified.empty()) return;
  BATCHSTORE_PROBE("recovery.members_unverified");
  spdlog::warn(
      "epoch {}: {} servers cannot serve after a restart until more of the {} unreachable ones return",
      group_.view.epoch, unverified.size(), group_.unreachable.size());
}

void MemberVerifier::update_verdicts() {
  if (!group_.is_resolved) return;
  verified_ = candidates_;
  // The next epoch forgets a pending delta unless a member reports it again.
  PositionSet undecided_holders;
  for (const auto& [row, roll_forward] : group_.roll_forwards) {
    if (!group_.may_be_acknowledged(roll_forward)) continue;
    const PositionSet holders = group_.tables.get_holders(row);
    undecided_holders |= holders;
    if (!roll_forward.is_replicated) verified_ = verified_ - holders;
  }
  recovered_ |= group_.view.get_positions(MemberState::kInSync) - undecided_holders;
}

bool MemberVerifier::may_roll_forward(const RowKey& row) const {
  const PositionSet holders = group_.tables.get_holders(row);
  return !holders.intersects(group_.unreachable) || holders.intersects(candidates_ | group_.readable);
}

}  // namespace batchstore
