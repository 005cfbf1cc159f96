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
    forget_through(oldest.index);
    versions_.erase(oldest.write.request_id);
    row_versions_.erase({oldest.row, oldest.write.version});
    entries_.pop_front();
  }

  std::optional<Version> find_version(uint64_t request_id) const {
    const auto entry = versions_.find(request_id);
    return entry == versions_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Declares that `commit` arrived without its request ids. A new epoch repeats every commit that some member
  // reports as unstable, so this server may have recorded the ids and folded the delta already.
  void record_missing_commit(const CommitEntry& commit) {
    if (!row_versions_.contains({commit.row, commit.version})) forget_through(commit.get_earliest_index());
  }

  // Declares that writes committed at or before `index` may be missing.
  void forget_through(CommitIndex index) { forgotten_index_ = std::max(forgotten_index_, index); }
  CommitIndex get_forgotten_index() const { return forgotten_index_; }
  const std::deque<Entry>& get_entries() const { return entries_; }

 private:
  size_t capacity_;
  CommitIndex forgotten_index_ = 0;
  std::deque<Entry> entries_;
  absl::flat_hash_map<uint64_t, Version> versions_;  // By request id.
  absl::flat_hash_set<std::pair<RowKey, Version>> row_versions_;
};

}  // namespace batchstore
