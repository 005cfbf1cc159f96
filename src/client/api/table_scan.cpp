// The methods of Table that read all rows of a keyed table.
#include <fmt/core.h>

#include <bit>
#include <numeric>

#include "client/api/batch_sizer.h"
#include "client/api/catalog_access.h"
#include "client/api/row_calls.h"

namespace batchstore {
namespace {

using RowStarter = absl::FunctionRef<CallId(ClientCore&, const TableSpec&, Duration, StatusCallback)>;

// Waits for a call on stored rows, and repeats it if the table has migrated.
Status run_row_call(const Table::State& table, RowStarter start_call) {
  while (true) {
    const std::shared_ptr<const TableSpec> spec = table.binding->get_spec();
    Status status = table.client->thread->run_call(
        table.client->options.timeout,
        [&](ClientCore& core, const client::CallPart&, Duration deadline, StatusCallback on_complete) {
          return start_call(core, *spec, deadline, std::move(on_complete));
        });
    if (status.code != ErrorCode::kNotFound || !client::refresh_binding(*table.client, *table.binding).ok())
      return status;
    const std::shared_ptr<const TableSpec> current = table.binding->get_spec();
    if (current->id == spec->id || current->origin_id != spec->origin_id) return status;
  }
}

// Calls `run_call` for consecutive ranges of `count` rows, until it fails.
Status run_sized_calls(BatchSizer& sizer, size_t count,
                       absl::FunctionRef<Status(size_t offset, size_t size)> run_call) {
  for (size_t offset = 0; offset < count;) {
    const size_t planned_size = sizer.get_row_count();
    const size_t size = std::min(planned_size, count - offset);
    const auto start_time = std::chrono::steady_clock::now();
    if (Status status = run_call(offset, size); !status.ok()) return status;
    if (size == planned_size) sizer.record_completion(size, start_time);
    offset += size;
  }
  return {};
}

class StoredRows {
 public:
  explicit StoredRows(const Table::State& table) : table_(table) {}

  Status read_rows(std::span<const int64_t> ids) {
    rows_.resize(ids.size() * row_bytes_);
    versions_.resize(ids.size());
    return run_sized_calls(sizer_, ids.size(), [&](size_t offset, size_t size) {
      return run_row_call(table_, [&](ClientCore& core, const TableSpec& spec, Duration deadline,
                                      StatusCallback on_complete) {
        const TableRows lookup{&spec, ids.subspan(offset, size),
                               MutableBytes(rows_).subspan(offset * row_bytes_, size * row_bytes_),
                               std::span(versions_).subspan(offset, size)};
        return core.get_rows({&lookup, 1}, {.is_background = true}, deadline, std::move(on_complete));
      });
    });
  }

  size_t get_count() const { return versions_.size(); }
  Bytes get_row(size_t index) const { return Bytes(rows_).subspan(index * row_bytes_, row_bytes_); }
  uint64_t get_version(size_t index) const { return versions_[index]; }

 private:
  const Table::State& table_;
  const size_t row_bytes_ = get_stored_row_bytes(*table_.binding->get_spec());
  BatchSizer sizer_{row_bytes_};
  Buffer rows_;
  std::vector<uint64_t> versions_;
};

// Reads the index level by level, and the data rows of its entries.
class EntryScanner {
 public:
  EntryScanner(const Table::State& table, size_t max_bytes, uint64_t cursor)
      : table_(table), max_bytes_(max_bytes), cursor_(std::bit_cast<Cursor>(cursor)) {}

  // Requires get_cursor(). A key may lack its row, and the row may have another key by now.
  Status read_batch() {
    // A resize has added the level. The handle may lack it, or have one that a cold copy has discarded.
    if (cursor_.level >= KeyLayout(*table_.binding->get_spec()).get_levels().size() ||
        (cursor_.level >= kInitialLevelCount && cursor_.page == 0)) {
      if (Status status = client::refresh_binding(*table_.client, *table_.binding).get_status(); !status.ok())
        return status;
    }
    const std::shared_ptr<const TableSpec> spec = table_.binding->get_spec();
    const KeyLayout layout(*spec);
    if (cursor_.level >= layout.get_levels().size() ||
        cursor_.page >= layout.get_levels()[cursor_.level].page_count)
      return {ErrorCode::kInvalidArgument, fmt::format("cursor {} is not from a scan of table '{}'",
                                                       std::bit_cast<uint64_t>(cursor_), spec->name)};
    const KeyLayout::Level& level = layout.get_levels()[cursor_.level];
    const size_t max_page_count = max_bytes_ / get_stored_row_bytes(*spec) / layout.get_page_capacity();
    std::vector<int64_t> page_rows(std::clamp<uint64_t>(max_page_count, 1, level.page_count - cursor_.page));
    std::iota(page_rows.begin(), page_rows.end(), level.first_page_row + cursor_.page);
    if (Status status = rows_.read_rows(page_rows); !status.ok()) return status;
    const std::vector<int64_t> data_rows = list_entries(layout, page_rows);
    cursor_.page += page_rows.size();
    if (cursor_.page == level.page_count) {
      is_complete_ = cursor_.has_closed_class == 0;
      cursor_ = {.level = cursor_.level + 1U};
    }
    return rows_.read_rows(data_rows);
  }

  std::optional<uint64_t> get_cursor() const {
    return is_complete_ ? std::nullopt : std::optional(std::bit_cast<uint64_t>(cursor_));
  }
  std::span<const uint64_t> get_keys() const { return keys_; }
  Bytes get_row(size_t index) const { return rows_.get_row(index); }

 private:
  struct Cursor {
    uint64_t page : 48 = 0;
    uint64_t level : 15 = 0;
    uint64_t has_closed_class : 1 =
        0;  // In the level's earlier pages. Only then the next level can have keys.
  };

  std::vector<int64_t> list_entries(const KeyLayout& layout, std::span<const int64_t> page_rows) {
    std::vector<int64_t> data_rows;
    keys_.clear();
    for (size_t index = 0; index < page_rows.size(); ++index) {
      const IndexPage page =
          IndexPage::decode(rows_.get_row(index).first(get_page_bytes(layout.get_page_capacity())));
      if (page.has_closed_class()) cursor_.has_closed_class = 1;
      for (uint64_t entries = page.get_used_entries(); entries != 0; entries &= entries - 1) {
        const int entry = std::countr_zero(entries);
        keys_.push_back(page.get_keys()[entry]);
        data_rows.push_back(
            static_cast<int64_t>(layout.get_data_row(cursor_.level, page_rows[index], page, entry)));
      }
    }
    return data_rows;
  }

  const Table::State& table_;
  const size_t max_bytes_;
  Cursor cursor_;
  bool is_complete_ = false;
  std::vector<uint64_t> keys_;
  StoredRows rows_{table_};
};

// A cursor is valid in one table only, so the handle must not follow a name.
Status prepare_scan(const Table::State& table, std::string_view method) {
  const auto& [client, binding, incarnation] = table;
  Status status = client::check_keyed(*binding->get_spec(), method);
  if (status.ok() && binding->follows_name()) {
    status = {ErrorCode::kInvalidArgument,
              fmt::format("{} requires a handle that does not follow a name", method)};
  }
  return status.ok() ? client::wait_for_write_queue(*client) : status;
}

void append_row(ScanBatch& batch, Bytes stored_row, size_t row_bytes) {
  const KeyHeader header = read_key_header(stored_row);
  batch.keys.push_back(static_cast<int64_t>(header.key));
  batch.write_times.push_back(header.write_time);
  const Bytes row = stored_row.first(row_bytes);
  batch.rows.insert(batch.rows.end(), row.begin(), row.end());
}

// Lists data rows from `first_row` on that may differ from those of `base`, and that it either all has or all
// lacks.
Result<RowList> list_changed_rows(const Table::State& table, const TableSpec& base, uint64_t first_row,
                                  size_t max_bytes) {
  const std::shared_ptr<const TableSpec> spec = table.binding->get_spec();
  if (first_row >= spec->options.row_count)
    return Status{ErrorCode::kInvalidArgument,
                  fmt::format("cursor {} is not from a scan of table '{}'", first_row, spec->name)};
  const bool is_in_base = first_row < base.options.row_count;
  const RowListArguments arguments{is_in_base ? base.id : 0, first_row,
                                   (is_in_base ? base : *spec).options.row_count,
                                   std::max<size_t>(max_bytes / get_stored_row_bytes(base), 1)};
  RowList list;
  const Status status = run_row_call(
      table, [&](ClientCore& core, const TableSpec& current, Duration deadline, StatusCallback on_complete) {
        return core.list_written_rows(current, arguments, list, deadline, std::move(on_complete));
      });
  if (!status.ok()) return status;
  const KeyLayout layout(*spec);
  std::erase_if(list.rows, [&](int64_t row) { return layout.is_page_row(row); });
  return list;
}

// The cursor is a stored row.
Result<ScanBatch> scan_changes(const Table::State& table, const Table::State& base, uint64_t cursor,
                               size_t max_bytes) {
  // The rows that a resize has added need the current row count.
  if (Status status = client::refresh_binding(*table.client, *table.binding).get_status(); !status.ok())
    return status;
  const std::shared_ptr<const TableSpec> spec = table.binding->get_spec();
  const std::shared_ptr<const TableSpec> base_spec = base.binding->get_spec();
  if (base_spec->source_id != spec->get_hash_id() || (spec->is_snapshot() && base_spec->id >= spec->id)) {
    return Status{ErrorCode::kInvalidArgument,
                  fmt::format("base '{}' is not an older snapshot of the same table as '{}'", base_spec->name,
                              spec->name)};
  }
  const Result<RowList> list = list_changed_rows(table, *base_spec, cursor, max_bytes);
  if (!list.ok()) return list.get_status();
  StoredRows rows(table);
  StoredRows base_rows(base);
  Status status = rows.read_rows(list->rows);
  if (status.ok() && cursor < base_spec->options.row_count) status = base_rows.read_rows(list->rows);
  if (!status.ok()) return status;
  ScanBatch batch;
  for (size_t index = 0; index < rows.get_count(); ++index) {
    const bool is_in_base = index < base_rows.get_count();
    if (is_in_base && base_rows.get_version(index) == rows.get_version(index)) continue;
    const KeyHeader header = read_key_header(rows.get_row(index));
    const KeyHeader base_header = is_in_base ? read_key_header(base_rows.get_row(index)) : KeyHeader{};
    if (header.is_live()) append_row(batch, rows.get_row(index), get_row_bytes(spec->options));
    if (base_header.is_live() && base_header.creation_version != header.creation_version)
      batch.deleted_keys.push_back(static_cast<int64_t>(base_header.key));
  }
  if (list->end_row < spec->options.row_count) batch.next_cursor = list->end_row;
  return batch;
}

}  // namespace

Result<ScanBatch> Table::scan(uint64_t cursor) const { return scan(cursor, {}); }

Result<ScanBatch> Table::scan(uint64_t cursor, const ScanOptions& options) const {
  if (Status status = prepare_scan(*state_, "scan"); !status.ok()) return status;
  if (options.base) return scan_changes(*state_, options.base->get_state(), cursor, options.max_bytes);
  EntryScanner scanner(*state_, options.max_bytes, cursor);
  if (Status status = scanner.read_batch(); !status.ok()) return status;
  const size_t row_bytes = get_row_bytes(get_info().options);
  ScanBatch batch{.next_cursor = scanner.get_cursor()};
  batch.rows.reserve(scanner.get_keys().size() * row_bytes);
  for (size_t index = 0; index < scanner.get_keys().size(); ++index) {
    const Bytes row = scanner.get_row(index);
    if (read_key_header(row).has_key(scanner.get_keys()[index])) append_row(batch, row, row_bytes);
  }
  return batch;
}

Result<uint64_t> Table::count_rows() const {
  if (Status status = prepare_scan(*state_, "count_rows"); !status.ok()) return status;
  uint64_t count = 0;
  for (EntryScanner scanner(*state_, ScanOptions{}.max_bytes, 0); scanner.get_cursor();) {
    if (Status status = scanner.read_batch(); !status.ok()) return status;
    for (size_t index = 0; index < scanner.get_keys().size(); ++index)
      count += read_key_header(scanner.get_row(index)).has_key(scanner.get_keys()[index]) ? 1 : 0;
  }
  return count;
}

// It also frees the entries without a row, which interrupted insertions and deletions leave.
Result<uint64_t> Table::delete_stale_rows(std::chrono::nanoseconds max_age) const {
  if (max_age < Duration{})
    return Status{ErrorCode::kInvalidArgument,
                  fmt::format("max_age is {} ns; it must not be negative", max_age.count())};
  const int64_t time = client::get_write_time() - max_age.count();
  const uint64_t incarnation = get_incarnation();
  Status status = prepare_scan(*state_, "delete_stale_rows");
  if (status.ok()) status = client::check_writable(*state_->binding);
  uint64_t count = 0;
  BatchSizer sizer(get_stored_row_bytes(*state_->binding->get_spec()));
  for (EntryScanner scanner(*state_, ScanOptions{}.max_bytes, 0); status.ok() && scanner.get_cursor();) {
    if (status = scanner.read_batch(); !status.ok()) break;
    std::vector<int64_t> keys;
    std::vector<bool> has_row;
    for (size_t index = 0; index < scanner.get_keys().size(); ++index) {
      const KeyHeader header = read_key_header(scanner.get_row(index));
      if (header.is_live() && header.write_time >= time) continue;
      keys.push_back(static_cast<int64_t>(scanner.get_keys()[index]));
      has_row.push_back(header.is_live());
    }
    std::vector<uint64_t> versions(keys.size());
    status = run_sized_calls(sizer, keys.size(), [&](size_t offset, size_t size) {
      const TableWrite write{.table = *this,
                             .type = WriteType::kDelete,
                             .ids = std::span(keys).subspan(offset, size),
                             .versions = std::span(versions).subspan(offset, size),
                             .incarnation = incarnation};
      client::CallParts parts;
      parts.push_back(client::make_write_part(write, /*should_copy=*/false, time));
      return state_->client->thread->run_calls(state_->client->options.timeout, std::move(parts));
    });
    for (size_t index = 0; index < keys.size(); ++index)
      count += has_row[index] && versions[index] != 0 ? 1 : 0;
  }
  return status.ok() ? Result<uint64_t>(count) : status;
}

}  // namespace batchstore
