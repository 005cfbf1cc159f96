#include "protocol/peer_link.h"

#include <fmt/core.h>

#include <utility>

#include "common/check.h"
#include "io/backoff.h"

namespace batchstore {
namespace {

constexpr Duration kSilenceTimeout = std::chrono::seconds(4);

}  // namespace

PeerLink::PeerLink(const LinkContext& context, const NodeConfig& node, uint32_t index, Observer& observer,
                   Kind kind)
    : context_(context),
      observer_(&observer),
      index_(index),
      kind_(kind),
      name_(node.name),
      address_(node.address) {}

void PeerLink::transfer_link(const NodeConfig& node, uint32_t index, Observer& observer) {
  name_ = node.name;
  index_ = index;
  observer_ = &observer;
}

bool PeerLink::connect() {
  if (context_.runtime.get_time() < reconnect_time_) return false;
  connection_ = kind_ == Kind::kLazy ? context_.network.connect_lazily(address_, *this)
                                     : context_.network.connect(address_, *this);
  has_received_frame_ = false;
  return true;
}

void PeerLink::close() {
  if (connection_ != 0) context_.network.close(std::exchange(connection_, 0));
  silence_timer_.reset();
  move_timer_.reset();
}

void PeerLink::set_address(const std::string& address) {
  if (address == address_) return;
  address_ = address;
  if (connection_ == 0) return;
  move_timer_ = context_.runtime.create_timer(
      [this] { fail_connection(absl::UnavailableError("the node has moved")); });
  move_timer_->set_deadline(Duration{});
}

void PeerLink::report_silence() {
  if (silence_timer_ || connection_ == 0) return;
  context_.network.probe_peer(connection_);
  const Duration deadline = context_.runtime.get_time() + add_jitter(context_.runtime, kSilenceTimeout);
  silence_timer_ = context_.runtime.create_timer([this, deadline] { check_silence(deadline); });
  silence_timer_->set_deadline(deadline);
}

Duration PeerLink::get_startup_delay() const {
  return has_received_frame_ ? Duration{} : context_.network.get_handshake_duration(connection_);
}

void PeerLink::check_silence(Duration deadline) {
  deadline += 2 * get_startup_delay();
  if (context_.runtime.get_time() < deadline) return silence_timer_->set_deadline(deadline);
  BATCHSTORE_PROBE("client.closed_silent_connection");
  fail_connection(absl::DeadlineExceededError("no reply"));
}

std::string PeerLink::describe_peer() const {
  const std::string peer = name_.empty() ? address_ : fmt::format("{} at {}", name_, address_);
  return last_error_.ok() ? peer : fmt::format("{} ({})", peer, std::string(last_error_.message()));
}

void PeerLink::fail_connection(const absl::Status& cause) {
  last_error_ = cause;
  if (context_.on_refusal && !absl::IsUnavailable(cause) && !absl::IsDeadlineExceeded(cause)) {
    context_.on_refusal(absl::Status(cause.code(), describe_peer()));
  }
  reconnect_time_ =
      context_.runtime.get_time() + kRetryBackoff.draw_delay(context_.runtime, failure_count_++);
  close();
  observer_->on_peer_failure(*this);
}

void PeerLink::on_frame(ConnectionId /*connection*/, Role /*peer_role*/, Bytes frame) {
  if (get_message_type(frame) == MessageType::kProtocolError) [[unlikely]] {
    ProtocolError error;
    const bool is_valid = decode_message(frame, error);
    return fail_connection(
        absl::InternalError(is_valid ? "protocol error: " + error.cause : "protocol error"));
  }
  silence_timer_.reset();
  has_received_frame_ = true;
  if (failure_count_ != 0) {
    failure_count_ = 0;
    last_error_ = absl::OkStatus();
  }
  if (!observer_->on_peer_frame(*this, frame)) {
    fail_connection(absl::InternalError(
        fmt::format("malformed frame of type {} and {} bytes", static_cast<int>(frame[0]), frame.size())));
  }
}

void PeerLink::on_disconnect(ConnectionId /*connection*/, const absl::Status& cause) {
  fail_connection(cause);
}

}  // namespace batchstore
