#include "io/stream_protocol.h"

namespace batchstore {

StreamProtocol::Packet StreamProtocol::write_packet(Duration now, uint32_t window_bytes, std::byte* output) {
  StreamHeader header{.window_bytes = window_bytes};
  std::byte* const payload = output + StreamHeader::kEncodedBytes;
  bool is_urgent = true;
  size_t payload_bytes = sender.write_data(now, header, payload);
  if (payload_bytes != 0) {
    receiver.write_header(header);
  } else {
    if (now < get_deadline()) return {};
    now >= sender.get_probe_time() ? sender.write_probe(now, header) : sender.write_acknowledgement();
    is_urgent = header.requests_acknowledgement || receiver.get_acknowledgement_time() == Duration{};
    payload_bytes = receiver.write_acknowledgement(header, payload);
  }
  wire::encode_into(output, header);
  return {StreamHeader::kEncodedBytes + payload_bytes, sender.get_counter(), is_urgent};
}

bool StreamProtocol::receive_packet(Duration now, uint64_t counter, Bytes packet,
                                    absl::FunctionRef<void(Bytes)> on_data) {
  StreamHeader header;
  if (!wire::consume_value(packet, header) ||
      !sender.receive_acknowledgement(now, header, header.sequence == 0 ? packet : Bytes()))
    return false;
  count_probe_round(header);
  receiver.receive_packet(now, counter, header, packet, on_data);
  if (receiver.has_gap()) sender.record_loss(now);
  return true;
}

void StreamProtocol::count_probe_round(const StreamHeader& header) {
  if (header.sequence != 0) {
    probe_round_count_ = 0;
  } else if (header.requests_acknowledgement && header.echoed_counter >= answer_counter_) {
    ++probe_round_count_;
    answer_counter_ = sender.get_counter() + 1;
  }
}

}  // namespace batchstore
