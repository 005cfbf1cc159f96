#include "io/event_loop.h"

#include <absl/container/flat_hash_map.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <mutex>
#include <optional>

#include "common/check.h"
#include "io/file_descriptor.h"
#include "io/fork_guard.h"
#include "io/host_load.h"
#include "io/timer_queue.h"

namespace batchstore {
namespace {

constexpr size_t kMaxEventsPerTurn = 256;
constexpr Duration kInputTimePerTurn = std::chrono::milliseconds(1);

timespec make_timespec(Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {seconds.count(), (time - seconds).count()};
}

class EpollLoop final : public EventLoop {
 public:
  EpollLoop() { set_own_close_on_fork(true); }
  ~EpollLoop() override { set_own_close_on_fork(false); }

  absl::Status initialize() {
    // Edge-triggered, so that neither descriptor ever needs a read.
    if (!epoll_.is_open() || !wakeup_.is_open() || !alarm_.is_open() ||
        !control_descriptor(EPOLL_CTL_ADD, wakeup_.get(), EPOLLIN | EPOLLET, nullptr) ||
        !control_descriptor(EPOLL_CTL_ADD, alarm_.get(), EPOLLIN | EPOLLET, nullptr) ||
        getrandom(&random_state_, sizeof random_state_, 0) < 0) {
      return absl::ErrnoToStatus(errno, "cannot create an event loop");
    }
    return absl::OkStatus();
  }

  Duration get_time() override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  }

  uint64_t generate_random() override { return mix_bits(random_state_ += 0x9e3779b97f4a7c15ULL); }

  void defer_input_until(Duration deadline) override { input_deadline_ = deadline; }

  bool is_host_busy() override {
    if (!host_load_) {
      cpu_set_t cores{};  // Stays empty on failure, which counts as not busy.
      sched_getaffinity(0, sizeof cores, &cores);
      host_load_.emplace("/proc/stat", cores);
    }
    return host_load_->is_busy(get_time());
  }

  std::unique_ptr<Timer> create_timer(Callback callback) override {
    return timers_.create_timer(std::move(callback));
  }

  std::unique_ptr<Timer> create_flush_timer(Callback callback) override {
    return flush_timers_.create_timer(std::move(callback));
  }

  void run() override {
    finish_running_callbacks();  // One of them may have called exit(), whose handler runs the loop again.
    do {
      dispatch_descriptors();
      run_posted_callbacks();
      const Duration now = get_time();
      timers_.fire_due_timers(now);
      flush_timers_.fire_due_timers(now);
    } while (!is_stopping_.load());
    is_stopping_.store(false);
  }

  void stop() override {
    is_stopping_.store(true);
    eventfd_write(wakeup_.get(), 1);
  }

  void post(Callback callback) override {
    {
      const std::scoped_lock lock(mutex_);
      posted_callbacks_.push_back(std::move(callback));
      if (has_posted_callbacks_.exchange(true)) return;
    }
    eventfd_write(wakeup_.get(), 1);
  }

  absl::Status watch_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override {
    if (!control_descriptor(EPOLL_CTL_ADD, descriptor, events, &handler)) {
      return absl::ErrnoToStatus(errno, "cannot watch a file descriptor");
    }
    set_close_on_fork(descriptor, true);
    return absl::OkStatus();
  }

  void set_watched_events(int descriptor, uint32_t events, DescriptorHandler& handler) override {
    BATCHSTORE_CHECK(control_descriptor(EPOLL_CTL_MOD, descriptor, events, &handler));
  }

  void suspend_descriptor(int descriptor) override {
    BATCHSTORE_CHECK(control_descriptor(EPOLL_CTL_DEL, descriptor, 0, nullptr) || errno == ENOENT);
  }

  bool try_resume_descriptor(int descriptor, uint32_t events, DescriptorHandler& handler) override {
    return control_descriptor(EPOLL_CTL_ADD, descriptor, events, &handler);
  }

  void prioritize_descriptor(int descriptor, DescriptorHandler& handler) override {
    priority_handlers_[descriptor] = &handler;
  }

  void unwatch_descriptor(int descriptor, DescriptorHandler& handler) override {
    priority_handlers_.erase(descriptor);
    suspend_descriptor(descriptor);
    set_close_on_fork(descriptor, false);
    for (epoll_event& event : ready_events_) {
      if (event.data.ptr == &handler) event.data.ptr = nullptr;
    }
  }

 private:
  void set_own_close_on_fork(bool is_enabled) const {
    for (const int descriptor : {epoll_.get(), wakeup_.get(), alarm_.get()}) {
      set_close_on_fork(descriptor, is_enabled);
    }
  }

  bool control_descriptor(int operation, int descriptor, uint32_t events, DescriptorHandler* handler) {
    epoll_event event{.events = events, .data = {.ptr = handler}};
    return epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0;
  }

  // Returns the timeout for epoll_wait. An alarm that rings too early is left alone: one idle turn is
  // cheaper than a system call each time a deadline is postponed.
  int prepare_wait() {
    const Duration deadline = std::min(timers_.find_next_deadline(), flush_timers_.find_next_deadline());
    const Duration now = get_time();
    if (deadline <= now || is_stopping_.load()) return 0;
    if (now < input_deadline_) {
      const timespec wake_time = make_timespec(std::min(deadline, input_deadline_));
      clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &wake_time, nullptr);
      return 0;
    }
    if (alarm_time_ <= now) alarm_time_ = TimerQueue::kNever;
    if (deadline < alarm_time_) {
      const itimerspec setting{.it_value = make_timespec(deadline)};
      BATCHSTORE_CHECK(timerfd_settime(alarm_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
      alarm_time_ = deadline;
    }
    return -1;
  }

  void wait_for_events(int timeout) {
    int event_count = epoll_wait(epoll_.get(), events_.data(), kMaxEventsPerTurn, timeout);
    // After SIGSTOP and SIGCONT, the input that arrived meanwhile must precede the overdue timers.
    while (event_count < 0 && errno == EINTR) {
      event_count = epoll_wait(epoll_.get(), events_.data(), kMaxEventsPerTurn, 0);
    }
    BATCHSTORE_CHECK(event_count >= 0);
    ready_events_ = std::span(events_).first(static_cast<size_t>(event_count));
  }

  // Events that a turn leaves stay in ready_events_. epoll would report them behind those that were served.
  void dispatch_descriptors() {
    const bool has_backlog = !ready_events_.empty();
    if (!has_backlog) wait_for_events(prepare_wait());
    const bool is_timed = ready_events_.size() > 1 && !priority_handlers_.empty();
    const Duration deadline = is_timed ? get_time() + kInputTimePerTurn : Duration{};
    while (!ready_events_.empty()) {
      const epoll_event event = std::exchange(ready_events_, ready_events_.subspan(1)).front();
      if (event.data.ptr != nullptr) static_cast<DescriptorHandler*>(event.data.ptr)->on_ready(event.events);
      if (is_timed && !ready_events_.empty() && get_time() > deadline) break;
    }
    if (has_backlog || !ready_events_.empty()) dispatch_priority_descriptors();
  }

  void dispatch_priority_descriptors() {
    std::vector<pollfd> requests;
    for (const auto& [descriptor, handler] : priority_handlers_) requests.push_back({descriptor, POLLIN});
    if (poll(requests.data(), requests.size(), 0) <= 0) return;
    for (const pollfd& request : requests) {
      if (request.revents == 0) continue;
      // An earlier handler may have closed the descriptor.
      const auto entry = priority_handlers_.find(request.fd);
      if (entry != priority_handlers_.end()) entry->second->on_ready(EPOLLIN);
    }
  }

  void run_posted_callbacks() {
    if (!has_posted_callbacks_.load()) return;
    {
      const std::scoped_lock lock(mutex_);
      running_callbacks_.swap(posted_callbacks_);
      has_posted_callbacks_.store(false);
    }
    finish_running_callbacks();
  }

  void finish_running_callbacks() {
    for (Callback& callback : running_callbacks_) {
      if (callback) std::exchange(callback, nullptr)();
    }
    running_callbacks_.clear();
  }

  FileDescriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
  FileDescriptor wakeup_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  FileDescriptor alarm_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)};
  Duration alarm_time_ = TimerQueue::kNever;
  Duration input_deadline_{};
  std::optional<HostLoad> host_load_;
  uint64_t random_state_ = 0;
  TimerQueue timers_;
  TimerQueue flush_timers_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_posted_callbacks_ = false;
  std::span<epoll_event> ready_events_;  // Not yet dispatched.
  absl::flat_hash_map<int, DescriptorHandler*> priority_handlers_;
  std::vector<Callback> running_callbacks_;
  std::mutex mutex_;
  std::vector<Callback> posted_callbacks_;  // Guarded by mutex_.
  std::array<epoll_event, kMaxEventsPerTurn> events_{};
};

}  // namespace

absl::StatusOr<std::unique_ptr<EventLoop>> EventLoop::create() {
  auto loop = std::make_unique<EpollLoop>();
  if (absl::Status status = loop->initialize(); !status.ok()) return status;
  return loop;
}

}  // namespace batchstore
