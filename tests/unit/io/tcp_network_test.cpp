#include <fcntl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <random>

#include "unit/io/network_fixture.h"

namespace batchstore {
namespace {

using absl::StatusCode;
using testing::IsEmpty;

using TcpNetworkTest = NetworkTest;
INSTANTIATE_TEST_SUITE_P(IoThreads, TcpNetworkTest, combine_with_encryptions(0, 2));

std::string generate_text(std::mt19937_64& random, size_t size) {
  std::string text(size, 'x');
  for (size_t i = 0; i < size; i += 1 + size / 1000) text[i] = static_cast<char>(random());
  return text;
}

TEST_P(TcpNetworkTest, EchoesFramesOfAllSizesInOrder) {
  start_node();
  node_handler_.after_frame = [&](const auto& frame) { send_text(*node_, frame.connection, frame.text); };
  std::mt19937_64 random(1);
  // The texts are generated first, because connect_client starts the handshake timeout.
  std::vector<std::vector<std::string>> texts_by_connection(4);
  texts_by_connection[0].push_back(generate_text(random, kMaxFrameBytes));
  for (std::vector<std::string>& texts : texts_by_connection) {
    for (int i = 0; i < 200; ++i)
      texts.push_back(generate_text(random, 1 + random() % (1U << random() % 20)));
  }
  std::map<ConnectionId, std::vector<std::string>> expected;
  for (std::vector<std::string>& texts : texts_by_connection) expected[connect_client()] = std::move(texts);
  size_t frame_count = 0;
  for (const auto& [connection, texts] : expected) {
    for (const std::string& text : texts) send_text(*client_, connection, text);
    frame_count += texts.size();
  }
  ASSERT_TRUE(run_until([&] { return client_handler_.frames.size() == frame_count; }));
  std::map<ConnectionId, std::vector<std::string>> actual;
  for (ReceivedFrame& frame : client_handler_.frames)
    actual[frame.connection].push_back(std::move(frame.text));
  EXPECT_TRUE(actual == expected);
  EXPECT_EQ(client_->get_queued_bytes(expected.begin()->first), 0);
  EXPECT_TRUE(run_until([&] { return node_->get_queued_bytes(node_handler_.frames[0].connection) == 0; }));
}

// The client does not read until all is sent, so the socket fills up in the middle of a frame.
TEST_P(TcpNetworkTest, SplitFramesStayInOrderAndDoNotAliasTheCallersMemory) {
  start_node();
  const ConnectionId connection = introduce_connection(connect_client());
  std::mt19937_64 random(1);
  std::vector<std::string> expected;
  for (const size_t frame_count : {1, 0, 150, 400, 3}) {
    std::vector<std::string> texts(frame_count);
    std::vector<SplitFrame> frames;
    for (std::string& text : texts) {
      text = expected.emplace_back(generate_text(random, 1 + random() % 50000));
      const Bytes bytes = std::as_bytes(std::span(text));
      const size_t head_size = std::min<size_t>(random() % 20, bytes.size());
      frames.push_back({bytes.first(head_size), bytes.subspan(head_size)});
    }
    node_->send_frames(connection, frames);
    for (std::string& text : texts) std::ranges::fill(text, '?');
  }
  send_text(*node_, connection, expected.emplace_back("last"));
  ASSERT_TRUE(run_until([&] { return client_handler_.frames.size() == expected.size(); }));
  EXPECT_TRUE(std::ranges::equal(client_handler_.frames, expected, {}, &ReceivedFrame::text));
  EXPECT_TRUE(run_until([&] { return node_->get_queued_bytes(connection) == 0; }));
}

TEST_P(TcpNetworkTest, CloseInsideTheHandlerSendsTheReplyAndDropsLaterFrames) {
  start_node();
  node_handler_.after_frame = [&](const auto& frame) {
    send_text(*node_, frame.connection, "reply");
    node_->close(frame.connection);
    send_text(*node_, frame.connection, "discarded");
  };
  const ConnectionId connection = connect_client();
  send_text(*client_, connection, "first");
  send_text(*client_, connection, "second");
  EXPECT_THAT(wait_for_disconnect(client_handler_, connection), is_error(StatusCode::kUnavailable, "closed"));
  EXPECT_EQ(node_handler_.frames.size(), 1);
  ASSERT_EQ(client_handler_.frames.size(), 1);
  EXPECT_EQ(client_handler_.frames[0].text, "reply");
  EXPECT_THAT(node_handler_.disconnects, IsEmpty());
}

TEST_P(TcpNetworkTest, EachSideSeesTheOtherDisappear) {
  start_node();
  const ConnectionId first = connect_client();
  const ConnectionId second = connect_client();
  const ConnectionId accepted = introduce_connection(first);
  introduce_connection(second);
  client_->close(first);
  EXPECT_TRUE(absl::IsUnavailable(wait_for_disconnect(node_handler_, accepted)));
  node_.reset();
  send_text(*client_, second, std::string(kMaxFrameBytes, 'x'));
  EXPECT_TRUE(absl::IsUnavailable(wait_for_disconnect(client_handler_, second)));
  EXPECT_FALSE(client_handler_.disconnects.contains(first));
}

TEST_P(TcpNetworkTest, ConnectFailuresAreReportedLaterUnlessClosed) {
  const ConnectionId refused = connect_client();
  const ConnectionId malformed = client_->connect("no-port", client_handler_);
  const ConnectionId closed = client_->connect("127.0.0.1:65536", client_handler_);
  client_->close(closed);
  EXPECT_THAT(client_handler_.disconnects, IsEmpty());
  EXPECT_THAT(wait_for_disconnect(client_handler_, refused), is_error(StatusCode::kUnavailable, "refused"));
  EXPECT_THAT(wait_for_disconnect(client_handler_, malformed),
              is_error(StatusCode::kInvalidArgument, "no-port"));
  EXPECT_FALSE(client_handler_.disconnects.contains(closed));
}

TEST_P(TcpNetworkTest, ConnectsByHostName) {
  start_node();
  const std::string address = port_.get_address("localhost");
  client_->close(client_->connect(address, client_handler_));
  introduce_connection(client_->connect(address, client_handler_));
  introduce_connection(client_->connect(address, client_handler_));
  create_tcp_network(*loop_, client_identity_)->connect(address, client_handler_);
  run_for(std::chrono::milliseconds(20));
  EXPECT_THAT(client_handler_.disconnects, IsEmpty());
}

TEST_P(TcpNetworkTest, ListenErrorsNameTheCause) {
  start_node();
  EXPECT_THAT(node_->listen(port_.get_address(), node_handler_),
              is_error(StatusCode::kUnavailable, port_.get_address() + ": cannot listen: Address already"));
  EXPECT_THAT(node_->listen(":80", node_handler_), is_error(StatusCode::kInvalidArgument, "host:port"));
  EXPECT_THAT(client_->listen(port_.get_address(), client_handler_),
              is_error(StatusCode::kFailedPrecondition, "node secret"));
}

int count_open_descriptors() {
  int count = 0;
  for (int descriptor = 0; descriptor < 1024; ++descriptor) count += fcntl(descriptor, F_GETFD) >= 0 ? 1 : 0;
  return count;
}

TEST_P(TcpNetworkTest, ForkedChildKeepsNoDescriptorOfTheNetwork) {
  constexpr int kLoopDescriptorCount = 3;
  const int expected_count = count_open_descriptors() - kLoopDescriptorCount;
  start_node({.accepts_datagrams = true});
  const ConnectionId connection = connect_client();
  introduce_connection(connection);
  const pid_t child = fork();
  if (child == 0) _exit(count_open_descriptors());
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(WEXITSTATUS(status), expected_count);
  introduce_connection(connection);
}

TEST(OpenFileLimitTest, IsRaisedToTheHardLimit) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  limit.rlim_cur = 100;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(raise_open_file_limit(), limit.rlim_max);
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(limit.rlim_cur, limit.rlim_max);
}

}  // namespace
}  // namespace batchstore
