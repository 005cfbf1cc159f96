#include "io/datagram_channels.h"

#include "common/errors.h"
#include "common/wire.h"
#include "io/frame.h"

namespace batchstore {
namespace {

constexpr Duration kMaxProbeInterval = std::chrono::seconds(64);
constexpr uint32_t kUrgencyOffset = sizeof(uint64_t);
constexpr uint32_t kHeaderBytes = kUrgencyOffset + sizeof(Urgency) + sizeof(uint64_t);

uint32_t get_capacity(const NetworkPath& path) {
  return path.max_datagram_bytes - kHeaderBytes - DatagramCipher::kTagBytes;
}

// Linux rounds a datagram's memory up by as much as its size, and adds its own bookkeeping.
size_t get_reserved_bytes(size_t capacity) { return 2 * capacity; }

}  // namespace

absl::Status DatagramChannels::start_listening(const IpAddress& address, uint16_t port) {
  BATCHSTORE_ASSIGN_OR_RETURN(std::vector<FileDescriptor> descriptors,
                              open_steered_datagram_sockets(address, port, kUrgencyOffset));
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
  const Channel channel{endpoint, DatagramKey(keys.incoming.secret), DatagramKey(keys.outgoing.secret),
                        keys.outgoing.channel_id};
  if (channels_.emplace(keys.incoming.channel_id, channel).second) {
    incoming_ids_.emplace(endpoint.id, keys.incoming.channel_id);
  }
}

void DatagramChannels::remove_channel(ConnectionId id) {
  const auto key = incoming_ids_.extract(id);
  if (key.empty()) return;
  last_channel_ = nullptr;
  const Channel channel = channels_.extract(key.mapped()).mapped();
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

void DatagramChannels::suspend_datagrams(ConnectionId id) {
  Channel* channel = find_channel(id);
  if (channel != nullptr && std::exchange(channel->is_confirmed, false)) postpone_probe(*channel);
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
    channel.capacity = get_capacity(*path);
    channel.socket = reserve_socket(path->local, get_reserved_bytes(channel.capacity));
  }
  if (channel.socket != nullptr) send_frames(channel, {}, Urgency::kImmediate);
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
  if (frames.size() > kMaxFramesPerSend || size > channel.capacity) return false;
  const uint64_t counter = channel.sent_count++;
  std::array<std::byte, kHeaderBytes> header{};
  wire::encode_into(header.data(), channel.outgoing_id, urgency, counter);
  GatheredFrames datagram;
  datagram.append_prefix(header);
  for (const SplitFrame& frame : frames) datagram.append_frame(frame);
  if (!channel.endpoint.is_encrypted) {
    return channel.socket->try_send_datagram(channel.peer, datagram.get_pieces());
  }
  sealed_datagram_.clear();
  for (const iovec& piece : datagram.get_pieces()) {
    const auto* data = static_cast<const std::byte*>(piece.iov_base);
    sealed_datagram_.insert(sealed_datagram_.end(), data, data + piece.iov_len);
  }
  sealed_datagram_.resize(sealed_datagram_.size() + DatagramCipher::kTagBytes);
  cipher_.seal_datagram(channel.outgoing_key, counter, header,
                        MutableBytes(sealed_datagram_).subspan(kHeaderBytes));
  iovec piece{sealed_datagram_.data(), sealed_datagram_.size()};
  return channel.socket->try_send_datagram(channel.peer, {&piece, 1});
}

// Anyone can send to the port, so whatever is unknown, forged or replayed is dropped without an answer.
void DatagramChannels::on_datagram(DatagramSocket& socket, const IpAddress& source, MutableBytes datagram) {
  uint64_t channel_id = 0;
  Urgency urgency{};
  uint64_t counter = 0;
  const Bytes header = datagram.first(std::min<size_t>(datagram.size(), kHeaderBytes));
  if (!wire::decode(header, channel_id, urgency, counter)) return;
  const auto entry = channels_.find(channel_id);
  if (entry == channels_.end()) return;
  Channel& channel = entry->second;
  MutableBytes body = datagram.subspan(kHeaderBytes);
  if (channel.endpoint.is_encrypted) {
    if (!cipher_.open_datagram(channel.incoming_key, counter, header, body)) return;
    body = body.first(body.size() - DatagramCipher::kTagBytes);
  }
  if (!channel.replay_window.record_counter(counter)) return;
  last_channel_ = &channel;
  if (body.empty()) return handle_probe(channel, socket, source);
  const Endpoint endpoint = channel.endpoint;
  // The handler may close the connection.
  Bytes frame;
  for (Bytes input = body;
       wire::consume_value(input, frame) && !frame.empty() && find_channel(endpoint.id);) {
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
    channel.capacity = get_capacity(*path);
    send_frames(channel, {}, Urgency::kImmediate);
  }
  channel.is_confirmed = channel.socket == &socket;
}

}  // namespace batchstore
