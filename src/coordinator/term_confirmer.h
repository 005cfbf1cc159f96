// Holds requests until a probe that was sent after their arrival has confirmed the term (I5).
#pragma once

#include <deque>

#include "coordinator/group_state.h"
#include "coordinator/witness_links.h"

namespace batchstore {

// A probe goes to a bare majority of the witnesses, in datagrams. While an earlier probe is late, it goes to
// all of them over the streams. The positions take their role while no majority of them answers.
class TermConfirmer {
 public:
  using ResultCallback = absl::AnyInvocable<void(bool is_confirmed)>;

  TermConfirmer(const CoordinatorContext& context, const GroupState& group, WitnessLinks& witnesses);

  // Yields false at once if too much is waiting, counting `byte_count` for this request, and after
  // `lease_duration` at the latest. Its probe may wait until `probe_interval` after the previous one.
  void confirm_term(size_t byte_count, ResultCallback on_result, Duration probe_interval = {});
  // Returns the sequence for a probe or heartbeat that is sent now.
  uint64_t take_sequence() { return ++sent_sequence_; }
  // Returns a sequence that is higher than that of every message so far.
  uint64_t get_next_sequence() const { return sent_sequence_ + 1; }
  // Call when the confirmed sequence or the leader's phase may have changed, and once per heartbeat interval.
  void release_requests();
  // Returns the smoothed time from a probe to its confirmation.
  Duration get_round_trip() const { return round_trip_; }

 private:
  struct Request {
    uint64_t sequence = 0;  // Of the first probe after its arrival.
    Duration arrival_time{};
    size_t byte_count = 0;
    ResultCallback on_result;
  };
  struct Probe {
    uint64_t sequence = 0;
    Duration send_time{};
    bool has_spare_targets = false;
    bool has_witness_targets = false;
  };

  // Returns when the oldest open probe counts as late.
  Duration get_late_time() const;
  // Returns the silence after which the positions replace the witnesses.
  Duration get_witness_timeout() const;
  // Returns when the open probes need more targets, or Duration::max().
  Duration get_repeat_time() const;
  // Returns none unless a majority of them can confirm a probe.
  WitnessSet find_usable_witnesses() const;
  void schedule_probe();
  void send_probe();
  void close_probes(uint64_t confirmed_sequence);

  const CoordinatorContext& context_;
  const GroupState& group_;
  WitnessLinks& witnesses_;
  std::unique_ptr<Timer> timer_;
  std::deque<Request> requests_;
  size_t waiting_bytes_ = 0;
  uint64_t sent_sequence_ = 0;
  Probe last_probe_;               // As opposed to a heartbeat.
  std::deque<Probe> open_probes_;  // Those that a request waits for.
  Duration next_position_probe_time_{};
  Duration probe_interval_{};  // The shortest among the requests since the last probe.
  Duration round_trip_{};
};

}  // namespace batchstore
