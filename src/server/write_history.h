// The request ids of the most recent committed writes, so that a retry is applied at most once.
#pragma once

#include <absl/container/flat_hash_map.h>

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
    entries_.push_back(entry);
    if (entries_.size() <= capacity_) return;
    BATCHSTORE_PROBE("history.entry_forgotten");
    forget_through(entries_.front().index);
    versions_.erase(entries_.front().write.request_id);
    entries_.pop_front();
  }

  std::optional<Version> find_version(uint64_t request_id) const {
    const auto entry = versions_.find(request_id);
    return entry == versions_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Declares that `commit` arrived without its request ids. A new epoch repeats every commit that some member
  // reports as unstable, so this server may have recorded the ids and folded the delta already.
  void record_missing_commit(const CommitEntry& commit) {
    const CommitIndex index = commit.earlier_index != 0 ? commit.earlier_index : commit.index;
    if (index <= forgotten_index_) return;
    const bool is_known = std::any_of(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
      return entry.write.version == commit.version && entry.row == commit.row;
    });
    if (!is_known) forget_through(index);
  }

  // Declares that writes committed at or before `index` may be missing.
  void forget_through(CommitIndex index) { forgotten_index_ = std::max(forgotten_index_, index); }
  CommitIndex get_forgotten_index() const { return forgotten_index_; }
  const std::deque<Entry>& get_entries() const { return entries_; }

 private:
  size_t capacity_;
  CommitIndex forgotten_index_ = 0;
  std::deque<Entry> entries_;
  absl::flat_hash_map<uint64_t, Version> versions_;
};

}  // namespace batchstore
