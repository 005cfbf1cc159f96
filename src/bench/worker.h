// One simulated training worker: starts its requests on schedule, and verifies and records the results.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

#include "bench/measurements.h"
#include "bench/random.h"

namespace batchstore {

// What all processes of a benchmark share.
struct BenchContext {
  const BenchOptions& options;
  const Verifier& verifier;
  const Measurements& measurements;
};

class Worker {
 public:
  Worker(const BenchContext& context, uint32_t index, Client client, Table table);

  // Returns when every request of the phase has completed or failed.
  void run_phase(const Phase& phase);

 private:
  // The requests of one kind. Each stream has its own limits, so that stalled writes do not delay reads.
  struct Stream {
    RequestKind kind = RequestKind::kRead;
    RequestSource source;
    Request next_request;
    bool has_next_request = false;
    size_t call_count = 0;  // In flight.
    size_t row_count = 0;
  };

  struct Call {
    Stream* stream = nullptr;
    RequestKind kind = RequestKind::kRead;  // That of `stream`, or kWrite for the put after a lookup.
    Request request;
    uint64_t tag = 0;
    Duration wall_start_time{};
    std::vector<uint64_t> minimum_versions;
    std::vector<uint64_t> versions;
    Buffer rows;
    LookupPhases lookup_phases;
  };

  // These require mutex_.
  std::vector<Call*>& get_idle_calls(RequestKind kind) { return idle_calls_[static_cast<size_t>(kind)]; }
  Call& add_idle_call(RequestKind kind);
  bool is_closed_loop(const Stream& stream) const;
  bool is_at_limit(const Stream& stream) const;
  // In an open loop, the caller must replace the stream's next_request afterwards.
  Call* take_due_call(Stream& stream, Duration now);
  void release_call(Call& call);
  std::optional<Duration> find_wake_time(Duration now) const;

  void start_call(Call& call);
  void finish_call(Call& call, const Status& status);
  Duration get_phase_time() const { return get_steady_time() - phase_.start_time; }

  BenchContext context_;
  uint32_t index_;
  size_t max_rows_in_flight_;
  Phase phase_;
  std::mutex mutex_;
  std::condition_variable capacity_changed_;
  RandomSource tags_;
  std::array<Stream, 3> streams_;
  std::vector<std::unique_ptr<Call>> calls_;
  // By RequestKind, so that a small write never occupies the buffer of a large lookup.
  std::array<std::vector<Call*>, 3> idle_calls_;
  Client client_;
  Table table_;
};

// Returns a seed that differs between processes, runs and machines.
uint64_t draw_entropy();

}  // namespace batchstore
