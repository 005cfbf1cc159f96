// Carries connection events from one event loop's thread to another's, in one batch per turn.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>

#include "io/event_loop.h"
#include "io/network.h"

namespace batchstore {

// Create and destroy it on the receiver's thread, or while the receiver is not running, and never while the
// sender is running on another thread.
class Mailbox {
 public:
  enum class Kind : uint8_t { kFrame, kFailure, kClose, kCallback };
  struct Event {
    ConnectionId connection = 0;
    uint32_t payload_size = 0;
    Kind kind = Kind::kFrame;
    Role peer_role = Role::kAdministrator;
    absl::StatusCode failure_code = absl::StatusCode::kOk;
  };
  using EventCallback = absl::AnyInvocable<void(const Event&, Bytes payload)>;

  // The sender's thread blocks while more than `max_pending_bytes` await the receiver.
  Mailbox(EventLoop& sender, EventLoop& receiver, size_t max_pending_bytes, EventCallback on_event);

  // For the sender's thread. Returns the memory of the payload, to be filled before the next call.
  std::byte* append_event(const Event& event);
  void append_failure(ConnectionId connection, const absl::Status& cause);
  static absl::Status decode_failure(const Event& event, Bytes payload);
  // For the sender's thread. Runs `callback` on the receiver's thread, in order with the events.
  void append_callback(Callback callback);

  // Thread-safe. The sender no longer blocks.
  void release_sender();

 private:
  void publish_events();
  void deliver_events();
  Callback take_callback();

  EventLoop& receiver_;
  EventCallback on_event_;
  std::unique_ptr<Timer> publish_timer_;
  std::shared_ptr<Mailbox*> self_ = std::make_shared<Mailbox*>(this);  // Expires for posted callbacks.
  Buffer unpublished_events_;                                          // The sender's.
  Buffer delivered_events_;                                            // The receiver's.

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable space_available_;
  Buffer pending_events_;
  std::deque<Callback> callbacks_;  // One for each undelivered kCallback event.
  size_t max_pending_bytes_;
};

}  // namespace batchstore
