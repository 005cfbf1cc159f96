#include "io/lazy_connections.h"

#include <cstring>

#include "common/check.h"
#include "io/backoff.h"
#include "io/blocked_path.h"

namespace batchstore {
namespace {

// Once UDP is known to pass, a late welcome means loss or load, and a TLS handshake would add to the load.
constexpr uint32_t kHelloCountBeforeTest = 3;
constexpr Duration kMaxHelloTimeout = std::chrono::seconds(4);
constexpr Duration kMaxTestInterval = std::chrono::seconds(16);
// A slower node may only have a longer queue of hellos than of TLS handshakes.
constexpr Duration kMaxConclusiveTestDuration = std::chrono::milliseconds(200);
constexpr size_t kTestsPerBlockedPath = 8;
constexpr uint32_t kInitiatorIdlePeriodCount = 2;
// Assumed until the address is resolved.
constexpr uint16_t kEthernetPacketBytes = 1500 - kPacketHeaderBytes;

}  // namespace

struct LazyConnections::Handshake {
  struct HeldDatagram {
    std::vector<Buffer> frames;
    Urgency urgency = Urgency::kImmediate;
  };

  bool holds_datagrams = false;  // And the frames of the session stream.
  std::vector<HeldDatagram> held_datagrams;
  size_t held_bytes = 0;
  std::vector<Buffer> held_frames;
  size_t held_frame_bytes = 0;
  Duration start_time{};
  std::optional<SessionHello> hello;  // Once the address is resolved. A late welcome still counts.
  uint32_t hello_count = 0;
  Duration send_time{};  // Of the last hello.
  std::unique_ptr<Timer> timer;
};

// Handles the stream on behalf of the connection's handler.
class LazyConnections::Entry final : public NetworkHandler {
 public:
  Entry(LazyConnections& owner, ConnectionId connection_id, std::string peer_address, NetworkHandler& target)
      : id(connection_id), address(std::move(peer_address)), handler(target), owner_(owner) {}

  void on_frame(ConnectionId /*stream*/, Role peer_role, Bytes frame) override {
    handler.on_frame(id, peer_role, frame);
  }
  void on_disconnect(ConnectionId /*stream*/, const absl::Status& cause) override {
    owner_.report_failure(*this, cause);
  }

  const ConnectionId id;
  const std::string address;
  NetworkHandler& handler;
  ConnectionId stream = 0;
  ConnectionId test_stream = 0;          // A stream whose only purpose is to test the path.
  bool is_suspected = false;             // The session is silent, and the cause not yet known.
  DatagramPath path;                     // Has a socket while it is reserved.
  CredentialId credential_id = 0;        // Of the session; 0 without one.
  std::unique_ptr<Handshake> handshake;  // Null if none is unanswered.
  uint32_t failed_handshake_count = 0;
  Duration next_handshake_time{};
  Duration handshake_duration{};  // Of the session.

 private:
  LazyConnections& owner_;
};

LazyConnections::LazyConnections(ConnectionContext& context, Network& network, ConnectionId last_id,
                                 TestStreamOpener open_test_stream)
    : context_(context),
      network_(network),
      last_id_(last_id),
      open_test_stream_(std::move(open_test_stream)) {
  channels_.set_session_initiator(*this);
}

LazyConnections::~LazyConnections() {
  for (const auto& [id, entry] : entries_) channels_.send_reset(id);
}

LazyConnections::Entry* LazyConnections::find_entry(ConnectionId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : entry->second.get();
}

ConnectionId LazyConnections::add_connection(const std::string& address, NetworkHandler& handler) {
  const ConnectionId id = ++last_id_;
  Entry& entry = *(entries_[id] = std::make_unique<Entry>(*this, id, address, handler));
  blocked_addresses_.erase(address) == 0 ? start_handshake(entry, true) : postpone_handshake(entry);
  return id;
}

void LazyConnections::close_connection(ConnectionId id) {
  const auto node = entries_.extract(id);
  if (node.empty()) return;
  clear_suspicion(*node.mapped());
  network_.close(node.mapped()->stream);
  channels_.send_reset(id);
  channels_.remove_channel(id);
  channels_.release_path(node.mapped()->path);
}

void LazyConnections::report_failure(const Entry& entry, const absl::Status& cause) {
  const ConnectionId id = entry.id;
  NetworkHandler& handler = entry.handler;
  close_connection(id);
  handler.on_disconnect(id, cause);
}

ConnectionId LazyConnections::open_stream(ConnectionId id) {
  Entry* entry = find_entry(id);
  if (entry == nullptr) return 0;
  if (entry->stream == 0) entry->stream = std::exchange(entry->test_stream, 0);
  if (entry->stream == 0) entry->stream = network_.connect(entry->address, *entry);
  return entry->stream;
}

std::byte* LazyConnections::append_session_frame(ConnectionId id, size_t size) {
  Entry* entry = find_entry(id);
  if (entry == nullptr) return nullptr;
  if (SessionStream* stream = channels_.open_stream(id)) return stream->append_frame(size);
  if (get_datagram_capacity(id) == 0 ||
      entry->handshake->held_frame_bytes + size > context_.options.max_queued_bytes)
    return network_.append_frame(id, size);
  entry->handshake->held_frame_bytes += size;
  return entry->handshake->held_frames.emplace_back(size).data();
}

ConnectionId LazyConnections::find_stream(ConnectionId id) const {
  const Entry* entry = find_entry(id);
  return entry == nullptr ? 0 : entry->stream;
}

Duration LazyConnections::get_handshake_duration(ConnectionId id) const {
  const Entry* entry = find_entry(id);
  if (entry == nullptr) return {};
  // Hellos are repeated, so a new connection would only lose this one's place in the node's queue.
  if (entry->handshake && entry->handshake->holds_datagrams)
    return context_.loop.get_time() - entry->handshake->start_time;
  return std::max(entry->handshake_duration, network_.get_handshake_duration(entry->stream));
}

size_t LazyConnections::get_datagram_capacity(ConnectionId id) {
  Entry* entry = find_entry(id);
  if (entry == nullptr) return 0;
  if (context_.loop.get_time() >= entry->next_handshake_time) {
    start_handshake(*entry, entry->failed_handshake_count == 0);
  }
  if (!entry->handshake || !entry->handshake->holds_datagrams) return 0;
  return get_datagram_bytes(entry->path.socket != nullptr ? entry->path.packet_bytes : kEthernetPacketBytes);
}

bool LazyConnections::try_send_datagram(ConnectionId id, std::span<const SplitFrame> frames,
                                        Urgency urgency) {
  const size_t capacity = get_datagram_capacity(id);
  if (capacity == 0 || frames.empty() || frames.size() > kMaxFramesPerSend) return false;
  Handshake& handshake = *find_entry(id)->handshake;
  const size_t held_bytes = handshake.held_bytes + get_framed_bytes(frames);
  if (held_bytes > capacity) return false;
  handshake.held_bytes = held_bytes;
  std::vector<Buffer>& copies = handshake.held_datagrams.emplace_back().frames;
  handshake.held_datagrams.back().urgency = urgency;
  for (const SplitFrame& frame : frames) frame.copy_to(copies.emplace_back(frame.size()).data());
  return true;
}

void LazyConnections::start_handshake(Entry& entry, bool holds_datagrams) {
  entry.next_handshake_time = Duration::max();
  entry.handshake = std::make_unique<Handshake>();
  entry.handshake->start_time = context_.loop.get_time();
  entry.handshake->holds_datagrams = holds_datagrams && (has_received_welcome_ || !has_found_blocked_path_);
  const absl::StatusOr<HostAndPort> parsed = parse_address(entry.address);
  if (!parsed.ok()) return fall_back_to_stream(entry);
  context_.resolver.find_address(parsed->host, [this, id = entry.id,
                                                port = parsed->port](const auto& address) {
    Entry* current = find_entry(id);
    if (current == nullptr || !current->handshake || current->handshake->hello) return;
    address.ok() ? send_first_hello(*current, replace_port(*address, port)) : fall_back_to_stream(*current);
  });
}

void LazyConnections::send_first_hello(Entry& entry, const IpAddress& address) {
  Handshake& handshake = *entry.handshake;
  const std::optional<NetworkPath> route = context_.resolver.find_path(address);
  if (!route) return fall_back_to_stream(entry);
  channels_.release_path(entry.path);
  entry.path = channels_.reserve_path(*route, true);
  if (entry.path.socket == nullptr) return fall_back_to_stream(entry);
  const TcpOptions& options = context_.options;
  const std::shared_ptr<const KeyRing> key_ring = context_.shared.keys.get_key_ring();
  const PresharedKey& key = key_ring->get_outgoing_key();
  handshake.hello.emplace(entry.id ^ hello_id_mask_, key, context_.shared.keys.find_ticket(key.credential_id),
                          SessionTerms{options.wire_versions, entry.path.packet_bytes,
                                       allows_cleartext(options.encryption, address)},
                          is_loopback(address) ? 0 : get_probe_bytes(entry.path.packet_bytes));
  handshake.timer = context_.loop.create_timer([this, &entry] { handle_hello_timeout(entry); });
  send_hello(entry);
}

Duration LazyConnections::get_hello_timeout() const {
  return context_.options.hello_timeout +
         std::min(context_.shared.last_handshake_duration.load(), kMaxHelloTimeout);
}

void LazyConnections::send_hello(Entry& entry) {
  Handshake& handshake = *entry.handshake;
  if (!entry.path.socket->try_send_packet(entry.path.peer, handshake.hello->get_packet())) {
    return fall_back_to_stream(entry);
  }
  handshake.send_time = context_.loop.get_time();
  ++handshake.hello_count;
  handshake.timer->set_deadline(get_repetition_time(handshake));
}

// Each repetition costs the node a whole handshake, so the timeout quadruples.
Duration LazyConnections::get_repetition_time(const Handshake& handshake) const {
  const Duration timeout = get_hello_timeout();
  return handshake.send_time + std::min(timeout * (1 << std::min(2 * (handshake.hello_count - 1), 12U)),
                                        std::max(timeout, kMaxHelloTimeout));
}

void LazyConnections::handle_hello_timeout(Entry& entry) {
  // Another node's welcome may have raised the timeout.
  if (const Duration time = get_repetition_time(*entry.handshake); time > context_.loop.get_time())
    return entry.handshake->timer->set_deadline(time);
  if (!has_received_welcome_ || entry.handshake->hello_count >= kHelloCountBeforeTest) {
    // A stream that exists costs no further handshake.
    if (!entry.handshake->holds_datagrams || entry.stream != 0) return fall_back_to_stream(entry);
    suspect_path(entry);
  }
  send_hello(entry);
}

void LazyConnections::suspect_path(Entry& entry) {
  if (std::exchange(entry.is_suspected, true)) return;
  suspected_ids_.push_back(entry.id);
  if (!test_timer_->is_set()) test_timer_->set_deadline(next_test_time_);
}

void LazyConnections::clear_suspicion(Entry& entry) {
  if (std::exchange(entry.is_suspected, false)) std::erase(suspected_ids_, entry.id);
  if (entry.test_stream != 0) network_.close(std::exchange(entry.test_stream, 0));
}

// The interval doubles with each test that is unfinished or was unnecessary.
void LazyConnections::test_next_path() {
  if (suspected_ids_.empty()) return;
  const Duration now = context_.loop.get_time();
  if (now > next_test_time_ + kMaxTestInterval) test_count_ = 0;
  next_test_time_ =
      now + Backoff{2 * get_hello_timeout(), kMaxTestInterval}.draw_delay(context_.loop, test_count_++);
  test_timer_->set_deadline(next_test_time_);
  // A host that has accepted the connection is up, so its node is slow.
  const Entry* last = find_entry(last_tested_id_);
  if (last == nullptr || network_.get_handshake_duration(last->test_stream) == Duration{})
    start_path_tests(1);
}

void LazyConnections::start_path_tests(size_t max_count) {
  for (size_t count = 0; count < max_count && !suspected_ids_.empty(); ++count) {
    BATCHSTORE_PROBE("session.tested_path");
    Entry& entry = *find_entry(suspected_ids_.front());
    suspected_ids_.pop_front();
    last_tested_id_ = entry.id;
    entry.test_stream = open_test_stream_(entry.address, entry, [this, &entry] { finish_path_test(entry); });
  }
}

void LazyConnections::finish_path_test(Entry& entry) {
  if (!entry.is_suspected) return;
  has_found_blocked_path_ = true;
  if (context_.shared.last_handshake_duration.load() <= kMaxConclusiveTestDuration) {
    test_count_ = 0;
    start_path_tests(kTestsPerBlockedPath);
  } else if (!has_received_welcome_) {
    start_path_tests(1);
  }
  if (!channels_.has_channel(entry.id)) return fall_back_to_stream(entry);
  // Frames of the session stream are lost.
  blocked_addresses_.insert(entry.address);
  report_failure(entry, prefix_with_address(entry.address, make_blocked_path_error()));
}

// The stream also finds out whether the peer is down, or why it refuses this process.
void LazyConnections::fall_back_to_stream(Entry& entry) {
  if (entry.next_handshake_time != Duration::max()) return;
  BATCHSTORE_PROBE("session.fell_back");
  Handshake& handshake = *entry.handshake;
  handshake.timer.reset();
  handshake.holds_datagrams = false;
  if (!channels_.has_channel(entry.id)) {
    if (entry.stream == 0) entry.stream = std::exchange(entry.test_stream, 0);
    clear_suspicion(entry);
  }
  postpone_handshake(entry);
  const auto send_frame = [&](const Buffer& frame) {
    std::memcpy(network_.append_frame(entry.id, frame.size()), frame.data(), frame.size());
  };
  for (const Handshake::HeldDatagram& datagram : std::exchange(handshake.held_datagrams, {}))
    std::ranges::for_each(datagram.frames, send_frame);
  std::ranges::for_each(std::exchange(handshake.held_frames, {}), send_frame);
}

void LazyConnections::postpone_handshake(Entry& entry) {
  entry.next_handshake_time =
      context_.loop.get_time() + kPathProbeBackoff.draw_delay(context_.loop, entry.failed_handshake_count++);
}

void LazyConnections::on_handshake_packet(DatagramSocket& /*socket*/, const IpAddress& /*source*/,
                                          const HandshakeHeader& header, Bytes packet) {
  Entry* entry = find_entry(header.id ^ hello_id_mask_);
  if (entry == nullptr || !entry->handshake || !entry->handshake->hello) return;
  if (header.type == HandshakeHeader::Type::kRefusal) return fall_back_to_stream(*entry);
  if (const std::optional<SessionKeys> keys = entry->handshake->hello->open_welcome(packet)) {
    finish_handshake(*entry, *keys);
  }
}

void LazyConnections::finish_handshake(Entry& entry, const SessionKeys& keys) {
  const std::unique_ptr<Handshake> handshake = std::move(entry.handshake);
  has_received_welcome_ = true;
  entry.handshake_duration = context_.loop.get_time() - handshake->start_time;
  context_.shared.last_handshake_duration = entry.handshake_duration;
  channels_.record_round_trip(entry.handshake_duration);
  clear_suspicion(entry);
  const bool is_renewal = std::exchange(entry.credential_id, keys.credential_id) != 0;
  entry.failed_handshake_count = 0;
  entry.next_handshake_time = {};
  channels_.add_session({.id = entry.id, .handler = &entry.handler}, keys, entry.path);
  for (const Handshake::HeldDatagram& datagram : handshake->held_datagrams) {
    std::vector<SplitFrame> frames;
    for (const Buffer& frame : datagram.frames) frames.push_back({frame});
    if (!channels_.try_send_datagram(entry.id, frames, datagram.urgency))
      network_.send_frames(entry.id, frames);
  }
  for (const Buffer& frame : handshake->held_frames)
    std::memcpy(network_.append_session_frame(entry.id, frame.size()), frame.data(), frame.size());
  // A session that this one replaces gets a whole period to finish its replies.
  if (is_renewal || !idle_timer_->is_set()) {
    idle_timer_->set_deadline(context_.loop.get_time() + context_.options.session_idle_period);
  }
}

void LazyConnections::on_session_lost(ConnectionId id, const absl::Status& cause) {
  const Entry& entry = *find_entry(id);
  channels_.remove_channel(id);
  report_failure(entry, prefix_with_address(entry.address, cause));
}

void LazyConnections::on_stall_change(ConnectionId id, bool is_stalled) {
  is_stalled ? suspect_path(*find_entry(id)) : clear_suspicion(*find_entry(id));
}

// The acceptor, or a NAT in between, will forget an idle session. The next datagram opens another.
void LazyConnections::end_idle_sessions() {
  for (const auto& [id, entry] : entries_) {
    if (entry->credential_id == 0) continue;
    if (channels_.count_idle_period(id) >= kInitiatorIdlePeriodCount) {
      channels_.remove_channel(id);
      entry->credential_id = 0;
    } else {
      idle_timer_->set_deadline(context_.loop.get_time() + context_.options.session_idle_period);
    }
  }
}

void LazyConnections::end_retired_sessions(CredentialPredicate is_valid) {
  std::vector<ConnectionId> ids;
  for (const auto& [id, entry] : entries_) {
    if (entry->credential_id != 0 && !is_valid(entry->credential_id)) ids.push_back(id);
  }
  for (const ConnectionId id : ids) {
    if (find_entry(id) != nullptr) on_session_lost(id, make_outdated_peer_error());
  }
}

void LazyConnections::renew_sessions(const KeyRing& key_ring) {
  for (const auto& [id, entry] : entries_) {
    if (entry->credential_id != 0 && entry->credential_id != key_ring.get_outgoing_key().credential_id) {
      start_handshake(*entry, false);
    }
  }
}

}  // namespace batchstore
