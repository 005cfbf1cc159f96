#include "server/write/write_history.h"

#include "common/check.h"

namespace batchstore {
namespace {

// Nodes are linked in groups, whose cache misses overlap.
constexpr size_t kMaxUnlinkedNodes = 16;

uint64_t hash_delta(const RowKey& row, Version version) { return mix_bits(mix_bits(row.stripe) + version); }

}  // namespace

std::vector<WriteHistory::Entry> WriteHistory::Ring::list_entries(size_t skip_count, size_t max_count) const {
  std::vector<Entry> entries;
  entries.reserve(std::min(size(), max_count));
  for (uint64_t number = added_count - size() + 1 + skip_count;
       number <= added_count && entries.size() < max_count; ++number)
    entries.push_back(get_node(number).entry);
  return entries;
}

void WriteHistory::add_entry(const Entry& entry) {
  const Entry replaced = std::exchange(ring_.edit_node(++ring_.added_count).entry, entry);
  if (ring_.added_count > ring_.capacity) {
    BATCHSTORE_PROBE("history.entry_forgotten");
    truncate_through(replaced.index);
  }
  if (ring_.added_count - linked_count_ < std::min(kMaxUnlinkedNodes, ring_.capacity)) return;
  if (ring_.size() > buckets_.size()) {
    buckets_.assign(std::bit_ceil(ring_.size()), {});
    linked_count_ = ring_.added_count - ring_.size();
  }
  while (linked_count_ < ring_.added_count) link_node(++linked_count_);
}

void WriteHistory::link_node(uint64_t number) {
  Node& node = ring_.edit_node(number);
  const std::array hashes{mix_bits(node.entry.write.request_id),
                          hash_delta(node.entry.row, node.entry.write.version)};
  for (const HashIndex index : {kByRequestId, kByDelta}) {
    uint32_t& newest_link = buckets_[hashes[index] & (buckets_.size() - 1)][index];
    node.older_links[index] = std::exchange(newest_link, static_cast<uint32_t>(number));
  }
}

// A link that is 2^32 entries old names an unrelated entry, which only lengthens its chain.
const WriteHistory::Entry* WriteHistory::find_entry(HashIndex index, uint64_t hash, auto is_match) const {
  for (uint64_t number = ring_.added_count; number > linked_count_; --number) {
    if (const Entry& entry = ring_.get_node(number).entry; is_match(entry)) return &entry;
  }
  if (buckets_.empty()) return nullptr;
  uint32_t link = buckets_[hash & (buckets_.size() - 1)][index];
  for (uint32_t min_age = 0;;) {
    const uint32_t age = static_cast<uint32_t>(ring_.added_count) - link;
    if (age < min_age || age >= ring_.size()) return nullptr;
    const Node& node = ring_.get_node(ring_.added_count - age);
    if (is_match(node.entry)) return &node.entry;
    link = node.older_links[index];
    min_age = age + 1;
  }
}

std::optional<Version> WriteHistory::find_version(uint64_t request_id) const {
  const Entry* entry = find_entry(kByRequestId, mix_bits(request_id),
                                  [&](const Entry& other) { return other.write.request_id == request_id; });
  return entry == nullptr ? std::nullopt : std::optional(entry->write.version);
}

bool WriteHistory::contains_delta(const DeltaId& id) const {
  const auto is_match = [&](const Entry& entry) {
    return entry.row == id.row && entry.write.version == id.version;
  };
  return find_entry(kByDelta, hash_delta(id.row, id.version), is_match) != nullptr;
}

void WriteHistory::clear_entries() {
  ring_ = {.capacity = ring_.capacity};
  linked_count_ = 0;
  buckets_.clear();
}

}  // namespace batchstore
