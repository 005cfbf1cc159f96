#include "client/import/group_import.h"

#include <fmt/core.h>

namespace batchstore::client {
namespace {

constexpr size_t kTotalWindowBytes = size_t{192} << 20U;  // Over all servers of the table.
constexpr size_t kMinWindowRequests = 3;
constexpr size_t kMaxRequestBytes = size_t{512} << 10U;
constexpr size_t kTimeSliceBytes = size_t{1} << 20U;
// A slow source must not keep the event loop from renewing the import's lease.
constexpr Duration kMaxTimeSlice = std::chrono::milliseconds(50);
// Of all groups together. Also the queue depth at which an uncached file is read.
constexpr size_t kReaderThreadCount = 16;
constexpr size_t kMaxCachedEncoders = 512;
constexpr Duration kStallTimeout = std::chrono::seconds(5);

ImportShape choose_shape(const TableContext& table, uint32_t part_count) {
  const size_t server_count = size_t{table.layout->get_parameters().position_count} * table.groups.size();
  const size_t record_bytes = get_record_bytes(table.row_bytes);
  const size_t symbol_bytes = get_symbol_bytes(table.row_bytes, table.layout->get_parameters().slot_count);
  const size_t window_bytes =
      std::min({kTotalWindowBytes / server_count, kMaxImportWindowBytes,
                kMaxSharedImportWindowBytes / part_count / symbol_bytes * record_bytes});
  const size_t request_bytes = std::min(window_bytes / kMinWindowRequests, kMaxRequestBytes);
  const size_t request_stripes = std::max<size_t>(request_bytes / record_bytes, 1);
  const size_t window_requests = std::max<size_t>(window_bytes / (request_stripes * record_bytes), 1);
  return {table.spec.id, record_bytes, table.placement.get_bucket_stripes(),
          std::min<size_t>(request_stripes, table.placement.get_stripe_count()), window_requests};
}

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
    : context_(context),
      table_(table),
      group_(group),
      reader_(table, table.layout->get_parameters().slot_count, source, group,
              choose_reader_thread_count(table, source)),
      symbols_(view.members.size()),
      progress_time_(context.runtime.get_time()) {
  select_stripes(part);
  const ImportShape shape = choose_shape(table, part.count);
  for (Position position = 0; position < view.members.size(); ++position) {
    ImportStream& stream =
        streams_.emplace_back(context, shape, position, view.members[position].server, [this, on_change] {
          progress_time_ = context_.runtime.get_time();
          on_change();
        });
    if (view.members[position].is_active()) {
      stream.start();
    } else {
      stream.leave_out("is down");
    }
  }
}

// A part is a contiguous range of the group's stripes, so it loads all servers and writes each sequentially.
void GroupImport::select_stripes(ImportPart part) {
  const Placement& placement = table_.placement;
  const uint32_t bucket_stripes = placement.get_bucket_stripes();
  pattern_stripe_counts_.resize(table_.layout->get_parameters().pattern_count);
  uint64_t stripe_count = 0;
  for (StripeId stripe = 0; stripe < placement.get_stripe_count(); stripe += bucket_stripes) {
    if (placement.get_group(stripe) != group_) continue;
    pattern_stripe_counts_[placement.get_pattern(stripe)] += bucket_stripes;
    stripe_count += bucket_stripes;
  }
  begin_index_ = stripe_count * part.index / part.count;
  end_index_ = stripe_count * (part.index + 1) / part.count;
  reader_.start_reading(begin_index_, end_index_);
}

void GroupImport::update_blocked_positions() {
  blocked_positions_ = {};
  for (Position position = 0; position < streams_.size(); ++position) {
    if (!streams_[position].accepts_symbol()) blocked_positions_.insert(position);
  }
}

const StripeEncoder& GroupImport::get_encoder(Pattern pattern) {
  if (encoders_.size() == kMaxCachedEncoders) encoders_.clear();
  return encoders_.try_emplace(pattern, *table_.layout, pattern).first->second;
}

Status GroupImport::send_stripes() {
  update_blocked_positions();
  const Duration end_time = context_.runtime.get_time() + kMaxTimeSlice;
  for (size_t sent_bytes = 0; can_send() && sent_bytes < kTimeSliceBytes && progress_time_ < end_time;) {
    if (reader_.has_next_stripe()) {
      const Result<StripeRecords> next = reader_.read_next_stripe();
      if (!next.ok()) return next.get_status();
      sent_hash_ += hash_trailers(next->records, table_.row_bytes);
      sent_bytes += send_stripe(next->stripe, next->records);
    } else {
      for (ImportStream& stream : streams_) stream.flush_symbols();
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

size_t GroupImport::send_stripe(StripeId stripe, Bytes records) {
  const Pattern pattern = table_.placement.get_pattern(stripe);
  const StripeEncoder& encoder = get_encoder(pattern);
  const size_t record_bytes = get_record_bytes(table_.row_bytes);
  for (const Position position : encoder.get_positions()) {
    symbols_[position] = streams_[position].append_symbol(stripe);
  }
  for (Slot slot = 0; slot < table_.layout->get_parameters().slot_count; ++slot) {
    const Bytes record = records.subspan(slot * record_bytes, record_bytes);
    std::memcpy(symbols_[table_.layout->get_plain_position(pattern, slot)], record.data(), record_bytes);
    if (read_trailer(record).version == kImportedVersion) ++row_count_;
  }
  encoder.encode_stripe(symbols_, record_bytes);
  for (const Position position : encoder.get_positions()) {
    streams_[position].flush_if_full();
    if (!streams_[position].accepts_symbol()) blocked_positions_.insert(position);
  }
  return encoder.get_positions().size() * record_bytes;
}

bool GroupImport::is_complete() const {
  return is_sent_ && std::ranges::none_of(streams_, &ImportStream::is_awaiting_server);
}

void GroupImport::sync_servers() {
  for (Position position = 0; position < streams_.size(); ++position) {
    uint64_t symbol_count = 0;
    for (size_t pattern = 0; pattern < pattern_stripe_counts_.size(); ++pattern) {
      if (table_.layout->get_symbol_slots(static_cast<Pattern>(pattern), position).empty()) continue;
      symbol_count += pattern_stripe_counts_[pattern];
    }
    streams_[position].send_last_request(symbol_count);
  }
  progress_time_ = context_.runtime.get_time();
}

PositionSet GroupImport::get_left_out_positions() const {
  PositionSet positions;
  for (Position position = 0; position < streams_.size(); ++position) {
    if (streams_[position].get_phase() == ImportStream::Phase::kLeftOut) positions.insert(position);
  }
  return positions;
}

void GroupImport::leave_out_stalled_servers() {
  if (context_.runtime.get_time() - progress_time_ < kStallTimeout) return;
  PositionSet stalled;
  for (Position position = 0; position < streams_.size(); ++position) {
    if (streams_[position].is_awaiting_server()) stalled.insert(position);
  }
  if (stalled.empty() || !table_.layout->is_durable_without(stalled | get_left_out_positions())) return;
  for (const Position position : stalled) streams_[position].leave_out("has stalled");
}

void GroupImport::apply_view(const GroupView& view) {
  for (Position position = 0; position < streams_.size(); ++position) {
    ImportStream& stream = streams_[position];
    if (stream.get_phase() == ImportStream::Phase::kLeftOut) continue;
    if (view.members[position].server != stream.get_server()) stream.leave_out("was replaced");
  }
}

Status GroupImport::check_durability() const {
  const PositionSet left_out = get_left_out_positions();
  if (left_out.empty() || table_.layout->is_durable_without(left_out)) return {};
  const auto full_stream = std::ranges::find_if(streams_, &ImportStream::has_full_disk);
  const ImportStream& example = full_stream != streams_.end() ? *full_stream : streams_[*left_out.begin()];
  return {example.has_full_disk() ? ErrorCode::kDiskFull : ErrorCode::kUnavailable,
          fmt::format("table '{}' would not be durable without {} servers of group {}; for example, {}",
                      table_.spec.name, left_out.size(), group_, example.get_failure())};
}

}  // namespace batchstore::client
