#include "client/keyed/keyed_write_call.h"

#include <fmt/core.h>

#include "client/row_ids.h"
#include "common/check.h"

namespace batchstore::client {
namespace {

MutableBytes append_input(Buffer& inputs, const KeyedInput& prefix, size_t value_bytes) {
  inputs.resize(inputs.size() + sizeof prefix + value_bytes);
  const MutableBytes input = MutableBytes(inputs).last(sizeof prefix + value_bytes);
  std::memcpy(input.data(), &prefix, sizeof prefix);
  return input.last(value_bytes);
}

}  // namespace

KeyedWriteCall::KeyedWriteCall(ClientContext& context, IndexCache& cache, ClientCore& core,
                               std::shared_ptr<const TableContext> table, const KeyedWrite& write,
                               bool uses_cached_pages, Duration deadline, StatusCallback on_complete)
    : KeyedCall(context, cache, deadline, std::move(on_complete)),
      core_(core),
      table_(std::move(table)),
      layout_(table_->spec),
      write_(write),
      value_bytes_(WriteOperation{.kind = write.kind, .update = write.update}.get_value_bytes(table_->spec)),
      uses_cached_pages_(uses_cached_pages) {}

void KeyedWriteCall::start() {
  std::ranges::fill(write_.versions, 0);
  finish_step({}, validate_buffer_sizes(value_bytes_, write_.keys.size(), write_.values.size(),
                                        write_.versions.size()));
}

Status KeyedWriteCall::describe_timeout() const {
  return {ErrorCode::kTimeout, fmt::format("timed out updating the index of table '{}'", table_->spec.name)};
}

Status KeyedWriteCall::get_abort_status(Status cause) const {
  if (data_subcall_count_ != 0)
    return {ErrorCode::kOutcomeUnknown, "the write may have been applied: " + cause.message};
  return failure_.ok() ? cause : failure_;
}

void KeyedWriteCall::start_subcall(absl::FunctionRef<CallId(StatusCallback)> start,
                                   StatusCallback on_result) {
  const uint64_t number = next_subcall_number_++;
  const CallId subcall = start([this, number, on_result = std::move(on_result)](Status status) mutable {
    subcalls_.erase(number);
    on_result(std::move(status));
  });
  subcalls_.emplace(number, subcall);
}

void KeyedWriteCall::stop() {
  while (!subcalls_.empty()) core_.cancel_call(subcalls_.begin()->second);
}

void KeyedWriteCall::finish_step(std::span<const Item> items, Status status) {
  if (is_finished()) return;
  if (failure_.ok() || status.code == ErrorCode::kOutcomeUnknown) failure_ = std::move(status);
  advance_items(items);
  while (subcalls_.empty() && failure_.ok() && slice_end_ < write_.keys.size()) {
    std::vector<Item> slice(std::min(write_.keys.size() - slice_end_, get_slice_size(table_->spec)));
    for (Item& item : slice) item.index = slice_end_++;
    pages_.clear();
    advance_items(slice);
  }
  if (subcalls_.empty()) finish(failure_.ok() ? refusal_ : failure_);
}

KeyedWriteCall::Location KeyedWriteCall::locate_key(uint64_t key) const {
  for (uint32_t level = 0;; ++level) {
    Location location{level, layout_.locate_key(key, level)};
    if (const auto known = pages_.find(location.position.page_row); known != pages_.end()) {
      location.page = known->second ? &*known->second : nullptr;
      location.is_fresh = location.page != nullptr;
    } else if (uses_cached_pages_) {
      location.page = get_cache().find_page(index_id_, location.position.page_row);
    }
    if (location.page != nullptr && location.page->incarnation != write_.incarnation) location.page = nullptr;
    if (location.page == nullptr) return location;
    location.entry = location.page->page.find_entry(key);
    if (location.entry || !location.page->page.is_closed(location.position.key_class) ||
        level + 1 == layout_.get_levels().size())
      return location;
  }
}

// The repeats of a key take the same steps, so they stay in order.
void KeyedWriteCall::advance_items(std::span<const Item> items) {
  if (!failure_.ok()) return;
  for (const Item& item : items) {
    const Location location = locate_key(get_key(item));
    if (location.page == nullptr) {
      add_page_read(item, location);
    } else if (!location.entry && location.page->page.is_closed(location.position.key_class)) {
      refusal_ = make_table_full_status(table_->spec, get_key(item));  // The table has been resized.
    } else if (write_.kind == WriteKind::kDelete) {
      plan_deletion(item, location);
    } else if (location.entry) {
      plan_write(item, location);
    } else {
      plan_insertion(item, location);
    }
  }
  if (reads_.items.empty() && swaps_.items.empty() && writes_.items.empty()) return;
  if (is_overdue()) {
    failure_ = describe_timeout();
    return;
  }
  if (!reads_.items.empty()) start_page_reads(std::exchange(reads_, {}));
  if (!swaps_.items.empty()) start_page_swaps(std::exchange(swaps_, {}));
  if (!writes_.items.empty()) start_data_writes(std::exchange(writes_, {}));
}

void KeyedWriteCall::plan_write(const Item& item, const Location& location) {
  if (item.page_row != location.position.page_row || item.page_version < location.page->version)
    return add_data_write(item, location, write_.time);
  if (!location.is_fresh) return add_page_read(item, location);
  // A deletion has fenced the row and not freed the entry. A new version passes the fence, and keeps the
  // entry.
  BATCHSTORE_PROBE("keyed.entry_renewed");
  add_page_swap(item, location);
}

void KeyedWriteCall::plan_insertion(const Item& item, const Location& location) {
  const TableSpec& table = table_->spec;
  const uint64_t key = get_key(item);
  const uint32_t capacity = layout_.get_page_capacity();
  const bool is_last_level = location.level + 1 == layout_.get_levels().size();
  const bool reads_row = write_.kind == WriteKind::kAdd || write_.kind == WriteKind::kUpdate;
  Status refusal;
  if (reads_row && table.options.unwritten_rows == UnwrittenRows::kError) {
    refusal = make_missing_key_status(table, key);
  } else if (write_.kind == WriteKind::kCompareAndSet && write_.expected_version != 0) {
    refusal = {ErrorCode::kVersionMismatch,
               fmt::format("key {} of table '{}' does not exist, but expected_version is {}", key, table.name,
                           write_.expected_version)};
  } else if (is_last_level &&
             std::cmp_equal(std::popcount(location.page->page.get_used_entries()), capacity)) {
    refusal = make_table_full_status(table, key);
  }
  if (!refusal.ok()) {
    if (!location.is_fresh) return add_page_read(item, location);
    if (refusal_.code != ErrorCode::kTableFull) refusal_ = std::move(refusal);
    return;
  }
  IndexPage& page = add_page_swap(item, location);
  const uint32_t key_class = location.position.key_class;
  if (page.find_entry(key) || page.is_closed(key_class) || page.insert_key(key, capacity) || is_last_level)
    return;
  BATCHSTORE_PROBE("keyed.class_closed");
  page.close_class(key_class);
}

void KeyedWriteCall::plan_deletion(const Item& item, const Location& location) {
  if (!location.is_fresh) return add_page_read(item, location);
  if (!location.entry) return;
  if (item.page_version == 0) return add_data_write(item, location, write_.time);
  if (item.page_row == location.position.page_row && item.page_version == location.page->version)
    return add_page_swap(item, location).free_entry(*location.entry);
  // The key has been deleted, but the page's new version lets a writer create it again. That row must stay.
  BATCHSTORE_PROBE("keyed.fence_raised");
  add_data_write(item, location, INT64_MIN);
}

void KeyedWriteCall::add_page_read(const Item& item, const Location& location) {
  reads_.items.push_back(item);
  if (reads_.row_indexes.try_emplace(location.position.page_row).second)
    reads_.rows.push_back(static_cast<int64_t>(location.position.page_row));
}

IndexPage& KeyedWriteCall::add_page_swap(const Item& item, const Location& location) {
  swaps_.items.push_back(item);
  const auto [entry, is_new] = swaps_.row_indexes.try_emplace(location.position.page_row, swaps_.rows.size());
  if (is_new) {
    swaps_.rows.push_back(static_cast<int64_t>(location.position.page_row));
    swaps_.pages.push_back(*location.page);
  }
  return swaps_.pages[entry->second].page;
}

void KeyedWriteCall::add_data_write(const Item& item, const Location& location, int64_t time) {
  const uint64_t page_row = location.position.page_row;
  writes_.items.push_back({item.index, page_row, location.page->version});
  writes_.rows.push_back(static_cast<int64_t>(
      layout_.get_data_row(location.level, page_row, location.page->page, *location.entry)));
  const MutableBytes value =
      append_input(writes_.buffer, {get_key(item), location.page->version, time}, value_bytes_);
  std::ranges::copy(write_.values.subspan(item.index * value_bytes_, value_bytes_), value.begin());
}

void KeyedWriteCall::record_page(uint64_t page_row, VersionedPage page) {
  get_cache().store_page(index_id_, page_row, page);
  std::optional<VersionedPage>& known = pages_[page_row];
  if (!known || known->version < page.version) known = std::move(page);
}

void KeyedWriteCall::start_page_reads(Step reads) {
  const auto step = std::make_shared<Step>(std::move(reads));
  step->buffer.resize(step->rows.size() * table_->row_bytes);
  step->versions.resize(step->rows.size());
  const TableRows lookup{&table_->spec, step->rows, step->buffer, step->versions};
  start_subcall(
      [&](StatusCallback on_result) {
        return core_.get_rows({&lookup, 1}, {.generations = &step->generations}, get_subcall_deadline(),
                              std::move(on_result));
      },
      [this, step](Status status) { finish_page_reads(*step, std::move(status)); });
}

void KeyedWriteCall::finish_page_reads(Step& step, Status status) {
  if (!status.ok() || is_finished()) return finish_step({}, std::move(status));
  if (step.generations.first != write_.incarnation) {
    // No page has this version. The swap fails if the handle is stale, and otherwise awaits the group's
    // restore.
    BATCHSTORE_PROBE("keyed.page_of_other_incarnation");
    return start_page_swaps(
        {.items = std::move(step.items), .rows = {step.rows.front()}, .pages = {{.version = UINT64_MAX}}});
  }
  const size_t page_bytes = get_page_bytes(layout_.get_page_capacity());
  for (size_t index = 0; index < step.rows.size(); ++index) {
    const Bytes bytes = Bytes(step.buffer).subspan(index * table_->row_bytes, page_bytes);
    record_page(step.rows[index], {IndexPage::decode(bytes), step.versions[index], write_.incarnation});
  }
  finish_step(step.items, {});
}

void KeyedWriteCall::start_page_swaps(Step swaps) {
  const auto step = std::make_shared<Step>(std::move(swaps));
  for (const VersionedPage& page : step->pages)
    page.page.encode(append_input(step->buffer, {.page_version = page.version},
                                  get_page_bytes(layout_.get_page_capacity())));
  step->versions.resize(step->rows.size());
  start_subcall(
      [&](StatusCallback on_result) {
        return core_.write_rows(table_->spec, WriteKind::kSwapPage, step->rows, step->buffer, 0,
                                step->versions, get_subcall_deadline(), std::move(on_result),
                                write_.incarnation);
      },
      [this, step](Status status) {
        for (size_t index = 0; index < step->rows.size(); ++index) {
          step->pages[index].version = step->versions[index];
          if (step->versions[index] == 0) {
            pages_[step->rows[index]].reset();
          } else {
            record_page(step->rows[index], std::move(step->pages[index]));
          }
        }
        // A swap changes no key's value, and the next read shows whether it has happened.
        if (status.code == ErrorCode::kOutcomeUnknown) status = {};
        finish_step(step->items, std::move(status));
      });
}

void KeyedWriteCall::start_data_writes(Step writes) {
  const auto step = std::make_shared<Step>(std::move(writes));
  step->versions.resize(step->rows.size());
  ++data_subcall_count_;
  start_subcall(
      [&](StatusCallback on_result) {
        if (write_.kind == WriteKind::kUpdate) {
          return core_.update_rows(table_->spec, write_.update, step->rows, step->buffer, step->versions,
                                   get_subcall_deadline(), std::move(on_result), write_.incarnation);
        }
        return core_.write_rows(table_->spec, write_.kind, step->rows, step->buffer, write_.expected_version,
                                step->versions, get_subcall_deadline(), std::move(on_result),
                                write_.incarnation);
      },
      [this, step](Status status) {
        --data_subcall_count_;
        std::vector<Item> remaining_items;
        for (size_t index = 0; index < step->items.size(); ++index) {
          const Item& item = step->items[index];
          const bool is_applied = step->versions[index] != 0;
          if (is_applied && !write_.versions.empty()) write_.versions[item.index] = step->versions[index];
          if (is_applied == (write_.kind == WriteKind::kDelete)) remaining_items.push_back(item);
        }
        finish_step(remaining_items, std::move(status));
      });
}

}  // namespace batchstore::client
