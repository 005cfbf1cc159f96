// The clock and timers of one single-threaded process. The event loop and the simulator implement it.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>

#include "common/types.h"

namespace batchstore {

using Callback = absl::AnyInvocable<void()>;

// Destroying a timer cancels it, also from inside its own callback.
class Timer {
 public:
  virtual ~Timer() = default;
  // Runs the callback once, no earlier than `deadline`, and replaces any earlier setting. A deadline in
  // the past fires after the input that is ready has been dispatched and before output is flushed, so it
  // serves to batch work. The callback never runs inside this call.
  virtual void set_deadline(Duration deadline) = 0;
  virtual void cancel() = 0;
  virtual bool is_set() const = 0;
};

class Runtime {
 public:
  virtual ~Runtime() = default;
  // Reads a monotonic clock that keeps running while the process is paused or the machine suspended.
  virtual Duration get_time() = 0;
  virtual std::unique_ptr<Timer> create_timer(Callback callback) = 0;
  // A hint that input may wait until `deadline` or the next timer, so that one wake-up does more work.
  virtual void defer_input_until(Duration /*deadline*/) {}
  // Returns whether this host has lacked CPU time since the previous call.
  virtual bool is_host_busy() { return false; }
  // Differs between processes, forked ones included. Not for secrets.
  virtual uint64_t generate_random() = 0;
};

}  // namespace batchstore
