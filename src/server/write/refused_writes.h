// The requests that a primary answered with BUSY, in the order of their first refusal. Backoff alone would
// favor the newest requests, and leave the queue empty while the oldest ones wait.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "io/network.h"
#include "io/runtime.h"

namespace batchstore {

// A request is identified by the request id of its first write.
class RefusedWrites {
 public:
  struct Entry {
    std::vector<uint64_t> request_ids;  // Not empty.
    ConnectionId connection = 0;
    uint64_t byte_count = 0;
    Duration refusal_time{};                    // Of the latest attempt.
    std::optional<Duration> notification_time;  // Since that attempt.
  };

  // A request that is refused again keeps its position.
  void record_refusal(Entry refusal) {
    remove_expired_entries(refusal.refusal_time);
    const auto entry = std::ranges::find(entries_, get_first_id(refusal), get_first_id);
    if (entry != entries_.end()) {
      *entry = std::move(refusal);
    } else if (entries_.size() < kMaxEntries) {
      entries_.push_back(std::move(refusal));
    }
  }

  void record_admission(uint64_t first_request_id) {
    std::erase_if(entries_, [&](const Entry& entry) { return get_first_id(entry) == first_request_id; });
  }

  // Returns the oldest request that has not been notified since its latest refusal, and marks it as notified.
  std::optional<Entry> take_next_notification(Duration now) {
    remove_expired_entries(now);
    const auto entry =
        std::ranges::find_if(entries_, [](const Entry& other) { return !other.notification_time; });
    if (entry == entries_.end()) return std::nullopt;
    entry->notification_time = now;
    return *entry;
  }

  // Returns the queue space that a request must leave to older ones, whose clients have just been notified.
  uint64_t count_reserved_bytes(uint64_t first_request_id, Duration now) const {
    uint64_t byte_count = 0;
    for (const Entry& entry : entries_) {
      if (get_first_id(entry) == first_request_id) break;
      if (entry.notification_time > now - kReservationLifetime) byte_count += entry.byte_count;
    }
    return byte_count;
  }

 private:
  static constexpr size_t kMaxEntries =
      256;  // Further requests rely on their backoff until an entry is free.
  static constexpr Duration kEntryLifetime = std::chrono::milliseconds(256);  // Twice the longest backoff.
  static constexpr Duration kReservationLifetime = std::chrono::milliseconds(25);

  static uint64_t get_first_id(const Entry& entry) { return entry.request_ids.front(); }

  void remove_expired_entries(Duration now) {
    std::erase_if(entries_, [&](const Entry& entry) { return now - entry.refusal_time > kEntryLifetime; });
  }

  std::vector<Entry> entries_;
};

}  // namespace batchstore
