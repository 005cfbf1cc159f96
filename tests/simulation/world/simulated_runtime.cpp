#include "simulation/world/simulated_runtime.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace batchstore::simulation {
namespace {

constexpr int64_t kMillion = 1'000'000;
// Time advances between two firings, so a timer that polls the clock terminates.
constexpr Duration kMinTimerLatency = std::chrono::microseconds(1);
// A later deadline is reached in several steps, so that clock arithmetic does not overflow.
constexpr Duration kMaxTimerDelay = std::chrono::minutes(10);

class SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(std::shared_ptr<SimulatedRuntime> runtime, Callback callback)
      : state_(std::make_shared<State>(State{std::move(runtime), std::move(callback)})) {}

  // The running callback holds a reference to the state, so it may destroy its own timer.
  ~SimulatedTimer() override { state_->deadline.reset(); }

  void set_deadline(Duration deadline) override {
    state_->deadline = deadline;
    // An event that is scheduled earlier reschedules itself, which keeps the queue short.
    if (!state_->event_deadline || deadline < *state_->event_deadline) schedule_event(state_);
  }
  void cancel() override { state_->deadline.reset(); }
  bool is_set() const override { return state_->deadline.has_value(); }

 private:
  struct State {
    std::shared_ptr<SimulatedRuntime> runtime;
    Callback callback;
    std::optional<Duration> deadline;
    std::optional<Duration> event_deadline;
    uint64_t event_number = 0;
  };

  static void schedule_event(const std::shared_ptr<State>& state) {
    state->event_deadline = state->deadline;
    state->runtime->schedule_after(state->runtime->draw_timer_delay(*state->deadline),
                                   [weak_state = std::weak_ptr(state), number = ++state->event_number] {
                                     const std::shared_ptr<State> locked = weak_state.lock();
                                     if (locked && locked->event_number == number) handle_event(locked);
                                   });
  }

  static void handle_event(const std::shared_ptr<State>& state) {
    state->event_deadline.reset();
    if (!state->deadline) return;
    if (state->runtime->get_time() < *state->deadline) return schedule_event(state);
    state->deadline.reset();
    state->callback();
  }

  std::shared_ptr<State> state_;
};

}  // namespace

Duration SimulatedRuntime::get_time() {
  if (stopped_time_) return *stopped_time_;
  return clock_.offset + events_.get_time() + events_.get_time() * clock_.drift_ppm / kMillion;
}

std::unique_ptr<Timer> SimulatedRuntime::create_timer(Callback callback) {
  return std::make_unique<SimulatedTimer>(shared_from_this(), std::move(callback));
}

Duration SimulatedRuntime::draw_timer_delay(Duration deadline) {
  const Duration now = get_time();
  if (deadline <= now) return kMinTimerLatency;
  return std::min(deadline - now, kMaxTimerDelay) * kMillion / (kMillion + clock_.drift_ppm) +
         kMinTimerLatency + random_.draw_duration({}, clock_.max_timer_latency);
}

void SimulatedRuntime::schedule_after(Duration delay, Callback callback) {
  events_.schedule_after(delay, [self = shared_from_this(), callback = std::move(callback)]() mutable {
    if (!self->try_run([&] { callback(); }) && !self->is_crashed_) {
      self->deferred_callbacks_.push_back(std::move(callback));
    }
  });
}

bool SimulatedRuntime::try_run(absl::FunctionRef<void()> callback) {
  if (is_paused_ || is_crashed_) return false;
  const std::string_view caller = events_.get_running_host();
  events_.set_running_host(host_);
  callback();
  events_.set_running_host(caller);
  return true;
}

void SimulatedRuntime::pause_with_clock() {
  pause();
  stopped_time_ = get_time();
}

void SimulatedRuntime::resume() {
  if (const auto stopped_time = std::exchange(stopped_time_, std::nullopt))
    clock_.offset -= get_time() - *stopped_time;
  is_paused_ = false;
  for (Callback& callback : std::exchange(deferred_callbacks_, {})) schedule_after({}, std::move(callback));
}

void SimulatedRuntime::crash() {
  is_crashed_ = true;
  deferred_callbacks_.clear();
}

}  // namespace batchstore::simulation
