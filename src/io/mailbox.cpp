#include "io/mailbox.h"

#include <cstring>

namespace batchstore {
namespace {

constexpr size_t kMaxRetainedBytes = size_t{4} << 20U;

}  // namespace

Mailbox::Mailbox(EventLoop& sender, EventLoop& receiver, size_t max_pending_bytes, EventCallback on_event)
    : receiver_(receiver),
      on_event_(std::move(on_event)),
      publish_timer_(sender.create_flush_timer([this] { publish_events(); })),
      max_pending_bytes_(max_pending_bytes) {}

std::byte* Mailbox::append_event(const Event& event) {
  const size_t offset = unpublished_events_.size();
  if (offset == 0) publish_timer_->set_deadline({});
  unpublished_events_.resize(offset + sizeof event + event.payload_size);
  std::memcpy(&unpublished_events_[offset], &event, sizeof event);
  return &unpublished_events_[offset] + sizeof event;
}

void Mailbox::append_failure(ConnectionId connection, const absl::Status& cause) {
  const absl::string_view text = cause.message();
  std::memcpy(append_event({.connection = connection,
                            .payload_size = static_cast<uint32_t>(text.size()),
                            .kind = Kind::kFailure,
                            .failure_code = cause.code()}),
              text.data(), text.size());
}

absl::Status Mailbox::decode_failure(const Event& event, Bytes payload) {
  return {event.failure_code, {reinterpret_cast<const char*>(payload.data()), payload.size()}};
}

void Mailbox::append_callback(Callback callback) {
  append_event({.kind = Kind::kCallback});
  const std::scoped_lock lock(mutex_);
  callbacks_.push_back(std::move(callback));
}

Callback Mailbox::take_callback() {
  const std::scoped_lock lock(mutex_);
  Callback callback = std::move(callbacks_.front());
  callbacks_.pop_front();
  return callback;
}

void Mailbox::release_sender() {
  const std::scoped_lock lock(mutex_);
  max_pending_bytes_ = SIZE_MAX;
  space_available_.notify_one();
}

void Mailbox::publish_events() {
  std::unique_lock lock(mutex_);
  space_available_.wait(lock, [this] { return pending_events_.size() <= max_pending_bytes_; });
  if (!pending_events_.empty()) {  // A delivery is already posted.
    pending_events_.insert(pending_events_.end(), unpublished_events_.begin(), unpublished_events_.end());
    unpublished_events_.clear();
    return;
  }
  pending_events_.swap(unpublished_events_);
  lock.unlock();
  receiver_.post([weak_self = std::weak_ptr(self_)] {
    if (const auto self = weak_self.lock()) (*self)->deliver_events();
  });
}

void Mailbox::deliver_events() {
  {
    const std::scoped_lock lock(mutex_);
    delivered_events_.swap(pending_events_);
  }
  space_available_.notify_one();
  for (Bytes input = delivered_events_; !input.empty();) {
    Event event;
    std::memcpy(&event, input.data(), sizeof event);
    if (event.kind == Kind::kCallback) {
      take_callback()();
    } else {
      on_event_(event, input.subspan(sizeof event, event.payload_size));
    }
    input = input.subspan(sizeof event + event.payload_size);
  }
  delivered_events_.clear();
  if (delivered_events_.capacity() > kMaxRetainedBytes) delivered_events_.shrink_to_fit();
}

}  // namespace batchstore
