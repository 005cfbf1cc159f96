#include "client/links/peer_link.h"

#include <absl/container/fixed_array.h>
#include <fmt/core.h>

#include <utility>

#include "client/backoff.h"
#include "common/check.h"

namespace batchstore::client {
namespace {

constexpr Duration kFirstReconnectDelay = std::chrono::milliseconds(40);
constexpr Duration kSilenceTimeout = std::chrono::seconds(4);
// Replies may come in separate datagrams, and even the smallest takes this much of a receive buffer.
constexpr size_t kMinReplyCost = 1024;
constexpr size_t kInlineRequestBytes = 512;

auto get_shared_fields(const ReadRequest& request) {
  return std::tie(request.table, request.position, request.with_versions, request.term, request.snapshot);
}

size_t count_reads(const ReadRequest& request) { return request.items.size() + request.copy_items.size(); }

}  // namespace

PeerLink::PeerLink(ClientContext& context, const NodeConfig& node, uint32_t index,
                   Duration max_reconnect_delay, Observer& observer)
    : context_(context),
      observer_(observer),
      index_(index),
      name_(node.name),
      address_(node.address),
      max_reconnect_delay_(max_reconnect_delay) {}

bool PeerLink::connect() {
  if (context_.runtime.get_time() < reconnect_time_) return false;
  connection_ = context_.network.connect(address_, *this);
  return true;
}

void PeerLink::close() {
  if (connection_ != 0) context_.network.close(std::exchange(connection_, 0));
  silence_timer_.reset();
  held_read_.items.clear();
  held_read_.copy_items.clear();
  unanswered_read_count_ = 0;
}

void PeerLink::send_read(ReadRequest& request, size_t symbol_bytes, bool allows_datagram, Urgency urgency,
                         bool should_hold) {
  Network& network = context_.network;
  unanswered_read_count_ += count_reads(request);
  const size_t reply_bytes =
      std::max(kFrameOverheadBytes + kSymbolReplyHeadBytes + symbol_bytes, kMinReplyCost);
  const size_t owed_bytes = unanswered_read_count_ * reply_bytes;
  request.is_datagram = allows_datagram && owed_bytes <= context_.config.limits.datagram_bytes &&
                        owed_bytes <= network.get_datagram_capacity(connection_);
  if (!request.is_datagram) return send(request);
  if (!should_hold && count_reads(held_read_) == 0) return send_datagram(request, urgency);
  if (get_shared_fields(held_read_) != get_shared_fields(request)) flush_held_read();
  if (count_reads(held_read_) == 0) {
    held_read_ = request;
    held_urgency_ = urgency;
  } else {
    for (Pin pin : request.pins) {
      pin.item += static_cast<uint32_t>(held_read_.items.size());
      held_read_.pins.push_back(pin);
    }
    held_read_.items.insert(held_read_.items.end(), request.items.begin(), request.items.end());
    held_read_.copy_items.insert(held_read_.copy_items.end(), request.copy_items.begin(),
                                 request.copy_items.end());
    held_urgency_ = std::min(held_urgency_, urgency);
  }
}

void PeerLink::flush_held_read() {
  if (count_reads(held_read_) == 0) return;
  send_datagram(held_read_, held_urgency_);
  held_read_.items.clear();
  held_read_.copy_items.clear();
}

void PeerLink::send_datagram(ReadRequest& request, Urgency urgency) {
  absl::FixedArray<std::byte, kInlineRequestBytes> encoding(
      wire::get_encoded_size(ReadRequest::kType, request));
  wire::encode_into(encoding.data(), ReadRequest::kType, request);
  const SplitFrame frame{encoding};
  request.is_datagram = context_.network.try_send_datagram(connection_, {&frame, 1}, urgency);
  if (!request.is_datagram) return send(request);
  context_.statistics.datagram_reads += count_reads(request);
}

void PeerLink::report_datagram_loss() {
  context_.network.suspend_datagrams(connection_, std::exchange(unanswered_read_count_, 0));
}

void PeerLink::report_silence() {
  if (silence_timer_ || connection_ == 0) return;
  silence_timer_ = context_.runtime.create_timer([this] {
    BATCHSTORE_PROBE("client.closed_silent_connection");
    fail_connection(absl::DeadlineExceededError("no reply"));
  });
  silence_timer_->set_deadline(context_.runtime.get_time() + add_jitter(context_.runtime, kSilenceTimeout));
}

std::string PeerLink::describe_peer() const {
  const std::string peer = name_.empty() ? address_ : fmt::format("{} at {}", name_, address_);
  return last_error_.ok() ? peer : fmt::format("{} ({})", peer, std::string(last_error_.message()));
}

void PeerLink::fail_connection(const absl::Status& cause) {
  last_error_ = cause;
  if (!absl::IsUnavailable(cause) && !absl::IsDeadlineExceeded(cause)) {
    context_.calls.record_refusal(describe_peer());
  }
  const Backoff backoff{kFirstReconnectDelay, max_reconnect_delay_};
  reconnect_time_ = context_.runtime.get_time() + backoff.draw_delay(context_.runtime, failure_count_++);
  close();
  observer_.on_peer_failure(*this);
}

void PeerLink::on_frame(ConnectionId /*connection*/, Role /*peer_role*/, Bytes frame) {
  if (get_message_type(frame) == MessageType::kProtocolError) [[unlikely]] {
    ProtocolError error;
    const bool is_valid = decode_message(frame, error);
    return fail_connection(
        absl::InternalError(is_valid ? "protocol error: " + error.cause : "protocol error"));
  }
  silence_timer_.reset();
  has_late_datagram_ = false;
  if (get_message_type(frame) == MessageType::kSymbolReply && unanswered_read_count_ > 0)
    --unanswered_read_count_;
  if (failure_count_ != 0) {
    failure_count_ = 0;
    last_error_ = absl::OkStatus();
  }
  if (!observer_.on_peer_frame(*this, frame)) {
    fail_connection(absl::InternalError(
        fmt::format("malformed frame of type {} and {} bytes", static_cast<int>(frame[0]), frame.size())));
  }
}

void PeerLink::on_disconnect(ConnectionId /*connection*/, const absl::Status& cause) {
  fail_connection(cause);
}

}  // namespace batchstore::client
