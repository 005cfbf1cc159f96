// The production Network: TLS over TCP, and UDP beside it. See docs/formats/wire.md.
#pragma once

#include <memory>

#include "io/event_loop.h"
#include "io/key_store.h"
#include "io/network.h"
#include "io/open_file_limit.h"
#include "io/wire_version.h"

namespace batchstore {

// Every connection is authenticated by a TLS handshake. It stays encrypted unless both ends waive that.
enum class Encryption : uint8_t { kAlways, kExceptLoopback, kNever };
// Accepts the values of the key `encryption` in cluster.toml.
absl::StatusOr<Encryption> parse_encryption(std::string_view text);

struct TcpOptions {
  Encryption encryption = Encryption::kAlways;
  WireVersionRange wire_versions = kWireVersions;
  // From connect or accept until the peer is authenticated, name resolution included.
  Duration handshake_timeout = std::chrono::seconds(10);
  // A connection closes when output stays unacknowledged, or the peer's window closed, for this long. An
  // idle connection is probed once a minute.
  Duration dead_peer_timeout = std::chrono::seconds(10);
  // Accepted connections, authenticated or not. Further ones are refused with ResourceExhausted.
  size_t max_accepted_connections = 16384;
  // Those of them with a role other than kNode. The difference stays available to nodes.
  size_t max_client_connections = 16384;
  // Output of one connection that the kernel has not accepted.
  size_t max_queued_bytes = 4 * kMaxFrameBytes;
  // Totals of the output of accepted connections, and of the incomplete input frames of all connections.
  // Above either limit, the connection with the largest share is disconnected. Each applies per thread, and
  // the first also to the buffers of all accepted sessions.
  size_t max_total_queued_bytes = 16 * kMaxFrameBytes;
  size_t max_buffered_input_bytes = 16 * kMaxFrameBytes;
  // Threads that do the socket work of a node's accepted connections, or of a client's outgoing ones;
  // handlers still run on the loop's thread. Raises the rate beyond what one core can send. Off by default
  // because each message is then copied between threads. A coordinator with spare cores turns it on
  // (journal/transport.md), and so does an import (journal/parallel-import.md).
  uint32_t io_thread_count = 0;
  // Whether listen also binds the UDP port of the same number. Streams of I/O threads get no datagrams.
  // All calls to listen must then pass the same handler.
  bool accepts_datagrams = false;
  // Sessions of Network::connect_lazily. Further initiators use their streams.
  size_t max_accepted_sessions = 32768;
  // Until a session's first hello is repeated. The duration of the last handshake is added.
  Duration hello_timeout = std::chrono::milliseconds(50);
  // After this long without an acknowledgement in a session stream, an initiator tests whether TCP passes.
  Duration stall_timeout = std::chrono::milliseconds(120);
  // An initiator ends a session that has received nothing for 1 to 2 of these, and an acceptor after 3 to 4.
  Duration session_idle_period = std::chrono::seconds(15);
  // Limits UDP payloads beyond what the path's MTU does. At least 512.
  uint32_t max_packet_bytes = UINT16_MAX;
  // If not empty, listen binds these instead of its argument, which is then the advertised address.
  std::vector<std::string> bind_addresses;
};

// Only Role::kNode can listen; it accepts every role. The network must be
// used on the thread of `loop`, and destroyed before `loop` but not from inside one of its own handlers.
std::unique_ptr<Network> create_tcp_network(EventLoop& loop, NetworkIdentity identity,
                                            const TcpOptions& options = {});

}  // namespace batchstore
