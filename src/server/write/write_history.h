// The request ids of the most recent committed writes, so that a retry is applied at most once.
#pragma once

#include <array>
#include <optional>

#include "common/copy_on_write_array.h"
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

  // One per HashIndex. A link is the low half of the number of its entry.
  using Links = std::array<uint32_t, 2>;
  struct Node {
    Entry entry;
    Links older_links{};
  };

  // The newest nodes, which are numbered from 1. A copy shares their memory, and may be read on another
  // thread.
  struct Ring {
    size_t size() const { return std::min<uint64_t>(added_count, capacity); }
    const Node& get_node(uint64_t number) const { return nodes[(number - 1) % capacity]; }
    Node& edit_node(uint64_t number) { return nodes.edit_element((number - 1) % capacity); }
    // Returns up to `max_count` entries after the `skip_count` oldest, oldest first.
    std::vector<Entry> list_entries(size_t skip_count = 0, size_t max_count = SIZE_MAX) const;

    size_t capacity = 0;
    uint64_t added_count = 0;
    CopyOnWriteArray<Node> nodes;
  };

  explicit WriteHistory(size_t capacity) : ring_{.capacity = capacity} {}

  void add_entry(const Entry& entry);
  std::optional<Version> find_version(uint64_t request_id) const;
  // Returns true only if this server has had the bytes of the committed delta `id`.
  bool contains_delta(const DeltaId& id) const;
  // For a server that has discarded its symbols.
  void clear_entries();

  // Declares that writes committed at or before `index` may be missing.
  void truncate_through(CommitIndex index) { truncated_index_ = std::max(truncated_index_, index); }
  CommitIndex get_truncated_index() const { return truncated_index_; }
  const Ring& get_ring() const { return ring_; }

 private:
  enum HashIndex : uint8_t { kByRequestId, kByDelta };

  void link_node(uint64_t number);
  const Entry* find_entry(HashIndex index, uint64_t hash, auto is_match) const;

  Ring ring_;
  uint64_t linked_count_ = 0;  // Later nodes are in no index yet.
  CommitIndex truncated_index_ = 0;
  std::vector<Links> buckets_;  // A power of two, and at least as many as the ring has nodes.
};

}  // namespace batchstore
