// The sending half of a session stream: retransmission, congestion control and flow control. No I/O.
#pragma once

#include <vector>

#include "io/round_trip_estimator.h"
#include "io/stream_header.h"
#include "io/stream_output.h"

namespace batchstore {

// A packet is lost only once an acknowledgement shows that later ones have arrived. A timeout merely sends a
// probe without data, so a peer that lacks CPU time is sent nothing twice. The congestion window is
// NewReno's.
class StreamSender {
 public:
  static constexpr Duration kNever = Duration::max();

  // A packet holds up to `max_data_bytes`. `shared_round_trip` must outlive the sender, which uses and
  // updates it until it has measured its own. Under load, that keeps thousands of new streams from probing
  // early.
  StreamSender(size_t max_data_bytes, RoundTripEstimator& shared_round_trip);

  // See StreamOutput.
  std::byte* append_bytes(ChunkPool& pool, size_t size) { return output_.append_bytes(pool, size); }
  void append_pinned_bytes(Bytes bytes, MemoryPin pin) { output_.append_pinned_bytes(bytes, std::move(pin)); }
  size_t get_unsent_bytes() const { return output_.get_end_offset() - next_offset_; }
  // Includes the unacknowledged bytes.
  size_t get_retained_bytes() const { return output_.size(); }

  // Each of the three starts a packet, and sets its `sequence` and `requests_acknowledgement` in `header`.
  // This one copies the data to `output` and returns its size, or returns 0 if no data may be sent.
  size_t write_data(Duration now, StreamHeader& header, std::byte* output);
  void write_probe(Duration now, StreamHeader& header);
  void write_acknowledgement() { ++counter_; }
  // Of the last packet that was started.
  uint64_t get_counter() const { return counter_; }

  // Returns false if `header` acknowledges a packet that was never sent.
  [[nodiscard]] bool receive_acknowledgement(Duration now, const StreamHeader& header, Bytes bitmap);
  // Until some time after a loss in either direction, every packet requests an acknowledgement.
  void record_loss(Duration now);

  Duration get_probe_time() const;
  uint32_t get_probe_count() const { return probe_count_; }
  // Returns the sum of the probe timeouts since data was last acknowledged. Unlike the elapsed time, it
  // excludes the pauses of this process.
  Duration get_stall_duration() const { return stall_duration_; }

 private:
  enum class State : uint8_t { kInFlight, kLost, kAcknowledged };

  struct Packet {
    uint64_t offset = 0;
    uint64_t counter = 0;  // Of its last transmission, like the next two.
    Duration send_time{};
    bool requests_acknowledgement = false;
    State state = State::kLost;
    uint32_t size = 0;
  };

  Packet* choose_packet();
  void acknowledge_packet(Duration now, Packet& packet, uint64_t echoed_counter);
  void detect_losses(Duration now);

  const size_t max_data_bytes_;
  StreamOutput output_;
  uint64_t next_offset_ = 0;     // Of the first unsent byte.
  std::vector<Packet> packets_;  // From the first unacknowledged one on.
  uint64_t first_sequence_ = 1;  // Of packets_.
  size_t first_lost_index_ = 0;  // No earlier element of packets_ is lost.
  uint64_t counter_ = 0;
  uint64_t echoed_counter_ = 0;

  // All in units of get_window_cost.
  size_t outstanding_bytes_ = 0;  // Of packets_.
  size_t in_flight_bytes_ = 0;
  size_t peer_window_bytes_ = kDatagramWindowBytes;
  size_t congestion_window_bytes_;
  size_t slow_start_limit_bytes_ = SIZE_MAX;
  bool is_congestion_limited_ = false;
  uint64_t recovery_counter_ = 0;  // The loss of a packet up to this one has reduced the window already.
  Duration loss_expiry_time_{};

  RoundTripEstimator round_trip_;
  RoundTripEstimator& shared_round_trip_;
  Duration wait_start_time_{};  // Of the last probe or progress, or the first packet in flight.
  bool has_requested_acknowledgement_ = false;
  uint64_t probe_counter_ = 0;  // Of the last probe.
  Duration probe_send_time_{};
  uint32_t probe_count_ = 0;  // Since the last progress, like the next one.
  Duration stall_duration_{};
};

}  // namespace batchstore
