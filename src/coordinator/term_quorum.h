// The quorums of I5: when a leader's term is confirmed, and when it has deposed its predecessor. Pure.
#pragma once

#include <optional>

#include "config/cluster_config.h"
#include "protocol/replaced_members.h"

namespace batchstore {

// A witness forgets its sessions when it restarts. So a successor fences the witnesses only after the
// positions, and a session is *valid* only once the positions have confirmed the term since it began. A valid
// session has then begun before any successor's fence of that witness, which ends it.
class TermQuorum {
 public:
  // `view` is the term's first, which has the predecessor's witnesses and servers.
  TermQuorum(const ClusterConfig& config, const GroupView& view, size_t distance);

  // A successor may read either of these views from the metadata store. They can be the same.
  void set_views(const GroupView& installed, const GroupView& proposed);
  // The position refuses earlier terms.
  void record_fence(Position position);
  // The position has answered a heartbeat that lets this leader serve until `expiry_time`.
  void record_lease(Position position, Duration expiry_time);
  // The position was in this term after the probe `sequence` had been sent.
  void record_reply(Position position, uint64_t sequence);

  // The witness has accepted a fence that was sent after has_fenced_positions.
  void record_witness_fence(WitnessIndex witness) { fenced_witnesses_.insert(witness); }
  // No probe or heartbeat from `first_sequence` on has been sent yet.
  void begin_witness_session(WitnessIndex witness, uint64_t first_sequence);
  void end_witness_session(WitnessIndex witness);
  void record_witness_reply(WitnessIndex witness, uint64_t sequence);

  // Returns whether the positions confirm no earlier term any more.
  bool has_fenced_positions() const;
  // Returns whether the witnesses do not either.
  bool has_deposed_predecessor() const;
  bool has_lease(Duration now) const;
  // Returns the highest sequence such that no successor had committed anything when it was sent.
  uint64_t get_confirmed_sequence() const;

  // Returns the witnesses whose replies count.
  WitnessSet get_valid_witnesses() const;
  size_t get_witness_majority() const { return witness_sessions_.size() / 2 + 1; }
  // Returns GroupView::witness_count for the next view. Witnesses that cannot confirm this leader would only
  // block its successor.
  uint32_t choose_witness_count() const;
  // Returns the positions among `responsive` whose replies count.
  PositionSet get_voters(const PositionSet& responsive) const { return voters_ & responsive; }
  // Reduces `positions` to a bare majority of all positions: those that have answered last.
  PositionSet select_position_majority(const PositionSet& positions) const;

 private:
  struct WitnessSession {
    uint64_t first_sequence = 0;
    uint64_t answered_sequence = 0;
  };

  // Returns the highest sequence that a majority of the positions has answered.
  uint64_t get_position_sequence() const;

  // What can confirm the predecessor, and how much of it has been fenced. The earlier process of a replaced
  // node gets no fence.
  bool has_predecessor_;
  PositionSet server_witnesses_;
  uint32_t inherited_witness_count_;
  PositionSet replaced_;
  WitnessSet replaced_witnesses_;
  PositionSet fenced_;
  WitnessSet fenced_witnesses_;

  PositionSet voters_;  // The positions that have the same server in both views.
  // By position.
  std::vector<uint64_t> sequences_;
  std::vector<Duration> lease_expiry_times_;
  mutable Duration known_lease_expiry_time_ = Duration::min();
  mutable uint64_t position_sequence_ = 0;
  mutable bool has_uncounted_replies_ = false;

  bool has_stored_witnesses_ = false;  // Both views have the witnesses of the cluster file.
  std::vector<std::optional<WitnessSession>> witness_sessions_;
  uint64_t witness_sequence_ = 0;
};

}  // namespace batchstore
