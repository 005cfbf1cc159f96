// One bound UDP socket on an event loop.
#pragma once

#include <sys/uio.h>

#include "io/event_loop.h"
#include "io/polling_policy.h"
#include "io/socket.h"

namespace batchstore {

class DatagramSocket final : private DescriptorHandler {
 public:
  static constexpr size_t kMaxDatagramBytes = size_t{64} << 10U;
  static constexpr size_t kDatagramsPerRead = 4;
  static constexpr size_t kReadBufferBytes = kDatagramsPerRead * kMaxDatagramBytes;

  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `packet` is valid until the call returns. The call must not destroy `socket`.
    virtual void on_packet(DatagramSocket& socket, const IpAddress& source, MutableBytes packet) = 0;
  };

  // `read_buffer` has kReadBufferBytes, and is used only while the loop dispatches this socket.
  DatagramSocket(EventLoop& loop, std::byte* read_buffer, Receiver& receiver)
      : loop_(loop), read_buffer_(read_buffer), receiver_(receiver) {}
  ~DatagramSocket() override;

  // `urgency` is that of the datagrams that `socket` receives. Call it once.
  absl::Status start_receiving(FileDescriptor socket, Urgency urgency);
  // Unless `packet_bytes` is 0, the kernel or the network card splits `pieces` into packets of that size.
  // Returns false if the kernel refuses them: its send buffer is full, or the path's MTU too small.
  bool try_send_packets(const IpAddress& destination, std::span<iovec> pieces, uint16_t packet_bytes);
  // Includes the kernel's overhead.
  size_t get_receive_buffer_bytes() const;

 private:
  void on_ready(uint32_t events) override;
  // Returns the number of datagrams.
  size_t receive_datagrams();

  EventLoop& loop_;
  std::byte* read_buffer_;
  Receiver& receiver_;
  FileDescriptor socket_;
  struct QueuedPacket {
    IpAddress destination;
    iovec piece;
    std::array<std::byte, 468> data;
  };
  void flush_packets();
  std::array<QueuedPacket, 32> queued_packets_;
  std::array<mmsghdr, 32> queued_messages_;
  unsigned queued_count_ = 0;
  std::unique_ptr<Timer> flush_timer_ = loop_.create_flush_timer([this] { flush_packets(); });
  bool is_polling_ = false;
  PollingPolicy polling_;
  std::unique_ptr<Timer> poll_timer_;  // Null unless the datagrams are deferrable.
};

}  // namespace batchstore
