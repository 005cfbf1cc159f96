// Accepts connections on one listening socket.
#pragma once

#include "io/event_loop.h"
#include "io/socket.h"

namespace batchstore {

class Listener final : private DescriptorHandler {
 public:
  using AcceptCallback = absl::AnyInvocable<void(FileDescriptor)>;

  Listener(EventLoop& loop, AcceptCallback on_accept);
  ~Listener() override;

  // Call it once.
  absl::Status start_listening(const IpAddress& address, uint16_t port, Duration dead_peer_timeout);

 private:
  void on_ready(uint32_t events) override;

  EventLoop& loop_;
  AcceptCallback on_accept_;
  std::unique_ptr<Timer> resume_timer_;
  FileDescriptor socket_;
  bool is_exhausted_ = false;  // The last accept failed for lack of descriptors or memory.
};

}  // namespace batchstore
