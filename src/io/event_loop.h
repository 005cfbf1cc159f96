// The production Runtime: one thread that waits for file descriptors, timers and posted callbacks.
#pragma once

#include <absl/status/statusor.h>

#include <memory>

#include "io/runtime.h"

namespace batchstore {

class DescriptorHandler {
 public:
  virtual ~DescriptorHandler() = default;
  // `events` is a mask of EPOLLIN, EPOLLOUT, EPOLLERR and EPOLLHUP.
  virtual void on_ready(uint32_t events) = 0;
};

// One turn dispatches ready descriptors and posted callbacks, fires due timers, then flushes output.
//
// Only stop, post and get_time are thread-safe. Everything else belongs to the thread inside run, or to any
// one thread while the loop is not running. Timers, networks and stores must be destroyed before their loop.
// In a forked child, the loop's descriptors and those that it watches are closed. The child must neither use
// nor destroy the parent's loop or anything on it.
class EventLoop : public Runtime {
 public:
  // Fails if the process has no file descriptors left.
  static absl::StatusOr<std::unique_ptr<EventLoop>> create();

  // Runs turns until stop is called. May be called again afterwards.
  virtual void run() = 0;
  // Makes run return at the end of its current turn, or of its first turn if it is not running.
  // Async-signal-safe.
  virtual void stop() = 0;
  // Runs `callback` on the loop's thread, in order of posting. The caller bounds the number of pending
  // callbacks. Those still pending when the loop is destroyed are destroyed without running.
  virtual void post(Callback callback) = 0;

  // Calls `handler` in every turn in which `descriptor` has one of the epoll `events`. A handler watches
  // one descriptor at a time.
  virtual absl::Status watch_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) = 0;
  virtual void set_watched_events(int descriptor, uint32_t events, DescriptorHandler& handler) = 0;
  // Takes a watched descriptor out of epoll until it is resumed, so that its senders skip epoll's locks.
  // Events of the current turn may still be dispatched.
  virtual void suspend_descriptor(int descriptor) = 0;
  // Returns false if the kernel is short of memory or epoll watches. The descriptor then stays suspended.
  [[nodiscard]] virtual bool try_resume_descriptor(int descriptor, uint32_t events,
                                                   DescriptorHandler& handler) = 0;
  // The input of a watched descriptor is dispatched in every turn from now on. While there is such a
  // descriptor, a turn spends about a millisecond on the others, and leaves the rest to the next turns.
  virtual void prioritize_descriptor(int descriptor, DescriptorHandler& handler) = 0;
  // Must precede closing `descriptor`. `handler` is not called again, not even in the current turn.
  virtual void unwatch_descriptor(int descriptor, DescriptorHandler& handler) = 0;

  // Like create_timer, but the callback runs in the flush phase, after all due ordinary timers.
  virtual std::unique_ptr<Timer> create_flush_timer(Callback callback) = 0;
};

}  // namespace batchstore
