// One process's clock and timers, and whether the process is running, paused or crashed.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "simulation/world/event_queue.h"

namespace batchstore::simulation {

struct ClockOptions {
  Duration offset = std::chrono::hours(1);  // The reading at true time 0.
  int64_t drift_ppm = 0;                    // The clock's rate is 1 + drift_ppm / 1,000,000.
  Duration max_timer_latency = std::chrono::microseconds(20);
};

// Create it with std::make_shared. Its pending events keep it alive.
class SimulatedRuntime final : public Runtime, public std::enable_shared_from_this<SimulatedRuntime> {
 public:
  // `host` must outlive the runtime.
  SimulatedRuntime(EventQueue& events, std::string_view host, const ClockOptions& clock)
      : events_(events), host_(host), clock_(clock), random_(events.get_random().draw_bits()) {}

  Duration get_time() override;
  std::unique_ptr<Timer> create_timer(Callback callback) override;
  uint64_t generate_random() override { return random_.draw_bits(); }

  // Runs `callback` in this process after `delay` of true time: later if it is paused, never if it crashed.
  void schedule_after(Duration delay, Callback callback);
  // Returns the true time until this clock reads at least `deadline`, with a random timer latency.
  Duration draw_timer_delay(Duration deadline);

  // The clock keeps running. On resume, the callbacks that became due run in their original order.
  void pause() { is_paused_ = true; }
  // Like pause, but the clock stands still, as that of a paused virtual machine can.
  void pause_with_clock();
  void resume();
  void crash();
  bool is_paused() const { return is_paused_; }
  bool is_crashed() const { return is_crashed_; }

  // Calls `callback` inline and returns true if the process is running.
  bool try_run(absl::FunctionRef<void()> callback);

 private:
  EventQueue& events_;
  std::string_view host_;
  ClockOptions clock_;
  Random random_;
  bool is_paused_ = false;
  std::optional<Duration> stopped_time_;
  bool is_crashed_ = false;
  std::vector<Callback> deferred_callbacks_;
};

}  // namespace batchstore::simulation
