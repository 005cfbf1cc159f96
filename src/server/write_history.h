// The request ids of the most recent committed writes, so that a retry is applied at most once.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <optional>

#include "common/check.h"
#include "protocol/replication_messages.h"

namespace batchstore {

class WriteHistory {
 public:
  struct Entry {
    AppliedWrite write;
    CommitIndex index = 0;
    RowKey row;
  };

  explicit WriteHistory(size_t capacity) : capacity_(capacity) {}

  void add_entry(const Entry& entry) {
    if (!versions_.emplace(entry.write.request_id, entry.write.version).second) return;
    row_versions_.emplace(entry.row, entry.write.version);
    entries_.push_back(entry);
    if (entries_.size() <= capacity_) return;
    BATCHSTORE_PROBE("history.entry_forgotten");
    const Entry& oldest = entries_.front();
    truncate_through(oldest.index);
    versions_.erase(oldest.write.request_id);
    row_versions_.erase({oldest.row, oldest.write.version});
    entries_.pop_front();
  }

  std::optional<Version> find_version(uint64_t request_id) const {
    const auto entry = versions_.find(request_id);
    return entry == versions_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns true only if this server has had the bytes of the committed delta `id`.
  bool contains_delta(const DeltaId& id) const { return row_versions_.contains({id.row, id.version}); }

  // For a server that has discarded its symbols.
  void clear_entries() {
    entries_.clear();
    versions_.clear();
    row_versions_.clear();
  }

  // Declares that writes committed at or before `index` may be missing.
  void truncate_through(CommitIndex index) { truncated_index_ = std::max(truncated_index_, index); }
  CommitIndex get_truncated_index() const { return truncated_index_; }
  const std::deque<Entry>& get_entries() const { return entries_; }

 private:
  size_t capacity_;
  CommitIndex truncated_index_ = 0;
  std::deque<Entry> entries_;
  absl::flat_hash_map<uint64_t, Version> versions_;  // By request id.
  absl::flat_hash_set<std::pair<RowKey, Version>> row_versions_;
};

}  // namespace batchstore
