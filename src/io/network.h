// Authenticated, ordered, framed connections. TCP and the simulator implement it.
#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include <algorithm>
#include <array>
#include <span>
#include <string>

#include "common/memory_pin.h"
#include "common/types.h"

namespace batchstore {

using ConnectionId = uint64_t;  // Never reused; 0 is no connection.

inline constexpr size_t kMaxFrameBytes = size_t{16} << 20U;
// What a frame occupies on the wire beyond its content.
inline constexpr size_t kFrameOverheadBytes = 4;
// In one system call, and so in one datagram.
inline constexpr size_t kMaxFramesPerSend = 64;

// The replies that one peer may have outstanding in datagrams, unless a single datagram holds more.
inline constexpr size_t kDatagramWindowBytes = size_t{32} << 10U;

// Which secret the connecting side proved. Each role has the rights of those before it;
// kAdministrator has all rights of a client. On an outgoing connection, the peer is reported as kNode.
enum class Role : uint8_t { kReader, kWriter, kAdministrator, kNode };

constexpr std::string_view get_role_name(Role role) {
  constexpr std::array<std::string_view, 4> kNames{"reader", "writer", "administrator", "node"};
  return kNames[static_cast<size_t>(role)];
}

// A busy receiver may leave a kDeferrable datagram unread for kMaxDatagramDeferral, to handle several per
// wake-up, and a kBatched one for kMaxBatchDeferral. That delays no other input. At a listening node,
// kControl datagrams have a queue of their own, which is read in every turn.
enum class Urgency : uint8_t { kImmediate, kDeferrable, kControl, kBatched };
inline constexpr Duration kMaxDatagramDeferral = std::chrono::milliseconds(8);
inline constexpr Duration kMaxBatchDeferral = std::chrono::milliseconds(16);

// A frame whose content is `head` followed by `body`.
struct SplitFrame {
  Bytes head;
  Bytes body;
  // Optional. Protects `body`, so the transport may take it instead of a copy for retransmissions.
  MemoryPin* body_pin = nullptr;

  size_t size() const { return head.size() + body.size(); }
  void copy_to(std::byte* output) const {
    std::copy_n(body.data(), body.size(), std::copy_n(head.data(), head.size(), output));
  }
};

// Handlers run on the runtime's thread, never inside a call to Network.
class NetworkHandler {
 public:
  virtual ~NetworkHandler() = default;
  // `frame` is not empty, and is valid until the handler returns.
  virtual void on_frame(ConnectionId connection, Role peer_role, Bytes frame) = 0;
  // The connection failed or the peer closed it; frames in transit may be lost. `cause` is
  // PermissionDenied if authentication failed, FailedPrecondition if the peer's release is incompatible, and
  // ResourceExhausted if either end has reached a limit. Not called after Network::close.
  virtual void on_disconnect(ConnectionId connection, const absl::Status& cause) = 0;
};

class Network {
 public:
  virtual ~Network() = default;
  // The role that this process proves on its outgoing connections.
  virtual Role get_role() const { return Role::kNode; }
  // Returns whether `address` is known to be on this host. Never blocks, so it resolves no name.
  virtual bool is_local_address(const std::string& /*address*/) const { return false; }
  // `address` is "host:port". An accepted connection is first seen in on_frame.
  virtual absl::Status listen(const std::string& address, NetworkHandler& handler) = 0;
  // Returns at once. Frames may be sent right away; a failure is reported through on_disconnect.
  virtual ConnectionId connect(const std::string& address, NetworkHandler& handler) = 0;
  // Like connect, but needs neither TCP nor TLS until the first stream frame. Datagrams may be sent at once:
  // the first ones wait for one round trip, and use the stream if the path blocks them. The end of the peer's
  // process is reported only in response to a datagram, unless the stream is open.
  //
  // The acceptor sees the datagrams and the stream as two connections. It sends each frame of the former in a
  // datagram, and discards one that does not fit.
  virtual ConnectionId connect_lazily(const std::string& address, NetworkHandler& handler) {
    return connect(address, handler);
  }
  // Like append_frame, but on a lazy connection it opens no TCP stream unless the path blocks datagrams. The
  // frame travels in the session's own stream, which retransmits it and controls congestion. The acceptor
  // sees that as a third connection, and may answer with frames of any size. Frames keep their order only
  // until the session is replaced.
  virtual std::byte* append_session_frame(ConnectionId connection, size_t size) {
    return append_frame(connection, size);
  }
  // Makes a session's stream find out whether its peer has ended, although it has no frame to send.
  virtual void probe_peer(ConnectionId /*connection*/) {}
  // Returns how long the peer has taken so far to authenticate an outgoing connection that its host has
  // accepted.
  virtual Duration get_handshake_duration(ConnectionId /*connection*/) { return {}; }
  // The input of `connection` is handled in every turn of the event loop, however much other input waits.
  virtual void prioritize_connection(ConnectionId /*connection*/) {}
  // Queues a frame of `size` bytes and returns its memory, to be filled before the next call to Network.
  // All frames queued in one turn of the event loop leave in one write. On a closed connection the frame is
  // discarded. A connection whose queue exceeds the transport's limit is disconnected.
  virtual std::byte* append_frame(ConnectionId connection, size_t size) = 0;
  // Like append_frame for each of `frames`, except that the transport may write them at once, which saves a
  // copy but merges them with no later frame. Their memory need not outlive the call.
  virtual void send_frames(ConnectionId connection, std::span<const SplitFrame> frames) {
    for (const SplitFrame& frame : frames) frame.copy_to(append_frame(connection, frame.size()));
  }
  // Returns the bytes queued and not yet accepted by the kernel.
  virtual size_t get_queued_bytes(ConnectionId connection) = 0;
  // Makes one attempt to send the queued frames, then closes. Unknown ids are ignored.
  virtual void close(ConnectionId connection) = 0;

  // A connection may also carry datagrams, which cost less CPU time but can be lost and reordered, and have
  // no congestion control. Their frames arrive at most once, through on_frame while it is open.
  //
  // Returns the bytes that one datagram holds, with kFrameOverheadBytes per frame, or 0 while datagrams are
  // not known to pass. On an outgoing connection, a call that returns 0 may start a test of the path.
  virtual size_t get_datagram_capacity(ConnectionId /*connection*/) { return 0; }
  // Returns whether a reply may be requested by datagram. `outstanding_bytes` includes it. The receive
  // buffers hold that much from all peers at once.
  bool has_room_for_reply(ConnectionId connection, size_t reply_bytes, size_t outstanding_bytes) {
    const size_t capacity = get_datagram_capacity(connection);
    return reply_bytes <= capacity && outstanding_bytes <= std::max(capacity, kDatagramWindowBytes);
  }
  // Sends `frames` at once in one datagram, or sends nothing and returns false.
  virtual bool try_send_datagram(ConnectionId /*connection*/, std::span<const SplitFrame> /*frames*/,
                                 Urgency /*urgency*/) {
    return false;
  }
  // While many clients send datagrams to a listening node, it may leave all but the kControl ones unread for
  // `period`, which is initially 0. It does so only if `should_poll` returns true, which is not called with
  // few clients. Repeat the call periodically.
  virtual void set_polling_period(Duration /*period*/, absl::FunctionRef<bool()> /*should_poll*/) {}
  // Reports a suspected loss on an outgoing connection. Its capacity is then 0 for a backoff delay, or until
  // datagrams have brought `awaited_frame_count` more frames, which shows that they were only late.
  virtual void suspend_datagrams(ConnectionId /*connection*/, size_t /*awaited_frame_count*/) {}
};

}  // namespace batchstore
