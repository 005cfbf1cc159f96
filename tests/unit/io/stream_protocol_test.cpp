#include "io/stream_protocol.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "common/check.h"
#include "io/replay_window.h"

namespace batchstore {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kPacketBytes = 1415;

struct PathOptions {
  double loss_probability = 0;
  double duplicate_probability = 0;
  Duration delay = microseconds(50);
  Duration max_jitter{};
  uint32_t window_bytes = 256 << 10;
  // All packets towards the ends with even indexes pass one link.
  Duration time_per_byte{};
  size_t queue_bytes = 0;
  size_t max_delivered_bytes = SIZE_MAX;  // Larger packets are dropped.
};

// Connects each end 2i with the end 2i + 1, in virtual time.
class StreamWorld {
 public:
  struct End {
    RoundTripEstimator round_trip;
    StreamProtocol protocol{kPacketBytes, round_trip};
    ReplayWindow replay_window;
    size_t appended_bytes = 0;
    size_t received_bytes = 0;
    size_t packet_count = 0;
    size_t data_bytes = 0;   // Of the packets that were sent, repeated ones included.
    Duration resume_time{};  // Until then, its input waits.
  };

  StreamWorld(size_t pair_count, const PathOptions& path, uint64_t seed = 0)
      : options(path), ends(2 * pair_count), random_(seed) {}

  void append_bytes(size_t index, size_t size) {
    End& end = ends[index];
    std::byte* output = end.protocol.sender.append_bytes(pool, size);
    for (size_t count = 0; count < size; ++count) output[count] = get_content(end.appended_bytes++);
    send_packets(index);
  }

  // The bytes are released with their pin.
  void append_pinned_bytes(size_t index, size_t size) {
    End& end = ends[index];
    struct Memory final : PinnableMemory {
      uint32_t pin_count = 0;
      std::shared_ptr<Buffer> bytes;
    };
    const std::unique_ptr<Memory, PinnableMemory::Releaser> memory(new Memory);
    memory->bytes = std::make_shared<Buffer>(size);
    for (std::byte& value : *memory->bytes) value = get_content(end.appended_bytes++);
    end.protocol.sender.append_pinned_bytes(*memory->bytes, {*memory, memory->pin_count});
    pinned_memory.push_back(memory->bytes);
    send_packets(index);
  }

  // Returns whether the ends have become idle by then.
  bool run_until(Duration deadline) {
    while (true) {
      Duration time = arrivals_.empty() ? Duration::max() : arrivals_.begin()->first;
      for (const End& end : ends) time = std::min(time, end.protocol.get_deadline());
      if (time == Duration::max()) return true;
      now = std::clamp(time, now, std::max(deadline, now));
      if (time > deadline) return false;
      while (!arrivals_.empty() && arrivals_.begin()->first <= now)
        deliver_packet(arrivals_.extract(arrivals_.begin()).mapped());
      for (size_t index = 0; index < ends.size(); ++index) send_packets(index);
    }
  }

  PathOptions options;
  ChunkPool pool;
  std::deque<End> ends;
  Duration now = seconds(1);
  Duration last_delivery_time{};

  std::vector<std::weak_ptr<void>> pinned_memory;

 private:
  struct Arrival {
    size_t index = 0;
    uint64_t counter = 0;
    Buffer packet;
  };

  static std::byte get_content(size_t offset) { return static_cast<std::byte>(offset % 251 + offset / 1021); }
  bool draw_boolean(double probability) { return std::bernoulli_distribution(probability)(random_); }

  void send_packets(size_t index) {
    End& end = ends[index];
    for (Buffer packet(kPacketBytes);; packet.resize(kPacketBytes)) {
      const StreamProtocol::Packet sent = end.protocol.write_packet(now, options.window_bytes, packet.data());
      if (sent.size == 0) return;
      packet.resize(sent.size);
      ++end.packet_count;
      if (uint64_t sequence = 0;
          wire::decode(Bytes(packet).first(sizeof sequence), sequence) && sequence != 0)
        end.data_bytes += sent.size - StreamHeader::kEncodedBytes;
      if (packet.size() > options.max_delivered_bytes) continue;
      Duration time = now;
      if (index % 2 == 1 && options.queue_bytes != 0) {
        if (link_free_time_ > now + options.time_per_byte * static_cast<int64_t>(options.queue_bytes))
          continue;
        time = link_free_time_ = std::max(link_free_time_, now) + options.time_per_byte * std::ssize(packet);
      }
      do {
        const Duration jitter(random_() % static_cast<uint64_t>(options.max_jitter.count() + 1));
        if (!draw_boolean(options.loss_probability))
          arrivals_.emplace(std::max(time + options.delay + jitter, ends[index ^ 1].resume_time),
                            Arrival{index ^ 1, sent.counter, packet});
      } while (draw_boolean(options.duplicate_probability));
    }
  }

  void deliver_packet(const Arrival& arrival) {
    End& end = ends[arrival.index];
    if (!end.replay_window.record_counter(arrival.counter)) return;
    ASSERT_TRUE(end.protocol.receive_packet(now, arrival.counter, arrival.packet, [&](Bytes data) {
      last_delivery_time = now;
      for (const std::byte value : data) BATCHSTORE_CHECK(value == get_content(end.received_bytes++));
    }));
    EXPECT_LE(end.protocol.receiver.get_retained_bytes(),
              std::max<size_t>(options.window_bytes, kDatagramWindowBytes));
  }

  std::mt19937_64 random_;
  std::multimap<Duration, Arrival> arrivals_;
  Duration link_free_time_{};
};

TEST(StreamProtocol, DeliversEachByteOnceAndInOrderOnRandomPaths) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    StreamWorld world(1,
                      {.loss_probability = 0.1 * static_cast<double>(random() % 5),
                       .duplicate_probability = 0.1 * static_cast<double>(random() % 3),
                       .delay = microseconds(1 << random() % 18),
                       .max_jitter = microseconds(random() % 2 << random() % 16),
                       .window_bytes = 1U << random() % 22},
                      seed);
    for (int step = 0; step < 10; ++step) {
      world.append_bytes(random() % 2, 1 + random() % (1 << random() % 17));
      if (seed % 2 == 1) world.append_pinned_bytes(random() % 2, 1 + random() % (1 << random() % 17));
      world.run_until(world.now + microseconds(random() % (1 << random() % 18)));
    }
    ASSERT_TRUE(world.run_until(world.now + std::chrono::hours(1))) << "seed " << seed;
    ASSERT_TRUE(std::ranges::all_of(world.pinned_memory, &std::weak_ptr<void>::expired)) << "seed " << seed;
    for (const size_t index : {0, 1}) {
      ASSERT_EQ(world.ends[index].received_bytes, world.ends[index ^ 1].appended_bytes) << "seed " << seed;
      ASSERT_EQ(world.ends[index].protocol.sender.get_retained_bytes(), 0) << "seed " << seed;
    }
  }
}

TEST(StreamProtocol, ARequestAndItsReplyNeedOneAcknowledgement) {
  StreamWorld world(1, {});
  world.append_bytes(0, 100);
  world.run_until(world.now + milliseconds(1));
  world.append_bytes(1, 5000);
  ASSERT_TRUE(world.run_until(world.now + seconds(1)));
  EXPECT_EQ(world.ends[0].packet_count, 2);
  EXPECT_EQ(world.ends[1].packet_count, 4);
}

TEST(StreamProtocol, SendsAPausedPeerOnlyItsWindowAndProbes) {
  StreamWorld world(1, {.window_bytes = 100'000});
  world.append_bytes(1, 1'000'000);
  ASSERT_TRUE(world.run_until(world.now + seconds(1)));
  world.ends[0].resume_time = world.now + seconds(5);
  world.append_bytes(1, 1'000'000);
  world.run_until(world.now + seconds(4));
  EXPECT_NEAR(world.ends[1].data_bytes, 1'099'000, 1000);
  EXPECT_GE(world.ends[1].protocol.sender.get_stall_duration(), seconds(2));
  ASSERT_TRUE(world.run_until(world.now + seconds(2)));
  EXPECT_EQ(world.ends[1].data_bytes, 2'000'000);
  EXPECT_EQ(world.ends[1].protocol.sender.get_stall_duration(), Duration{});
}

// 49 servers answer at once through a link of 8 Gbit/s, whose queue holds a sixtieth of their replies.
TEST(StreamProtocol, FillsACongestedLinkWithFewRetransmissions) {
  constexpr size_t kServerCount = 49;
  constexpr size_t kReplyBytes = 170'000;
  StreamWorld world(kServerCount, {.time_per_byte = Duration(1), .queue_bytes = 128 << 10});
  for (size_t lookup_count = 1; lookup_count <= 4; ++lookup_count) {
    const Duration start_time = world.now;
    for (size_t server = 0; server < kServerCount; ++server) world.append_bytes(2 * server + 1, kReplyBytes);
    ASSERT_TRUE(world.run_until(world.now + seconds(1)));
    size_t data_bytes = 0;
    for (const StreamWorld::End& end : world.ends) data_bytes += end.data_bytes;
    EXPECT_LT(data_bytes, 1.25 * static_cast<double>(lookup_count * kServerCount * kReplyBytes));
    // The first lookup has no round trip yet from which to derive a short probe timeout.
    EXPECT_LT(world.last_delivery_time - start_time, milliseconds(lookup_count == 1 ? 60 : 20));
  }
}

TEST(StreamProtocol, TheReceiverDetectsAPathThatDeliversOnlySmallPackets) {
  StreamWorld world(1, {});
  world.append_bytes(1, 100'000);
  ASSERT_TRUE(world.run_until(world.now + seconds(1)));
  world.options.max_delivered_bytes = 1000;
  world.append_bytes(1, 100'000);
  world.run_until(world.now + milliseconds(500));
  EXPECT_TRUE(world.ends[0].protocol.is_input_stalled());
  EXPECT_FALSE(world.ends[1].protocol.is_input_stalled());
  world.options.max_delivered_bytes = SIZE_MAX;
  ASSERT_TRUE(world.run_until(world.now + seconds(5)));
  EXPECT_FALSE(world.ends[0].protocol.is_input_stalled());
}

TEST(StreamProtocol, ProbesThatQueuedAtAPausedReceiverAreNoStall) {
  StreamWorld world(1, {});
  world.ends[0].resume_time = world.now + seconds(5);
  world.append_bytes(1, 5000);
  ASSERT_TRUE(world.run_until(world.now + seconds(6)));
  ASSERT_GT(world.ends[1].packet_count, 8);
  EXPECT_FALSE(world.ends[0].protocol.is_input_stalled());
}

// The memory limit of a node's sessions is based on get_retained_bytes.
TEST(StreamProtocol, CountsTheMemoryOfEmptyPacketsBehindAGap) {
  constexpr uint64_t kPacketCount = 2000;
  RoundTripEstimator round_trip;
  StreamProtocol protocol(kPacketBytes, round_trip);
  const auto receive_packet = [&](uint64_t sequence) {
    return protocol.receive_packet({}, sequence, wire::encode(StreamHeader{.sequence = sequence}),
                                   [](Bytes) {});
  };
  for (uint64_t index = 0; index < kPacketCount; ++index) ASSERT_TRUE(receive_packet(index + 2));
  EXPECT_GE(protocol.receiver.get_retained_bytes(), kPacketCount * (sizeof(uint64_t) + sizeof(Buffer)));
  ASSERT_TRUE(receive_packet(1));
  EXPECT_EQ(protocol.receiver.get_retained_bytes(), 0);
}

// Any client with a secret can send such packets.
TEST(StreamProtocol, StaysWithinItsLimitsWithArbitraryHeadersAndBitmaps) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_number = [&] { return random() >> random() % 64; };
    ChunkPool pool;
    RoundTripEstimator round_trip;
    StreamProtocol protocol(kPacketBytes, round_trip);
    Buffer output(kPacketBytes);
    Duration now{};
    uint64_t counter = 0;
    uint64_t acknowledged_sequence = 1;
    for (uint64_t step = 1; step <= 1000; ++step) {
      now += microseconds(random() % 10'000);
      const size_t size = 1 + random() % 3000;
      std::fill_n(protocol.sender.append_bytes(pool, size), size, std::byte{0});
      for (StreamProtocol::Packet sent; (sent = protocol.write_packet(now, 0, output.data())).size != 0;) {
        ASSERT_LE(sent.size, kPacketBytes);
        ASSERT_LT(std::exchange(counter, sent.counter), sent.counter);  // It is the nonce.
      }
      const StreamHeader header{random() % 2 == 0 ? 0 : draw_number(),
                                acknowledged_sequence + random() % 4 - 1, counter + 1 - random() % 8,
                                static_cast<uint32_t>(draw_number()), random() % 2 == 0};
      Buffer packet = wire::encode(header);
      std::generate_n(std::back_inserter(packet), random() % 300,
                      [&] { return static_cast<std::byte>(random()); });
      if (protocol.receive_packet(now, step, packet, [](Bytes) {}))
        acknowledged_sequence = std::max(acknowledged_sequence, header.expected_sequence);
      ASSERT_LE(protocol.receiver.get_retained_bytes(), StreamReceiver::kMaxWindowBytes);
    }
    ASSERT_GT(acknowledged_sequence, 100);
  }
}

TEST(StreamProtocol, RefusesATruncatedPacketAndAnAcknowledgementOfNothing) {
  RoundTripEstimator round_trip;
  StreamProtocol protocol(kPacketBytes, round_trip);
  for (const Buffer& packet :
       {Buffer(StreamHeader::kEncodedBytes - 1), wire::encode(StreamHeader{.expected_sequence = 2}),
        wire::encode(StreamHeader{.echoed_counter = 1})})
    EXPECT_FALSE(protocol.receive_packet({}, 1, packet, [](Bytes) { ADD_FAILURE(); }));
}

}  // namespace
}  // namespace batchstore
