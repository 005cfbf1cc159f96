// A library for LD_PRELOAD. SIGUSR2 stops the process and its CLOCK_BOOTTIME until SIGCONT, like a paused VM.
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

struct ClockState {
  std::atomic<int64_t> offset_ns = 0;     // How far the clock is behind the kernel's.
  std::atomic<int64_t> stop_time_ns = 0;  // Nonzero while it is stopped.
};

ClockState& get_state() {
  static constinit ClockState state;
  return state;
}

timespec add_nanoseconds(const timespec& time, int64_t nanoseconds) {
  const int64_t sum = time.tv_nsec + nanoseconds;
  return {time.tv_sec + sum / kNanosecondsPerSecond, sum % kNanosecondsPerSecond};
}

int64_t read_kernel_time_ns() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_BOOTTIME, &time);
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

int64_t read_time_ns() {
  const int64_t stop_time_ns = get_state().stop_time_ns;
  const int64_t offset_ns = get_state().offset_ns;
  if (stop_time_ns != 0) return stop_time_ns;
  return read_kernel_time_ns() - offset_ns;
}

void stop_process(int /*signal_number*/) {
  ClockState& state = get_state();
  state.stop_time_ns = read_time_ns();
  static_cast<void>(raise(SIGSTOP));
  state.offset_ns = read_kernel_time_ns() - state.stop_time_ns;
  state.stop_time_ns = 0;
}

[[gnu::constructor]] void install_handler() { static_cast<void>(std::signal(SIGUSR2, stop_process)); }

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (clock != CLOCK_BOOTTIME) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  // A stop in the middle of one reading makes it too late, so the earlier of two is right.
  *time = add_nanoseconds({}, std::min(read_time_ns(), read_time_ns()));
  return 0;
}

extern "C" int clock_nanosleep(clockid_t clock, int flags, const timespec* time, timespec* remaining) {
  const bool is_deadline = clock == CLOCK_BOOTTIME && flags == TIMER_ABSTIME;
  const timespec kernel_time = add_nanoseconds(*time, is_deadline ? get_state().offset_ns.load() : 0);
  return syscall(SYS_clock_nanosleep, clock, flags, &kernel_time, remaining) == 0 ? 0 : errno;
}

// The event loop's timer, on CLOCK_BOOTTIME, is a node's only one.
extern "C" int timerfd_settime(int timer, int flags, const itimerspec* value, itimerspec* previous) noexcept {
  const int64_t offset_ns = flags == TFD_TIMER_ABSTIME ? get_state().offset_ns.load() : 0;
  const itimerspec kernel_value{value->it_interval, add_nanoseconds(value->it_value, offset_ns)};
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, &kernel_value, previous));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
