#include "client/read/lookup_call.h"

#include <fmt/core.h>

#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

// An output of this size leaves the CPU's caches before the caller reads it. See journal/lookup-cpu-cost.md.
constexpr size_t kMinLargeOutputBytes = size_t{4} << 20U;
constexpr size_t kPrefetchedOutputBytes = 512;
// A larger lookup starts in several turns of the event loop. Each of its first ids costs a page fault.
constexpr size_t kMaxIdsOfSingleTurn = 65536;
constexpr size_t kIdsPerTurn = 512;

ReadOptions make_read_options(const ClientContext& context,
                              std::span<const std::shared_ptr<const TableContext>> tables,
                              const LookupOptions& lookup) {
  ReadOptions options{
      .is_background = lookup.is_background,
      .uses_cache = context.options.cache_bytes != 0 && lookup.uses_cache && !lookup.is_background,
      .allows_copies = !lookup.is_background,
      .share_count = lookup.share.count};
  options.tables.reserve(tables.size());
  for (const auto& table : tables) options.tables.push_back({table, get_record_bytes(table->row_bytes)});
  return options;
}

}  // namespace

LookupCall::LookupCall(ClientContext& context, const GroupClients& groups,
                       std::span<const std::shared_ptr<const TableContext>> tables,
                       std::span<const TableRows> lookups, const LookupOptions& options,
                       StatusCallback on_complete)
    : ReadCall(context, groups, make_read_options(context, tables, options), std::move(on_complete)),
      options_(options) {
  size_t output_bytes = 0;
  lookups_.reserve(lookups.size());
  for (const TableRows& lookup : lookups) {
    lookups_.push_back({lookup.ids, lookup.rows, lookup.versions, tables[lookups_.size()]->row_bytes});
    id_count_ += lookup.ids.size();
    output_bytes += lookup.rows.size();
  }
  has_large_output_ = output_bytes >= kMinLargeOutputBytes;
  if (options.timing.phases != nullptr) get_phase_timer().start_probe();
  get_phase_timer().add_queue_time(options.timing.queue_time, options.timing.late_time);
}

Status LookupCall::locate_rows() {
  const auto table_index = static_cast<uint16_t>(next_table_index_);
  const TableContext& table = get_table(table_index);
  auto& [ids, rows, versions, row_bytes, repeats] = lookups_[table_index];
  const size_t first_index = next_id_index_;
  const size_t end_index = std::min(ids.size(), first_index + kIdsPerTurn);
  Status status = validate_buffer_sizes(row_bytes, ids.size(), rows.size(), versions.size());
  if (status.ok()) status = validate_ids(table.spec, ids.first(end_index), first_index);
  if (!status.ok()) return status;
  if (table_index == 0 && first_index == 0)
    reserve_targets(std::min(id_count_, kMaxCallIds), options_.share.count);
  const bool deduplicates = get_context().options.deduplicate && ids.size() > 1;
  if (deduplicates && first_index == 0) repeats.start_indexing(ids.size());
  std::array<uint32_t, kIdsPerTurn> indexes;
  const size_t share_size =
      select_share(ids, first_index, options_.share, std::span(indexes).first(end_index - first_index));
  share_id_count_ += share_size;
  for (const uint32_t index : std::span(indexes).first(share_size)) {
    if (deduplicates && !repeats.add_id(ids, index)) continue;
    const auto id = static_cast<uint64_t>(ids[index]);
    const RowLocation row = table.placement.locate_row(id);
    const Position position = table.layout->get_plain_position(row.pattern, row.slot);
    add_target(row.group, {row.stripe, static_cast<uint16_t>(row.pattern), position, row.slot, table_index},
               index, id);
  }
  if (end_index == ids.size()) repeats.finish_indexing();
  next_table_index_ += end_index == ids.size() ? 1 : 0;
  next_id_index_ = end_index == ids.size() ? 0 : end_index;
  return {};
}

void LookupCall::start() {
  const bool needs_one_turn = id_count_ <= kMaxIdsOfSingleTurn;
  do {
    if (Status status = locate_rows(); !status.ok()) return finish(std::move(status));
  } while (needs_one_turn && next_table_index_ < lookups_.size());
  if (next_table_index_ < lookups_.size()) return defer_start();
  get_context().statistics.requested_rows += share_id_count_;
  submit_targets();
}

void LookupCall::stop() {
  fence_non_temporal_stores();
  if (options_.generations != nullptr) options_.generations->intersect_with(get_generations());
  ReadCall::stop();
}

void LookupCall::write_output(MutableBytes output, Bytes content) const {
  if (has_large_output_) return copy_non_temporal(output, content);
  std::memcpy(output.data(), content.data(), output.size());
}

void LookupCall::prefetch_output(const ReadAttempt& attempt) const {
  const Bytes output(attempt.buffer, attempt.reply_bytes - sizeof(RowTrailer));
  if (attempt.set_size > 1 || !has_large_output_) {
    return prefetch_bytes(output.first(std::min(output.size(), kPrefetchedOutputBytes)));
  }
  // Only the partial cache lines at both ends get ordinary stores.
  for (const std::byte* boundary : {output.data(), output.data() + output.size()}) {
    if (reinterpret_cast<uintptr_t>(boundary) % kCacheLineBytes != 0) __builtin_prefetch(boundary);
  }
}

Bytes LookupCall::add_symbol(ReadAttempt& attempt, Position /*position*/, Bytes symbol) {
  const RowTrailer trailer = read_trailer(symbol);
  attempt.trailer.version ^= trailer.version;
  attempt.trailer.hash ^= trailer.hash;
  const MutableBytes content(attempt.buffer, symbol.size() - sizeof trailer);
  if (attempt.set_size == 1) return symbol.first(content.size());
  if (attempt.received_count == 0) {
    std::memcpy(content.data(), symbol.data(), content.size());
  } else {
    xor_bytes(content, symbol.first(content.size()));
  }
  return content;
}

bool LookupCall::verify_attempt(const ReadAttempt& attempt, Bytes content) const {
  const TableSpec& table = get_table(attempt.target->item.table_index).spec;
  if (attempt.trailer.version == 0 && table.is_imported_row(attempt.target->row)) return false;
  return verify_row(table.get_hash_id(), attempt.target->row, content, attempt.trailer);
}

// Fills the output of the target's id and of its repeats.
void LookupCall::deliver_attempt(const ReadAttempt& attempt, Bytes content) {
  const ReadTarget& target = *attempt.target;
  const TableLookup& lookup = get_lookup(target);
  const Version version = attempt.trailer.version;
  uint32_t index = target.index;
  // A keyed table's unwritten_rows applies to its keys.
  if (version == 0 && !get_table(target.item.table_index).spec.is_keyed()) {
    const TableSpec& table = get_table(target.item.table_index).spec;
    if (table.options.unwritten_rows == UnwrittenRows::kError && unwritten_status_.ok()) {
      unwritten_status_ = {ErrorCode::kUnwrittenRow,
                           fmt::format("row {} of table '{}' was never written", target.row, table.name)};
    }
    fill_initial_content(table.options, target.row, get_output(lookup, index));
    content = get_output(lookup, index);
  }
  do {
    const MutableBytes output = get_output(lookup, index);
    if (output.data() != content.data()) write_output(output, content);
    if (!lookup.versions.empty()) lookup.versions[index] = version;
    index = lookup.repeats.get_next(index);
  } while (index != RepeatIndex::kEnd);
}

}  // namespace batchstore::client
