// A thread that does the socket work of some connections on behalf of the main loop.
#pragma once

#include <thread>

#include "io/connection_table.h"
#include "io/mailbox.h"

namespace batchstore {

// All public methods, and the connections' handlers, run on the thread of `main_loop`.
class IoThread final : private NetworkHandler {
 public:
  IoThread(EventLoop& main_loop, std::unique_ptr<EventLoop> io_loop, SharedNetworkState& shared);
  ~IoThread() override;

  // With `should_evict`, the connection takes the place of an anonymous one.
  void add_accepted(ConnectionId id, NetworkHandler& handler, FileDescriptor socket, bool should_evict);
  void add_outgoing(ConnectionId id, NetworkHandler& handler, const std::string& address);
  // Returns null if the frame is to be discarded.
  std::byte* append_frame(ConnectionId id, size_t size);
  size_t get_queued_bytes(ConnectionId id) const;
  void close_connection(ConnectionId id);
  size_t get_accepted_count() const { return accepted_count_; }

 private:
  // The main thread's view of a connection.
  struct Proxy {
    size_t get_queued_bytes() const { return appended_bytes - sent_bytes->load(std::memory_order_relaxed); }

    NetworkHandler* handler = nullptr;
    SentByteCounter sent_bytes;
    uint64_t appended_bytes = 0;
    bool is_accepted = false;
    bool is_known_to_handler = false;
    bool is_aborted = false;
  };

  // Returns false if `id` is unknown.
  bool erase_proxy(ConnectionId id);
  void handle_inbound_event(const Mailbox::Event& event, Bytes payload);

  // These three run on the I/O thread.
  void handle_outbound_event(const Mailbox::Event& event, Bytes payload);
  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  const TcpOptions& options_;
  std::unique_ptr<EventLoop> io_loop_;
  ConnectionTable connections_;  // The I/O thread's.
  absl::flat_hash_map<ConnectionId, Proxy> proxies_;
  size_t accepted_count_ = 0;
  Mailbox inbound_;
  Mailbox outbound_;
  std::thread thread_;
};

}  // namespace batchstore
