// Spaces a primary's single-row batches while the group lacks CPU time, so that overload delays writes and
// not lookups. The writes that wait meanwhile merge. Pure. See journal/write-flow-control.md.
#pragma once

#include "client/flow/congestion_window.h"

namespace batchstore {

// It acts only if both the holders and the leader answer late. A slow disk delays only the former, and a peak
// of lookups only the latter, and fewer writes would relieve neither. Neither would they relieve a network
// with jitter, which delays both, so the interval always leaves writes a share of the host's CPU time.
class WritePacer {
 public:
  // `server_count` servers share the host's `core_count` cores.
  WritePacer(uint64_t server_count, uint32_t core_count);

  // `quorum_time` is how long the batch's PREPAREs took, and `commit_time` how long its commit request did.
  void record_commit(Duration now, uint32_t holder_count, Duration quorum_time, Duration commit_time);
  // A batch had no delta, so it cost the holders nothing.
  void record_refusal() { interval_ = interval_ * 3 / 4; }
  void record_start(Duration now);
  // Returns the earliest start of the next batch.
  Duration get_start_time() const { return last_start_time_ + interval_; }

 private:
  Duration max_interval_per_holder_;
  client::BaseLatency base_quorum_time_;
  client::BaseLatency base_commit_time_;
  Duration interval_{};
  Duration last_start_time_ = Duration::min();
};

}  // namespace batchstore
