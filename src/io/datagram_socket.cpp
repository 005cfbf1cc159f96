#include "io/datagram_socket.h"

#include <sys/epoll.h>

#include <array>

#include "common/errors.h"

namespace batchstore {
namespace {

constexpr size_t kMaxReadsPerTurn = 32;

}  // namespace

DatagramSocket::~DatagramSocket() {
  if (socket_.is_open()) loop_.unwatch_descriptor(socket_.get(), *this);
}

absl::Status DatagramSocket::bind_address(const IpAddress& address, uint16_t port) {
  BATCHSTORE_ASSIGN_OR_RETURN(FileDescriptor socket, open_datagram_socket(address, port));
  BATCHSTORE_RETURN_IF_ERROR(loop_.watch_descriptor(socket.get(), EPOLLIN, *this));
  socket_ = std::move(socket);
  return absl::OkStatus();
}

bool DatagramSocket::try_send_datagram(const IpAddress& destination, std::span<iovec> pieces) {
  const msghdr message{.msg_name = const_cast<IpAddress*>(&destination),
                       .msg_namelen = sizeof destination,
                       .msg_iov = pieces.data(),
                       .msg_iovlen = pieces.size()};
  return sendmsg(socket_.get(), &message, 0) >= 0;
}

size_t DatagramSocket::get_receive_buffer_bytes() const {
  return get_socket_option(socket_.get(), SOL_SOCKET, SO_RCVBUF);
}

void DatagramSocket::on_ready(uint32_t /*events*/) {
  std::array<IpAddress, kDatagramsPerRead> sources{};
  std::array<iovec, kDatagramsPerRead> buffers{};
  std::array<mmsghdr, kDatagramsPerRead> messages{};
  for (size_t read_count = 0; read_count < kMaxReadsPerTurn; ++read_count) {
    for (size_t index = 0; index < kDatagramsPerRead; ++index) {
      buffers[index] = {read_buffer_ + index * kMaxDatagramBytes, kMaxDatagramBytes};
      messages[index].msg_hdr = {&sources[index], sizeof(IpAddress), &buffers[index], 1};
    }
    const int count = recvmmsg(socket_.get(), messages.data(), kDatagramsPerRead, 0, nullptr);
    for (int index = 0; index < count; ++index) {
      const auto* data = static_cast<const std::byte*>(buffers[index].iov_base);
      receiver_.on_datagram(*this, sources[index], {data, messages[index].msg_len});
    }
    if (count != kDatagramsPerRead) return;
  }
}

}  // namespace batchstore
