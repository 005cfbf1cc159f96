// Partitions the wall time of one lookup into LookupPhases. See journal/lookup-phases.md.
#pragma once

#include <array>

#include "batchstore/client.h"
#include "client/phases/lateness_probe.h"

namespace batchstore::client {

// What one piece of a lookup, such as a batch, is waiting for. The lookup's time counts for the highest value
// among its pieces, so a plan or confirmation costs only the time that no read hides.
enum class Wait : uint8_t { kNone, kConfirmation, kPlan, kRead };

// The time during which no piece waits, or the client's thread is late, is client_queue. It reads the clock
// only when the highest wait changes, and for samples of the decoding.
class PhaseTimer {
 public:
  // Covers the decoding of one reply.
  class DecodeScope {
   public:
    DecodeScope(PhaseTimer& timer, size_t symbol_count) : timer_(timer), symbol_count_(symbol_count) {
      timer.unsampled_symbol_count_ += symbol_count;
      if (symbol_count != 0 &&
          (timer.unsampled_symbol_count_ >= kSymbolsPerSample || !timer.decode_time_per_symbol_))
        start_time_ = timer.runtime_.get_time();
    }
    DecodeScope(const DecodeScope&) = delete;
    DecodeScope& operator=(const DecodeScope&) = delete;
    ~DecodeScope() {
      if (start_time_) timer_.record_decode_sample(*start_time_, symbol_count_);
    }

   private:
    PhaseTimer& timer_;
    size_t symbol_count_;
    std::optional<Duration> start_time_;  // Set if this reply is a sample.
  };

  // Starts the timer.
  PhaseTimer(Runtime& runtime, LatenessProbe& probe);

  // Keeps the probe running until `stop`. The reads of nodes, whose phases nobody sees, spare its wake-ups.
  void start_probe();
  // Counts the time between the application's call and the timer's start. `late_time` is the part of
  // `queue_time` in which the client's thread had not seen the call yet.
  void add_queue_time(Duration queue_time, Duration late_time);
  // `slot` belongs to the piece and starts as kNone. Only this method may change it.
  void set_wait(Wait& slot, Wait wait) {
    if (slot != wait) change_wait(slot, wait);
  }
  // Call once. Later changes of waits count for nothing.
  LookupPhases stop();

  // Both are as of now, and require a running timer.
  LookupPhases get_phases() const;
  // Returns the part of client_queue in which the client's thread was late.
  Duration get_late_time() const;

 private:
  static constexpr size_t kWaitCount = 4;
  static constexpr size_t kSymbolsPerSample = 32;
  // A longer sample includes a preemption, which must not be multiplied.
  static constexpr Duration kMaxDecodeTimePerSymbol = std::chrono::microseconds(500);

  struct Totals {
    Duration end_time{};
    Duration probe_late_time{};  // At end_time.
    Duration late_time{};
    std::array<Duration, kWaitCount> wait_times{};  // Without late_time.
  };

  Totals compute_totals() const;
  void change_wait(Wait& slot, Wait wait);
  void record_decode_sample(Duration start_time, size_t symbol_count);

  Runtime& runtime_;
  LatenessProbe& probe_;
  bool uses_probe_ = false;
  Totals totals_;
  std::array<uint32_t, kWaitCount> piece_counts_{};  // The entry of kNone is unused.
  size_t highest_wait_ = 0;
  size_t unsampled_symbol_count_ = 0;
  std::optional<Duration> decode_time_per_symbol_;  // Of the last sample.
  Duration decode_time_{};
};

}  // namespace batchstore::client
