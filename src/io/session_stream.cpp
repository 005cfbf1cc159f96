#include "io/session_stream.h"

#include <fmt/core.h>

#include <cerrno>

#include "common/check.h"
#include "io/connection.h"

namespace batchstore {
namespace {

constexpr size_t kMaxPacketsPerBatch = 64;  // Linux's limit for UDP_SEGMENT.
constexpr size_t kAcceptorWindowBytes = size_t{256} << 10U;
// Deadlines are rounded up to a multiple, so that one wake-up serves the streams of a lookup.
constexpr Duration kTimerGranularity = std::chrono::milliseconds(2);
constexpr Duration kFullSocketDelay = std::chrono::microseconds(100);

}  // namespace

void SessionStreamCloser::operator()(SessionStream* stream) const {
  SessionStreams& shared = stream->shared_;
  stream->is_open_ = false;
  stream->timer_->cancel();
  stream->update_memory_bytes();
  shared.accepted_streams_.erase(stream);
  if (stream->is_ready_) std::erase(shared.ready_streams_, stream);
  shared.closed_streams_.emplace_back(stream);
  shared.flush_timer_->set_deadline({});
}

SessionStreams::SessionStreams(EventLoop& loop, const TcpOptions& options)
    : loop_(loop), options_(options), flush_timer_(loop.create_flush_timer([this] { finish_turn(); })) {}

SessionStreams::~SessionStreams() = default;

SessionStreamPointer SessionStreams::create_stream(SessionStreamParameters parameters) {
  if (!batch_.bytes) batch_.bytes = pool_.allocate_chunk(kMaxUdpPayloadBytes);
  SessionStreamPointer stream(new SessionStream(*this, std::move(parameters)));
  if (stream->parameters_.is_accepted) accepted_streams_.insert(stream.get());
  return stream;
}

// Any refusal but that of a full buffer is a loss, which the stream repairs or reports.
bool SessionStreams::try_send_batch() {
  const auto& [socket, peer, packet_bytes] = batch_.path;
  iovec piece{batch_.bytes->get_data(), batch_.size};
  if (!socket->try_send_packets(peer, {&piece, 1}, batch_.size > packet_bytes ? packet_bytes : 0)) {
    if (errno == EAGAIN) {
      BATCHSTORE_PROBE("stream.socket_full");
      flush_timer_->set_deadline(loop_.get_time() + kFullSocketDelay);
      return false;
    }
    // Linux refuses UDP_SEGMENT on some routes, such as those through IPsec.
    for (Bytes rest(batch_.bytes->get_data(), batch_.size); batch_.size > packet_bytes && !rest.empty();) {
      const size_t size = std::min<size_t>(rest.size(), packet_bytes);
      socket->try_send_packet(peer, std::exchange(rest, rest.subspan(size)).first(size));
    }
  }
  batch_.size = 0;
  return true;
}

void SessionStreams::finish_turn() {
  enforce_memory_limit();
  closed_streams_.clear();
  if (batch_.size != 0 && !try_send_batch()) return;
  while (!ready_streams_.empty() && batch_.size == 0) {
    SessionStream* const stream = ready_streams_.front();
    ready_streams_.pop_front();
    stream->is_ready_ = stream->send_batch() || batch_.size != 0;
    if (stream->is_ready_) ready_streams_.push_back(stream);
  }
}

// Ending the largest consumer keeps one peer from using up the allowance of the others.
void SessionStreams::enforce_memory_limit() {
  while (accepted_bytes_ > options_.max_total_queued_bytes) {
    (*std::ranges::max_element(accepted_streams_, {}, &SessionStream::memory_bytes_))
        ->fail_stream(absl::ResourceExhaustedError(fmt::format(
            "the buffers of all sessions exceed the limit of {} bytes", options_.max_total_queued_bytes)));
  }
}

SessionStream::SessionStream(SessionStreams& shared, SessionStreamParameters parameters)
    : shared_(shared),
      parameters_(std::move(parameters)),
      protocol_(parameters_.path.packet_bytes - DatagramHeader::kEncodedBytes - get_tag_bytes(),
                shared.round_trip_),
      timer_(shared.loop_.create_timer([this] { handle_timeout(); })) {}

std::byte* SessionStream::start_frame(size_t size, size_t head_size, FrameHeader flags) {
  if (!is_open_) return nullptr;
  if (const absl::Status status = check_output_limits(size, get_queued_bytes(), shared_.options_);
      !status.ok()) {
    fail_stream(status);
    return nullptr;
  }
  std::byte* const frame = protocol_.sender.append_bytes(shared_.pool_, sizeof(FrameHeader) + head_size);
  wire::encode_into(frame, flags | static_cast<FrameHeader>(size));
  update_memory_bytes();
  schedule_send();
  return frame + sizeof(FrameHeader);
}

// A full batch leaves while its bytes are in the CPU's cache, unless other streams wait for the socket.
void SessionStream::send_frames(std::span<const SplitFrame> frames) {
  for (const SplitFrame& frame : frames) {
    if (frame.body_pin == nullptr) {
      if (std::byte* const output = append_frame(frame.size())) frame.copy_to(output);
    } else if (std::byte* const output = start_frame(frame.size(), frame.head.size(), 0)) {
      std::ranges::copy(frame.head, output);
      protocol_.sender.append_pinned_bytes(frame.body, std::move(*frame.body_pin));
      update_memory_bytes();
    }
    for (bool may_send = true; may_send && get_queued_bytes() >= kMaxUdpPayloadBytes;)
      may_send = send_batch();
  }
}

void SessionStream::probe_peer() {
  if (has_unacknowledged_data()) return;
  if (std::byte* const content = append_frame(1, kRenewalFrameFlag)) *content = {};
}

// An initiator's sessions share the receive buffer of their socket.
uint32_t SessionStream::get_window_bytes() const {
  return static_cast<uint32_t>(
      parameters_.is_accepted
          ? kAcceptorWindowBytes
          : std::min(parameters_.path.socket->get_peer_window_bytes(), StreamReceiver::kMaxWindowBytes));
}

bool SessionStream::send_batch() {
  SessionStreams::PacketBatch& batch = shared_.batch_;
  if (!is_open_ || batch.size != 0) return false;
  const Duration now = shared_.loop_.get_time();
  const uint32_t window_bytes = get_window_bytes();
  const size_t packet_bytes = parameters_.path.packet_bytes;
  const size_t max_size = std::min(kMaxUdpPayloadBytes / packet_bytes, kMaxPacketsPerBatch) * packet_bytes;
  bool has_packet = true;
  while (has_packet && batch.size < max_size && batch.size % packet_bytes == 0) {
    std::byte* const output = batch.bytes->get_data() + batch.size;
    std::byte* const body = output + DatagramHeader::kEncodedBytes;
    const StreamProtocol::Packet packet = protocol_.write_packet(now, window_bytes, body);
    has_packet = packet.size != 0;
    if (!has_packet) break;
    const DatagramHeader header{parameters_.outgoing_channel_id,
                                packet.is_urgent ? Urgency{DatagramHeader::kStreamQueue} : Urgency::kBatched,
                                packet.counter | DatagramHeader::kStreamFlag,
                                static_cast<uint16_t>(packet.size + get_tag_bytes())};
    wire::encode_into(output, header);
    if (parameters_.cipher != nullptr)
      parameters_.outgoing_key.seal_body(*parameters_.cipher, header, {body, header.body_size});
    batch.size += DatagramHeader::kEncodedBytes + header.body_size;
  }
  set_timer();
  if (batch.size == 0) return false;
  batch.path = parameters_.path;
  return shared_.try_send_batch() && has_packet;
}

bool SessionStream::open_packet(const DatagramHeader& header, MutableBytes& body) {
  if (parameters_.cipher != nullptr && !parameters_.incoming_key.open_body(*parameters_.cipher, header, body))
    return false;
  body = body.first(body.size() - get_tag_bytes());
  return replay_window_.record_counter(header.counter & ~DatagramHeader::kStreamFlag);
}

void SessionStream::receive_packet(const DatagramHeader& header, Bytes body) {
  if (!is_open_) return;
  if (!protocol_.receive_packet(shared_.loop_.get_time(), header.counter & ~DatagramHeader::kStreamFlag, body,
                                [this](Bytes input) { dispatch_frames(input); }))
    fail_stream(absl::InvalidArgumentError("malformed packet of a session stream"));
  if (!is_open_) return;
  update_memory_bytes();
  schedule_send();
  // The sender refills one half of the window while this thread handles the other.
  if (protocol_.receiver.get_acknowledgement_time() == Duration{} &&
      2 * protocol_.receiver.get_unacknowledged_bytes() >= get_window_bytes())
    send_batch();
  update_stall();
}

void SessionStream::dispatch_frames(Bytes input) {
  while (is_open_) {
    const absl::StatusOr<Bytes> frame = reader_.read_frame(input, kMaxFrameBytes, shared_.pool_);
    if (!frame.ok()) return fail_stream(frame.status());
    if (frame->empty()) return;
    if (reader_.has_renewal_frame()) continue;  // Of probe_peer.
    has_delivered_frame_ = true;
    parameters_.handler->on_frame(parameters_.id, parameters_.peer_role, *frame);
  }
}

void SessionStream::schedule_send() {
  if (std::exchange(is_ready_, true)) return;
  shared_.ready_streams_.push_back(this);
  if (!shared_.flush_timer_->is_set()) shared_.flush_timer_->set_deadline({});
}

void SessionStream::set_timer() {
  // A stall is reported from the timer, since this may run inside a call to Network.
  if (protocol_.sender.get_stall_duration() >= shared_.options_.dead_peer_timeout) {
    return fail_stream(absl::UnavailableError(
        fmt::format("no acknowledgement within {} ms",
                    shared_.options_.dead_peer_timeout / std::chrono::milliseconds(1))));
  }
  if (!is_stalled_ && is_stalled()) return timer_->set_deadline({});
  const Duration deadline = protocol_.get_deadline();
  if (deadline == Duration::max()) return timer_->cancel();
  timer_->set_deadline((deadline / kTimerGranularity + 1) * kTimerGranularity);
}

void SessionStream::handle_timeout() {
  if (!is_open_) return parameters_.on_failure(failure_);
  schedule_send();
  update_stall();
}

// The first probe must have had its timeout too.
bool SessionStream::is_stalled() const {
  return protocol_.is_input_stalled() ||
         (protocol_.sender.get_probe_count() > 1 &&
          protocol_.sender.get_stall_duration() >= shared_.options_.stall_timeout);
}

void SessionStream::update_stall() {
  if (std::exchange(is_stalled_, is_stalled()) != is_stalled()) parameters_.on_stall_change(is_stalled_);
}

void SessionStream::update_memory_bytes() {
  if (!parameters_.is_accepted) return;
  const size_t memory_bytes = protocol_.sender.get_retained_bytes() +
                              protocol_.receiver.get_retained_bytes() + reader_.get_buffered_bytes();
  shared_.accepted_bytes_ -= std::exchange(memory_bytes_, is_open_ ? memory_bytes : 0);
  shared_.accepted_bytes_ += memory_bytes_;
}

void SessionStream::fail_stream(const absl::Status& cause) {
  if (!std::exchange(is_open_, false)) return;
  failure_ = cause;
  update_memory_bytes();
  timer_->set_deadline({});
}

}  // namespace batchstore
