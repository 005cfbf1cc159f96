#include "client/write/write_window.h"

namespace batchstore::client {

void WriteWindow::add_source(WriteSource& source) {
  entries_[source.get_call().get_id()] = {.source = &source};
  ready_calls_.insert(source.get_call().get_id());
}

void WriteWindow::remove_source(const WriteSource& source) {
  if (entries_.erase(source.get_call().get_id()) != 0) leave_queue(source.get_call().get_id());
}

void WriteWindow::leave_queue(CallId id) {
  ready_calls_.erase(id);
  overdue_calls_.erase(id);
}

size_t WriteWindow::get_size(const Entry& entry) const {
  const size_t call_bytes = entry.source->get_call_cost();
  return std::clamp(window_.get_size(), std::min(call_bytes, kLargeBatchBytes), kMaxBytes);
}

bool WriteWindow::has_room(const Entry& entry, size_t byte_count) const {
  const size_t open_bytes = window_.get_open_cost() + byte_count;
  return open_bytes <= 2 * get_size(entry) && open_bytes + suspended_bytes_ <= 2 * kMaxBytes;
}

// An overdue call goes last. Otherwise a standing queue would start every call just before its deadline.
std::optional<CallId> WriteWindow::find_next_call() const {
  if (!ready_calls_.empty()) return *ready_calls_.begin();
  return overdue_calls_.empty() ? std::nullopt : std::optional(*overdue_calls_.rbegin());
}

bool WriteWindow::can_start_rows() const {
  const std::optional<CallId> id = find_next_call();
  if (!id) return false;
  const Entry& entry = entries_.at(*id);
  const size_t batch_bytes = std::clamp(entry.source->get_call_cost(), get_size(entry) / 2, get_size(entry));
  // The last row of a batch may exceed the window.
  return has_room(entry, batch_bytes - std::min(batch_bytes, entry.source->get_row_cost()) + 1);
}

void WriteWindow::start_rows(Duration now, absl::FunctionRef<bool(WriteSource&)> start_next_row) {
  while (can_start_rows()) {
    Entry& entry = entries_.at(*find_next_call());
    const Call& call = entry.source->get_call();
    if (!ready_calls_.empty() && !entry.has_started &&
        now - call.get_start_time() > call.get_deadline() - now) {
      overdue_calls_.insert(ready_calls_.extract(ready_calls_.begin()));
    } else {
      fill_window(entry, start_next_row);
    }
  }
}

void WriteWindow::fill_window(Entry& entry, absl::FunctionRef<bool(WriteSource&)> start_next_row) {
  entry.has_started = true;
  const CallId id = entry.source->get_call().get_id();
  leave_queue(id);
  while (entry.open_bytes < get_size(entry)) {
    if (!has_room(entry, 1)) return void(ready_calls_.insert(id));
    if (!start_next_row(*entry.source)) return remove_source(*entry.source);
    entry.open_bytes += entry.source->get_row_cost();
    window_.add_open_cost(entry.source->get_row_cost());
  }
}

void WriteWindow::suspend_row(const WriteSource& source) {
  window_.remove_open_cost(source.get_row_cost());
  suspended_bytes_ += source.get_row_cost();
}

void WriteWindow::resume_row(const WriteSource& source) {
  window_.add_open_cost(source.get_row_cost());
  suspended_bytes_ -= source.get_row_cost();
}

void WriteWindow::remove_row(const WriteSource& source) {
  window_.remove_open_cost(source.get_row_cost());
  const auto found = entries_.find(source.get_call().get_id());
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.open_bytes -= source.get_row_cost();
  if (entry.open_bytes <= get_size(entry) / 2) ready_calls_.insert(found->first);
}

void WriteWindow::record_completion(const WriteSource& source, Duration now, Duration latency) {
  base_latency_.add_sample(now, latency);
  const Duration base = base_latency_.get_value();
  window_.record_completion(source.get_row_cost(), compute_window_factor(latency - base, kTargetDelay, base));
}

}  // namespace batchstore::client
