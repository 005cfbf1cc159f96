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

size_t WriteWindow::get_room(const Entry& entry) const {
  const size_t limit =
      std::min(2 * get_size(entry), 2 * kMaxBytes - std::min(2 * kMaxBytes, suspended_bytes_));
  return limit - std::min(limit, window_.get_open_cost());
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
  return get_room(entry) > batch_bytes - std::min(batch_bytes, entry.source->get_row_cost());
}

void WriteWindow::start_rows(Duration now, RowStarter start_source_rows) {
  while (can_start_rows()) {
    Entry& entry = entries_.at(*find_next_call());
    const Call& call = entry.source->get_call();
    if (!ready_calls_.empty() && !entry.has_started &&
        now - call.get_start_time() > call.get_deadline() - now) {
      overdue_calls_.insert(ready_calls_.extract(ready_calls_.begin()));
    } else {
      fill_window(entry, start_source_rows);
    }
  }
}

void WriteWindow::fill_window(Entry& entry, RowStarter start_source_rows) {
  entry.has_started = true;
  const CallId id = entry.source->get_call().get_id();
  leave_queue(id);
  if (entry.open_bytes >= get_size(entry)) return;
  const size_t row_cost = entry.source->get_row_cost();
  const size_t max_count =
      divide_rounding_up(std::min(get_size(entry) - entry.open_bytes, get_room(entry)), row_cost);
  const size_t row_count = start_source_rows(*entry.source, max_count);
  entry.open_bytes += row_count * row_cost;
  window_.add_open_cost(row_count * row_cost);
  if (row_count < max_count) return remove_source(*entry.source);
  if (entry.open_bytes < get_size(entry)) ready_calls_.insert(id);
}

void WriteWindow::suspend_rows(size_t cost) {
  window_.remove_open_cost(cost);
  suspended_bytes_ += cost;
}

void WriteWindow::resume_rows(size_t cost) {
  window_.add_open_cost(cost);
  suspended_bytes_ -= cost;
}

void WriteWindow::remove_rows(const WriteSource& source, size_t cost) {
  window_.remove_open_cost(cost);
  const auto found = entries_.find(source.get_call().get_id());
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.open_bytes -= cost;
  if (entry.open_bytes <= get_size(entry) / 2) ready_calls_.insert(found->first);
}

void WriteWindow::record_completion(size_t cost, Duration now, Duration latency) {
  base_latency_.add_sample(now, latency);
  const Duration base = base_latency_.get_value();
  window_.record_completion(cost, compute_window_factor(latency - base, kTargetDelay, base));
}

}  // namespace batchstore::client
