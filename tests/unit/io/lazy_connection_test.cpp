#include <fstream>

#include "io/blocked_path.h"
#include "io/socket.h"
#include "io/stream_header.h"
#include "unit/io/network_fixture.h"

namespace batchstore {
namespace {

using absl::StatusCode;
using std::chrono::milliseconds;
using testing::IsEmpty;

class LazyConnectionTest : public NetworkTest {
 protected:
  LazyConnectionTest() { client_ = create_lazy_client(client_identity_); }

  // Nothing times out, so the transport of a frame does not depend on the machine's load.
  std::unique_ptr<Network> create_lazy_client(NetworkIdentity identity, TcpOptions options = {}) {
    options.hello_timeout = options.stall_timeout = std::chrono::hours(1);
    return create_client(std::move(identity), options);
  }

  // No stream can open, so whatever arrives has needed none.
  static TcpOptions make_datagram_only_options() {
    return {.max_accepted_connections = 0, .accepts_datagrams = true};
  }

  ConnectionId connect_lazily() { return client_->connect_lazily(port_.get_address(), client_handler_); }

  // Sends a datagram, and returns the node's id of the connection on which it arrives.
  ConnectionId deliver_datagram(ConnectionId connection) {
    const size_t frame_count = node_handler_.frames.size();
    EXPECT_TRUE(try_send_texts(*client_, connection, {"request"}));
    BATCHSTORE_CHECK(run_until([&] { return node_handler_.frames.size() > frame_count; }));
    return node_handler_.frames.back().connection;
  }

  // The same for a frame of the session stream.
  ConnectionId deliver_session_frame(ConnectionId connection, const std::string& text = "request") {
    const size_t frame_count = node_handler_.frames.size();
    send_session_text(connection, text);
    BATCHSTORE_CHECK(run_until([&] { return node_handler_.frames.size() > frame_count; }));
    EXPECT_TRUE(node_handler_.frames.back().text == text);
    return node_handler_.frames.back().connection;
  }

  void send_session_text(ConnectionId connection, const std::string& text) {
    std::memcpy(client_->append_session_frame(connection, text.size()), text.data(), text.size());
  }

  ReceivedFrame wait_for_reply() {
    BATCHSTORE_CHECK(run_until([&] { return !client_handler_.frames.empty(); }));
    return std::exchange(client_handler_.frames, {}).front();
  }
};
INSTANTIATE_TEST_SUITE_P(IoThreads, LazyConnectionTest, combine_with_encryptions(0, 1));

TEST_P(LazyConnectionTest, CarriesDatagramsAtOnceWithoutAStream) {
  start_node(make_datagram_only_options());
  const ConnectionId connection = connect_lazily();
  EXPECT_GT(client_->get_datagram_capacity(connection), 4200);
  const ConnectionId accepted = deliver_datagram(connection);
  EXPECT_EQ(node_handler_.frames.back().peer_role, Role::kAdministrator);
  ASSERT_TRUE(try_send_texts(*node_, accepted, {"reply"}));
  const ReceivedFrame reply = wait_for_reply();
  EXPECT_EQ(std::tuple(reply.connection, reply.peer_role, reply.text),
            std::tuple(connection, Role::kNode, "reply"));
  EXPECT_THAT(client_handler_.disconnects, IsEmpty());
}

TEST_P(LazyConnectionTest, TicketFromAnEarlierProcessSavesTheKeyExchange) {
  start_node();
  send_text(*node_, introduce_connection(connect_client()), "behind the ticket");
  wait_for_reply();
  node_.reset();
  start_node(make_datagram_only_options());
  const uint64_t initial_count = get_probe_counter("ticket_opened");
  deliver_datagram(connect_lazily());
  EXPECT_GT(get_probe_counter("ticket_opened"), initial_count);
}

TEST_P(LazyConnectionTest, DoesNotAskWhetherToPollForOneClient) {
  start_node(make_datagram_only_options());
  const ConnectionId connection = connect_lazily();
  int call_count = 0;
  for (int count = 0; count < 100; ++count) {
    node_->set_polling_period(milliseconds(4), [&] { return ++call_count != 0; });
    deliver_datagram(connection);
  }
  EXPECT_EQ(call_count, 0);
}

TEST_P(LazyConnectionTest, DeliversTheDatagramsOfManyClientsDuringAndAfterPolling) {
  start_node(make_datagram_only_options());
  std::vector<ConnectionId> connections(100);
  for (ConnectionId& connection : connections) deliver_datagram(connection = connect_lazily());
  const uint64_t initial_count = get_probe_counter("datagram.tick_scheduled");
  for (size_t index = 0; get_probe_counter("datagram.tick_scheduled") < initial_count + 10; ++index) {
    node_->set_polling_period(milliseconds(4), [] { return true; });
    deliver_datagram(connections[index % connections.size()]);
  }
  node_->set_polling_period(milliseconds(4), [] { return false; });
  const uint64_t final_count = get_probe_counter("datagram.tick_scheduled");
  for (const ConnectionId connection : connections) deliver_datagram(connection);
  EXPECT_EQ(get_probe_counter("datagram.tick_scheduled"), final_count);
}

TEST_P(LazyConnectionTest, HoldsNoMoreThanOneDatagramsCapacity) {
  const ConnectionId connection = connect_lazily();
  const std::string text(client_->get_datagram_capacity(connection) / 2, 'x');
  EXPECT_TRUE(try_send_texts(*client_, connection, {text}));
  EXPECT_FALSE(try_send_texts(*client_, connection, {text}));
}

TEST_P(LazyConnectionTest, OpensTheStreamWithItsFirstFrameAndEndsWithIt) {
  start_node({.accepts_datagrams = true});
  const ConnectionId connection = connect_lazily();
  const ConnectionId session = deliver_datagram(connection);
  const ConnectionId stream = introduce_connection(connection);
  EXPECT_NE(stream, session);
  send_text(*node_, stream, "reply");
  EXPECT_EQ(wait_for_reply().connection, connection);
  node_->close(stream);
  EXPECT_FALSE(wait_for_disconnect(client_handler_, connection).ok());
  EXPECT_FALSE(wait_for_disconnect(node_handler_, session).ok());
}

TEST_P(LazyConnectionTest, DeliversTheAcceptorsLastFrameAndThenItsClose) {
  start_node(make_datagram_only_options());
  const ConnectionId connection = connect_lazily();
  const ConnectionId accepted = deliver_datagram(connection);
  send_text(*node_, accepted, "last");
  node_->close(accepted);
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
              is_error(StatusCode::kUnavailable, "closed by the peer"));
  EXPECT_EQ(wait_for_reply().text, "last");
  EXPECT_THAT(node_handler_.disconnects, IsEmpty());
}

TEST_P(LazyConnectionTest, ReportsAPeerThatIsDown) {
  const ConnectionId connection = connect_lazily();
  ASSERT_TRUE(try_send_texts(*client_, connection, {"request"}));
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
              is_error(StatusCode::kUnavailable, "refused"));
}

// Shuts the node's UDP sockets down, so that it sends no reset, like a process that is killed.
void silence_datagram_sockets(uint16_t port) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    IpAddress address{};
    socklen_t size = sizeof address;
    if (get_socket_option(descriptor, SOL_SOCKET, SO_TYPE) == SOCK_DGRAM &&
        getsockname(descriptor, &address.generic, &size) == 0 && ntohs(address.ipv4.sin_port) == port) {
      shutdown(descriptor, SHUT_WR);
    }
  }
}

TEST_P(LazyConnectionTest, ReportsAKilledOrRestartedPeerAfterTheNextDatagram) {
  for (const bool is_restarted : {false, true}) {
    start_node(make_datagram_only_options());
    const ConnectionId connection = connect_lazily();
    deliver_datagram(connection);
    silence_datagram_sockets(port_.get_port());
    node_.reset();
    if (is_restarted) start_node(make_datagram_only_options());
    run_for(milliseconds(1));
    ASSERT_TRUE(try_send_texts(*client_, connection, {"request"}));
    EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
                is_error(StatusCode::kUnavailable, is_restarted ? "closed by the peer" : "refused"));
  }
}

TEST_P(LazyConnectionTest, UsesTheStreamIfThePathRejectsOrDropsDatagrams) {
  start_node();
  for (const bool is_dropped : {false, true}) {
    std::vector<FileDescriptor> unread_sockets;
    if (is_dropped) {
      client_ = create_client(client_identity_, {.hello_timeout = milliseconds(1)});
      unread_sockets =
          open_steered_datagram_sockets(resolve_host("127.0.0.1").value(), port_.get_port(), 1, 0).value();
    }
    const ConnectionId connection = connect_lazily();
    const ConnectionId accepted = deliver_datagram(connection);
    EXPECT_EQ(client_->get_datagram_capacity(connection), 0);
    send_text(*node_, accepted, "reply");
    EXPECT_EQ(wait_for_reply().connection, connection);
    // After a timeout, no later connection waits for another.
    EXPECT_EQ(client_->get_datagram_capacity(connect_lazily()) == 0, is_dropped);
  }
}

// Load can only lengthen the wait, so its upper bound is the fixture's timeout.
TEST_P(LazyConnectionTest, UsesTheStreamAfterTheDefaultHelloTimeout) {
  start_node();
  client_ = create_client(client_identity_, {});
  const std::vector<FileDescriptor> unread_sockets =
      open_steered_datagram_sockets(resolve_host("127.0.0.1").value(), port_.get_port(), 1, 0).value();
  const Duration start_time = loop_->get_time();
  deliver_datagram(connect_lazily());
  EXPECT_GE(loop_->get_time() - start_time, milliseconds(50));
}

TEST_P(LazyConnectionTest, LearnsTheCauseOfARefusalFromTheStream) {
  start_node({.accepts_datagrams = true});
  client_ = create_lazy_client(make_identity(derive_client_credential(generate_secret(), Role::kReader)));
  const ConnectionId connection = connect_lazily();
  ASSERT_TRUE(try_send_texts(*client_, connection, {"request"}));
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
              is_error(StatusCode::kPermissionDenied, "authentication failed"));
  EXPECT_THAT(node_handler_.frames, IsEmpty());
}

TEST_P(LazyConnectionTest, AtTheLimitAnUnusedSessionGivesWayAndThenStreamsServe) {
  start_node({.accepts_datagrams = true, .max_accepted_sessions = 2});
  const ConnectionId first = connect_lazily();
  const ConnectionId first_accepted = deliver_datagram(first);
  const ConnectionId unused = connect_lazily();
  EXPECT_NE(node_->get_datagram_capacity(deliver_datagram(connect_lazily())), 0);
  EXPECT_FALSE(wait_for_disconnect(client_handler_, unused).ok());
  EXPECT_EQ(node_->get_datagram_capacity(deliver_datagram(connect_lazily())), 0);
  EXPECT_EQ(deliver_datagram(first), first_accepted);
}

TEST_P(LazyConnectionTest, ReplacesAnIdleSessionUnnoticed) {
  TcpOptions options = make_datagram_only_options();
  options.session_idle_period = milliseconds(50);
  start_node(options);
  client_ = create_lazy_client(client_identity_, {.session_idle_period = options.session_idle_period});
  const ConnectionId connection = connect_lazily();
  const ConnectionId accepted = deliver_datagram(connection);
  EXPECT_THAT(wait_for_disconnect(node_handler_, accepted), is_error(StatusCode::kUnavailable, "idle"));
  EXPECT_NE(deliver_datagram(connection), accepted);
  EXPECT_THAT(client_handler_.disconnects, IsEmpty());
}

TEST_P(LazyConnectionTest, CarriesFramesOfAnySizeInOrderWithoutAStream) {
  start_node(make_datagram_only_options());
  for (const uint32_t packet_bytes : {512, 1452, 9000, UINT16_MAX}) {
    client_ = create_lazy_client(client_identity_, {.max_packet_bytes = packet_bytes});
    const ConnectionId connection = connect_lazily();
    const ConnectionId accepted = deliver_session_frame(connection, std::string(1'000'000, 'r'));
    EXPECT_EQ(node_handler_.frames.back().peer_role, Role::kAdministrator);
    EXPECT_NE(deliver_datagram(connection), accepted);
    std::vector<std::string> texts;
    for (size_t size = 1; size < 3'000'000; size += size / 2 + 1) {
      std::string text(size, 0);
      for (size_t index = 0; index < size; ++index) text[index] = static_cast<char>(index % 251 + size);
      texts.push_back(text);
      const Bytes content = std::as_bytes(std::span(text));
      const SplitFrame frame{content.first(size / 3), content.subspan(size / 3)};
      size % 4 == 0 ? send_text(*node_, accepted, text) : node_->send_frames(accepted, {&frame, 1});
    }
    EXPECT_GT(node_->get_queued_bytes(accepted), 0);
    ASSERT_TRUE(run_until([&] { return client_handler_.frames.size() == texts.size(); }));
    EXPECT_TRUE(
        std::ranges::equal(std::exchange(client_handler_.frames, {}), texts, {}, &ReceivedFrame::text));
    EXPECT_EQ(node_->get_queued_bytes(accepted), 0);
  }
}

TEST_P(LazyConnectionTest, AReadersSessionStreamHasTheReadersRole) {
  start_node(make_datagram_only_options());
  client_ = create_lazy_client(make_identity(derive_client_credential(node_secret_, Role::kReader)));
  deliver_session_frame(connect_lazily());
  EXPECT_EQ(node_handler_.frames.back().peer_role, Role::kReader);
}

TEST_P(LazyConnectionTest, ClosingOneConnectionOfASessionEndsTheOther) {
  start_node(make_datagram_only_options());
  const ConnectionId connection = connect_lazily();
  const ConnectionId datagrams = deliver_datagram(connection);
  node_handler_.after_frame = [&](const ReceivedFrame& frame) { node_->close(frame.connection); };
  send_session_text(connection, "first");
  send_session_text(connection, "second");
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
              is_error(StatusCode::kUnavailable, "closed by the peer"));
  EXPECT_FALSE(wait_for_disconnect(node_handler_, datagrams).ok());
  EXPECT_EQ(node_handler_.disconnects.size(), 1);
  EXPECT_EQ(node_handler_.frames.back().text, "first");
}

TEST_P(LazyConnectionTest, EndsTheSessionWithTheLargestBuffersAtTheTotalLimit) {
  TcpOptions options = make_datagram_only_options();
  options.max_total_queued_bytes = 1'000'000;
  start_node(options);
  const ConnectionId small = deliver_session_frame(connect_lazily());
  const ConnectionId large = deliver_session_frame(connect_lazily());
  send_text(*node_, large, std::string(900'000, 'l'));
  send_text(*node_, small, std::string(200'000, 's'));
  EXPECT_THAT(wait_for_disconnect(node_handler_, large),
              is_error(StatusCode::kResourceExhausted, "1000000 bytes"));
  EXPECT_EQ(wait_for_reply().text.size(), 200'000);
  EXPECT_EQ(node_handler_.disconnects.size(), 1);
}

TEST_P(LazyConnectionTest, AProbeFindsAKilledPeerAndReachesNoHandler) {
  start_node(make_datagram_only_options());
  const ConnectionId connection = connect_lazily();
  send_text(*node_, deliver_session_frame(connection), "reply");
  wait_for_reply();
  client_->probe_peer(connection);
  send_text(*node_, deliver_session_frame(connection), "reply");
  wait_for_reply();
  EXPECT_EQ(node_handler_.frames.size(), 2);
  run_for(5 * kAcknowledgementDelay);
  silence_datagram_sockets(port_.get_port());
  node_.reset();
  client_->probe_peer(connection);
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection),
              is_error(StatusCode::kUnavailable, "refused"));
}

TEST_P(LazyConnectionTest, ReportsABlockedSessionStreamAndThenUsesTheStream) {
  start_node({.accepts_datagrams = true});
  client_ = create_client(client_identity_, {.hello_timeout = std::chrono::hours(1)});
  const ConnectionId blocked = connect_lazily();
  deliver_datagram(blocked);
  silence_datagram_sockets(port_.get_port());
  send_session_text(blocked, "request");
  const absl::Status cause = wait_for_disconnect(client_handler_, blocked);
  EXPECT_THAT(cause, is_error(StatusCode::kUnavailable, "stopped carrying UDP"));
  EXPECT_TRUE(is_blocked_path_error(cause));
  const ConnectionId connection = connect_lazily();
  send_text(*node_, deliver_session_frame(connection), "reply");
  EXPECT_EQ(wait_for_reply().connection, connection);
}

// The node's kernel accepts connections, but the node answers nothing.
TEST_P(LazyConnectionTest, OpensFewStreamsToANodeThatLacksCpuTime) {
  port_.start_listening();
  const std::vector<FileDescriptor> unread_sockets =
      open_steered_datagram_sockets(resolve_host("127.0.0.1").value(), port_.get_port(), 1, 0).value();
  client_ = create_client(client_identity_, {.hello_timeout = milliseconds(2)});
  const uint64_t initial_count = get_probe_counter("session.tested_path");
  for (int count = 0; count < 100; ++count) send_session_text(connect_lazily(), "request");
  ASSERT_TRUE(run_until([&] { return get_probe_counter("session.tested_path") > initial_count; }));
  run_for(milliseconds(200));
  EXPECT_LT(get_probe_counter("session.tested_path") - initial_count, 10);
}

TEST_P(LazyConnectionTest, MovesAllHeldFramesToStreamsIfTheNetworkBlocksDatagrams) {
  start_node();
  const std::vector<FileDescriptor> unread_sockets =
      open_steered_datagram_sockets(resolve_host("127.0.0.1").value(), port_.get_port(), 1, 0).value();
  client_ = create_client(client_identity_, {.hello_timeout = milliseconds(2)});
  for (int count = 0; count < 30; ++count) send_session_text(connect_lazily(), "request");
  EXPECT_TRUE(run_until([&] { return node_handler_.frames.size() == 30; }));
}

using SessionRotationTest = LazyConnectionTest;
INSTANTIATE_TEST_SUITE_P(Encrypted, SessionRotationTest,
                         testing::Values(NetworkParameters{0, Encryption::kAlways}));

TEST_P(SessionRotationTest, EndsOnlyTheSessionsThatKeepTheOldSecret) {
  const ScratchDirectory directory;
  const auto outdated_client = create_lazy_client(client_identity_);
  node_identity_.secret_file = directory / "node";
  client_identity_.secret_file = directory / "client";
  start_node({.accepts_datagrams = true});
  client_ = create_lazy_client(client_identity_);
  const ConnectionId connection = connect_lazily();
  const ConnectionId old_session = deliver_datagram(connection);
  const ConnectionId old_stream = deliver_session_frame(connection);
  RecordingHandler outdated_handler;
  const ConnectionId outdated = outdated_client->connect_lazily(port_.get_address(), outdated_handler);

  const std::vector<Credential> added{{Role::kNode, generate_secret()}};
  std::ofstream(node_identity_.secret_file) << format_credentials(added);
  std::ofstream(client_identity_.secret_file)
      << format_credentials(std::vector{derive_client_credential(added[0].secret, Role::kAdministrator)});
  while (deliver_datagram(connection) == old_session) run_for(milliseconds(20));
  ASSERT_TRUE(try_send_texts(*node_, old_session, {"late reply"}));
  EXPECT_EQ(wait_for_reply().connection, connection);
  send_text(*node_, old_stream, std::string(1'000'000, 'x'));
  EXPECT_EQ(wait_for_reply().connection, connection);
  EXPECT_NE(deliver_session_frame(connection), old_stream);

  EXPECT_THAT(wait_for_disconnect(node_handler_, old_session),
              is_error(StatusCode::kPermissionDenied, "was retired"));
  EXPECT_THAT(wait_for_disconnect(node_handler_, old_stream),
              is_error(StatusCode::kPermissionDenied, "was retired"));
  ASSERT_TRUE(try_send_texts(*outdated_client, outdated, {"request"}));
  EXPECT_FALSE(wait_for_disconnect(outdated_handler, outdated).ok());
  deliver_datagram(connection);
  EXPECT_THAT(client_handler_.disconnects, IsEmpty());
}

}  // namespace
}  // namespace batchstore
