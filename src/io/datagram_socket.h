// One bound UDP socket on an event loop.
#pragma once

#include <sys/epoll.h>
#include <sys/uio.h>

#include "io/event_loop.h"
#include "io/polling_policy.h"
#include "io/polling_schedule.h"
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
    // An ICMP error has quoted `packet`, the start of one that `socket` sent.
    virtual void on_undeliverable_packet(DatagramSocket& socket, Bytes packet, int error_number) = 0;
  };

  // `read_buffer` has kReadBufferBytes, and is used only while the loop dispatches this socket.
  DatagramSocket(EventLoop& loop, std::byte* read_buffer, Receiver& receiver)
      : loop_(loop), read_buffer_(read_buffer), receiver_(receiver) {}
  ~DatagramSocket() override;

  // `queue` is the byte that steers packets to `socket`; see DatagramHeader::kHandshakeQueue. Call it once.
  absl::Status start_receiving(FileDescriptor socket, uint8_t queue);
  // The socket is read only on the ticks of `schedule` while those are in use. `schedule` must outlive it.
  void follow_schedule(PollingSchedule& schedule) { schedule_ = &schedule; }
  // See EventLoop::prioritize_descriptor.
  void prioritize_input() { loop_.prioritize_descriptor(socket_.get(), *this); }
  bool try_send_packet(const IpAddress& destination, Bytes packet);
  // Unless `packet_bytes` is 0, the kernel or the network card splits `pieces` into packets of that size.
  // Returns false, with errno set, if the kernel refuses them: its send buffer is full, or the path's MTU too
  // small.
  bool try_send_packets(const IpAddress& destination, std::span<iovec> pieces, uint16_t packet_bytes);
  // Includes the kernel's overhead.
  size_t get_receive_buffer_bytes() const;
  // The payload that the receive buffer holds from each of the socket's peers at once. Its owner sets it.
  size_t get_peer_window_bytes() const { return peer_window_bytes_; }
  void set_peer_window_bytes(size_t size) { peer_window_bytes_ = size; }

 private:
  void on_ready(uint32_t events) override;
  // Returns the number of datagrams.
  size_t receive_datagrams();
  void receive_errors();
  // Returns nullopt to wait for input.
  std::optional<Duration> choose_poll_time(size_t datagram_count);

  EventLoop& loop_;
  std::byte* read_buffer_;
  Receiver& receiver_;
  FileDescriptor socket_;
  size_t max_datagrams_per_turn_ = 0;
  size_t peer_window_bytes_ = 0;
  bool is_polling_ = false;
  PollingSchedule* schedule_ = nullptr;
  std::optional<PollingPolicy> polling_;  // Set if the datagrams are deferrable.
  std::unique_ptr<Timer> poll_timer_ = loop_.create_timer([this] { on_ready(EPOLLIN); });
};

struct DatagramPath {
  DatagramSocket* socket = nullptr;
  IpAddress peer{};
  uint16_t packet_bytes = 0;  // The largest UDP payload.
};

}  // namespace batchstore
