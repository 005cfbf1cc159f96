#include "io/datagram_channels.h"

#include "common/errors.h"
#include "common/wire.h"
#include "io/frame.h"

namespace batchstore {
namespace {

constexpr Duration kMaxProbeInterval = std::chrono::seconds(64);
constexpr uint32_t kMaxProbeBytes = 9000;

// Linux rounds a datagram's memory up by as much as its size, and adds its own bookkeeping.
size_t get_reserved_bytes(size_t capacity) { return 2 * capacity; }

}  // namespace

absl::Status DatagramChannels::start_listening(const IpAddress& address, uint16_t port) {
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<FileDescriptor> descriptors,
                              open_steered_datagram_sockets(address, port, DatagramHeader::kUrgencyOffset));
  for (size_t index = 0; index < descriptors.size(); ++index) {
    auto socket = std::make_unique<DatagramSocket>(loop_, read_buffer_, static_cast<Receiver&>(*this));
    BATCHSTORE_RETURN_IF_ERROR(
        socket->start_receiving(std::move(descriptors[index]), static_cast<Urgency>(index)));
    listening_sockets_.push_back(std::move(socket));
  }
  return absl::OkStatus();
}

void DatagramChannels::add_channel(const Endpoint& endpoint, const ExportedKeys& keys) {
  last_channel_ = nullptr;
  if (endpoint.is_encrypted && !cipher_) cipher_ = std::make_unique<AesGcm>();
  Channel channel{endpoint, DatagramKey(keys.incoming.secret), DatagramKey(keys.outgoing.secret),
                  keys.outgoing.channel_id};
  if (channels_.emplace(keys.incoming.channel_id, std::move(channel)).second) {
    incoming_ids_.emplace(endpoint.id, keys.incoming.channel_id);
  }
}

void DatagramChannels::remove_channel(ConnectionId id) {
  const auto key = incoming_ids_.extract(id);
  if (key.empty()) return;
  last_channel_ = nullptr;
  const Channel channel = std::move(channels_.extract(key.mapped()).mapped());
  for (OutgoingSocket& outgoing : outgoing_sockets_) {
    if (outgoing.socket.get() == channel.socket) {
      outgoing.unreserved_bytes += get_reserved_bytes(channel.capacity);
    }
  }
}

DatagramChannels::Channel* DatagramChannels::find_channel(ConnectionId id) {
  if (last_channel_ != nullptr && last_channel_->endpoint.id == id) return last_channel_;
  const auto key = incoming_ids_.find(id);
  return last_channel_ = key == incoming_ids_.end() ? nullptr : &channels_.at(key->second);
}

size_t DatagramChannels::get_datagram_capacity(ConnectionId id) {
  Channel* channel = find_channel(id);
  if (channel == nullptr || is_variant_enabled(kDisablesDatagrams)) return 0;
  if (channel->is_confirmed) return channel->capacity;
  if (!channel->endpoint.is_accepted && loop_.get_time() >= channel->next_probe_time) send_probe(*channel);
  return 0;
}

bool DatagramChannels::try_send_datagram(ConnectionId id, std::span<const SplitFrame> frames,
                                         Urgency urgency) {
  Channel* channel = find_channel(id);
  return channel != nullptr && channel->is_confirmed && send_frames(*channel, frames, urgency);
}

void DatagramChannels::suspend_datagrams(ConnectionId id, size_t awaited_frame_count) {
  Channel* channel = find_channel(id);
  if (channel == nullptr || !std::exchange(channel->is_confirmed, false)) return;
  channel->awaited_frame_count = awaited_frame_count;
  postpone_probe(*channel);
}

// The interval doubles with each probe and suspension, until the channel has had none for a while.
void DatagramChannels::postpone_probe(Channel& channel) {
  const Duration now = loop_.get_time();
  if (now > channel.next_probe_time + kMaxProbeInterval) channel.probe_interval = kMinProbeInterval;
  channel.next_probe_time = now + channel.probe_interval;
  channel.probe_interval = std::min(2 * channel.probe_interval, kMaxProbeInterval);
}

void DatagramChannels::send_probe(Channel& channel) {
  postpone_probe(channel);
  if (channel.socket == nullptr) {
    const std::optional<NetworkPath> path = get_network_path(channel.endpoint.stream_socket);
    if (!path) return;
    channel.peer = path->peer;
    set_capacity(channel, *path);
    channel.socket = reserve_socket(path->local, get_reserved_bytes(channel.capacity));
  }
  if (channel.socket != nullptr) send_padding(channel);
}

// Without congestion control, a burst is no larger than TCP's initial window (RFC 6928).
void DatagramChannels::set_capacity(Channel& channel, const NetworkPath& path) const {
  constexpr size_t kInitialWindowBytes = 14600;
  const uint32_t packet_bytes = std::min(path.max_datagram_bytes, max_packet_bytes_);
  const size_t segment_count =
      std::min(std::clamp<size_t>(kInitialWindowBytes / packet_bytes, 2, DatagramHeader::kMaxSegmentCount),
               size_t{kMaxUdpPayloadBytes} / packet_bytes);
  channel.max_segment_bytes = packet_bytes - DatagramHeader::kEncodedBytes;
  channel.capacity = segment_count * channel.max_segment_bytes - sizeof(AesGcmTag);
}

// A full packet, because a path with a wrong MTU can carry TCP and small packets but drop large ones.
void DatagramChannels::send_padding(Channel& channel) {
  const size_t size = std::min(channel.max_segment_bytes, kMaxProbeBytes) -
                      (channel.endpoint.is_encrypted ? sizeof(AesGcmTag) : 0);
  std::memset(outgoing_body_->get_data(), 0, size);
  send_body(channel, size, Urgency::kImmediate);
}

// Channels share a socket only as far as its receive buffer holds a full datagram for each of them. Returns
// null if no socket can be opened.
DatagramSocket* DatagramChannels::reserve_socket(const IpAddress& address, size_t buffer_bytes) {
  auto outgoing = std::ranges::find_if(outgoing_sockets_, [&](const OutgoingSocket& candidate) {
    return candidate.unreserved_bytes >= buffer_bytes && is_same_host(candidate.address, address);
  });
  if (outgoing == outgoing_sockets_.end()) {
    auto socket = std::make_unique<DatagramSocket>(loop_, read_buffer_, static_cast<Receiver&>(*this));
    absl::StatusOr<FileDescriptor> descriptor = open_datagram_socket(address, 0);
    if (!descriptor.ok() || !socket->start_receiving(*std::move(descriptor), Urgency::kImmediate).ok()) {
      return nullptr;
    }
    const size_t total_bytes = std::max(socket->get_receive_buffer_bytes(), buffer_bytes);
    outgoing = outgoing_sockets_.insert(outgoing, {std::move(socket), address, total_bytes});
  }
  outgoing->unreserved_bytes -= buffer_bytes;
  return outgoing->socket.get();
}

bool DatagramChannels::send_frames(Channel& channel, std::span<const SplitFrame> frames, Urgency urgency) {
  size_t size = 0;
  for (const SplitFrame& frame : frames) size += kFrameOverheadBytes + frame.size();
  if (frames.empty() || frames.size() > kMaxFramesPerSend || size > channel.capacity) return false;
  if (is_variant_enabled(kPrefetchesBuffers)) {
    for (size_t offset = 0; offset < frames[0].body.size(); offset += 64) {
      __builtin_prefetch(frames[0].body.data() + offset);
      __builtin_prefetch(outgoing_body_->get_data() + offset, 1);
    }
  }
  if (channel.endpoint.is_encrypted && size > 512 && is_variant_enabled(kEncryptsOutOfPlace)) {
    GatheredFrames gathered;
    for (const SplitFrame& frame : frames) gathered.append_frame(frame);
    cipher_->source_pieces = gathered.get_pieces();
    const bool is_sent = send_body(channel, size, urgency);
    cipher_->source_pieces = {};
    return is_sent;
  }
  if (channel.endpoint.is_encrypted || size > channel.max_segment_bytes) {
    std::byte* output = outgoing_body_->get_data();
    for (const SplitFrame& frame : frames) {
      wire::encode_into(output, static_cast<FrameHeader>(frame.size()));
      frame.copy_to(output + kFrameOverheadBytes);
      output += kFrameOverheadBytes + frame.size();
    }
    return send_body(channel, size, urgency);
  }
  GatheredFrames packet;
  packet.append_prefix(encode_datagram_header(
      {channel.outgoing_id, urgency, channel.sent_count++, static_cast<uint16_t>(size)}));
  for (const SplitFrame& frame : frames) packet.append_frame(frame);
  return channel.socket->try_send_packets(channel.peer, packet.get_pieces(), 0);
}

bool DatagramChannels::send_body(Channel& channel, size_t size, Urgency urgency) {
  if (channel.endpoint.is_encrypted) size += sizeof(AesGcmTag);
  const size_t count = (size + channel.max_segment_bytes - 1) / channel.max_segment_bytes;
  DatagramHeader header{channel.outgoing_id, urgency, channel.sent_count++, static_cast<uint16_t>(size),
                        static_cast<uint8_t>(count)};
  std::byte* body = outgoing_body_->get_data();
  if (channel.endpoint.is_encrypted) channel.outgoing_key.seal_body(*cipher_, header, {body, size});
  const size_t stride = header.get_segment_stride();
  std::array<EncodedDatagramHeader, DatagramHeader::kMaxSegmentCount> headers;
  std::array<iovec, 2 * DatagramHeader::kMaxSegmentCount> pieces;
  for (size_t index = 0; index < count; ++index) {
    header.segment_index = static_cast<uint8_t>(index);
    headers[index] = encode_datagram_header(header);
    pieces[2 * index] = {headers[index].data(), DatagramHeader::kEncodedBytes};
    pieces[2 * index + 1] = {body + index * stride, std::min(stride, size - index * stride)};
  }
  return channel.socket->try_send_packets(channel.peer, std::span(pieces).first(2 * count),
                                          count == 1 ? 0 : DatagramHeader::kEncodedBytes + stride);
}

// Anyone can send to the port, so whatever is unknown, forged or replayed is dropped without an answer.
void DatagramChannels::on_packet(DatagramSocket& socket, const IpAddress& source, MutableBytes packet) {
  DatagramHeader header;
  if (Bytes input = packet; !wire::consume_value(input, header)) return;
  const auto entry = channels_.find(header.channel_id);
  if (entry == channels_.end()) return;
  Channel& channel = entry->second;
  MutableBytes body = packet.subspan(DatagramHeader::kEncodedBytes);
  ChunkPointer joined_segments;
  if (header.segment_count != 1 || header.segment_index != 0) {
    joined_segments = channel.assembler.add_segment(header, body, pool_);
    if (!joined_segments) return;
    body = {joined_segments->get_data(), header.body_size};
  }
  if (channel.endpoint.is_encrypted) {
    if (!channel.incoming_key.open_body(*cipher_, header, body)) return;
    body = body.first(body.size() - sizeof(AesGcmTag));
  }
  FrameHeader first_frame_size = 0;
  if (Bytes input = body; !wire::consume_value(input, first_frame_size) ||
                          !channel.replay_window.record_counter(header.counter)) {
    return;
  }
  last_channel_ = &channel;
  if (first_frame_size == 0) return handle_probe(channel, socket, source);
  const Endpoint endpoint = channel.endpoint;
  // The handler may close the connection.
  Bytes frame;
  for (Bytes input = body;
       wire::consume_value(input, frame) && !frame.empty() && find_channel(endpoint.id);) {
    if (last_channel_->awaited_frame_count != 0 && --last_channel_->awaited_frame_count == 0) {
      last_channel_->is_confirmed = true;
      last_channel_->probe_interval = std::max(last_channel_->probe_interval / 2, kMinProbeInterval);
    }
    endpoint.handler->on_frame(endpoint.id, endpoint.peer_role, frame);
  }
}

void DatagramChannels::handle_probe(Channel& channel, DatagramSocket& socket, const IpAddress& source) {
  if (channel.endpoint.is_accepted) {
    // Replies go only to the host that authenticated, so that a peer cannot direct them at another.
    const std::optional<NetworkPath> path = get_network_path(channel.endpoint.stream_socket);
    if (!path || !is_same_host(path->peer, source)) return;
    channel.socket = &socket;
    channel.peer = source;
    set_capacity(channel, *path);
    send_padding(channel);
  }
  channel.is_confirmed = channel.socket == &socket;
}

}  // namespace batchstore
