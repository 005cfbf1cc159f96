#include "io/stream_receiver.h"

namespace batchstore {

void StreamReceiver::receive_packet(Duration now, uint64_t counter, const StreamHeader& header, Bytes data,
                                    absl::FunctionRef<void(Bytes)> on_data) {
  highest_counter_ = std::max(highest_counter_, counter);
  if (header.requests_acknowledgement) acknowledgement_time_ = {};
  if (header.sequence == 0) return;
  unacknowledged_bytes_ += data.size();
  const bool is_in_order = header.sequence == expected_sequence_ && !has_gap();
  acknowledgement_time_ =
      is_in_order ? std::min(acknowledgement_time_, now + kAcknowledgementDelay) : Duration{};
  if (header.sequence < expected_sequence_) return;
  if (header.sequence > expected_sequence_) {
    if (header.sequence - expected_sequence_ < kMaxStreamWindowPackets &&
        early_bytes_ + get_window_cost(data.size()) <= kMaxWindowBytes &&
        early_packets_.try_emplace(header.sequence, data.begin(), data.end()).second)
      early_bytes_ += get_window_cost(data.size());
    return;
  }
  // An acknowledgement from inside `on_data` must cover all packets that it is about to get.
  std::vector<Buffer> following_packets;
  for (++expected_sequence_; has_gap() && early_packets_.begin()->first == expected_sequence_;
       ++expected_sequence_) {
    early_bytes_ -= get_window_cost(early_packets_.begin()->second.size());
    following_packets.push_back(std::move(early_packets_.begin()->second));
    early_packets_.erase(early_packets_.begin());
  }
  on_data(data);
  for (const Buffer& packet : following_packets) on_data(packet);
}

void StreamReceiver::write_header(StreamHeader& header) {
  header.expected_sequence = expected_sequence_;
  if (!has_gap()) write_acknowledgement(header, nullptr);
}

size_t StreamReceiver::write_acknowledgement(StreamHeader& header, std::byte* bitmap) {
  header.expected_sequence = expected_sequence_;
  header.echoed_counter = highest_counter_;
  acknowledgement_time_ = Duration::max();
  unacknowledged_bytes_ = 0;
  if (!has_gap()) return 0;
  const size_t size = (early_packets_.rbegin()->first - expected_sequence_) / 8 + 1;
  std::fill_n(bitmap, size, std::byte{0});
  for (const auto& [sequence, data] : early_packets_) {
    const uint64_t index = sequence - expected_sequence_;
    bitmap[index / 8] |= std::byte{1} << index % 8;
  }
  return size;
}

}  // namespace batchstore
