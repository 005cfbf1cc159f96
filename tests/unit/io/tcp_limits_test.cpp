// Limits and malformed input, driven from plain sockets.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "common/errors.h"
#include "common/wire.h"
#include "io/frame.h"
#include "io/secure_stream.h"
#include "io/socket.h"
#include "unit/io/network_fixture.h"

namespace batchstore {
namespace {

using absl::StatusCode;
using std::chrono::milliseconds;

class TcpLimitsTest : public NetworkTest {
 protected:
  static void send_bytes(const FileDescriptor& socket, const Buffer& data) {
    ASSERT_EQ(send_immediately(socket.get(), data), absl::OkStatus());
  }

  absl::StatusOr<Buffer> receive_frame(const FileDescriptor& socket) {
    ChunkPool pool;
    FrameReader reader;
    absl::StatusOr<Bytes> frame = Bytes();
    std::byte byte{};
    while (frame.ok() && (frame->empty() || reader.has_renewal_frame())) {
      BATCHSTORE_CHECK(run_until([&] { return recv(socket.get(), &byte, 1, MSG_DONTWAIT) == 1; }));
      Bytes input(&byte, 1);
      frame = reader.read_frame(input, kMaxFrameBytes, pool);
    }
    if (!frame.ok()) return frame.status();
    return Buffer(frame->begin(), frame->end());
  }

  Buffer receive_bytes(const FileDescriptor& socket, size_t max_size) {
    Buffer data(max_size);
    ssize_t size = 0;
    BATCHSTORE_CHECK(
        run_until([&] { return (size = recv(socket.get(), data.data(), max_size, MSG_DONTWAIT)) > 0; }));
    data.resize(size);
    return data;
  }

  absl::Status receive_refusal(const FileDescriptor& socket) {
    constexpr size_t kAlertRecordBytes = 7;
    EXPECT_EQ(receive_bytes(socket, kAlertRecordBytes)[0], std::byte{21});
    return receive_frame(socket).status();
  }

  // Negotiates cleartext, so that the tests can send any bytes afterwards.
  absl::Status run_handshake(const FileDescriptor& socket) {
    ChunkPool pool;
    const TlsContext context;
    SecureStream stream(pool, {.key_ring = std::make_shared<KeyRing>(client_identity_.cluster_id,
                                                                     client_identity_.credentials),
                               .allows_cleartext = true});
    for (Buffer data;; data = receive_bytes(socket, 4096)) {
      const HandshakeStep step = stream.advance_handshake(context, data);
      BATCHSTORE_RETURN_IF_ERROR(step.status);
      send_bytes(socket, step.output);
      if (step.keys) return absl::OkStatus();
    }
  }

  // Returns an authenticated socket whose first frame the node has handled.
  FileDescriptor open_authenticated_socket() {
    FileDescriptor socket = port_.connect_socket();
    BATCHSTORE_CHECK(run_handshake(socket).ok());
    const size_t frame_count = node_handler_.frames.size();
    send_bytes(socket, encode_frame(Buffer(1)));
    BATCHSTORE_CHECK(run_until([&] { return node_handler_.frames.size() > frame_count; }));
    return socket;
  }

  ConnectionId get_last_accepted() const { return node_handler_.frames.back().connection; }
};
INSTANTIATE_TEST_SUITE_P(IoThreads, TcpLimitsTest, combine_with_encryptions(0, 1));

TEST_P(TcpLimitsTest, PeerWithoutTlsIsToldTheCause) {
  start_node();
  const FileDescriptor socket = port_.connect_socket();
  send_bytes(socket, encode_frame(wire::encode('B', 'S', 'T', 'R', uint16_t{3})));
  EXPECT_THAT(receive_frame(socket).status(), is_error(StatusCode::kFailedPrecondition, "wire version 3"));
}

TEST_P(TcpLimitsTest, ListenerWithoutTlsIsReported) {
  const int listener = port_.start_listening();
  ASSERT_EQ(fcntl(listener, F_SETFL, O_NONBLOCK), 0);
  const ConnectionId connection = connect_client();
  FileDescriptor socket;
  ASSERT_TRUE(run_until([&] {
    return (socket = FileDescriptor(accept4(listener, nullptr, nullptr, SOCK_CLOEXEC))).is_open();
  }));
  send_bytes(socket, encode_error_frame(make_frame_size_error(66326, 256)));
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
              is_error(StatusCode::kFailedPrecondition, "the listening side does not speak TLS"));
}

TEST_P(TcpLimitsTest, LargeRecordBeforeAuthenticationIsRefusedOnItsHeader) {
  start_node();
  const FileDescriptor socket = port_.connect_socket();
  send_bytes(socket, wire::encode('\x16', '\x03', '\x01', uint16_t{0xffff}));
  EXPECT_THAT(receive_refusal(socket), is_error(StatusCode::kUnavailable, "TLS failure"));
}

TEST_P(TcpLimitsTest, EmptyOrOversizedFrameIsRefusedOnItsHeader) {
  start_node();
  for (const FrameHeader size : {FrameHeader{0}, FrameHeader{kMaxFrameBytes + 1}}) {
    const FileDescriptor socket = open_authenticated_socket();
    send_bytes(socket, wire::encode(size));
    const auto is_size_error = is_error(StatusCode::kInvalidArgument, "frame size " + std::to_string(size));
    EXPECT_THAT(receive_frame(socket).status(), is_size_error);
    EXPECT_THAT(wait_for_disconnect(node_handler_, get_last_accepted()), is_size_error);
  }
}

TEST_P(TcpLimitsTest, SendingAnOversizedFrameDisconnects) {
  start_node();
  const ConnectionId connection = connect_client();
  send_text(*node_, introduce_connection(connection), std::string(kMaxFrameBytes + 1, 'x'));
  EXPECT_TRUE(absl::IsInvalidArgument(wait_for_disconnect(node_handler_, get_last_accepted())));
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
              is_error(StatusCode::kInvalidArgument, "closed by the peer: frame size"));
}

TEST_P(TcpLimitsTest, HandshakeTimesOutOnBothSides) {
  start_node({.handshake_timeout = milliseconds(20)});
  EXPECT_THAT(receive_refusal(port_.connect_socket()), is_error(StatusCode::kUnavailable, "20 ms"));
  const ReservedPort silent_port;
  silent_port.start_listening();
  EXPECT_THAT(
      wait_for_disconnect(client_handler_, node_->connect(silent_port.get_address(), client_handler_)),
      is_error(StatusCode::kUnavailable, "no handshake within 20 ms"));
}

TEST_P(TcpLimitsTest, ConnectionLimitRefusesUntilOneCloses) {
  start_node({.max_accepted_connections = 1});
  const ConnectionId first = connect_client();
  const ConnectionId accepted = introduce_connection(first);
  EXPECT_THAT(wait_for_disconnect(client_handler_, connect_client()),
              is_error(StatusCode::kResourceExhausted, "limit of 1 connections"));
  client_->close(first);
  EXPECT_FALSE(wait_for_disconnect(node_handler_, accepted).ok());
  introduce_connection(connect_client());
}

TEST_P(TcpLimitsTest, ClientLimitLeavesRoomForNodes) {
  start_node({.max_client_connections = 1});
  const ConnectionId first = connect_client();
  const ConnectionId accepted = introduce_connection(first);
  EXPECT_THAT(wait_for_disconnect(client_handler_, connect_client()),
              is_error(StatusCode::kResourceExhausted, "limit of 1 client connections"));
  send_text(*node_, node_->connect(port_.get_address(), node_handler_), "from a node");
  EXPECT_TRUE(run_until([&] { return node_handler_.frames.back().text == "from a node"; }));
  client_->close(first);
  EXPECT_FALSE(wait_for_disconnect(node_handler_, accepted).ok());
  introduce_connection(connect_client());
}

TEST_P(TcpLimitsTest, SilentConnectionsGiveWayToAuthenticatedOnes) {
  start_node({.max_accepted_connections = 40});
  const ConnectionId established = connect_client();
  introduce_connection(established);
  std::vector<FileDescriptor> silent_sockets;
  while (silent_sockets.size() < 100) {
    for (int index = 0; index < 10; ++index) silent_sockets.push_back(port_.connect_socket());
    const ConnectionId connection = connect_client();
    introduce_connection(connection);
    client_->close(connection);
  }
  EXPECT_THAT(receive_refusal(silent_sockets[0]), is_error(StatusCode::kResourceExhausted, "handshake"));
  introduce_connection(established);
}

TEST_P(TcpLimitsTest, PeerThatDoesNotReadIsDisconnected) {
  constexpr size_t kLimit = size_t{1} << 20U;
  for (const TcpOptions& options :
       {TcpOptions{.max_queued_bytes = kLimit}, {.max_total_queued_bytes = kLimit}}) {
    node_handler_ = {};
    start_node(options);
    const ConnectionId bystander = introduce_connection(connect_client());
    const FileDescriptor socket = open_authenticated_socket();
    const ConnectionId accepted = get_last_accepted();
    ASSERT_TRUE(run_until([&] {
      send_text(*node_, accepted, std::string(kLimit / 8, 'x'));
      return node_handler_.disconnects.contains(accepted);
    }));
    EXPECT_THAT(node_handler_.disconnects[accepted],
                is_error(StatusCode::kResourceExhausted, "1048576 bytes"));
    EXPECT_FALSE(node_handler_.disconnects.contains(bystander));
  }
}

// Expected to fail: a server with 65 million symbols has 88 of 256 MB left, and these frames take 100 MB.
TEST_P(TcpLimitsTest, IncompleteFramesFitIntoTheMemoryOfALargeServer) {
  start_node();
  std::vector<FileDescriptor> senders(6);
  for (FileDescriptor& sender : senders) {
    sender = open_authenticated_socket();
    send_bytes(sender, wire::encode(FrameHeader{kMaxFrameBytes}));
  }
  introduce_connection(connect_client());
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(node_handler_.disconnects.empty()), "disconnects");
}

TEST_P(TcpLimitsTest, InputLimitDisconnectsTheLargestIncompleteFrame) {
  start_node({.max_buffered_input_bytes = 1'000'000});
  const FileDescriptor large_sender = open_authenticated_socket();
  const FileDescriptor small_sender = open_authenticated_socket();
  send_bytes(large_sender, wire::encode(FrameHeader{999'999}));
  send_bytes(small_sender, wire::encode(FrameHeader{1000}));
  EXPECT_THAT(receive_frame(large_sender).status(),
              is_error(StatusCode::kResourceExhausted, "buffered input"));
  send_bytes(small_sender, Buffer(1000));
  EXPECT_TRUE(run_until([&] { return node_handler_.frames.back().text.size() == 1000; }));
}

TEST_P(TcpLimitsTest, AcceptPausesWithoutDescriptorsAndResumes) {
  start_node();
  introduce_connection(connect_client());
  const FileDescriptor socket = port_.connect_socket();
  const uint64_t initial_pause_count = get_probe_counter("accept_paused");
  const Duration start_time = loop_->get_time();
  // UBSan needs a pipe for its first check of each polymorphic type, so use the types of the warning now.
  spdlog::warn("{}", std::string(make_socket_error("the test is about to cause", EMFILE).message()));
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = 0;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(run_until([&] { return get_probe_counter("accept_paused") >= initial_pause_count + 3; }));
  raise_open_file_limit();
  EXPECT_GE(loop_->get_time() - start_time, milliseconds(200));
  EXPECT_EQ(run_handshake(socket), absl::OkStatus());
}

TEST(SocketTest, AcceptedSocketInheritsTheOptions) {
  const ReservedPort port;
  const HostAndPort address = parse_address(port.get_address()).value();
  const FileDescriptor listener =
      open_listening_socket(resolve_host(address.host).value(), address.port, milliseconds(1234)).value();
  const FileDescriptor client = port.connect_socket();
  ASSERT_EQ(fcntl(listener.get(), F_SETFL, 0), 0);
  const FileDescriptor accepted(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  for (const auto& [level, name, expected] : {std::array<int, 3>{IPPROTO_TCP, TCP_NODELAY, 1},
                                              {IPPROTO_TCP, TCP_USER_TIMEOUT, 1234},
                                              {IPPROTO_TCP, TCP_KEEPIDLE, 60},
                                              {SOL_SOCKET, SO_KEEPALIVE, 1}}) {
    int value = 0;
    socklen_t size = sizeof value;
    ASSERT_EQ(getsockopt(accepted.get(), level, name, &value, &size), 0);
    EXPECT_EQ(value, expected);
  }
}

TEST(SocketTest, ParsesBracketedIpv6Address) {
  const HostAndPort address = parse_address("[::1]:9000").value();
  EXPECT_EQ(address.host, "::1");
  EXPECT_EQ(address.port, 9000);
  EXPECT_EQ(resolve_host(address.host).value().generic.sa_family, AF_INET6);
}

}  // namespace
}  // namespace batchstore
