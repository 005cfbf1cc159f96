// The writes that a primary answered with BUSY, in the order of their first refusal. Backoff alone would
// favor the newest writes, and leave the queue empty while the oldest ones wait.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "io/network.h"
#include "io/runtime.h"

namespace batchstore {

class RefusedWrites {
 public:
  struct Entry {
    uint64_t request_id = 0;
    ConnectionId connection = 0;
    Duration refusal_time{};  // Of the latest attempt.
    bool is_invited = false;
  };

  // A write that is refused again keeps its position.
  void record_refusal(uint64_t request_id, ConnectionId connection, Duration now) {
    remove_expired_entries(now);
    const auto entry = std::ranges::find(entries_, request_id, &Entry::request_id);
    if (entry != entries_.end()) {
      *entry = {request_id, connection, now};
    } else if (entries_.size() < kMaxEntries) {
      entries_.push_back({request_id, connection, now});
    }
  }

  void record_admission(uint64_t request_id) {
    std::erase_if(entries_, [&](const Entry& entry) { return entry.request_id == request_id; });
  }

  // Returns the oldest write that has not been invited since its latest refusal.
  std::optional<Entry> invite_next_write(Duration now) {
    remove_expired_entries(now);
    const auto entry = std::ranges::find(entries_, false, &Entry::is_invited);
    if (entry == entries_.end()) return std::nullopt;
    entry->is_invited = true;
    return *entry;
  }

 private:
  static constexpr size_t kMaxEntries = 256;  // Further writes rely on their backoff until an entry is free.
  static constexpr Duration kEntryLifetime = std::chrono::milliseconds(256);  // Twice the longest backoff.

  void remove_expired_entries(Duration now) {
    std::erase_if(entries_, [&](const Entry& entry) { return now - entry.refusal_time > kEntryLifetime; });
  }

  std::vector<Entry> entries_;
};

}  // namespace batchstore
