#include "io/io_thread.h"

#include <cstring>

#include "io/background_thread.h"

namespace batchstore {
namespace {

// Small, so that overload queues in the peers' sockets and does not lengthen the main loop's turns.
constexpr size_t kMaxPendingInputBytes = size_t{256} << 10U;
// From this size on, avoiding the copy of a frame saves more than merging its write with others.
constexpr size_t kMinUncopiedFrameBytes = size_t{32} << 10U;

}  // namespace

// The main thread never blocks on outbound_; append_frame bounds it per connection.
IoThread::IoThread(EventLoop& main_loop, std::unique_ptr<EventLoop> io_loop, SharedNetworkState& shared)
    : options_(shared.options),
      io_loop_(std::move(io_loop)),
      connections_(*io_loop_, shared),
      inbound_(*io_loop_, main_loop, kMaxPendingInputBytes,
               [this](const Mailbox::Event& event, Bytes payload) { handle_inbound_event(event, payload); }),
      outbound_(
          main_loop, *io_loop_, SIZE_MAX,
          [this](const Mailbox::Event& event, Bytes payload) { handle_outbound_event(event, payload); }),
      thread_(start_background_thread("network-io", [this] { io_loop_->run(); })) {}

IoThread::~IoThread() {
  inbound_.release_sender();
  io_loop_->post([this] { io_loop_->stop(); });  // Behind the output that is already published.
  thread_.join();
}

void IoThread::add_accepted(ConnectionId id, NetworkHandler& handler, FileDescriptor socket,
                            bool should_evict) {
  auto sent_bytes = std::make_shared<std::atomic<uint64_t>>(0);
  proxies_[id] = {.handler = &handler, .sent_bytes = sent_bytes, .is_accepted = true};
  ++accepted_count_;
  io_loop_->post([this, id, socket = std::move(socket), sent_bytes, should_evict]() mutable {
    if (should_evict) connections_.evict_anonymous_connection();
    connections_.add_accepted(id, *this, std::move(socket), std::move(sent_bytes));
  });
}

void IoThread::add_outgoing(ConnectionId id, NetworkHandler& handler, const std::string& address) {
  auto sent_bytes = std::make_shared<std::atomic<uint64_t>>(0);
  proxies_[id] = {.handler = &handler, .sent_bytes = sent_bytes, .is_known_to_handler = true};
  // Unlike EventLoop::post, this cannot be overtaken by the connection's first frames.
  outbound_.append_callback([this, id, address, sent_bytes]() mutable {
    connections_.add_outgoing(id, *this, address, std::move(sent_bytes));
  });
}

std::byte* IoThread::append_frame(ConnectionId id, size_t size) {
  const auto entry = proxies_.find(id);
  if (entry == proxies_.end() || entry->second.is_aborted) return nullptr;
  Proxy& proxy = entry->second;
  if (const absl::Status status = check_output_limits(size, proxy.get_queued_bytes(), options_);
      !status.ok()) {
    proxy.is_aborted = true;
    outbound_.append_failure(id, status);
    return nullptr;
  }
  proxy.appended_bytes += sizeof(FrameHeader) + size;
  return outbound_.append_event({.connection = id, .payload_size = static_cast<uint32_t>(size)});
}

size_t IoThread::get_queued_bytes(ConnectionId id) const {
  const auto entry = proxies_.find(id);
  return entry == proxies_.end() ? 0 : entry->second.get_queued_bytes();
}

void IoThread::close_connection(ConnectionId id) {
  if (erase_proxy(id)) outbound_.append_event({.connection = id, .kind = Mailbox::Kind::kClose});
}

bool IoThread::erase_proxy(ConnectionId id) {
  const auto node = proxies_.extract(id);
  if (node.empty()) return false;
  if (node.mapped().is_accepted) --accepted_count_;
  return true;
}

void IoThread::handle_inbound_event(const Mailbox::Event& event, Bytes payload) {
  const auto entry = proxies_.find(event.connection);
  if (entry == proxies_.end()) return;
  NetworkHandler& handler = *entry->second.handler;
  if (event.kind == Mailbox::Kind::kFrame) {
    entry->second.is_known_to_handler = true;
    if (!entry->second.is_aborted) handler.on_frame(event.connection, event.peer_role, payload);
    return;
  }
  const bool is_known_to_handler = entry->second.is_known_to_handler;
  erase_proxy(event.connection);
  if (is_known_to_handler) handler.on_disconnect(event.connection, Mailbox::decode_failure(event, payload));
}

void IoThread::handle_outbound_event(const Mailbox::Event& event, Bytes payload) {
  Connection* connection = connections_.find_connection(event.connection);
  if (connection == nullptr) return;
  switch (event.kind) {
    case Mailbox::Kind::kFrame:
      if (const SplitFrame frame{payload};
          payload.size() >= kMinUncopiedFrameBytes && connection->try_send_frames({&frame, 1}) == 1) {
        break;
      }
      if (std::byte* frame = connection->append_frame(payload.size())) {
        std::memcpy(frame, payload.data(), payload.size());
      }
      break;
    case Mailbox::Kind::kFailure:
      connection->abort_connection(Mailbox::decode_failure(event, payload));
      break;
    case Mailbox::Kind::kCallback:  // Mailbox runs these itself.
      break;
    case Mailbox::Kind::kClose:
      connections_.close_connection(event.connection);
      break;
  }
}

void IoThread::on_frame(ConnectionId connection, Role peer_role, Bytes frame) {
  const Mailbox::Event event{
      .connection = connection, .payload_size = static_cast<uint32_t>(frame.size()), .peer_role = peer_role};
  std::memcpy(inbound_.append_event(event), frame.data(), frame.size());
}

void IoThread::on_disconnect(ConnectionId connection, const absl::Status& cause) {
  inbound_.append_failure(connection, cause);
}

}  // namespace batchstore
