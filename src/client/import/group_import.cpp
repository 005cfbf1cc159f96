#include "client/import/group_import.h"

namespace batchstore::client {
namespace {

constexpr size_t kTimeSliceBytes = size_t{1} << 20U;
// A slow source must not keep the event loop from renewing the import's lease.
constexpr Duration kMaxTimeSlice = std::chrono::milliseconds(50);
// Of all groups together. Also the queue depth at which an uncached file is read.
constexpr size_t kReaderThreadCount = 16;

size_t choose_reader_thread_count(const TableContext& table, const RowSource& source) {
  return source.is_thread_safe ? std::max<size_t>(kReaderThreadCount / table.groups.size(), 1) : 0;
}

// A trailer has the hash of its row's id and content.
uint64_t hash_trailers(Bytes records, uint32_t row_bytes) {
  const size_t record_bytes = get_record_bytes(row_bytes);
  uint64_t hash = 0;
  for (size_t offset = 0; offset < records.size(); offset += record_bytes)
    hash += read_trailer(records.subspan(offset, record_bytes)).hash;
  return hash;
}

}  // namespace

GroupImport::GroupImport(ClientContext& context, const TableContext& table, const RowSource& source,
                         ImportPart part, GroupId group, const GroupView& view,
                         const std::function<void()>& on_change)
    : StripeSender(context, table, {.part_count = part.count}, group, view, on_change),
      reader_(table, table.layout->get_parameters().slot_count, source, group,
              choose_reader_thread_count(table, source)) {
  select_stripes(part);
}

// A part is a contiguous range of the group's stripes, so it loads all servers and writes each sequentially.
void GroupImport::select_stripes(ImportPart part) {
  const Placement& placement = table_.placement;
  const uint32_t bucket_stripes = placement.get_bucket_stripes();
  uint64_t stripe_count = 0;
  for (StripeId stripe = 0; stripe < placement.get_stripe_count(); stripe += bucket_stripes) {
    if (placement.get_group(stripe) != group_) continue;
    count_stripes(placement.get_pattern(stripe), bucket_stripes);
    stripe_count += bucket_stripes;
  }
  begin_index_ = stripe_count * part.index / part.count;
  end_index_ = stripe_count * (part.index + 1) / part.count;
  reader_.start_reading(begin_index_, end_index_);
}

Status GroupImport::send_stripes() {
  update_blocked_positions();
  const Duration end_time = context_.runtime.get_time() + kMaxTimeSlice;
  for (size_t sent_bytes = 0; can_send() && sent_bytes < kTimeSliceBytes && progress_time_ < end_time;) {
    if (reader_.has_next_stripe()) {
      const Result<StripeRecords> next = reader_.read_next_stripe();
      if (!next.ok()) return next.get_status();
      sent_hash_ += hash_trailers(next->records, table_.row_bytes);
      sent_bytes += send_stripe(next->stripe, [&](Slot slot, MutableBytes symbol) {
        const Bytes record = next->records.subspan(slot * symbol.size(), symbol.size());
        std::memcpy(symbol.data(), record.data(), record.size());
        if (read_trailer(record).version == kImportedVersion) ++row_count_;
      });
    } else {
      flush_symbols();
      is_sent_ = true;
    }
    progress_time_ = context_.runtime.get_time();
  }
  return {};
}

Result<std::optional<bool>> GroupImport::compare_next_stripes() {
  if (!second_hash_) reader_.start_reading(begin_index_, end_index_);
  uint64_t hash = second_hash_.value_or(0);
  const Duration end_time = context_.runtime.get_time() + kMaxTimeSlice;
  for (size_t read_bytes = 0;
       reader_.has_next_stripe() && read_bytes < kTimeSliceBytes && context_.runtime.get_time() < end_time;) {
    const Result<StripeRecords> next = reader_.read_next_stripe();
    if (!next.ok()) return next.get_status();
    hash += hash_trailers(next->records, table_.row_bytes);
    read_bytes += next->records.size();
  }
  second_hash_ = hash;
  return reader_.has_next_stripe() ? std::nullopt : std::optional(hash == sent_hash_);
}

}  // namespace batchstore::client
