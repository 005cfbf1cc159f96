// Timers in a binary heap. Postponing or cancelling a timer only writes its deadline; its heap entry is
// corrected when it reaches the top. A timeout that is renewed on every request therefore costs no sifting.
#pragma once

#include <vector>

#include "io/runtime.h"

namespace batchstore {

class TimerQueue {
 public:
  static constexpr Duration kNever = Duration::max();

  TimerQueue() = default;
  TimerQueue(const TimerQueue&) = delete;
  TimerQueue& operator=(const TimerQueue&) = delete;

  // The timer must be destroyed before the queue.
  std::unique_ptr<Timer> create_timer(Callback callback);
  // Returns the earliest deadline, or kNever.
  Duration find_next_deadline();
  // Fires the timers due at `now`, earliest first. One that a callback sets waits for the next call.
  void fire_due_timers(Duration now);

 private:
  class QueuedTimer;
  struct Entry {
    Duration key;  // At most the timer's deadline.
    QueuedTimer* timer;
  };

  void store_entry(size_t index, Entry entry);
  void sift_entry(size_t index, Entry entry);
  void remove_entry(size_t index);

  std::vector<Entry> heap_;
  std::vector<QueuedTimer*> due_timers_;  // Null where a timer was changed or destroyed.
  QueuedTimer* firing_timer_ = nullptr;   // Null if its callback destroyed it.
};

}  // namespace batchstore
