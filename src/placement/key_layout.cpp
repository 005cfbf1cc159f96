#include "placement/key_layout.h"

#include <fmt/core.h>

#include <array>
#include <bit>
#include <cstring>

#include "common/check.h"
#include "placement/rotation.h"

namespace batchstore {
namespace {

constexpr uint64_t kPageLoadPercent = 60;  // At the expected key count.
constexpr uint32_t kImportedCountShift = 40;
constexpr uint32_t kClosedClassesShift = 48;

using PageHeader = std::array<uint64_t, 2>;
static_assert(sizeof(PageHeader) == kPageHeaderBytes);

uint64_t get_entry_mask(size_t count) {
  return count == kMaxPageCapacity ? UINT64_MAX : (uint64_t{1} << count) - 1;
}

uint64_t count_main_pages(const TableSpec& table, uint64_t key_count) {
  return divide_rounding_up(key_count * 100, get_page_capacity(table) * kPageLoadPercent);
}

}  // namespace

IndexPage::IndexPage(std::span<const uint64_t> keys, uint64_t first_row, uint16_t closed_classes)
    : used_entries_(get_entry_mask(keys.size())),
      first_imported_row_(first_row),
      closed_classes_(closed_classes),
      imported_count_(static_cast<uint8_t>(keys.size())),
      keys_(keys.begin(), keys.end()) {}

IndexPage IndexPage::decode(Bytes bytes) {
  PageHeader header;
  std::memcpy(header.data(), bytes.data(), sizeof header);
  const Bytes entries = bytes.subspan(sizeof header);
  IndexPage page;
  page.used_entries_ = header[0] & get_entry_mask(entries.size() / sizeof(uint64_t));
  page.first_imported_row_ = header[1] & get_entry_mask(kImportedCountShift);
  page.imported_count_ = static_cast<uint8_t>(header[1] >> kImportedCountShift);
  page.closed_classes_ = static_cast<uint16_t>(header[1] >> kClosedClassesShift);
  page.keys_.resize(std::bit_width(page.used_entries_));
  std::ranges::copy(entries.first(page.keys_.size() * sizeof(uint64_t)),
                    std::as_writable_bytes(std::span(page.keys_)).begin());
  return page;
}

void IndexPage::encode(MutableBytes bytes) const {
  const PageHeader header{used_entries_, first_imported_row_ |
                                             uint64_t{imported_count_} << kImportedCountShift |
                                             uint64_t{closed_classes_} << kClosedClassesShift};
  std::ranges::fill(bytes, std::byte{0});
  std::memcpy(bytes.data(), header.data(), sizeof header);
  for (size_t entry = 0; entry < keys_.size(); ++entry) {
    if ((used_entries_ >> entry & 1U) != 0)
      std::memcpy(&bytes[get_page_bytes(entry)], &keys_[entry], sizeof(uint64_t));
  }
}

std::optional<uint32_t> IndexPage::find_entry(uint64_t key) const {
  for (uint32_t entry = 0; entry < keys_.size(); ++entry) {
    if (keys_[entry] == key && (used_entries_ >> entry & 1U) != 0) return entry;
  }
  return std::nullopt;
}

bool IndexPage::insert_key(uint64_t key, uint32_t capacity) {
  const auto entry = static_cast<uint32_t>(std::countr_one(used_entries_));
  if (entry >= capacity) return false;
  used_entries_ |= uint64_t{1} << entry;
  keys_.resize(std::max<size_t>(keys_.size(), entry + 1));
  keys_[entry] = key;
  return true;
}

KeyLayout::KeyLayout(const TableSpec& table) : page_capacity_(batchstore::get_page_capacity(table)) {
  BATCHSTORE_CHECK(!table.index_page_counts.empty());
  for (const uint64_t page_count : table.index_page_counts) {
    levels_.push_back({page_count});
    levels_.push_back({page_count / 8 + 4});  // For the keys of the few pages that overflow by chance.
  }
  const auto take_rows = [this](uint64_t count) { return std::exchange(row_count_, row_count_ + count); };
  const std::span<Level> levels(levels_);
  for (Level& level : levels.first(kImportedLevelCount)) level.first_page_row = take_rows(level.page_count);
  take_rows(table.imported_key_count);
  for (size_t index = 0; index < levels.size(); ++index) {
    if (index >= kImportedLevelCount) levels[index].first_page_row = take_rows(levels[index].page_count);
    levels[index].first_data_row = take_rows(levels[index].page_count * page_capacity_);
  }
}

uint64_t KeyLayout::get_data_row(uint32_t level, uint64_t page_row, const IndexPage& page,
                                 uint32_t entry) const {
  if (entry < page.get_imported_count()) return page.get_first_imported_row() + entry;
  const auto& [page_count, first_page_row, first_data_row] = levels_[level];
  return first_data_row + (entry - page.get_imported_count()) * page_count + (page_row - first_page_row);
}

bool KeyLayout::is_page_row(uint64_t row) const {
  return std::ranges::any_of(
      levels_, [&](const Level& level) { return row - level.first_page_row < level.page_count; });
}

absl::Status validate_key_options(const TableOptions& options, uint64_t imported_key_count) {
  if (options.key_type == KeyType::kRowId) return absl::OkStatus();
  if (options.row_count > kMaxKeyCount || options.row_count < imported_key_count) {
    return absl::InvalidArgumentError(fmt::format("row_count is {}; for this keyed table it must be {} to {}",
                                                  options.row_count,
                                                  std::max<uint64_t>(imported_key_count, 1), kMaxKeyCount));
  }
  if (get_row_bytes(options) <= kMaxKeyedRowBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("dimension {} makes rows of {} bytes; a keyed table's may have {}", options.dimension,
                  get_row_bytes(options), kMaxKeyedRowBytes));
}

void create_index(TableSpec& table, uint64_t imported_key_count) {
  table.expected_key_count = table.options.row_count;
  table.imported_key_count = imported_key_count;
  table.index_page_counts = {count_main_pages(table, table.expected_key_count)};
  extend_index(table, table.expected_key_count);
  const KeyLayout layout(table);
  table.options.row_count =
      table.state == TableState::kImporting ? layout.get_imported_row_count() : layout.get_row_count();
}

// The earlier levels may have closed all their classes, so the last main level alone must hold the keys. At
// half the load, next to none of its pages overflow.
void extend_index(TableSpec& table, uint64_t key_count) {
  const uint64_t page_count = 2 * count_main_pages(table, key_count);
  const uint64_t last_count = table.index_page_counts.back();
  if (last_count < page_count) table.index_page_counts.push_back(std::max(page_count, 2 * last_count));
}

uint64_t get_min_extending_key_count(const TableSpec& table) {
  return table.index_page_counts.back() / 2 * get_page_capacity(table) * kPageLoadPercent / 100 + 1;
}

}  // namespace batchstore
