// The cost of handling packets, for a CPU or a network link that one or several hosts use.
#pragma once

#include <algorithm>
#include <optional>

#include "common/types.h"

namespace batchstore::simulation {

// Handlers take no simulated time. Instead, a received packet waits until the processor has finished all that
// was sent and received before it, which limits the throughput in the same way.
class Processor {
 public:
  struct Costs {
    Duration packet{};  // To send or receive one.
    Duration frame{};
    Duration kibibyte{};
    Duration client_frame{};  // Added for each frame that is received from a client.
  };

  explicit Processor(const Costs& costs) : costs_(costs) {}

  // Adds work that is not a packet, as another process does.
  void add_work(Duration now, Duration work) {
    end_time_ = std::max(end_time_, now) + work;
    busy_time_ += work;
  }
  Duration get_busy_time() const { return busy_time_; }

  void send_frame(Duration now, size_t byte_count, bool starts_packet) {
    add_work(now, (starts_packet ? costs_.packet : Duration{}) + costs_.frame +
                      costs_.kibibyte * static_cast<int64_t>(byte_count) / 1024);
  }
  // Returns how long the frame waits.
  Duration receive_frame(Duration now, size_t byte_count, bool starts_packet, bool is_prioritized,
                         bool is_from_client) {
    if (is_from_client) add_work(now, costs_.client_frame);
    send_frame(now, byte_count, starts_packet);
    return is_prioritized ? std::min(end_time_ - now, kTurnDuration) : end_time_ - now;
  }
  // Whether the receive buffer is full, so that a datagram is dropped.
  bool is_overflowing(Duration now) const { return end_time_ - now > kBufferDuration; }

 private:
  static constexpr Duration kTurnDuration = std::chrono::milliseconds(1);
  static constexpr Duration kBufferDuration = std::chrono::seconds(1);

  Costs costs_;
  Duration end_time_{};
  Duration busy_time_{};
};

}  // namespace batchstore::simulation
