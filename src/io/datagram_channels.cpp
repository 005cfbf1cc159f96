#include "io/datagram_channels.h"

#include "common/errors.h"
#include "common/wire.h"
#include "io/fork_guard.h"
#include "io/frame.h"

namespace batchstore {
namespace {

// Linux rounds a datagram's memory up by as much as its size, and adds its own bookkeeping.
constexpr size_t kBufferBytesPerPayloadByte = 2;
// Up to this many sockets are opened to give each session stream that window.
constexpr size_t kPreferredSocketCount = 4;
constexpr size_t kPreferredWindowBytes = size_t{512} << 10U;

size_t get_reserved_bytes(const DatagramPath& path) {
  return kBufferBytesPerPayloadByte * std::max(get_datagram_bytes(path.packet_bytes), kDatagramWindowBytes);
}

}  // namespace

absl::Status DatagramChannels::start_listening(const IpAddress& address, uint16_t port) {
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<FileDescriptor> descriptors,
                              open_steered_datagram_sockets(address, port, DatagramHeader::kStreamQueue + 1,
                                                            DatagramHeader::kUrgencyOffset));
  for (size_t index = 0; index < descriptors.size(); ++index) {
    auto socket = std::make_unique<DatagramSocket>(loop_, read_buffer_, static_cast<Receiver&>(*this));
    BATCHSTORE_RETURN_IF_ERROR(
        socket->start_receiving(std::move(descriptors[index]), static_cast<uint8_t>(index)));
    const auto urgency = static_cast<Urgency>(index);
    // An only socket also receives the control datagrams.
    if (descriptors.size() > 1 && (urgency == Urgency::kImmediate || urgency == Urgency::kBatched))
      socket->follow_schedule(schedule_);
    listening_sockets_.push_back(std::move(socket));
  }
  return absl::OkStatus();
}

void DatagramChannels::set_polling_period(Duration period, absl::FunctionRef<bool()> should_poll) {
  schedule_.set_period(period, std::chrono::system_clock::now().time_since_epoch() - loop_.get_time());
  schedule_.set_enabled(period != Duration{} && schedule_.has_many_senders(loop_.get_time()) &&
                        should_poll());
}

// Returns null in the improbable case that the channel id is in use.
DatagramChannels::Channel* DatagramChannels::insert_channel(const Endpoint& endpoint,
                                                            const DatagramSecret& incoming,
                                                            const DatagramSecret& outgoing) {
  last_channel_ = nullptr;
  if (endpoint.is_encrypted && !cipher_) cipher_ = std::make_unique<AesGcm>();
  const auto [entry, is_new] = channels_.emplace(
      incoming.channel_id,
      Channel{endpoint, DatagramKey(incoming.secret), DatagramKey(outgoing.secret), outgoing.channel_id});
  if (!is_new) return nullptr;
  entry->second.replaced_id = std::exchange(incoming_ids_[endpoint.id], incoming.channel_id);
  return &entry->second;
}

void DatagramChannels::add_channel(const Endpoint& endpoint, const ExportedKeys& keys) {
  insert_channel(endpoint, keys.incoming, keys.outgoing);
}

void DatagramChannels::add_session(Endpoint endpoint, const SessionKeys& keys, DatagramPath path) {
  if (Channel* previous = find_channel(endpoint.id)) {
    previous->is_replaced = true;
    channels_.erase(previous->replaced_id);
  }
  endpoint.is_encrypted = !keys.terms.allows_cleartext;
  Channel* channel = insert_channel(endpoint, keys.incoming, keys.outgoing);
  if (channel == nullptr) return;
  path.packet_bytes = keys.terms.packet_bytes;
  set_path(*channel, path);
  channel->is_confirmed = true;
}

void DatagramChannels::remove_channel(ConnectionId id) {
  const auto key = incoming_ids_.extract(id);
  if (key.empty()) return;
  last_channel_ = nullptr;
  const Channel channel = std::move(channels_.extract(key.mapped()).mapped());
  channels_.erase(channel.replaced_id);
  if (channel.endpoint.stream_socket >= 0) release_path(channel.path);
}

void DatagramChannels::send_reset(ConnectionId id) {
  const Channel* channel = find_channel(id);
  if (channel == nullptr) return;
  const HandshakeHeader reset{.id = get_reverse_channel_id(channel->outgoing_id),
                              .type = HandshakeHeader::Type::kReset};
  channel->path.socket->try_send_packet(channel->path.peer, wire::encode(reset));
}

bool DatagramChannels::has_delivered_frame(ConnectionId id) {
  const Channel* channel = find_channel(id);
  return channel != nullptr && channel->has_delivered_frame;
}

uint32_t DatagramChannels::count_idle_period(ConnectionId id) {
  Channel* channel = find_channel(id);
  if (channel == nullptr) return UINT32_MAX;
  channels_.erase(std::exchange(channel->replaced_id, 0));  // Moves no other channel.
  if (channel->stream && channel->stream->has_unacknowledged_data()) channel->idle_period_count = 0;
  return ++channel->idle_period_count;
}

SessionStream* DatagramChannels::find_stream(ConnectionId id) {
  const Channel* channel = find_channel(id);
  return channel == nullptr ? nullptr : channel->stream.get();
}

SessionStream* DatagramChannels::open_stream(ConnectionId id) {
  Channel* channel = find_channel(id);
  if (channel == nullptr) return nullptr;
  if (!channel->stream) create_stream(*channel, *channel->path.socket);
  return channel->stream.get();
}

void DatagramChannels::create_stream(Channel& channel, DatagramSocket& socket) {
  const Endpoint& endpoint = channel.endpoint;
  const ConnectionId id = endpoint.id;
  const uint64_t incoming_id = get_reverse_channel_id(channel.outgoing_id);
  channel.stream = streams_.create_stream({
      .id = endpoint.is_accepted ? id | kSessionStreamFlag : id,
      .handler = endpoint.handler,
      .peer_role = endpoint.peer_role,
      .is_accepted = endpoint.is_accepted,
      .path = {&socket, channel.path.peer, channel.path.packet_bytes},
      .outgoing_channel_id = channel.outgoing_id,
      .cipher = endpoint.is_encrypted ? cipher_.get() : nullptr,
      .incoming_key = channel.incoming_key,
      .outgoing_key = channel.outgoing_key,
      .on_failure =
          [this, id, is_accepted = endpoint.is_accepted](const absl::Status& cause) {
            send_reset(id);
            (is_accepted ? acceptor_ : initiator_)->on_session_lost(id, cause);
          },
      .on_stall_change =
          [this, id, incoming_id](bool is_stalled) {
            if (SessionHandler* handler = find_session_handler(incoming_id))
              handler->on_stall_change(id, is_stalled);
          },
  });
}

// Returns null unless the channel is the current session of its connection.
DatagramChannels::SessionHandler* DatagramChannels::find_session_handler(uint64_t incoming_id) {
  const auto entry = channels_.find(incoming_id);
  if (entry == channels_.end() || entry->second.endpoint.stream_socket >= 0 || entry->second.is_replaced)
    return nullptr;
  return entry->second.endpoint.is_accepted ? acceptor_ : initiator_;
}

// A listening node's sockets are shared with all clients, so there the sender chooses Urgency::kControl.
void DatagramChannels::prioritize_connection(ConnectionId id) {
  Channel* channel = find_channel(id);
  if (channel == nullptr || channel->endpoint.is_accepted) return;
  channel->is_prioritized = true;
  if (channel->path.socket != nullptr) channel->path.socket->prioritize_input();
}

DatagramChannels::Channel* DatagramChannels::find_channel(ConnectionId id) {
  if (last_channel_ != nullptr && last_channel_->endpoint.id == id) return last_channel_;
  const auto key = incoming_ids_.find(id);
  return last_channel_ = key == incoming_ids_.end() ? nullptr : &channels_.at(key->second);
}

size_t DatagramChannels::get_datagram_capacity(ConnectionId id) {
  Channel* channel = find_channel(id);
  if (channel == nullptr) return 0;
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
  if (now > channel.next_probe_time + kPathProbeBackoff.max_delay) channel.probe_count = 0;
  channel.next_probe_time = now + kPathProbeBackoff.draw_delay(loop_, channel.probe_count++);
}

void DatagramChannels::send_probe(Channel& channel) {
  postpone_probe(channel);
  if (channel.path.socket == nullptr) {
    const std::optional<NetworkPath> route = get_network_path(channel.endpoint.stream_socket);
    if (!route) return;
    set_path(channel, reserve_path(*route, false));
    if (channel.is_prioritized) prioritize_connection(channel.endpoint.id);
  }
  if (channel.path.socket != nullptr) send_padding(channel);
}

void DatagramChannels::set_path(Channel& channel, const DatagramPath& path) {
  channel.path = path;
  channel.capacity = get_datagram_bytes(path.packet_bytes);
}

void DatagramChannels::send_padding(Channel& channel) {
  const size_t size = get_probe_bytes(channel.path.packet_bytes) - DatagramHeader::kEncodedBytes -
                      (channel.endpoint.is_encrypted ? sizeof(AesGcmTag) : 0);
  std::memset(outgoing_body_->get_data(), 0, size);
  send_body(channel, size, Urgency::kImmediate);
}

uint16_t DatagramChannels::get_packet_bytes(const NetworkPath& route) const {
  return static_cast<uint16_t>(std::min(route.max_datagram_bytes, options_.max_packet_bytes));
}

DatagramPath DatagramChannels::reserve_path(const NetworkPath& route, bool is_session) {
  DatagramPath path{nullptr, route.peer, get_packet_bytes(route)};
  const size_t buffer_bytes = get_reserved_bytes(path);
  OutgoingSocket* outgoing = nullptr;
  for (OutgoingSocket& candidate : outgoing_sockets_) {
    if (candidate.reserved_bytes + buffer_bytes <= candidate.buffer_bytes &&
        is_same_host(candidate.address, route.local) &&
        (outgoing == nullptr || candidate.channel_count < outgoing->channel_count))
      outgoing = &candidate;
  }
  if (outgoing == nullptr || (is_session && outgoing_sockets_.size() < kPreferredSocketCount &&
                              outgoing->socket->get_peer_window_bytes() <= kPreferredWindowBytes)) {
    auto socket = std::make_unique<DatagramSocket>(loop_, read_buffer_, static_cast<Receiver&>(*this));
    const ForkGuard guard;  // Until the loop watches the socket.
    absl::StatusOr<FileDescriptor> descriptor = open_datagram_socket(route.local);
    if (descriptor.ok() && socket->start_receiving(*std::move(descriptor), 0).ok()) {
      const size_t total_bytes = std::max(socket->get_receive_buffer_bytes(), buffer_bytes);
      outgoing = &outgoing_sockets_.emplace_back(OutgoingSocket{std::move(socket), route.local, total_bytes});
    }
  }
  if (outgoing == nullptr) return path;
  outgoing->reserved_bytes += buffer_bytes;
  ++outgoing->channel_count;
  update_peer_window(*outgoing);
  path.socket = outgoing->socket.get();
  return path;
}

void DatagramChannels::release_path(const DatagramPath& path) {
  for (OutgoingSocket& outgoing : outgoing_sockets_) {
    if (outgoing.socket.get() != path.socket) continue;
    outgoing.reserved_bytes -= get_reserved_bytes(path);
    --outgoing.channel_count;
    update_peer_window(outgoing);
  }
}

void DatagramChannels::update_peer_window(const OutgoingSocket& outgoing) {
  outgoing.socket->set_peer_window_bytes(outgoing.buffer_bytes / kBufferBytesPerPayloadByte /
                                         std::max<size_t>(outgoing.channel_count, 1));
}

bool DatagramChannels::send_frames(Channel& channel, std::span<const SplitFrame> frames, Urgency urgency) {
  const size_t size = get_framed_bytes(frames);
  if (frames.empty() || frames.size() > kMaxFramesPerSend || size > channel.capacity) return false;
  if (channel.endpoint.is_encrypted || size + DatagramHeader::kEncodedBytes > channel.path.packet_bytes) {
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
  return channel.path.socket->try_send_packets(channel.path.peer, packet.get_pieces(), 0);
}

bool DatagramChannels::send_body(Channel& channel, size_t size, Urgency urgency) {
  if (channel.endpoint.is_encrypted) size += sizeof(AesGcmTag);
  const size_t max_segment_bytes = channel.path.packet_bytes - DatagramHeader::kEncodedBytes;
  const size_t count = (size + max_segment_bytes - 1) / max_segment_bytes;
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
  return channel.path.socket->try_send_packets(channel.path.peer, std::span(pieces).first(2 * count),
                                               count == 1 ? 0 : DatagramHeader::kEncodedBytes + stride);
}

bool DatagramChannels::is_listening(const DatagramSocket& socket) const {
  return std::ranges::any_of(listening_sockets_, [&](const auto& other) { return other.get() == &socket; });
}

void DatagramChannels::handle_handshake_packet(DatagramSocket& socket, const IpAddress& source,
                                               const HandshakeHeader& header, Bytes packet) {
  if (header.type == HandshakeHeader::Type::kReset) {
    report_lost_session(header.id, absl::UnavailableError("closed by the peer"));
  } else if (SessionHandler* handler = is_listening(socket) ? acceptor_ : initiator_) {
    handler->on_handshake_packet(socket, source, header, packet);
  }
}

void DatagramChannels::on_undeliverable_packet(DatagramSocket& socket, Bytes packet, int error_number) {
  if (std::optional<HandshakeHeader> header = HandshakeHeader::parse_packet(packet)) {
    if (std::exchange(header->type, HandshakeHeader::Type::kRefusal) == HandshakeHeader::Type::kHello) {
      handle_handshake_packet(socket, {}, *header, {});
    }
  } else if (uint64_t channel_id = 0; wire::consume_value(packet, channel_id)) {
    report_lost_session(channel_id, make_socket_error("connection lost", error_number));
  }
}

// As with a reset of TCP, the only proof is a number that is unknown off the path.
void DatagramChannels::report_lost_session(uint64_t outgoing_id, const absl::Status& cause) {
  const uint64_t incoming_id = get_reverse_channel_id(outgoing_id);
  if (SessionHandler* handler = find_session_handler(incoming_id))
    handler->on_session_lost(channels_.at(incoming_id).endpoint.id, cause);
}

// Anyone can send to the port, so whatever is forged or replayed is dropped without an answer.
void DatagramChannels::on_packet(DatagramSocket& socket, const IpAddress& source, MutableBytes packet) {
  if (const std::optional<HandshakeHeader> header = HandshakeHeader::parse_packet(packet)) {
    return handle_handshake_packet(socket, source, *header, packet);
  }
  DatagramHeader header;
  if (Bytes input = packet; !wire::consume_value(input, header)) return;
  const auto entry = channels_.find(header.channel_id);
  if (entry == channels_.end()) {
    if (header.segment_index != 0 || !is_listening(socket)) return;
    socket.try_send_packet(source, wire::encode(HandshakeHeader{.id = header.channel_id,
                                                                .type = HandshakeHeader::Type::kReset}));
    return;
  }
  Channel& channel = entry->second;
  MutableBytes body = packet.subspan(DatagramHeader::kEncodedBytes);
  if ((header.counter & DatagramHeader::kStreamFlag) != 0)
    return receive_stream_packet(channel, socket, header, body);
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
  channel.idle_period_count = 0;
  if (channel.endpoint.is_accepted && channel.endpoint.peer_role != Role::kNode)
    schedule_.record_sender(header.channel_id);
  first_frame_size == 0 ? handle_probe(channel, socket, source) : deliver_frames(channel, body);
}

void DatagramChannels::receive_stream_packet(Channel& channel, DatagramSocket& socket,
                                             const DatagramHeader& header, MutableBytes body) {
  if (channel.endpoint.stream_socket >= 0) return;
  if (!channel.stream) create_stream(channel, socket);
  if (!channel.stream->open_packet(header, body)) return;
  channel.idle_period_count = 0;
  channel.stream->receive_packet(header, body);
}

void DatagramChannels::deliver_frames(Channel& channel, Bytes body) {
  const Endpoint endpoint = channel.endpoint;
  last_channel_ = channel.is_replaced ? nullptr : &channel;
  // The handler may close the connection.
  for (Bytes frame; wire::consume_value(body, frame) && !frame.empty() && find_channel(endpoint.id);) {
    Channel& current = *last_channel_;
    current.has_delivered_frame = true;
    if (current.awaited_frame_count == 1) {
      current.is_confirmed = true;
      current.probe_count -= std::min(current.probe_count, 1U);
    }
    if (current.awaited_frame_count != 0) --current.awaited_frame_count;
    endpoint.handler->on_frame(endpoint.id, endpoint.peer_role, frame);
  }
}

void DatagramChannels::handle_probe(Channel& channel, DatagramSocket& socket, const IpAddress& source) {
  if (channel.endpoint.is_accepted && channel.endpoint.stream_socket >= 0) {
    // Replies go only to the host that authenticated, so that a peer cannot direct them at another.
    const std::optional<NetworkPath> route = get_network_path(channel.endpoint.stream_socket);
    if (!route || !is_same_host(route->peer, source)) return;
    set_path(channel, {&socket, source, get_packet_bytes(*route)});
  }
  if (channel.endpoint.is_accepted) send_padding(channel);
  channel.is_confirmed = channel.path.socket != nullptr;
}

}  // namespace batchstore
