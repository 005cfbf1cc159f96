// Simulated time: callbacks run in order of time, and in order of scheduling at equal times.
#pragma once

#include <absl/functional/function_ref.h>

#include <queue>
#include <string_view>
#include <vector>

#include "io/runtime.h"
#include "simulation/world/random.h"

namespace batchstore::simulation {

class EventQueue {
 public:
  explicit EventQueue(uint64_t seed) : random_(seed) {}

  // The true time, which no simulated process can read. It starts at 0.
  Duration get_time() const { return time_; }
  Random& get_random() { return random_; }

  void schedule_after(Duration delay, Callback callback);

  void run_for(Duration duration);
  // Evaluates `condition` after each event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout);

  // A hash of the time of every event so far and of each `value`. Equal seeds must give equal digests.
  uint64_t get_digest() const { return digest_; }
  void update_digest(uint64_t value) { digest_ = mix_bits(digest_ + value); }
  uint64_t get_event_count() const { return next_sequence_; }

  // The host whose code is running, for log lines. Empty outside a process.
  std::string_view get_running_host() const { return running_host_; }
  void set_running_host(std::string_view host) { running_host_ = host; }

 private:
  struct Event {
    Duration::rep time = 0;
    uint64_t sequence = 0;
    size_t callback_index = 0;
    auto operator<=>(const Event&) const = default;
  };

  // Runs the next event and returns true, or advances the time to `deadline` if no event is due by then.
  bool run_next_event(Duration deadline);

  Random random_;
  Duration time_{};
  uint64_t next_sequence_ = 0;
  uint64_t digest_ = 0;
  std::string_view running_host_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Callback> callbacks_;
  std::vector<size_t> free_callback_indices_;
};

}  // namespace batchstore::simulation
