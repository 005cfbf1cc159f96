// The request ids of the most recent committed writes, so that a retry is applied at most once.
#pragma once

#include <array>
#include <optional>

#include "protocol/replication_messages.h"

namespace batchstore {

// A ring of entries with two chained hash indexes. A chain runs from newer to older entries and ends at the
// first that has been overwritten, so an eviction touches no index.
class WriteHistory {
 public:
  struct Entry {
    AppliedWrite write;
    CommitIndex index = 0;
    RowKey row;
  };

  explicit WriteHistory(size_t capacity) : capacity_(capacity) {}

  void add_entry(const Entry& entry);
  std::optional<Version> find_version(uint64_t request_id) const;
  // Returns true only if this server has had the bytes of the committed delta `id`.
  bool contains_delta(const DeltaId& id) const;
  // For a server that has discarded its symbols.
  void clear_entries();

  // Declares that writes committed at or before `index` may be missing.
  void truncate_through(CommitIndex index) { truncated_index_ = std::max(truncated_index_, index); }
  CommitIndex get_truncated_index() const { return truncated_index_; }
  // Returns the oldest first.
  std::vector<Entry> list_entries() const;

 private:
  enum HashIndex : uint8_t { kByRequestId, kByDelta };
  // One per HashIndex. A link is the low half of added_count_ after its entry was added.
  using Links = std::array<uint32_t, 2>;
  struct Node {
    Entry entry;
    Links older_links{};
  };

  void link_node(Node& node, uint64_t number);
  const Entry* find_entry(HashIndex index, uint64_t hash, auto is_match) const;

  size_t capacity_;
  CommitIndex truncated_index_ = 0;
  uint64_t added_count_ = 0;
  std::vector<Node> nodes_;
  std::vector<Links> buckets_;  // A power of two, and at least as many as nodes_.
};

}  // namespace batchstore
