#include "server/write/write_history.h"

#include "common/check.h"

namespace batchstore {
namespace {

uint64_t hash_delta(const RowKey& row, Version version) { return mix_bits(mix_bits(row.stripe) + version); }

}  // namespace

void WriteHistory::add_entry(const Entry& entry) {
  const size_t position = added_count_++ % capacity_;
  if (position < nodes_.size()) {
    BATCHSTORE_PROBE("history.entry_forgotten");
    truncate_through(std::exchange(nodes_[position].entry, entry).index);
  } else {
    nodes_.push_back({entry});
  }
  if (nodes_.size() <= buckets_.size()) return link_node(nodes_[position], added_count_);
  buckets_.assign(std::bit_ceil(nodes_.size()), {});
  for (size_t index = 0; index < nodes_.size(); ++index) link_node(nodes_[index], index + 1);
}

void WriteHistory::link_node(Node& node, uint64_t number) {
  const std::array hashes{mix_bits(node.entry.write.request_id),
                          hash_delta(node.entry.row, node.entry.write.version)};
  for (const HashIndex index : {kByRequestId, kByDelta}) {
    uint32_t& newest_link = buckets_[hashes[index] & (buckets_.size() - 1)][index];
    node.older_links[index] = std::exchange(newest_link, static_cast<uint32_t>(number));
  }
}

// A link that is 2^32 entries old names an unrelated entry, which only lengthens its chain.
const WriteHistory::Entry* WriteHistory::find_entry(HashIndex index, uint64_t hash, auto is_match) const {
  if (buckets_.empty()) return nullptr;
  uint32_t link = buckets_[hash & (buckets_.size() - 1)][index];
  for (uint32_t min_age = 0;;) {
    const uint32_t age = static_cast<uint32_t>(added_count_) - link;
    if (age < min_age || age >= nodes_.size()) return nullptr;
    const Node& node = nodes_[(added_count_ - 1 - age) % capacity_];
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
  added_count_ = 0;
  nodes_.clear();
  buckets_.clear();
}

std::vector<WriteHistory::Entry> WriteHistory::list_entries() const {
  std::vector<Entry> entries;
  entries.reserve(nodes_.size());
  for (uint64_t number = added_count_ - nodes_.size(); number < added_count_; ++number) {
    entries.push_back(nodes_[number % capacity_].entry);
  }
  return entries;
}

}  // namespace batchstore
