#include "common/wire.h"
#include "io/datagram_channels.h"
#include "unit/io/network_fixture.h"

namespace batchstore {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;

class DatagramTest : public NetworkTest {
 protected:
  void open_channel(uint32_t max_packet_bytes = UINT16_MAX) {
    start_node({.accepts_datagrams = true, .max_packet_bytes = max_packet_bytes});
    accepted_ = introduce_connection(outgoing_ = connect_client());
    EXPECT_FALSE(try_send_texts(*client_, outgoing_, {"before the probe"}));
    ASSERT_TRUE(run_until([&] { return client_->get_datagram_capacity(outgoing_) != 0; }));
    node_handler_.frames.clear();
  }

  ConnectionId outgoing_ = 0;
  ConnectionId accepted_ = 0;
};

INSTANTIATE_TEST_SUITE_P(NoIoThreads, DatagramTest, combine_with_encryptions(0));

TEST_P(DatagramTest, CarriesFramesOfTheConnectionUpToTheCapacity) {
  open_channel();
  ASSERT_TRUE(try_send_texts(*client_, outgoing_, {"one", "two"}));
  ASSERT_TRUE(run_until([&] { return node_handler_.frames.size() == 2; }));
  EXPECT_EQ(node_handler_.frames[1].text, "two");
  EXPECT_EQ(node_handler_.frames[1].connection, accepted_);
  EXPECT_EQ(node_handler_.frames[1].peer_role, Role::kAdministrator);

  const std::string largest(node_->get_datagram_capacity(accepted_) - kFrameOverheadBytes, 'x');
  EXPECT_FALSE(try_send_texts(*node_, accepted_, {largest + "x"}));
  EXPECT_FALSE(try_send_texts(*node_, accepted_, std::vector<std::string>(kMaxFramesPerSend + 1, "x")));
  ASSERT_TRUE(try_send_texts(*node_, accepted_, {largest}));
  ASSERT_TRUE(run_until([&] { return !client_handler_.frames.empty(); }));
  EXPECT_THAT(client_handler_.frames, ElementsAre(Field(&ReceivedFrame::text, largest)));
}

TEST_P(DatagramTest, SplitsADatagramIntoUpToTenEthernetPackets) {
  open_channel(1452);
  const size_t capacity = node_->get_datagram_capacity(accepted_);
  ASSERT_EQ(capacity, 14294);
  for (const size_t size : {1411, 1412, 1427, 1428, 4126, 14290}) {
    std::string text;
    while (text.size() < size) text += static_cast<char>(mix_bits(text.size()));
    client_handler_.frames.clear();
    ASSERT_TRUE(try_send_texts(*node_, accepted_, {text}));
    ASSERT_TRUE(run_until([&] { return !client_handler_.frames.empty(); }));
    EXPECT_THAT(client_handler_.frames, ElementsAre(Field(&ReceivedFrame::text, text)));
  }
}

TEST_P(DatagramTest, DeliversDeferrableDatagramsWhilePollingAndAfterAnIdlePeriod) {
  open_channel();
  size_t sent_count = 0;
  for (const int idle_deferrals : {0, 0, 3, 0}) {
    run_for(idle_deferrals * kMaxDatagramDeferral);
    for (int index = 0; index < 32; ++index, ++sent_count) {
      ASSERT_TRUE(try_send_texts(*client_, outgoing_, {"text"}, Urgency::kDeferrable));
    }
    ASSERT_TRUE(run_until([&] { return node_handler_.frames.size() == sent_count; }));
  }
}

TEST_P(DatagramTest, ControlDatagramOvertakesABacklogOfOthers) {
  constexpr size_t kBacklogCount = 400;
  open_channel();
  const ConnectionId flooding = client_->connect_lazily(port_.get_address(), client_handler_);
  ASSERT_TRUE(try_send_texts(*client_, flooding, {"first"}));
  ASSERT_TRUE(run_until([&] { return !std::exchange(node_handler_.frames, {}).empty(); }));
  for (size_t index = 0; index < kBacklogCount; ++index)
    ASSERT_TRUE(try_send_texts(*client_, flooding, {"read"}));
  ASSERT_TRUE(try_send_texts(*client_, outgoing_, {"heartbeat"}, Urgency::kControl));
  const auto find_heartbeat = [&] {
    return std::ranges::find(node_handler_.frames, "heartbeat", &ReceivedFrame::text);
  };
  ASSERT_TRUE(run_until([&] { return find_heartbeat() != node_handler_.frames.end(); }));
  EXPECT_LT(find_heartbeat() - node_handler_.frames.begin(), kBacklogCount / 2);
}

TEST_P(DatagramTest, HasNoCapacityIfTheProbeIsNotAnswered) {
  start_node();
  introduce_connection(outgoing_ = connect_client());
  EXPECT_EQ(client_->get_datagram_capacity(outgoing_), 0);
  introduce_connection(outgoing_);
  EXPECT_EQ(client_->get_datagram_capacity(outgoing_), 0);
  EXPECT_FALSE(try_send_texts(*client_, outgoing_, {"text"}));
}

TEST_P(DatagramTest, ResumesAfterASuspension) {
  open_channel();
  const Duration suspension_time = loop_->get_time();
  client_->suspend_datagrams(outgoing_, 1);
  EXPECT_FALSE(try_send_texts(*client_, outgoing_, {"text"}));
  ASSERT_TRUE(run_until([&] { return client_->get_datagram_capacity(outgoing_) != 0; }));
  EXPECT_GE(loop_->get_time() - suspension_time, std::chrono::seconds(1));
}

TEST_P(DatagramTest, ResumesOnceAllLateFramesHaveArrived) {
  open_channel();
  client_->suspend_datagrams(outgoing_, 2);
  for (const size_t frame_count : {1, 2}) {
    ASSERT_TRUE(try_send_texts(*node_, accepted_, {"late"}));
    ASSERT_TRUE(run_until([&] { return client_handler_.frames.size() == frame_count; }));
    EXPECT_EQ(try_send_texts(*client_, outgoing_, {"text"}), frame_count == 2);
  }
}

TEST_P(DatagramTest, DeliversNoFrameAfterTheConnectionIsClosed) {
  open_channel();
  node_handler_.after_frame = [&](const ReceivedFrame& frame) { node_->close(frame.connection); };
  ASSERT_TRUE(try_send_texts(*client_, outgoing_, {"one", "two"}));
  ASSERT_TRUE(try_send_texts(*client_, outgoing_, {"three"}));
  EXPECT_FALSE(wait_for_disconnect(client_handler_, outgoing_).ok());
  EXPECT_THAT(node_handler_.frames, ElementsAre(Field(&ReceivedFrame::text, "one")));
  EXPECT_EQ(client_->get_datagram_capacity(outgoing_), 0);
}

TEST_P(DatagramTest, LosesNothingIfEveryChannelReceivesAFullDatagramAtOnce) {
  constexpr size_t kConnectionCount = 200;  // More than the largest receive buffer holds.
  start_node({.accepts_datagrams = true});
  std::vector<ConnectionId> accepted_connections;
  while (accepted_connections.size() < kConnectionCount) {
    accepted_connections.push_back(introduce_connection(outgoing_ = connect_client()));
    ASSERT_TRUE(run_until([&] { return client_->get_datagram_capacity(outgoing_) != 0; }));
  }
  const std::string largest(client_->get_datagram_capacity(outgoing_) - kFrameOverheadBytes, 'x');
  for (const ConnectionId id : accepted_connections) ASSERT_TRUE(try_send_texts(*node_, id, {largest}));
  EXPECT_TRUE(run_until([&] { return client_handler_.frames.size() == kConnectionCount; }));
}

// One accepted channel with known keys, whose peer is played by plain sockets.
class DatagramInputTest : public LoopTest {
 protected:
  static constexpr ExportedKeys kKeys{.incoming = {7, {{1}}}, .outgoing = {8, {{2}}}};

  void SetUp() override {
    port_.start_listening();
    stream_ = port_.connect_socket();
    ASSERT_TRUE(channels_.start_listening(resolve_host("127.0.0.1").value(), port_.get_port()).ok());
    channels_.add_channel({1, &handler_, stream_.get(), Role::kAdministrator, true}, kKeys);
  }

  static Buffer seal_body(uint64_t counter, const Buffer& body,
                          const DatagramSecret& secret = kKeys.incoming) {
    const DatagramHeader header{secret.channel_id, Urgency::kImmediate, counter,
                                static_cast<uint16_t>(body.size() + sizeof(AesGcmTag))};
    Buffer datagram = wire::encode(header);
    datagram.insert(datagram.end(), body.begin(), body.end());
    datagram.resize(datagram.size() + sizeof(AesGcmTag));
    AesGcm cipher;
    DatagramKey(secret.secret).seal_body(cipher, header, MutableBytes(datagram).last(header.body_size));
    return datagram;
  }

  static Buffer seal_text(uint64_t counter, const std::string& text) {
    return seal_body(counter, wire::encode(text));
  }

  // Returns the texts that the handler receives from `datagrams`.
  std::vector<std::string> deliver_datagrams(const std::vector<Buffer>& datagrams) {
    for (const Buffer& datagram : datagrams) send_from("127.0.0.1", datagram);
    send_from("127.0.0.1", seal_text(DatagramHeader::kStreamFlag - 1, "end"));
    EXPECT_TRUE(run_until([&] { return !handler_.frames.empty() && handler_.frames.back().text == "end"; }));
    std::vector<std::string> texts;
    for (const ReceivedFrame& frame : handler_.frames) {
      if (frame.text != "end") texts.push_back(frame.text);
    }
    return texts;
  }

  FileDescriptor send_from(const std::string& host, const Buffer& datagram) const {
    FileDescriptor socket = open_datagram_socket(resolve_host(host).value()).value();
    const IpAddress node = get_network_path(stream_.get()).value_or(NetworkPath{}).peer;
    EXPECT_EQ(sendto(socket.get(), datagram.data(), datagram.size(), 0, &node.generic, sizeof node),
              datagram.size());
    return socket;
  }

  const ReservedPort port_;
  FileDescriptor stream_;
  RecordingHandler handler_;
  Buffer read_buffer_ = Buffer(DatagramSocket::kReadBufferBytes);
  const TcpOptions options_;
  DatagramChannels channels_{*loop_, read_buffer_.data(), options_};
};

TEST_F(DatagramInputTest, DropsUnknownAndMalformedDatagrams) {
  const Buffer frame = wire::encode(std::string("text"));
  EXPECT_THAT(deliver_datagrams({Buffer(), Buffer(3), seal_body(0, frame, kKeys.outgoing),
                                 seal_body(1, frame, {kKeys.incoming.channel_id, kKeys.outgoing.secret}),
                                 seal_body(2, wire::encode(uint32_t{0})),
                                 seal_body(3, wire::encode(uint32_t{100}, 'x')), seal_text(4, "valid")}),
              ElementsAre("valid"));
}

TEST_F(DatagramInputTest, DropsEveryChangedOrTruncatedCopyAndThenAcceptsTheOriginal) {
  const Buffer original = seal_text(5, "original");
  std::vector<Buffer> datagrams;
  for (size_t index = 0; index < original.size(); ++index) {
    datagrams.emplace_back(original)[index] ^= std::byte{0x40};
    datagrams.emplace_back(original).resize(index);
  }
  datagrams.insert(datagrams.end(), {seal_text(4, "marker"), original});
  EXPECT_THAT(deliver_datagrams(datagrams), ElementsAre("marker", "original"));
}

TEST_F(DatagramInputTest, AcceptsReorderingAcrossKeysButNoReplay) {
  constexpr uint64_t kNextKey = uint64_t{1} << DatagramKey::kEpochShift;
  EXPECT_THAT(deliver_datagrams({seal_text(0, "a"), seal_text(0, "a"), seal_text(kNextKey, "b"),
                                 seal_text(kNextKey - ReplayWindow::kSize + 1, "c"), seal_text(0, "a"),
                                 seal_text(kNextKey - ReplayWindow::kSize, "too old"),
                                 seal_text(kNextKey + 1, "d"), seal_text(kNextKey, "b")}),
              ElementsAre("a", "b", "c", "d"));
}

TEST_F(DatagramInputTest, IsSteeredToASocketByItsSelectorByte) {
  const ReservedPort port;
  IpAddress address = resolve_host("127.0.0.1").value();
  const auto sockets = open_steered_datagram_sockets(address, port.get_port(), 2, sizeof(uint64_t)).value();
  if (sockets.size() == 1) GTEST_SKIP() << "the kernel lacks SO_ATTACH_REUSEPORT_CBPF";
  socklen_t size = sizeof address;
  ASSERT_EQ(getsockname(sockets[0].get(), &address.generic, &size), 0);
  for (const uint8_t selector : {1, 0, 1}) {
    Buffer datagram = wire::encode(kKeys.incoming.channel_id, selector);
    ASSERT_GT(sendto(sockets[0].get(), datagram.data(), datagram.size(), 0, &address.generic, size), 0);
    EXPECT_TRUE(
        run_until([&] { return recv(sockets[selector].get(), datagram.data(), datagram.size(), 0) > 0; }));
  }
}

TEST_F(DatagramInputTest, AnswersProbesOnlyFromTheHostOfTheConnection) {
  const FileDescriptor other_host = send_from("127.0.0.2", seal_body(0, Buffer(100)));
  const FileDescriptor same_host = send_from("127.0.0.1", seal_body(1, Buffer(100)));
  uint64_t key = 0;
  ASSERT_TRUE(run_until([&] { return recv(same_host.get(), &key, sizeof key, 0) > 0; }));
  EXPECT_EQ(key, kKeys.outgoing.channel_id);
  EXPECT_EQ(recv(other_host.get(), &key, sizeof key, 0), -1);
}

}  // namespace
}  // namespace batchstore
