#include "cache/row_store.h"

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cstring>

namespace batchstore::cache {
namespace {

constexpr size_t kIndexDivisor = 16;
constexpr size_t kMinEntryBytes = 256;         // Leaves at least half of the index for ghosts.
constexpr size_t kPrefetchedEntryBytes = 576;  // The hardware prefetcher continues from there.
constexpr size_t kSmallRingDivisor = 10;
constexpr uint64_t kMaxFrequency = 3;
// An allocation skips at most kMaxSkippedEntries rows that are in use. Its other attempts are for lost races.
constexpr int kMaxSkippedEntries = 256;
constexpr int kMaxAllocationAttempts = 2 * kMaxSkippedEntries;
constexpr uint64_t kLineMask = (uint64_t{1} << 39U) - 1;
constexpr uint64_t kFingerprintMask = (uint64_t{1} << 22U) - 1;

struct IndexWord {
  uint64_t line : 39 = 0;  // In cache lines: the entry's offset, or the ghost clock at a ghost's creation.
  uint64_t frequency : 2 = 0;
  uint64_t is_ghost : 1 = 0;
  uint64_t fingerprint : 22 = 0;  // 0 in an empty slot.
};

IndexWord decode_word(uint64_t word) { return std::bit_cast<IndexWord>(word); }
uint64_t get_index_fingerprint(uint64_t hash) { return (hash & kFingerprintMask) | 1U; }

IndexWord make_ghost(uint64_t fingerprint, uint64_t clock) {
  return {.line = (clock / kCacheLineBytes) & kLineMask, .is_ghost = 1, .fingerprint = fingerprint};
}

// Another process may have made the ghost after `clock` was read.
uint64_t get_ghost_age_bytes(uint64_t word, uint64_t clock) {
  const uint64_t line_count = (clock / kCacheLineBytes - decode_word(word).line) & kLineMask;
  return line_count > kLineMask / 2 ? 0 : line_count * kCacheLineBytes;
}

// Does nothing if another process has changed the slot.
void replace_word(SharedWord& slot, uint64_t expected, IndexWord desired) {
  slot.compare_exchange_strong(expected, std::bit_cast<uint64_t>(desired));
}

}  // namespace

uint64_t RowStore::Header::compute_checksum() const {
  static_assert(sizeof(Header) == kCacheLineBytes && std::has_unique_object_representations_v<Header>);
  return hash_bytes({reinterpret_cast<const std::byte*>(this), sizeof(Header) - sizeof checksum});
}

size_t RowStore::get_entry_bytes(size_t content_bytes) {
  return std::max(kMinEntryBytes,
                  sizeof(Header) + (content_bytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes);
}

RowStore::RowStore(MutableBytes memory) {
  const std::span<Bucket> hands = take_values<Bucket>(memory, 2);  // In separate cache lines.
  buckets_ = take_values<Bucket>(memory, memory.size() / kIndexDivisor / sizeof(Bucket) + 1);
  const size_t line_count = memory.size() / kCacheLineBytes;
  entries_ = memory.first(line_count * kCacheLineBytes);
  small_ring_ = {hands[0].data(), 0, line_count / kSmallRingDivisor * kCacheLineBytes};
  main_ring_ = {hands[1].data(), small_ring_.bytes, entries_.size() - small_ring_.bytes};
  skipped_bytes_ = &hands[0][1];
  credit_ = &hands[0][2];
}

bool RowStore::has_unused_memory(size_t content_bytes) const {
  return main_ring_.hand->load() + get_entry_bytes(content_bytes) <= main_ring_.bytes;
}

void RowStore::prefetch_entry(uint64_t hash) const {
  for (const SharedWord& slot : get_bucket(hash)) {
    const IndexWord fields = decode_word(slot.load());
    if (fields.fingerprint != get_index_fingerprint(hash) || fields.is_ghost) continue;
    const Bytes entry = entries_.subspan(std::min(fields.line * kCacheLineBytes, entries_.size()));
    return prefetch_bytes(entry.first(std::min(entry.size(), kPrefetchedEntryBytes)));
  }
}

RowStore::Presence RowStore::probe_row(uint64_t hash, uint64_t clock) {
  Bucket& bucket = get_bucket(hash);
  const auto ghost = std::bit_cast<uint64_t>(make_ghost(get_index_fingerprint(hash), clock));
  for (SharedWord& slot : bucket) {
    const uint64_t word = slot.load();
    if (decode_word(word).fingerprint != get_index_fingerprint(hash)) continue;
    if (!decode_word(word).is_ghost) return Presence::kIndexed;
    const uint64_t age_bytes = get_ghost_age_bytes(word, clock);
    if (age_bytes < small_ring_.bytes) return Presence::kYoungGhost;
    slot.store(ghost, std::memory_order_relaxed);
    return age_bytes < main_ring_.bytes ? Presence::kOldGhost : Presence::kAbsent;
  }
  // An empty slot or the oldest ghost, without branches. A lost race costs only an entry.
  uint64_t best_score = 0;
  for (size_t index = 0; index < bucket.size(); ++index) {
    const uint64_t word = bucket[index].load();
    const uint64_t age = decode_word(word).is_ghost * (get_ghost_age_bytes(word, clock) + 1);
    best_score = std::max(best_score, (age | uint64_t{word == 0} << 56U) * bucket.size() + index);
  }
  if (best_score >= bucket.size()) bucket[best_score % bucket.size()].store(ghost, std::memory_order_relaxed);
  return Presence::kAbsent;
}

// Prefers an empty slot, then the oldest ghost, then the least used row.
SharedWord& RowStore::select_slot(uint64_t hash) const {
  Bucket& bucket = get_bucket(hash);
  SharedWord* best_slot = nullptr;
  uint64_t best_score = 0;
  const uint64_t clock = get_ghost_clock();
  for (size_t index = 0; index < bucket.size(); ++index) {
    SharedWord& slot = bucket[((hash >> 1U) + index) % bucket.size()];  // Ties go to a random slot.
    const uint64_t word = slot.load();
    const IndexWord fields = decode_word(word);
    if (fields.fingerprint == get_index_fingerprint(hash)) return slot;
    uint64_t score = word == 0 ? UINT64_MAX : kMaxFrequency - fields.frequency;
    if (fields.is_ghost) score = kMaxFrequency + 1 + get_ghost_age_bytes(word, clock);
    if (best_slot != nullptr && score <= best_score) continue;
    best_score = score;
    best_slot = &slot;
  }
  return *best_slot;
}

std::optional<RowStore::Header> RowStore::load_header(size_t offset) const {
  Header header;
  if (offset + sizeof header > entries_.size()) return std::nullopt;
  std::memcpy(&header, &entries_[offset], sizeof header);
  // Keeps the compiler from reading the shared bytes again in place of the copy.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  if (header.offset != offset || header.checksum != header.compute_checksum()) return std::nullopt;
  return header;
}

std::optional<RowStore::IndexedEntry> RowStore::find_entry(const RowKey& key) const {
  const uint64_t hash = hash_row_key(key);
  for (SharedWord& slot : get_bucket(hash)) {
    const uint64_t word = slot.load();
    const IndexWord fields = decode_word(word);
    if (fields.fingerprint != get_index_fingerprint(hash) || fields.is_ghost) continue;
    const std::optional<Header> header = load_header(fields.line * kCacheLineBytes);
    if (header && header->key == key) return IndexedEntry{&slot, word, *header};
  }
  return std::nullopt;
}

std::optional<RowStore::IndexedEntry> RowStore::find_entry_at(size_t offset) const {
  const std::optional<Header> header = load_header(offset);
  if (!header) return std::nullopt;
  const std::optional<IndexedEntry> entry = find_entry(header->key);
  return entry && entry->header.offset == offset ? entry : std::nullopt;
}

std::optional<RowStore::Hit> RowStore::read_row(const RowKey& key, StampRange stamps, MutableBytes output) {
  const std::optional<IndexedEntry> entry = find_entry(key);
  if (!entry) return std::nullopt;
  // Also for an outdated entry, so that a hot row keeps its rank when it is updated.
  if (IndexWord fields = decode_word(entry->word); fields.frequency < kMaxFrequency) {
    ++fields.frequency;
    replace_word(*entry->slot, entry->word, fields);
  }
  const Header& header = entry->header;
  if (!stamps.contains(header.stamp) || header.content_bytes != output.size()) return std::nullopt;
  std::memcpy(output.data(), &entries_[header.offset + sizeof header], output.size());
  if (hash_bytes(output) != header.content_hash) return std::nullopt;
  const bool is_new = header.offset < main_ring_.offset;
  if (is_new) append_entry(main_ring_, header, output);
  return Hit{header.version, header.stamp, is_new};
}

void RowStore::store_row(const RowKey& key, Stamp stamp, Version version, Bytes content) {
  Header header{key, stamp, version, content.size(), hash_bytes(content)};
  const std::optional<IndexedEntry> entry = find_entry(key);
  if (entry && entry->header.stamp > stamp) return;
  if (entry && entry->header.offset >= main_ring_.offset && entry->header.content_bytes == content.size()) {
    header.offset = entry->header.offset;
    return write_entry(header, content);
  }
  const uint64_t hash = hash_row_key(key);
  const uint64_t word = select_slot(hash).load();
  const bool was_stored_recently =
      decode_word(word).fingerprint == get_index_fingerprint(hash) &&
      (!decode_word(word).is_ghost || get_ghost_age_bytes(word, get_ghost_clock()) < main_ring_.bytes);
  const bool is_main = was_stored_recently || has_unused_memory(content.size()) ||
                       header.get_entry_bytes() > small_ring_.bytes;
  append_entry(is_main ? main_ring_ : small_ring_, header, content);
}

void RowStore::write_entry(Header header, Bytes content) {
  header.checksum = header.compute_checksum();
  std::memcpy(&entries_[header.offset + sizeof header], content.data(), content.size());
  std::memcpy(&entries_[header.offset], &header, sizeof header);
}

void RowStore::append_entry(const Ring& ring, Header header, Bytes content) {
  const std::optional<size_t> offset = allocate_entry(ring, header.get_entry_bytes());
  if (!offset) return;
  header.offset = *offset;
  write_entry(header, content);
  const uint64_t hash = hash_row_key(header.key);
  const IndexWord fields{.line = *offset / kCacheLineBytes, .fingerprint = get_index_fingerprint(hash)};
  select_slot(hash).store(std::bit_cast<uint64_t>(fields), std::memory_order_release);
}

// CLOCK: the hand skips a row that is in use and lowers its frequency, which reinserts it without a copy.
std::optional<size_t> RowStore::allocate_entry(const Ring& ring, size_t entry_bytes) {
  if (entry_bytes > ring.bytes) return std::nullopt;
  const bool is_main = &ring == &main_ring_;
  for (int attempt = 0; attempt < kMaxAllocationAttempts; ++attempt) {
    uint64_t hand = ring.hand->load();
    const size_t remaining_bytes = ring.bytes - hand % ring.bytes;
    const size_t start = ring.offset + hand % ring.bytes;
    size_t skipped_bytes = remaining_bytes < entry_bytes ? remaining_bytes : 0;
    absl::InlinedVector<IndexedEntry, 2> victims;
    for (size_t offset = start; hand >= ring.bytes && skipped_bytes == 0 && offset < start + entry_bytes;) {
      const std::optional<IndexedEntry> entry = find_entry_at(offset);
      offset += entry ? entry->header.get_entry_bytes() : kCacheLineBytes;
      if (!entry) continue;
      if (IndexWord fields = decode_word(entry->word);
          is_main && fields.frequency > 0 && attempt < kMaxSkippedEntries) {
        --fields.frequency;
        replace_word(*entry->slot, entry->word, fields);
        skipped_bytes = offset - start;
      } else {
        victims.push_back(*entry);
      }
    }
    const bool has_advanced =
        ring.hand->compare_exchange_strong(hand, hand + (skipped_bytes != 0 ? skipped_bytes : entry_bytes));
    if (!has_advanced || skipped_bytes != 0) continue;
    for (const IndexedEntry& victim : victims) {
      const IndexWord ghost = make_ghost(decode_word(victim.word).fingerprint, hand + skipped_bytes_->load());
      replace_word(*victim.slot, victim.word, is_main ? IndexWord{} : ghost);
    }
    return start;
  }
  return std::nullopt;
}

}  // namespace batchstore::cache
