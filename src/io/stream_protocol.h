// One end of a session stream, as packets in and packets out. No I/O. See docs/formats/wire.md.
#pragma once

#include "io/stream_receiver.h"
#include "io/stream_sender.h"

namespace batchstore {

class StreamProtocol {
 public:
  struct Packet {
    size_t size = 0;  // 0 if there is none.
    uint64_t counter = 0;
    bool is_urgent = true;  // False for an acknowledgement that no sender waits for.
  };

  // See StreamSender for `shared_round_trip`.
  StreamProtocol(size_t max_packet_bytes, RoundTripEstimator& shared_round_trip)
      : sender(max_packet_bytes - StreamHeader::kEncodedBytes, shared_round_trip) {}

  // Writes the next packet that is due to `output`, which has max_packet_bytes.
  Packet write_packet(Duration now, uint32_t window_bytes, std::byte* output);
  // Returns false if `packet` is malformed. See StreamReceiver::receive_packet for `on_data`.
  [[nodiscard]] bool receive_packet(Duration now, uint64_t counter, Bytes packet,
                                    absl::FunctionRef<void(Bytes)> on_data);
  // Returns when write_packet has a packet again, unless data is appended or a packet arrives before.
  Duration get_deadline() const {
    return std::min(sender.get_probe_time(), receiver.get_acknowledgement_time());
  }
  // Returns whether the peer's probes and their answers arrive, but its retransmissions do not, as on a path
  // whose MTU has decreased.
  bool is_input_stalled() const { return probe_round_count_ >= kStalledProbeRoundCount; }

  StreamSender sender;
  StreamReceiver receiver;

 private:
  static constexpr uint32_t kStalledProbeRoundCount = 4;  // A first probe, and three lost retransmissions.

  void count_probe_round(const StreamHeader& header);

  // The peer's probes since its last data, without those that it sent before the previous one's answer
  // arrived.
  uint32_t probe_round_count_ = 0;
  uint64_t answer_counter_ = 0;  // Of the first packet that this end sends after the last counted probe.
};

}  // namespace batchstore
