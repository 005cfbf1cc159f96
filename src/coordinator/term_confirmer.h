// Holds requests until a probe that was sent after their arrival has confirmed the term (I5).
#pragma once

#include <deque>

#include "coordinator/group_state.h"

namespace batchstore {

class TermConfirmer {
 public:
  using ResultCallback = absl::AnyInvocable<void(bool is_confirmed)>;

  TermConfirmer(const CoordinatorContext& context, const GroupState& group);

  // Yields false at once if too much is waiting, counting `byte_count` for this request, and after
  // `lease_duration` at the latest.
  void confirm_term(size_t byte_count, ResultCallback on_result);
  // Returns the sequence for a probe or heartbeat that is sent now.
  uint64_t take_sequence() { return ++sent_sequence_; }
  // Call when the confirmed sequence or the leader's phase may have changed, and once per heartbeat interval.
  void release_requests();

 private:
  struct Request {
    uint64_t sequence = 0;  // Of the first probe after its arrival.
    Duration deadline{};
    size_t byte_count = 0;
    ResultCallback on_result;
  };

  void schedule_probe();
  void send_probe();

  const CoordinatorContext& context_;
  const GroupState& group_;
  std::unique_ptr<Timer> timer_;
  std::deque<Request> requests_;
  size_t waiting_bytes_ = 0;
  uint64_t sent_sequence_ = 0;
  uint64_t probed_sequence_ = 0;  // Of the last probe, as opposed to a heartbeat.
  Duration next_probe_time_{};    // Applies while that probe is unanswered.
};

}  // namespace batchstore
