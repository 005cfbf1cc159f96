#include "io/datagram_socket.h"

#include <liburing.h>
#include <netinet/udp.h>
#include <sys/epoll.h>

#include <array>
#include <cstring>

#include "common/check.h"
#include "common/errors.h"
#include "io/experiment.h"

namespace batchstore {
namespace {

constexpr size_t kMaxDatagramsPerTurn = 128;

struct alignas(cmsghdr) ControlBuffer {
  std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes{};
};

// Receive offload joins consecutive packets of one size and sender into one message.
size_t get_packet_bytes(mmsghdr& message) {
  const cmsghdr* header = CMSG_FIRSTHDR(&message.msg_hdr);
  uint32_t size = message.msg_len;
  if (header != nullptr && header->cmsg_type == UDP_GRO) std::memcpy(&size, CMSG_DATA(header), sizeof size);
  return size;
}

}  // namespace

DatagramSocket::~DatagramSocket() {
  if (socket_.is_open()) loop_.unwatch_descriptor(socket_.get(), *this);
}

absl::Status DatagramSocket::start_receiving(FileDescriptor socket, Urgency urgency) {
  BATCHSTORE_RETURN_IF_ERROR(loop_.watch_descriptor(socket.get(), EPOLLIN, *this));
  socket_ = std::move(socket);
  if (urgency == Urgency::kDeferrable) poll_timer_ = loop_.create_timer([this] { on_ready(EPOLLIN); });
  return absl::OkStatus();
}

void DatagramSocket::flush_packets() {
  const unsigned count = std::exchange(queued_count_, 0);
  if (!is_variant_enabled(kUsesIoUring)) {
    sendmmsg(socket_.get(), queued_messages_.data(), count, 0);
    return;
  }
  static thread_local io_uring ring;
  static thread_local const int result = io_uring_queue_init(32, &ring, 0);
  BATCHSTORE_CHECK(result == 0);
  for (unsigned index = 0; index < count; ++index)
    io_uring_prep_sendmsg(io_uring_get_sqe(&ring), socket_.get(), &queued_messages_[index].msg_hdr, 0);
  io_uring_submit_and_wait(&ring, count);
  io_uring_cq_advance(&ring, count);
}

bool DatagramSocket::try_send_packets(const IpAddress& destination, std::span<iovec> pieces,
                                      uint16_t packet_bytes) {
  if (is_variant_enabled(kUsesSendmmsg | kUsesIoUring) && pieces.size() == 2 && pieces[1].iov_len <= 440) {
    if (queued_count_ == 0) flush_timer_->set_deadline({});
    QueuedPacket& packet = queued_packets_[queued_count_];
    packet.destination = destination;
    packet.piece = {packet.data.data(), 0};
    for (const iovec& piece : pieces) {
      std::memcpy(&packet.data[packet.piece.iov_len], piece.iov_base, piece.iov_len);
      packet.piece.iov_len += piece.iov_len;
    }
    queued_messages_[queued_count_].msg_hdr = {&packet.destination, sizeof destination, &packet.piece, 1};
    if (++queued_count_ == queued_packets_.size()) flush_packets();
    return true;
  }
  msghdr message{.msg_name = const_cast<IpAddress*>(&destination),
                 .msg_namelen = sizeof destination,
                 .msg_iov = pieces.data(),
                 .msg_iovlen = pieces.size()};
  ControlBuffer control;
  if (packet_bytes != 0) {
    message.msg_control = &control;
    message.msg_controllen = CMSG_SPACE(sizeof packet_bytes);
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof packet_bytes);
    header->cmsg_level = SOL_UDP;
    header->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(header), &packet_bytes, sizeof packet_bytes);
  }
  return sendmsg(socket_.get(), &message, 0) >= 0;
}

size_t DatagramSocket::get_receive_buffer_bytes() const {
  return get_socket_option(socket_.get(), SOL_SOCKET, SO_RCVBUF);
}

void DatagramSocket::on_ready(uint32_t /*events*/) {
  const size_t datagram_count = receive_datagrams();
  if (!poll_timer_) return;
  const Duration now = loop_.get_time();
  const Duration delay = polling_.record_drain(now, datagram_count);
  const bool should_poll = delay != Duration{} && datagram_count < kMaxDatagramsPerTurn;
  if (should_poll) poll_timer_->set_deadline(now + delay * (is_variant_enabled(kDoublesDeferral) ? 2 : 1));
  if (std::exchange(is_polling_, should_poll) != should_poll) {
    loop_.set_watched_events(socket_.get(), should_poll ? 0 : uint32_t{EPOLLIN}, *this);
  }
}

size_t DatagramSocket::receive_datagrams() {
  std::array<IpAddress, kDatagramsPerRead> sources{};
  std::array<iovec, kDatagramsPerRead> buffers{};
  std::array<mmsghdr, kDatagramsPerRead> messages{};
  std::array<ControlBuffer, kDatagramsPerRead> controls;
  size_t total_count = 0;
  while (total_count < kMaxDatagramsPerTurn) {
    for (size_t index = 0; index < kDatagramsPerRead; ++index) {
      buffers[index] = {read_buffer_ + index * kMaxDatagramBytes, kMaxDatagramBytes};
      messages[index].msg_hdr = {&sources[index],  sizeof(IpAddress),    &buffers[index], 1,
                                 &controls[index], sizeof(ControlBuffer)};
    }
    const int count = recvmmsg(socket_.get(), messages.data(), kDatagramsPerRead, 0, nullptr);
    for (int index = 0; index < count; ++index, ++total_count) {
      auto* data = static_cast<std::byte*>(buffers[index].iov_base);
      const size_t size = messages[index].msg_len;
      const size_t packet_bytes = get_packet_bytes(messages[index]);
      for (size_t offset = 0; offset < size; offset += packet_bytes) {
        receiver_.on_packet(*this, sources[index], {data + offset, std::min(packet_bytes, size - offset)});
      }
    }
    if (count != kDatagramsPerRead) break;
  }
  return total_count;
}

}  // namespace batchstore
