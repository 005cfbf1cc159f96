#include "io/timer_queue.h"

#include <limits>
#include <utility>

namespace batchstore {
namespace {

constexpr size_t kNoIndex = std::numeric_limits<size_t>::max();

}  // namespace

class TimerQueue::QueuedTimer final : public Timer {
 public:
  QueuedTimer(TimerQueue& queue, Callback callback) : queue_(queue), callback_(std::move(callback)) {}

  ~QueuedTimer() override {
    cancel();
    if (heap_index_ != kNoIndex) queue_.remove_entry(heap_index_);
    if (queue_.firing_timer_ == this) queue_.firing_timer_ = nullptr;
  }

  void set_deadline(Duration deadline) override {
    cancel();
    is_set_ = true;
    deadline_ = deadline;
    if (heap_index_ == kNoIndex) {
      queue_.heap_.emplace_back();
      queue_.sift_entry(queue_.heap_.size() - 1, {deadline, this});
    } else if (deadline < queue_.heap_[heap_index_].key) {
      queue_.sift_entry(heap_index_, {deadline, this});
    }
  }

  void cancel() override {
    is_set_ = false;
    if (due_index_ != kNoIndex) queue_.due_timers_[std::exchange(due_index_, kNoIndex)] = nullptr;
  }

  bool is_set() const override { return is_set_; }

 private:
  friend class TimerQueue;

  TimerQueue& queue_;
  Callback callback_;
  Duration deadline_{};
  size_t heap_index_ = kNoIndex;
  size_t due_index_ = kNoIndex;
  bool is_set_ = false;
};

std::unique_ptr<Timer> TimerQueue::create_timer(Callback callback) {
  return std::make_unique<QueuedTimer>(*this, std::move(callback));
}

Duration TimerQueue::find_next_deadline() {
  while (!heap_.empty()) {
    const auto [key, timer] = heap_.front();
    if (!timer->is_set_) {
      remove_entry(0);
    } else if (key < timer->deadline_) {
      sift_entry(0, {timer->deadline_, timer});
    } else {
      return key;
    }
  }
  return kNever;
}

void TimerQueue::fire_due_timers(Duration now) {
  while (find_next_deadline() <= now) {
    QueuedTimer* timer = heap_.front().timer;
    remove_entry(0);
    timer->due_index_ = due_timers_.size();
    due_timers_.push_back(timer);
  }
  for (QueuedTimer* timer : due_timers_) {
    if (timer == nullptr) continue;
    timer->cancel();
    firing_timer_ = timer;
    Callback callback = std::move(timer->callback_);  // Outlives the timer if it destroys the timer.
    callback();
    if (firing_timer_ != nullptr) std::exchange(firing_timer_, nullptr)->callback_ = std::move(callback);
  }
  due_timers_.clear();
}

void TimerQueue::store_entry(size_t index, Entry entry) {
  heap_[index] = entry;
  entry.timer->heap_index_ = index;
}

// Overwrites heap_[index] with `entry` and restores the heap order.
void TimerQueue::sift_entry(size_t index, Entry entry) {
  while (index > 0 && entry.key < heap_[(index - 1) / 2].key) {
    store_entry(index, heap_[(index - 1) / 2]);
    index = (index - 1) / 2;
  }
  for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].key < heap_[child].key) ++child;
    if (entry.key <= heap_[child].key) break;
    store_entry(index, heap_[child]);
    index = child;
  }
  store_entry(index, entry);
}

void TimerQueue::remove_entry(size_t index) {
  heap_[index].timer->heap_index_ = kNoIndex;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) sift_entry(index, last);
}

}  // namespace batchstore
