#include "simulation/world/connection.h"

#include "common/bytes.h"
#include "common/check.h"
#include "io/blocked_path.h"
#include "protocol/message.h"

namespace batchstore::simulation {

std::shared_ptr<Connection> Connection::create(SimulatedNetwork& network, const std::string& address,
                                               NetworkHandler& handler) {
  const auto self = std::make_shared<Connection>();
  Links& links = network.links_;
  Host& server_host = links.get_host(address.substr(0, address.rfind(':')));
  self->links_ = &links;
  self->address_ = address;
  self->client_role_ = network.role_;
  self->endpoints_[0] = {&network.host_, &network, &handler, network.add_socket({self, 0}), true};
  self->endpoints_[1].host = &server_host;
  return self;
}

ConnectionId Connection::open(SimulatedNetwork& network, const std::string& address,
                              NetworkHandler& handler) {
  const auto self = create(network, address, handler);
  network.links_.get_events().schedule_after(self->draw_round_trip(), [self] { self->attempt_handshake(); });
  return self->get_initiator_id();
}

std::shared_ptr<Connection> Connection::create_session(SimulatedNetwork& network, const std::string& address,
                                                       NetworkHandler& handler,
                                                       std::function<void(bool)> on_answer) {
  auto self = create(network, address, handler);
  self->on_answer_ = std::move(on_answer);
  return self;
}

ConnectionId Connection::open_session_stream(NetworkHandler& handler) {
  const auto stream = create(*endpoints_[0].network, address_, handler);
  stream->is_session_stream_ = true;
  stream->is_established_ = true;
  if (endpoints_[1].network != nullptr) stream->try_accept();
  return stream->get_initiator_id();
}

void Connection::probe_acceptor() {
  send_packet(0, [this] {
    if (endpoints_[1].network == nullptr) send_session_reset(1);
  });
}

std::optional<Duration> Connection::draw_retransmission_delay() {
  constexpr int kMaxTransmissionCount = 4;
  Duration delay{};
  for (int count = 0; count < kMaxTransmissionCount; ++count) {
    if (!links_->get_events().get_random().draw_boolean(links_->get_options().datagram_loss_probability))
      return delay;
    delay += draw_round_trip() + std::chrono::milliseconds(4 << count);
  }
  return std::nullopt;
}

void Connection::send_packet(size_t side, Callback on_arrival) {
  EventQueue& events = links_->get_events();
  if (events.get_random().draw_boolean(links_->get_options().datagram_loss_probability)) return;
  events.schedule_after(links_->draw_delay(*endpoints_[side].host, *endpoints_[1 - side].host),
                        [self = shared_from_this(), side, on_arrival = std::move(on_arrival)]() mutable {
                          const auto& ends = self->endpoints_;
                          if (self->links_->can_reach(*ends[side].host, *ends[1 - side].host)) on_arrival();
                        });
}

void Connection::run_in_process(size_t side, Callback callback) {
  if (endpoints_[side].network == nullptr) return;
  endpoints_[side].network->runtime_->schedule_after(
      {}, [self = shared_from_this(), side, callback = std::move(callback)]() mutable {
        if (self->endpoints_[side].network != nullptr) callback();
      });
}

void Connection::send_hello() {
  send_packet(0, [this] {
    if (endpoints_[1].id != 0 ? endpoints_[1].network != nullptr : try_accept()) {
      run_in_process(1, [this] { answer_hello(); });
    } else {
      send_packet(1, [this] { run_in_process(0, [this] { on_answer_(false); }); });
    }
  });
}

void Connection::answer_hello() {
  send_packet(1, [this] {
    run_in_process(0, [this] {
      if (!std::exchange(is_established_, true)) on_answer_(true);
    });
  });
}

void Connection::send_session_reset(size_t side) {
  send_packet(side, [this, side] {
    run_in_process(1 - side, [this, side] {
      report_disconnect(1 - side, absl::UnavailableError("closed by the peer"));
    });
  });
}

bool Connection::try_accept() {
  Endpoint& server = endpoints_[1];
  const auto listener = server.host->listeners.find(address_);
  if (listener == server.host->listeners.end()) return false;
  server.network = listener->second;
  server.handler = server.network->listen_handlers_.at(address_);
  server.id = server.network->add_socket({shared_from_this(), 1});
  return true;
}

void Connection::attempt_handshake() {
  auto& [client, server] = endpoints_;
  if (client.network == nullptr || is_reset_) return;
  if (!links_->can_reach(*client.host, *server.host) || !links_->can_reach(*server.host, *client.host)) {
    start_stall_timeout(0);
    return links_->wait_for_retry([self = shared_from_this()] { self->attempt_handshake(); });
  }
  if (!try_accept()) return reset(absl::UnavailableError("connection refused"));
  is_established_ = true;
  client.is_stalled = false;
  schedule_delivery(0);
}

std::byte* Connection::append_frame(size_t side, size_t size) {
  BATCHSTORE_CHECK(size != 0 && size <= kMaxFrameBytes);
  if (is_session()) {
    std::vector<Buffer> frames{Buffer(size)};
    std::byte* content = frames[0].data();
    links_->get_events().schedule_after(
        {}, [self = shared_from_this(), side, size, frames = std::move(frames)] {
          if (size + kFrameOverheadBytes <= self->links_->get_options().datagram_capacity)
            self->send_datagram(side, frames);
        });
    return content;
  }
  if (get_unsent_bytes(side) + size > links_->get_options().max_queued_bytes) {
    reset(absl::ResourceExhaustedError("the send queue exceeds max_queued_bytes"));
  }
  const std::optional<Duration> delay = is_session_stream_ ? draw_retransmission_delay() : Duration{};
  if (!delay) {
    if (SimulatedNetwork* initiator = endpoints_[0].network) initiator->blocked_addresses_.insert(address_);
    reset(make_blocked_path_error());
  }
  push_segment(side, Buffer(size), delay.value_or(Duration{}));
  return endpoints_[side].segments.back().frame.data();
}

void Connection::push_segment(size_t side, Buffer frame, Duration extra_delay) {
  Endpoint& sender = endpoints_[side];
  const Endpoint& receiver = endpoints_[1 - side];
  const Duration now = links_->get_events().get_time();
  // Timers that end a turn of the event loop fire a microsecond later.
  const bool starts_packet = now >= std::exchange(sender.packet_end_time, now + std::chrono::microseconds(3));
  const Duration delay = links_->draw_delay(*sender.host, *receiver.host) +
                         links_->charge_frame(*sender.host, *receiver.host, frame.size(), starts_packet,
                                              receiver.is_prioritized);
  sender.unsent_bytes += frame.size();
  sender.segments.push_back({now + delay + extra_delay, std::move(frame)});
  schedule_delivery(side);
}

void Connection::truncate_segments(size_t side, size_t byte_limit) {
  Endpoint& sender = endpoints_[side];
  while (sender.unsent_bytes > byte_limit) {
    sender.unsent_bytes -= sender.segments.back().frame.size();
    sender.segments.pop_back();
  }
}

void Connection::close(size_t side) {
  const auto self = shared_from_this();
  detach_endpoint(side);
  if (is_session()) return send_session_reset(side);
  truncate_segments(side, links_->get_options().socket_buffer_bytes);
  push_segment(side, {});
}

void Connection::abort(size_t side, bool is_silent) {
  const auto self = shared_from_this();
  detach_endpoint(side);
  if (is_session()) return;
  truncate_segments(side, links_->get_events().get_random().draw_integer(0, 2 * get_unsent_bytes(side)));
  if (!is_silent && !is_session_stream_) return push_segment(side, {});
  start_keepalive_timeout();
}

void Connection::reset(const absl::Status& cause) {
  if (std::exchange(is_reset_, true)) return;
  for (size_t side = 0; side < 2; ++side) {
    const Endpoint& endpoint = endpoints_[side];
    if (endpoint.network == nullptr) continue;
    endpoint.network->runtime_->schedule_after(
        links_->draw_delay(*endpoints_[1 - side].host, *endpoint.host),
        [self = shared_from_this(), side, cause] { self->report_disconnect(side, cause); });
  }
}

void Connection::schedule_delivery(size_t side) {
  Endpoint& sender = endpoints_[side];
  if (!is_established_ || is_reset_ || sender.is_delivery_pending || sender.segments.empty()) return;
  sender.is_delivery_pending = true;
  EventQueue& events = links_->get_events();
  events.schedule_after(std::max(sender.segments.front().arrival_time - events.get_time(), Duration{}),
                        [self = shared_from_this(), side] { self->deliver_segments(side); });
}

void Connection::deliver_segments(size_t side) {
  Endpoint& sender = endpoints_[side];
  while (!is_reset_ && !sender.segments.empty() &&
         sender.segments.front().arrival_time <= links_->get_events().get_time()) {
    if (!deliver_first_segment(side)) return;
  }
  sender.is_delivery_pending = false;
  schedule_delivery(side);
}

bool Connection::deliver_first_segment(size_t side) {
  Endpoint& sender = endpoints_[side];
  Endpoint& receiver = endpoints_[1 - side];
  const bool needs_reset = receiver.network == nullptr;
  if (!links_->can_reach(*sender.host, *receiver.host) ||
      (needs_reset && !links_->can_reach(*receiver.host, *sender.host))) {
    hold_segments(side, /*is_partitioned=*/true);
    return false;
  }
  sender.is_stalled = false;
  if (needs_reset) {
    // Frames that the closed side sent before it closed still arrive, followed by the end of the stream.
    push_segment(1 - side, {});
    return false;
  }
  const std::shared_ptr<SimulatedRuntime> runtime = receiver.network->runtime_;
  if (runtime->is_paused()) {
    runtime->schedule_after({}, [self = shared_from_this(), side] { self->deliver_segments(side); });
    return false;
  }
  if (sender.segments.front().frame.empty()) {
    runtime->try_run([&] { report_disconnect(1 - side, absl::UnavailableError("closed by the peer")); });
    return false;
  }
  const FrameAction action =
      links_->inspect_frame({sender.host->name, receiver.host->name, sender.segments.front().frame});
  if (action == FrameAction::kHold) hold_segments(side, /*is_partitioned=*/false);
  if (action == FrameAction::kReset) reset(absl::UnavailableError("connection reset"));
  if (action != FrameAction::kDeliver) return false;

  const Buffer frame = std::move(sender.segments.front().frame);
  sender.segments.pop_front();
  sender.unsent_bytes -= frame.size();
  deliver_frame(side, frame);
  return true;
}

void Connection::send_datagram(size_t side, const std::vector<Buffer>& frames) {
  EventQueue& events = links_->get_events();
  const NetworkOptions& options = links_->get_options();
  const Endpoint& receiver = endpoints_[1 - side];
  const Processor* const processor = receiver.host->processor.get();
  if (processor != nullptr && !receiver.is_prioritized && processor->is_overflowing(events.get_time()))
    return;
  Duration queue_delay{};
  for (const Buffer& frame : frames) {
    queue_delay = links_->charge_frame(*endpoints_[side].host, *receiver.host, frame.size(),
                                       &frame == frames.data(), receiver.is_prioritized);
  }
  // The transport discards duplicates, but only writes and their replies rely on that.
  const MessageType type = get_message_type(frames.front());
  const bool may_duplicate = type != MessageType::kWriteRequest && type != MessageType::kWriteReply;
  do {
    if (events.get_random().draw_boolean(options.datagram_loss_probability)) continue;
    events.schedule_after(
        links_->draw_delay(*endpoints_[side].host, *receiver.host) + queue_delay,
        [self = shared_from_this(), side, frames] { self->deliver_datagram(side, frames); });
  } while (may_duplicate && events.get_random().draw_boolean(options.datagram_duplicate_probability));
}

void Connection::deliver_datagram(size_t side, const std::vector<Buffer>& frames) {
  const Endpoint& sender = endpoints_[side];
  const Endpoint& receiver = endpoints_[1 - side];
  if (!links_->can_reach(*sender.host, *receiver.host)) return;
  if (receiver.network == nullptr) {
    if (is_session() && side == 0) send_session_reset(1);
    return;
  }
  if (receiver.network->runtime_->is_paused()) {
    return receiver.network->runtime_->schedule_after(
        {}, [self = shared_from_this(), side, frames] { self->deliver_datagram(side, frames); });
  }
  for (const Buffer& frame : frames) {
    if (receiver.network != nullptr &&
        links_->inspect_frame({sender.host->name, receiver.host->name, frame}) == FrameAction::kDeliver) {
      deliver_frame(side, frame);
    }
  }
}

void Connection::deliver_frame(size_t side, Bytes frame) {
  Endpoint& receiver = endpoints_[1 - side];
  const std::shared_ptr<SimulatedRuntime> runtime = receiver.network->runtime_;
  links_->get_events().update_digest(hash_bytes(frame));
  receiver.is_known_to_handler = true;
  runtime->try_run(
      [&] { receiver.handler->on_frame(receiver.id, side == 0 ? client_role_ : Role::kNode, frame); });
}

void Connection::hold_segments(size_t side, bool is_partitioned) {
  if (is_partitioned) start_stall_timeout(side);
  links_->wait_for_retry([self = shared_from_this(), side, is_partitioned] {
    Links& links = *self->links_;
    if (is_partitioned && links.can_reach(*self->endpoints_[side].host, *self->endpoints_[1 - side].host) &&
        links.get_events().get_random().draw_boolean(links.get_options().reset_probability)) {
      self->reset(absl::UnavailableError("connection reset"));
    }
    self->deliver_segments(side);
  });
}

void Connection::start_stall_timeout(size_t side) {
  if (std::exchange(endpoints_[side].is_stalled, true)) return;
  links_->get_events().schedule_after(
      links_->get_options().stall_timeout,
      [self = shared_from_this(), side, stall_count = ++endpoints_[side].stall_count] {
        const Endpoint& sender = self->endpoints_[side];
        if (sender.is_stalled && sender.stall_count == stall_count) self->abandon_stalled_side(side);
      });
}

// The peer is not told, so its side stays half open.
void Connection::abandon_stalled_side(size_t side) {
  start_keepalive_timeout();
  if (endpoints_[side].network == nullptr) return truncate_segments(side, 0);
  endpoints_[side].network->runtime_->schedule_after({}, [self = shared_from_this(), side] {
    self->truncate_segments(side, 0);
    self->report_disconnect(side, absl::UnavailableError("connection timed out"));
  });
}

void Connection::start_keepalive_timeout() {
  links_->get_events().schedule_after(links_->get_options().stall_timeout, [self = shared_from_this()] {
    self->reset(absl::UnavailableError("connection timed out"));
  });
}

void Connection::detach_endpoint(size_t side) {
  Endpoint& endpoint = endpoints_[side];
  std::exchange(endpoint.network, nullptr)->sockets_.erase(endpoint.id);
}

void Connection::report_disconnect(size_t side, const absl::Status& cause) {
  const Endpoint& endpoint = endpoints_[side];
  if (endpoint.network == nullptr) return;
  detach_endpoint(side);
  if (endpoint.is_known_to_handler) endpoint.handler->on_disconnect(endpoint.id, cause);
}

}  // namespace batchstore::simulation
