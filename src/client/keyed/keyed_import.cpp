#include "client/keyed/keyed_import.h"

#include <fmt/core.h>

#include <numeric>

#include "placement/key_layout.h"
#include "protocol/keyed_row.h"
#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

// The imported levels. Their pages are the first stored rows, so a page's row is its index here.
class ImportedIndex {
 public:
  ImportedIndex(const TableSpec& table, std::span<const int64_t> keys) : layout_(table), keys_(keys) {}

  // Returns false if the last level overflows.
  Result<bool> place_keys() {
    key_indexes_.reserve(keys_.size());
    std::vector<uint64_t> overflow;
    Status status = fill_level(0, keys_.size(), std::identity(), overflow);
    if (!status.ok()) return status;
    const std::vector<uint64_t> indexes = std::exchange(overflow, {});
    status = fill_level(
        1, indexes.size(), [&](uint64_t number) { return indexes[number]; }, overflow);
    if (!status.ok()) return status;
    return overflow.empty();
  }

  uint64_t count_stored_rows() const { return layout_.get_imported_row_count(); }
  bool is_page(uint64_t row) const { return row < closed_classes_.size(); }
  uint64_t get_key_index(uint64_t data_row) const { return key_indexes_[data_row - closed_classes_.size()]; }

  void encode_page(uint64_t page_row, MutableBytes stored_row) const {
    absl::InlinedVector<uint64_t, kMaxPageCapacity> keys;
    for (uint64_t offset = page_offsets_[page_row]; offset < page_offsets_[page_row + 1]; ++offset)
      keys.push_back(keys_[key_indexes_[offset]]);
    IndexPage(keys, layout_.get_first_imported_data_row() + page_offsets_[page_row],
              closed_classes_[page_row])
        .encode(stored_row);
  }

 private:
  // Sorts the keys get_index(0) to get_index(count - 1) by page, at the end of key_indexes_.
  template <typename GetIndex>
  Status fill_level(uint32_t level, uint64_t count, GetIndex get_index, std::vector<uint64_t>& overflow) {
    const KeyLayout::Level& pages = layout_.get_levels()[level];
    const auto get_page = [&](uint64_t index) {
      return layout_.locate_key(keys_[index], level).page_row - pages.first_page_row;
    };
    std::vector<uint64_t> offsets(pages.page_count);
    for (uint64_t number = 0; number < count; ++number) ++offsets[get_page(get_index(number))];
    uint64_t begin = key_indexes_.size();
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), begin);
    key_indexes_.resize(begin + count);
    for (uint64_t number = 0; number < count; ++number)
      key_indexes_[offsets[get_page(get_index(number))]++] = get_index(number);
    for (const uint64_t end : offsets) {
      const std::span<uint64_t> indexes = std::span(key_indexes_).subspan(begin, end - begin);
      if (Status status = check_distinct(indexes); !status.ok()) return status;
      add_page(level, indexes, overflow);
      begin = end;
    }
    key_indexes_.resize(page_offsets_.back());
    return {};
  }

  Status check_distinct(std::span<uint64_t> indexes) const {
    const auto get_key = [this](uint64_t index) { return static_cast<uint64_t>(keys_[index]); };
    std::ranges::sort(indexes, {}, [&](uint64_t index) { return std::pair(get_key(index), index); });
    const auto repeat = std::ranges::adjacent_find(indexes, {}, get_key);
    if (repeat == indexes.end()) return {};
    return {ErrorCode::kInvalidArgument,
            fmt::format("key {} is repeated, at indexes {} and {}", get_key(*repeat), repeat[0], repeat[1])};
  }

  // `indexes` is a part of key_indexes_, at or after the end of the last page.
  void add_page(uint32_t level, std::span<const uint64_t> indexes, std::vector<uint64_t>& overflow) {
    const size_t kept_count = std::min<size_t>(indexes.size(), layout_.get_page_capacity());
    uint16_t& closed_classes = closed_classes_.emplace_back();
    for (const uint64_t index : indexes.subspan(kept_count)) {
      closed_classes |= 1U << layout_.locate_key(keys_[index], level).key_class;
      overflow.push_back(index);
    }
    const uint64_t offset = page_offsets_.back();
    for (size_t entry = 0; entry < kept_count; ++entry) key_indexes_[offset + entry] = indexes[entry];
    page_offsets_.push_back(offset + kept_count);
  }

  KeyLayout layout_;
  std::span<const int64_t> keys_;
  std::vector<uint64_t> key_indexes_;         // In the order of the data rows.
  std::vector<uint64_t> page_offsets_ = {0};  // Into key_indexes_.
  std::vector<uint16_t> closed_classes_;      // By page.
};

Result<std::shared_ptr<ImportedIndex>> build_index(TableOptions& options, std::span<const int64_t> keys) {
  // Another page count hashes the keys to other pages.
  for (;; options.row_count += options.row_count / 8 + kMaxPageCapacity) {
    absl::Status status = validate_key_options(options, keys.size());
    status.Update(validate_table("table", options));
    if (!status.ok()) return Status{ErrorCode::kInvalidArgument, std::string(status.message())};
    TableSpec table{.state = TableState::kImporting, .options = options};
    create_index(table, keys.size());
    auto index = std::make_shared<ImportedIndex>(table, keys);
    const Result<bool> is_complete = index->place_keys();
    if (!is_complete.ok()) return is_complete.get_status();
    if (*is_complete) return index;
  }
}

}  // namespace

Status prepare_keyed_import(TableOptions& options, RowSource& source, ImportPart part, int64_t time) {
  if (options.key_type != KeyType::kUint64) {
    if (source.keys.empty()) return {};
    return {ErrorCode::kInvalidArgument, "RowSource::keys is set, but TableOptions::key_type is not kUint64"};
  }
  if (!source.read_row) return {ErrorCode::kInvalidArgument, "RowSource::read_row is not set"};
  if (part.count != 1)
    return {ErrorCode::kInvalidArgument,
            fmt::format("part.count is {}; the import of a keyed table has 1 part", part.count)};
  if (!source.write_times.empty() && source.write_times.size() != source.keys.size()) {
    return {ErrorCode::kInvalidArgument,
            fmt::format("RowSource::write_times has {} elements; expected 0 or {}", source.write_times.size(),
                        source.keys.size())};
  }
  options.row_count = std::max<uint64_t>({options.row_count, source.keys.size(), 1});
  const Result<std::shared_ptr<ImportedIndex>> index = build_index(options, source.keys);
  if (!index.ok()) return index.get_status();
  source.read_row = [index = *index, read_row = std::move(source.read_row), keys = source.keys,
                     times = source.write_times, time,
                     row_bytes = get_row_bytes(options)](uint64_t row, MutableBytes stored_row) {
    if (index->is_page(row)) {
      index->encode_page(row, stored_row);
      return Status{};
    }
    const uint64_t key_index = index->get_key_index(row);
    std::ranges::fill(stored_row.subspan(row_bytes), std::byte{0});
    write_key_header(stored_row, {.key = static_cast<uint64_t>(keys[key_index]),
                                  .creation_version = kImportedVersion,
                                  .write_time = times.empty() ? time : times[key_index]});
    return read_row(key_index, stored_row.first(row_bytes));
  };
  if (source.on_progress) {
    const uint64_t key_count = source.keys.size();
    source.on_progress = [on_progress = std::move(source.on_progress), key_count,
                          stored_count = (*index)->count_stored_rows()](uint64_t row_count) {
      return on_progress(
          static_cast<uint64_t>(static_cast<__uint128_t>(row_count) * key_count / stored_count));
    };
  }
  return {};
}

}  // namespace batchstore::client
