// Divides the stored rows of a keyed table into index pages and data rows. Pure, and part of the disk format,
// which docs/formats/keyed-tables.md defines.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/status/status.h>

#include <optional>

#include "placement/table_spec.h"

namespace batchstore {

inline constexpr uint32_t kMaxPageCapacity = 64;
inline constexpr uint32_t kKeyClassCount = 16;
inline constexpr uint32_t kImportedLevelCount = 2;
inline constexpr uint32_t kInitialLevelCount = 4;  // Resizes add the others.
inline constexpr size_t kPageHeaderBytes = 16;

// Returns the number of entries of each index page.
inline uint32_t get_page_capacity(const TableSpec& table) {
  return std::min<size_t>((get_stored_row_bytes(table) - kPageHeaderBytes) / sizeof(uint64_t),
                          kMaxPageCapacity);
}
constexpr size_t get_page_bytes(uint32_t capacity) { return kPageHeaderBytes + capacity * sizeof(uint64_t); }

// The content of a page's row. An unwritten row is an empty page.
class IndexPage {
 public:
  IndexPage() = default;
  // An imported page, whose entries have consecutive rows from `first_row` on.
  IndexPage(std::span<const uint64_t> keys, uint64_t first_row, uint16_t closed_classes);
  // `bytes` has get_page_bytes().
  static IndexPage decode(Bytes bytes);
  void encode(MutableBytes bytes) const;

  std::optional<uint32_t> find_entry(uint64_t key) const;
  // Uses the lowest free entry, which keeps the data rows dense. Returns false if the page is full.
  bool insert_key(uint64_t key, uint32_t capacity);
  void free_entry(uint32_t entry) { used_entries_ &= ~(uint64_t{1} << entry); }
  uint64_t get_used_entries() const { return used_entries_; }   // A bit set.
  std::span<const uint64_t> get_keys() const { return keys_; }  // By entry, through the last used one.

  // A closed class never opens again. Its keys belong to the next level, except those that have an entry
  // here.
  bool is_closed(uint32_t key_class) const { return (closed_classes_ >> key_class & 1U) != 0; }
  bool has_closed_class() const { return closed_classes_ != 0; }
  void close_class(uint32_t key_class) { closed_classes_ |= 1U << key_class; }

  uint64_t get_first_imported_row() const { return first_imported_row_; }
  uint32_t get_imported_count() const { return imported_count_; }

 private:
  uint64_t used_entries_ = 0;
  uint64_t first_imported_row_ = 0;
  uint16_t closed_classes_ = 0;
  uint8_t imported_count_ = 0;
  std::vector<uint64_t> keys_;
};

// Where a key belongs within one level.
struct KeyPosition {
  uint64_t page_row = 0;
  uint32_t key_class = 0;
};

class KeyLayout {
 public:
  struct Level {
    uint64_t page_count = 0;
    uint64_t first_page_row = 0;
    uint64_t first_data_row = 0;
  };

  // Requires a keyed table that is no optimizer state.
  explicit KeyLayout(const TableSpec& table);

  uint32_t get_page_capacity() const { return page_capacity_; }
  std::span<const Level> get_levels() const { return levels_; }
  uint64_t get_row_count() const { return row_count_; }
  // An import writes the rows below get_imported_row_count(): the pages of its levels, and then the data
  // rows.
  uint64_t get_first_imported_data_row() const { return levels_[0].page_count + levels_[1].page_count; }
  uint64_t get_imported_row_count() const { return levels_[0].first_data_row; }

  KeyPosition locate_key(uint64_t key, uint32_t level) const {
    const uint64_t hash = mix_bits(mix_bits(key) + level);
    const auto page =
        static_cast<uint64_t>(static_cast<__uint128_t>(hash) * levels_[level].page_count >> 64U);
    return {levels_[level].first_page_row + page, static_cast<uint32_t>(hash % kKeyClassCount)};
  }
  uint64_t get_data_row(uint32_t level, uint64_t page_row, const IndexPage& page, uint32_t entry) const;
  bool is_page_row(uint64_t row) const;

 private:
  uint32_t page_capacity_;
  absl::InlinedVector<Level, 4> levels_;
  uint64_t row_count_ = 0;
};

// Checks the limits that only a keyed table has. The error names the parameter and its value.
absl::Status validate_key_options(const TableOptions& options, uint64_t imported_key_count);

// Completes the entry of a new keyed table, whose options.row_count is the expected key count. An import's
// entry gets only the imported rows.
void create_index(TableSpec& table, uint64_t imported_key_count);

// Adds the levels that `key_count` keys need to index_page_counts.
void extend_index(TableSpec& table, uint64_t key_count);

// Returns the least key count for which extend_index adds levels.
uint64_t get_min_extending_key_count(const TableSpec& table);

}  // namespace batchstore
