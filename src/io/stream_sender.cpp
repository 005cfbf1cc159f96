#include "io/stream_sender.h"

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kInitialWindowPackets = 10;  // RFC 6928.
constexpr size_t kMinWindowPackets = 2;
// A packet is lost once one that was sent this many later has arrived.
constexpr uint64_t kReorderingThreshold = 3;
constexpr Duration kMinProbeTimeout = std::chrono::milliseconds(4);
constexpr Duration kMaxProbeTimeout = std::chrono::seconds(3);
// An acknowledgement that was not requested also waits for a node's polling period and its batched queue.
constexpr Duration kMaxAcknowledgementDelay = kAcknowledgementDelay + 2 * kMaxBatchDeferral;
constexpr Duration kLossMemory = std::chrono::seconds(10);

}  // namespace

StreamSender::StreamSender(size_t max_data_bytes, RoundTripEstimator& shared_round_trip)
    : max_data_bytes_(max_data_bytes),
      congestion_window_bytes_(kInitialWindowPackets * get_window_cost(max_data_bytes)),
      shared_round_trip_(shared_round_trip) {}

StreamSender::Packet* StreamSender::choose_packet() {
  while (first_lost_index_ < packets_.size() && packets_[first_lost_index_].state != State::kLost)
    ++first_lost_index_;
  const bool has_lost_packet = first_lost_index_ < packets_.size();
  const size_t size =
      has_lost_packet ? packets_[first_lost_index_].size : std::min(get_unsent_bytes(), max_data_bytes_);
  const size_t cost = get_window_cost(size);
  if (size == 0 || in_flight_bytes_ + cost > congestion_window_bytes_) return nullptr;
  if (has_lost_packet) {
    BATCHSTORE_PROBE("stream.retransmitted_packet");
    return &packets_[first_lost_index_];
  }
  if (!packets_.empty() &&
      (outstanding_bytes_ + cost > peer_window_bytes_ || packets_.size() == kMaxStreamWindowPackets))
    return nullptr;
  outstanding_bytes_ += cost;
  next_offset_ += size;
  return &packets_.emplace_back(Packet{.offset = next_offset_ - size, .size = static_cast<uint32_t>(size)});
}

size_t StreamSender::write_data(Duration now, StreamHeader& header, std::byte* output) {
  Packet* const packet = choose_packet();
  if (packet == nullptr) return 0;
  in_flight_bytes_ += get_window_cost(packet->size);
  is_congestion_limited_ = 2 * in_flight_bytes_ >= congestion_window_bytes_;
  const size_t window_bytes =
      std::min({congestion_window_bytes_, peer_window_bytes_, kMaxStreamWindowPackets * get_window_cost(0)});
  // Most replies fit in the windows, and then nothing waits for their acknowledgement.
  has_requested_acknowledgement_ =
      now < loss_expiry_time_ || 4 * (outstanding_bytes_ + get_unsent_bytes()) > 3 * window_bytes;
  *packet = {packet->offset, ++counter_, now, has_requested_acknowledgement_, State::kInFlight, packet->size};
  // Further data must not postpone the probe of a path that delivers nothing.
  if (in_flight_bytes_ == get_window_cost(packet->size)) wait_start_time_ = now;
  header.sequence = first_sequence_ + static_cast<uint64_t>(packet - packets_.data());
  header.requests_acknowledgement = has_requested_acknowledgement_;
  output_.copy_bytes(packet->offset, {output, packet->size});
  return packet->size;
}

Duration StreamSender::get_probe_time() const {
  if (packets_.empty()) return kNever;
  const Duration round_trip = (round_trip_.has_sample() ? round_trip_ : shared_round_trip_).get_upper_bound();
  const bool may_be_delayed = !has_requested_acknowledgement_ || round_trip == Duration{};
  const Duration timeout = round_trip + (may_be_delayed ? kMaxAcknowledgementDelay : kMinProbeTimeout);
  // The factors are 1, 2, 8, 32 and so on.
  const int factor = probe_count_ == 0 ? 1 : 1 << std::min(2 * probe_count_ - 1, 11U);
  return wait_start_time_ + std::min(timeout * factor, kMaxProbeTimeout);
}

void StreamSender::write_probe(Duration now, StreamHeader& header) {
  BATCHSTORE_PROBE("stream.sent_probe");
  stall_duration_ += get_probe_time() - wait_start_time_;
  ++probe_count_;
  // Its answer thus decides about every earlier packet.
  probe_counter_ = counter_ += kReorderingThreshold;
  probe_send_time_ = wait_start_time_ = now;
  header.requests_acknowledgement = true;
}

void StreamSender::record_loss(Duration now) { loss_expiry_time_ = now + kLossMemory; }

bool StreamSender::receive_acknowledgement(Duration now, const StreamHeader& header, Bytes bitmap) {
  if (header.expected_sequence > first_sequence_ + packets_.size() || header.echoed_counter > counter_)
    return false;
  if (header.expected_sequence < first_sequence_) return true;  // A later one has overtaken it.
  peer_window_bytes_ = header.window_bytes;
  const std::span acknowledged = std::span(packets_).first(header.expected_sequence - first_sequence_);
  if (!acknowledged.empty()) {
    for (Packet& packet : acknowledged) {
      acknowledge_packet(now, packet, header.echoed_counter);
      outstanding_bytes_ -= get_window_cost(packet.size);
    }
    output_.discard_until(acknowledged.back().offset + acknowledged.back().size);
    first_sequence_ = header.expected_sequence;
    packets_.erase(packets_.begin(), packets_.begin() + std::ssize(acknowledged));
    first_lost_index_ = 0;
  }
  for (size_t index = 0; index < std::min(packets_.size(), 8 * bitmap.size()); ++index) {
    if ((bitmap[index / 8] >> index % 8 & std::byte{1}) != std::byte{0})
      acknowledge_packet(now, packets_[index], header.echoed_counter);
  }
  if (header.echoed_counter <= echoed_counter_) return true;
  echoed_counter_ = header.echoed_counter;
  if (echoed_counter_ == probe_counter_) round_trip_.add_sample(now - probe_send_time_);
  detect_losses(now);
  return true;
}

void StreamSender::acknowledge_packet(Duration now, Packet& packet, uint64_t echoed_counter) {
  const State state = std::exchange(packet.state, State::kAcknowledged);
  if (state == State::kAcknowledged) return;
  wait_start_time_ = now;
  probe_count_ = 0;
  stall_duration_ = {};
  if (state == State::kLost) return;
  const size_t cost = get_window_cost(packet.size);
  in_flight_bytes_ -= cost;
  if (!round_trip_.has_sample()) shared_round_trip_.add_sample(now - packet.send_time);
  if (packet.counter == echoed_counter && packet.requests_acknowledgement)
    round_trip_.add_sample(now - packet.send_time);
  if (!is_congestion_limited_ || packet.counter <= recovery_counter_) return;
  congestion_window_bytes_ += congestion_window_bytes_ < slow_start_limit_bytes_
                                  ? cost
                                  : 1 + cost * get_window_cost(max_data_bytes_) / congestion_window_bytes_;
}

void StreamSender::detect_losses(Duration now) {
  for (Packet& packet : packets_) {
    if (packet.state != State::kInFlight || packet.counter + kReorderingThreshold > echoed_counter_) continue;
    packet.state = State::kLost;
    in_flight_bytes_ -= get_window_cost(packet.size);
    first_lost_index_ = 0;
    record_loss(now);
    if (packet.counter <= recovery_counter_) continue;
    recovery_counter_ = counter_;
    slow_start_limit_bytes_ = congestion_window_bytes_ =
        std::max(congestion_window_bytes_ / 2, kMinWindowPackets * get_window_cost(max_data_bytes_));
  }
}

}  // namespace batchstore
