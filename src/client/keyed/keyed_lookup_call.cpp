#include "client/keyed/keyed_lookup_call.h"

#include <fmt/core.h>

#include "client/phases/phase_names.h"
#include "common/check.h"
#include "protocol/row_values.h"

namespace batchstore::client {

KeyedLookupCall::Lookup::Lookup(const TableRows& table_rows)
    : table(table_rows.parent != nullptr ? *table_rows.parent : *table_rows.table),
      state(table_rows.parent != nullptr ? std::optional(*table_rows.table) : std::nullopt),
      keys(table_rows.ids),
      rows(table_rows.rows),
      versions(table_rows.versions),
      layout(table) {}

KeyedLookupCall::KeyedLookupCall(ClientContext& context, IndexCache& cache, StoredRowReader& reader,
                                 std::span<const TableRows> requests, const LookupOptions& options,
                                 Duration deadline, StatusCallback on_complete)
    : KeyedCall(context, cache, deadline, std::move(on_complete)), reader_(reader), options_(options) {
  lookups_.reserve(requests.size());
  for (const TableRows& request : requests) lookups_.emplace_back(request);
}

void KeyedLookupCall::start() {
  generations_ = {};
  result_ = {};
  for (Lookup& lookup : lookups_) {
    Status status = validate_buffer_sizes(get_row_bytes(lookup.get_source().options), lookup.keys.size(),
                                          lookup.rows.size(), lookup.versions.size());
    if (!status.ok()) return finish(std::move(status));
    lookup.slice_end = 0;
    lookup.data_reads.clear();
    lookup.page_reads.clear();
  }
  start_round();
}

void KeyedLookupCall::stop() {
  if (round_call_ != 0) reader_.cancel_call(round_call_);
  if (options_.generations != nullptr) options_.generations->intersect_with(generations_);
  if (options_.timing.phases != nullptr) *options_.timing.phases = phases_;
}

Status KeyedLookupCall::describe_timeout() const {
  return {ErrorCode::kTimeout, fmt::format("timed out reading keys of table '{}'; {}",
                                           lookups_.front().get_source().name, describe_phases(phases_))};
}

void KeyedLookupCall::add_page_read(Lookup& lookup, uint32_t index, uint32_t level) {
  lookup.page_reads.push_back({index, static_cast<uint16_t>(level), false,
                               lookup.layout.locate_key(lookup.get_key(index), level).page_row});
}

void KeyedLookupCall::start_slice(Lookup& lookup) {
  lookup.slice_begin = lookup.slice_end;
  const size_t size = std::min(lookup.keys.size() - lookup.slice_begin, get_slice_size(lookup.table));
  if (size == 0) return;
  lookup.slice_end += size;
  if (get_context().options.deduplicate)
    lookup.repeats = RepeatIndex(lookup.keys.subspan(lookup.slice_begin, size));
  const auto find_cached_row = [&](uint64_t key) -> std::optional<uint64_t> {
    for (uint32_t level = 0; level < lookup.layout.get_levels().size(); ++level) {
      const KeyPosition position = lookup.layout.locate_key(key, level);
      const VersionedPage* const cached = get_cache().find_page(lookup.index_id, position.page_row);
      if (cached == nullptr) break;
      if (const std::optional<uint32_t> entry = cached->page.find_entry(key))
        return lookup.layout.get_data_row(level, position.page_row, cached->page, *entry);
      if (!cached->page.is_closed(position.key_class)) break;
    }
    return std::nullopt;
  };
  for (uint32_t index = 0; index < size; ++index) {
    if (lookup.repeats.is_repeat(index)) {
      ++get_context().statistics.requested_rows;
    } else if (const std::optional<uint64_t> row = find_cached_row(lookup.get_key(index))) {
      lookup.data_reads.push_back({.index = index, .row = *row});
    } else {
      add_page_read(lookup, index, 0);
    }
  }
}

void KeyedLookupCall::start_round() {
  std::vector<TableRows> reads;
  const auto add_read = [&](const TableSpec& table, std::span<const int64_t> ids, Output& output) {
    const size_t byte_count = ids.size() * get_stored_row_bytes(table);
    output.rows =
        std::make_unique_for_overwrite<std::byte[]>(byte_count);  // NOLINT(modernize-avoid-c-arrays)
    output.versions.resize(ids.size());
    if (!ids.empty()) reads.push_back({&table, ids, {output.rows.get(), byte_count}, output.versions});
  };
  for (Lookup& lookup : lookups_) {
    if (lookup.data_reads.empty() && lookup.page_reads.empty()) start_slice(lookup);
    lookup.ids.clear();
    for (const auto* list : {&lookup.data_reads, &lookup.page_reads}) {
      for (const Read& read : *list) lookup.ids.push_back(static_cast<int64_t>(read.row));
    }
    add_read(lookup.table, lookup.ids, lookup.output);
    if (lookup.state)
      add_read(*lookup.state, std::span(lookup.ids).first(lookup.data_reads.size()), lookup.state_output);
  }
  if (reads.empty()) return finish(result_);
  LookupOptions options = options_;
  options.generations = &(round_->generations = {});
  if (options.timing.phases != nullptr) options.timing.phases = &(round_->phases = {});
  options_.timing.queue_time = options_.timing.late_time = {};
  round_call_ =
      reader_.get_rows(reads, options, get_subcall_deadline(),
                       [&calls = get_context().calls, id = get_id(), round = round_](Status status) {
                         if (Call* const call = calls.find_call(id))
                           static_cast<KeyedLookupCall*>(call)->finish_round(std::move(status));
                       });
}

void KeyedLookupCall::finish_round(Status status) {
  round_call_ = 0;
  for (const PhaseField& field : kPhaseFields) phases_.*field.member += round_->phases.*field.member;
  generations_.intersect_with(round_->generations);
  if (!status.ok()) return finish(std::move(status));
  if (generations_.is_empty()) {
    BATCHSTORE_PROBE("keyed.lookup_spans_restore");
    return is_overdue() ? finish(describe_timeout()) : start();
  }
  for (Lookup& lookup : lookups_) {
    const std::vector<Read> data_reads = std::exchange(lookup.data_reads, {});
    const std::vector<Read> page_reads = std::exchange(lookup.page_reads, {});
    const size_t row_bytes = get_stored_row_bytes(lookup.table);
    size_t output_index = 0;
    for (const Read& read : data_reads) handle_data_row(lookup, read, output_index++);
    for (const Read& read : page_reads) {
      handle_page(lookup, read, {&lookup.output.rows[output_index * row_bytes], row_bytes},
                  lookup.output.versions[output_index]);
      ++output_index;
    }
  }
  start_round();
}

void KeyedLookupCall::handle_page(Lookup& lookup, const Read& read, Bytes stored_row, Version version) {
  const KeyLayout& layout = lookup.layout;
  const TableSpec& table = lookup.table;
  const uint64_t key = lookup.get_key(read.index);
  IndexPage page = IndexPage::decode(stored_row.first(get_page_bytes(layout.get_page_capacity())));
  if (const std::optional<uint32_t> entry = page.find_entry(key)) {
    lookup.data_reads.push_back(
        {read.index, 0, true, layout.get_data_row(read.level, read.row, page, *entry)});
  } else if (!page.is_closed(layout.locate_key(key, read.level).key_class)) {
    deliver_missing_key(lookup, read.index);
  } else if (read.level + 1U < layout.get_levels().size()) {
    add_page_read(lookup, read.index, read.level + 1U);
  } else {
    result_ =
        make_table_full_status(table, key);  // The table has been resized, and the caller must learn that.
  }
  // The range of several tables begins at the latest of their incarnations, which names none of the others.
  const bool is_own_incarnation = lookups_.size() == 1 || generations_.first == table.incarnation;
  get_cache().store_page(lookup.index_id, read.row,
                         {std::move(page), version, is_own_incarnation ? generations_.first : UINT64_MAX});
}

void KeyedLookupCall::handle_data_row(Lookup& lookup, const Read& read, size_t output_index) {
  const size_t stored_bytes = get_stored_row_bytes(lookup.table);
  const Bytes stored_row(&lookup.output.rows[output_index * stored_bytes], stored_bytes);
  const Version version = lookup.output.versions[output_index];
  const KeyHeader header = read_key_header(stored_row);
  if (!header.has_key(lookup.get_key(read.index))) {
    if (read.is_conclusive) return deliver_missing_key(lookup, read.index);
    BATCHSTORE_PROBE("keyed.outdated_entry_read");
    return add_page_read(lookup, read.index, 0);
  }
  const size_t row_bytes = get_row_bytes(lookup.get_source().options);
  if (!lookup.state) return deliver_row(lookup, read.index, stored_row.first(row_bytes), version);
  const Version state_version = lookup.state_output.versions[output_index];
  if (state_version > version) return lookup.data_reads.push_back(read);  // It may be a later key's.
  if (state_version < header.creation_version) return deliver_row(lookup, read.index, {}, 0);
  deliver_row(lookup, read.index, {&lookup.state_output.rows[output_index * row_bytes], row_bytes},
              state_version);
}

void KeyedLookupCall::deliver_missing_key(const Lookup& lookup, uint32_t index) {
  const TableSpec& table = lookup.get_source();
  if (table.options.unwritten_rows == UnwrittenRows::kError && result_.ok())
    result_ = make_missing_key_status(table, lookup.get_key(index));
  deliver_row(lookup, index, {}, 0);
}

void KeyedLookupCall::deliver_row(const Lookup& lookup, uint32_t index, Bytes content, Version version) {
  const TableOptions& options = lookup.get_source().options;
  const size_t row_bytes = get_row_bytes(options);
  do {
    const MutableBytes output = lookup.rows.subspan((lookup.slice_begin + index) * row_bytes, row_bytes);
    if (content.empty()) {
      fill_initial_content(options, lookup.get_key(index), output);
      content = output;
    } else {
      std::memcpy(output.data(), content.data(), row_bytes);
    }
    if (!lookup.versions.empty()) lookup.versions[lookup.slice_begin + index] = version;
    index = lookup.repeats.get_next(index);
  } while (index != RepeatIndex::kEnd);
}

}  // namespace batchstore::client
