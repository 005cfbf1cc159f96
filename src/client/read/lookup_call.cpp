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

}  // namespace

void LookupCall::start() {
  const TableContext& table = get_table();
  const std::span<const int64_t> ids = arguments_.ids;
  const size_t first_index = located_count_;
  located_count_ =
      ids.size() <= kMaxIdsOfSingleTurn ? ids.size() : std::min(ids.size(), first_index + kIdsPerTurn);
  Status status =
      validate_buffer_sizes(table.row_bytes, ids.size(), arguments_.rows.size(), arguments_.versions.size());
  if (status.ok()) status = validate_ids(table.spec, ids.first(located_count_), first_index);
  if (!status.ok()) return finish(std::move(status));
  ClientContext& context = get_context();
  if (context.options.deduplicate) repeats_.add_ids(ids, first_index, located_count_);
  if (first_index == 0) reserve_targets(ids.size());
  for (size_t index = first_index; index < located_count_; ++index) {
    if (repeats_.is_repeat(index)) continue;
    const auto id = static_cast<uint64_t>(ids[index]);
    const RowLocation row = table.placement.locate_row(id);
    const Position position = table.layout->get_plain_position(row.pattern, row.slot);
    add_target(row.group, {row.stripe, row.pattern, position, row.slot}, index, id);
  }
  if (located_count_ < ids.size()) return defer_start();
  context.statistics.requested_rows += ids.size();
  submit_targets();
}

MutableBytes LookupCall::get_output(size_t index) const {
  return arguments_.rows.subspan(index * get_table().row_bytes, get_table().row_bytes);
}

void LookupCall::stop() {
  fence_non_temporal_stores();
  if (arguments_.generations != nullptr) arguments_.generations->intersect_with(get_generations());
  ReadCall::stop();
}

Status LookupCall::get_final_status() const {
  if (!unwritten_id_) return {};
  return {ErrorCode::kUnwrittenRow,
          fmt::format("row {} of table '{}' was never written", *unwritten_id_, get_table().spec.name)};
}

bool LookupCall::has_large_output() const { return arguments_.rows.size() >= kMinLargeOutputBytes; }

void LookupCall::write_output(MutableBytes output, Bytes content) const {
  if (has_large_output()) return copy_non_temporal(output, content);
  std::memcpy(output.data(), content.data(), output.size());
}

void LookupCall::prefetch_output(const ReadAttempt& attempt) const {
  const Bytes output(attempt.buffer, get_table().row_bytes);
  if (attempt.set_size > 1 || !has_large_output()) {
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
  const MutableBytes content(attempt.buffer, get_table().row_bytes);
  if (attempt.set_size == 1) return symbol.first(content.size());
  if (attempt.received_count == 0) {
    std::memcpy(content.data(), symbol.data(), content.size());
  } else {
    xor_bytes(content, symbol.first(content.size()));
  }
  return content;
}

bool LookupCall::verify_attempt(const ReadAttempt& attempt, Bytes content) const {
  const TableSpec& table = get_table().spec;
  if (attempt.trailer.version == 0 && table.is_imported_row(attempt.target->row)) return false;
  return verify_row(table.get_hash_id(), attempt.target->row, content, attempt.trailer);
}

void LookupCall::deliver_attempt(const ReadAttempt& attempt, Bytes content) {
  deliver_row(attempt.target->index, content, attempt.trailer.version);
}

void LookupCall::deliver_row(uint32_t index, Bytes content, Version version) {
  const TableSpec& table = get_table().spec;
  if (version == 0) {
    if (table.options.unwritten_rows == UnwrittenRows::kError && !unwritten_id_)
      unwritten_id_ = arguments_.ids[index];
    fill_initial_content(table.options, static_cast<uint64_t>(arguments_.ids[index]), get_output(index));
    content = get_output(index);
  }
  do {
    const MutableBytes output = get_output(index);
    if (output.data() != content.data()) write_output(output, content);
    if (!arguments_.versions.empty()) arguments_.versions[index] = version;
    index = repeats_.get_next(index);
  } while (index != RepeatIndex::kEnd);
}

}  // namespace batchstore::client
