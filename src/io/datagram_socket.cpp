#include "io/datagram_socket.h"

#include <linux/errqueue.h>
#include <netinet/udp.h>
#include <sys/epoll.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "common/check.h"
#include "common/errors.h"
#include "io/datagram_format.h"

namespace batchstore {
namespace {

constexpr size_t kMaxDatagramsPerTurn = 128;
constexpr size_t kMaxHandshakesPerTurn = 64;  // One without a ticket takes a key exchange.
// Linux doubles it. Heartbeats may queue behind that much in the network card.
constexpr int kStreamSendBufferBytes = 256 << 10;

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

absl::Status DatagramSocket::start_receiving(FileDescriptor socket, uint8_t queue) {
  BATCHSTORE_RETURN_IF_ERROR(loop_.watch_descriptor(socket.get(), EPOLLIN, *this));
  socket_ = std::move(socket);
  max_datagrams_per_turn_ =
      queue == DatagramHeader::kHandshakeQueue ? kMaxHandshakesPerTurn : kMaxDatagramsPerTurn;
  if (queue == DatagramHeader::kStreamQueue)
    setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUF, &kStreamSendBufferBytes, sizeof kStreamSendBufferBytes);
  if (Urgency{queue} == Urgency::kDeferrable) polling_.emplace(kMaxDatagramDeferral);
  if (Urgency{queue} == Urgency::kBatched) polling_.emplace(kMaxBatchDeferral);
  if (Urgency{queue} == Urgency::kControl) prioritize_input();
  return absl::OkStatus();
}

bool DatagramSocket::try_send_packet(const IpAddress& destination, Bytes packet) {
  iovec piece{const_cast<std::byte*>(packet.data()), packet.size()};
  return try_send_packets(destination, {&piece, 1}, 0);
}

bool DatagramSocket::try_send_packets(const IpAddress& destination, std::span<iovec> pieces,
                                      uint16_t packet_bytes) {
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
  // The first attempt may only report an ICMP error about an earlier packet. ENOBUFS is a loss in this host.
  const auto try_send = [&] { return sendmsg(socket_.get(), &message, 0) >= 0 || errno == ENOBUFS; };
  return try_send() || (errno != EAGAIN && try_send());
}

size_t DatagramSocket::get_receive_buffer_bytes() const {
  return get_socket_option(socket_.get(), SOL_SOCKET, SO_RCVBUF);
}

void DatagramSocket::receive_errors() {
  for (size_t count = 0; count < kMaxDatagramsPerTurn; ++count) {
    std::array<std::byte, DatagramHeader::kEncodedBytes> quote{};
    iovec buffer{quote.data(), quote.size()};
    alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(IpAddress))>
        control{};
    msghdr message{
        .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    const ssize_t size = recvmsg(socket_.get(), &message, MSG_ERRQUEUE);
    if (size < 0) return;
    const cmsghdr* header = CMSG_FIRSTHDR(&message);
    sock_extended_err error{};
    if (header != nullptr) std::memcpy(&error, CMSG_DATA(header), sizeof error);
    receiver_.on_undeliverable_packet(*this, Bytes(quote).first(size), static_cast<int>(error.ee_errno));
  }
}

std::optional<Duration> DatagramSocket::choose_poll_time(size_t datagram_count) {
  const Duration now = loop_.get_time();
  const Duration delay = polling_ ? polling_->record_drain(now, datagram_count) : Duration{};
  if (datagram_count >= kMaxDatagramsPerTurn) return std::nullopt;
  if (const auto tick = schedule_ != nullptr ? schedule_->find_tick(now, delay) : std::nullopt) {
    BATCHSTORE_PROBE("datagram.tick_scheduled");
    return tick;
  }
  return delay == Duration{} ? std::nullopt : std::optional(now + delay);
}

void DatagramSocket::on_ready(uint32_t events) {
  if ((events & EPOLLERR) != 0) receive_errors();
  const size_t datagram_count = receive_datagrams();
  if (schedule_ == nullptr && !polling_) return;
  const std::optional<Duration> poll_time = choose_poll_time(datagram_count);
  if (poll_time && !is_polling_) loop_.suspend_descriptor(socket_.get());
  is_polling_ = poll_time || (is_polling_ && !loop_.try_resume_descriptor(socket_.get(), EPOLLIN, *this));
  if (is_polling_)
    poll_timer_->set_deadline(poll_time ? *poll_time : loop_.get_time() + kMaxDatagramDeferral);
}

size_t DatagramSocket::receive_datagrams() {
  std::array<IpAddress, kDatagramsPerRead> sources{};
  std::array<iovec, kDatagramsPerRead> buffers{};
  std::array<mmsghdr, kDatagramsPerRead> messages{};
  std::array<ControlBuffer, kDatagramsPerRead> controls;
  size_t total_count = 0;
  while (total_count < max_datagrams_per_turn_) {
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
