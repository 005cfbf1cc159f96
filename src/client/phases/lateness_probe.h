// Measures how long the client's thread could not react, because it lacked CPU time or was doing other work.
// See journal/lookup-phases.md.
#pragma once

#include "batchstore/error.h"
#include "io/runtime.h"

namespace batchstore::client {

// While it has users, a periodic timer runs, and the thread counts as late for as long as that is overdue.
class LatenessProbe {
 public:
  // Up to this much of each stall goes unnoticed. A shorter period would cost an idle client more wake-ups.
  // The period grows to a quarter of the newest user's age, since a thousand waiting clients would otherwise
  // take two cores from the nodes that they wait for.
  static constexpr Duration kPeriod = std::chrono::milliseconds(5);

  explicit LatenessProbe(Runtime& runtime);

  void add_user();
  void remove_user();
  // Returns the total until `now`. It never falls, and never rises faster than the clock.
  Duration get_late_time(Duration now) const { return late_time_ + now - std::min(now, deadline_); }

 private:
  void restart_period();

  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  size_t user_count_ = 0;
  Duration last_addition_time_{};
  Duration deadline_ = Duration::max();
  Duration late_time_{};  // Before deadline_.
};

// Returns the error of a call that timed out after `call_time`, or OK unless `late_time` is most of that.
// Such a client has not read its input, so it knows nothing current about the cluster.
Status check_late_time(Duration late_time, Duration call_time);

}  // namespace batchstore::client
