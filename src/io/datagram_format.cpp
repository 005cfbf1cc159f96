#include "io/datagram_format.h"

#include <algorithm>

#include "io/socket.h"

namespace batchstore {

// Without congestion control, a burst is no larger than TCP's initial window (RFC 6928).
size_t get_datagram_bytes(size_t packet_bytes) {
  constexpr size_t kInitialWindowBytes = 14600;
  const size_t segment_count =
      std::min(std::clamp<size_t>(kInitialWindowBytes / packet_bytes, 2, DatagramHeader::kMaxSegmentCount),
               kMaxUdpPayloadBytes / packet_bytes);
  return segment_count * (packet_bytes - DatagramHeader::kEncodedBytes) - sizeof(AesGcmTag);
}

size_t get_probe_bytes(size_t packet_bytes) {
  constexpr size_t kMaxProbeBytes = 9000;
  return std::min(packet_bytes, kMaxProbeBytes);
}

size_t get_framed_bytes(std::span<const SplitFrame> frames) {
  size_t size = 0;
  for (const SplitFrame& frame : frames) size += kFrameOverheadBytes + frame.size();
  return size;
}

EncodedDatagramHeader encode_datagram_header(const DatagramHeader& header) {
  EncodedDatagramHeader encoding{};
  wire::encode_into(encoding.data(), header);
  return encoding;
}

AesGcmParameters DatagramKey::get_parameters(uint64_t counter, const EncodedDatagramHeader& header) {
  if (const uint64_t epoch = counter >> kEpochShift; epoch != epoch_) {
    epoch_ = epoch;
    key_ = compute_hmac(secret_, wire::encode(epoch));
  }
  AesGcmParameters parameters{
      .key = std::span(key_.bytes).first<16>(),
      .associated_data = Bytes(header).first(header.size() - sizeof(DatagramHeader::segment_index))};
  std::memcpy(parameters.nonce.data(), &counter, sizeof counter);
  return parameters;
}

void DatagramKey::seal_body(AesGcm& cipher, const DatagramHeader& header, MutableBytes body) {
  const AesGcmTag tag = cipher.encrypt_text(get_parameters(header.counter, encode_datagram_header(header)),
                                            body.first(body.size() - sizeof tag));
  std::memcpy(body.last(sizeof tag).data(), tag.data(), sizeof tag);
}

bool DatagramKey::open_body(AesGcm& cipher, const DatagramHeader& header, MutableBytes body) {
  AesGcmTag tag{};
  if (body.size() < sizeof tag) return false;
  std::memcpy(tag.data(), body.last(sizeof tag).data(), sizeof tag);
  return cipher.decrypt_text(get_parameters(header.counter, encode_datagram_header(header)),
                             body.first(body.size() - sizeof tag), tag);
}

ChunkPointer SegmentAssembler::add_segment(const DatagramHeader& header, Bytes segment, ChunkPool& pool) {
  if (header.segment_index >= header.segment_count ||
      header.segment_count > DatagramHeader::kMaxSegmentCount) {
    return nullptr;
  }
  const size_t stride = header.get_segment_stride();
  const size_t offset = header.segment_index * stride;
  if (offset >= header.body_size || segment.size() != std::min(stride, header.body_size - offset))
    return nullptr;
  const std::tuple key(header.counter, header.body_size, header.segment_count);
  auto entry = std::ranges::find(incomplete_bodies_, key, &IncompleteBody::key);
  if (entry == incomplete_bodies_.end()) {
    if (incomplete_bodies_.size() == kMaxIncompleteCount) incomplete_bodies_.pop_back();
    entry = incomplete_bodies_.insert(incomplete_bodies_.begin(), {key, (1U << header.segment_count) - 1,
                                                                   pool.allocate_chunk(header.body_size)});
  }
  std::memcpy(entry->body->get_data() + offset, segment.data(), segment.size());
  entry->missing_segments &= ~(1U << header.segment_index);
  if (entry->missing_segments != 0) return nullptr;
  ChunkPointer body = std::move(entry->body);
  incomplete_bodies_.erase(entry);
  return body;
}

}  // namespace batchstore
