// The quorums of I5: when a leader's term is confirmed, and when it has deposed its predecessor. Pure.
#pragma once

#include "protocol/group_view.h"

namespace batchstore {

// With 2 * `distance` - 1 witnesses, a successor reaches a majority of them under any failures that leave
// every row decodable.
size_t compute_witness_count(size_t position_count, size_t distance);

// A view with fewer witnesses is from release 0.5.0, whose leaders rely on their lease. A successor waits for
// that if it cannot fence those witnesses, and never lets them confirm its own term.
class TermQuorum {
 public:
  // `view` is the term's first, which has the predecessor's witnesses and servers.
  // At the positions in `replaced`, an earlier process that gets no Fence may still confirm earlier terms.
  TermQuorum(const GroupView& view, size_t distance, const PositionSet& replaced = {});

  // A successor may read either of these views from the metadata store. They can be the same.
  void set_views(const GroupView& installed, const GroupView& proposed);
  // The position refuses earlier terms, and no lease that it has granted them lasts until
  // `lease_expiry_time`.
  void record_fence(Position position, Duration lease_expiry_time);
  // The position has granted this term a lease.
  void record_lease(Position position, Duration expiry_time);
  // The position was in this term after the probe `sequence` had been sent.
  void record_reply(Position position, uint64_t sequence, Duration now);

  // Returns whether every set of positions that can confirm an earlier term has a fenced one, or needs a
  // lease of release 0.5.0 that has expired.
  bool has_deposed_predecessor(Duration now) const { return now >= deposition_time_; }
  bool has_lease(Duration now) const;
  // Returns the highest sequence such that no successor had committed anything when it was sent.
  uint64_t get_confirmed_sequence() const;
  // Returns the witnesses if those in `responsive` can confirm a probe, and otherwise all positions.
  PositionSet choose_probe_targets(const PositionSet& responsive, Duration now) const;
  // Reduces `targets` from the witnesses to a bare majority: the responsive ones that answered last.
  PositionSet remove_spare_targets(const PositionSet& targets, const PositionSet& responsive) const;

 private:
  bool has_witness_majorities(const PositionSet& positions) const;
  bool has_few_witnesses() const { return witnesses_.size() < witness_count_; }
  bool can_witnesses_confirm(const PositionSet& positions, Duration now) const;

  size_t witness_count_;
  PositionSet witnesses_;
  PositionSet proposed_witnesses_;
  PositionSet voters_;  // The positions that have the same server in both views.
  // By position.
  std::vector<uint64_t> sequences_;
  std::vector<Duration> lease_expiry_times_;
  std::vector<Duration> predecessor_expiry_times_;

  PositionSet replaced_;
  PositionSet fenced_;
  Duration deposition_time_;
  mutable Duration known_lease_expiry_time_ = Duration::min();
  mutable uint64_t confirmed_sequence_ = 0;
  mutable bool has_uncounted_replies_ = false;
};

}  // namespace batchstore
