#include "client/import/stripe_sender.h"

#include <fmt/core.h>

namespace batchstore::client {
namespace {

constexpr size_t kTotalWindowBytes = size_t{192} << 20U;  // Over all servers of the table.
constexpr size_t kMinWindowRequests = 3;
constexpr size_t kMaxRequestBytes = size_t{512} << 10U;
constexpr size_t kMaxCachedEncoders = 512;

ImportShape choose_shape(const TableContext& table, const StripeSender::Options& options) {
  const size_t server_count = size_t{table.layout->get_parameters().position_count} * table.groups.size();
  const size_t symbol_bytes = get_symbol_bytes(table.row_bytes, table.layout->get_parameters().slot_count);
  const size_t record_bytes = options.has_versions ? symbol_bytes : get_record_bytes(table.row_bytes);
  const size_t window_bytes =
      std::min({kTotalWindowBytes / server_count, kMaxImportWindowBytes,
                kMaxSharedImportWindowBytes / options.part_count / symbol_bytes * record_bytes});
  const size_t request_bytes = std::min(window_bytes / kMinWindowRequests, kMaxRequestBytes);
  const size_t request_stripes = std::max<size_t>(request_bytes / record_bytes, 1);
  const size_t window_requests = std::max<size_t>(window_bytes / (request_stripes * record_bytes), 1);
  return {table.spec.id, record_bytes, table.placement.get_bucket_stripes(),
          std::min<size_t>(request_stripes, table.placement.get_stripe_count()), window_requests};
}

}  // namespace

StripeSender::StripeSender(ClientContext& context, const TableContext& table, const Options& options,
                           GroupId group, const GroupView& view, const std::function<void()>& on_change)
    : context_(context),
      table_(table),
      group_(group),
      progress_time_(context.runtime.get_time()),
      shape_(choose_shape(table, options)),
      symbols_(view.members.size()),
      pattern_stripe_counts_(table.layout->get_parameters().pattern_count) {
  for (Position position = 0; position < view.members.size(); ++position) {
    ImportStream& stream =
        streams_.emplace_back(context, shape_, position, view.members[position].server, [this, on_change] {
          progress_time_ = context_.runtime.get_time();
          on_change();
        });
    if (view.members[position].is_active()) {
      stream.start(count_symbols(options.expected_stripe_counts, position));
    } else {
      stream.leave_out("is down");
    }
  }
}

uint64_t StripeSender::count_symbols(std::span<const uint64_t> stripe_counts, Position position) const {
  uint64_t symbol_count = 0;
  for (Pattern pattern = 0; pattern < stripe_counts.size(); ++pattern) {
    if (!table_.layout->get_symbol_slots(pattern, position).empty()) symbol_count += stripe_counts[pattern];
  }
  return symbol_count;
}

void StripeSender::update_blocked_positions() {
  blocked_positions_ = {};
  for (Position position = 0; position < streams_.size(); ++position) {
    if (!streams_[position].accepts_symbol()) blocked_positions_.insert(position);
  }
}

const StripeEncoder& StripeSender::get_encoder(Pattern pattern) {
  if (encoders_.size() == kMaxCachedEncoders) encoders_.clear();
  return encoders_.try_emplace(pattern, *table_.layout, pattern).first->second;
}

size_t StripeSender::send_stripe(StripeId stripe, absl::FunctionRef<void(Slot, MutableBytes)> fill_symbol) {
  const Pattern pattern = table_.placement.get_pattern(stripe);
  const StripeEncoder& encoder = get_encoder(pattern);
  for (const Position position : encoder.get_positions()) {
    symbols_[position] = streams_[position].append_symbol(stripe);
  }
  for (Slot slot = 0; slot < table_.layout->get_parameters().slot_count; ++slot)
    fill_symbol(slot, {symbols_[table_.layout->get_plain_position(pattern, slot)], shape_.record_bytes});
  encoder.encode_stripe(symbols_, shape_.record_bytes);
  for (const Position position : encoder.get_positions()) {
    streams_[position].flush_if_full();
    if (!streams_[position].accepts_symbol()) blocked_positions_.insert(position);
  }
  return encoder.get_positions().size() * shape_.record_bytes;
}

void StripeSender::flush_symbols() {
  for (ImportStream& stream : streams_) stream.flush_symbols();
}

bool StripeSender::is_awaiting_servers() const {
  return std::ranges::any_of(streams_, &ImportStream::is_awaiting_server);
}

void StripeSender::sync_sent_symbols() {
  for (ImportStream& stream : streams_) stream.request_sync();
  progress_time_ = context_.runtime.get_time();
}

void StripeSender::sync_servers() {
  for (Position position = 0; position < streams_.size(); ++position)
    streams_[position].send_last_request(count_symbols(pattern_stripe_counts_, position));
  progress_time_ = context_.runtime.get_time();
}

PositionSet StripeSender::get_left_out_positions() const {
  PositionSet positions;
  for (Position position = 0; position < streams_.size(); ++position) {
    if (streams_[position].get_phase() == ImportStream::Phase::kLeftOut) positions.insert(position);
  }
  return positions;
}

void StripeSender::leave_out_stalled_servers(Duration timeout) {
  if (context_.runtime.get_time() - progress_time_ < timeout) return;
  PositionSet stalled;
  for (Position position = 0; position < streams_.size(); ++position) {
    if (streams_[position].is_awaiting_server()) stalled.insert(position);
  }
  if (stalled.empty() || !table_.layout->is_durable_without(stalled | get_left_out_positions())) return;
  for (const Position position : stalled) streams_[position].leave_out("has stalled");
}

void StripeSender::apply_view(const GroupView& view) {
  for (Position position = 0; position < streams_.size(); ++position) {
    ImportStream& stream = streams_[position];
    if (stream.get_phase() == ImportStream::Phase::kLeftOut) continue;
    if (view.members[position].server != stream.get_server()) stream.leave_out("was replaced");
  }
}

Status StripeSender::check_durability() const {
  const PositionSet left_out = get_left_out_positions();
  if (left_out.empty() || table_.layout->is_durable_without(left_out)) return {};
  const auto full_stream = std::ranges::find_if(streams_, &ImportStream::has_full_disk);
  const ImportStream& example = full_stream != streams_.end() ? *full_stream : streams_[*left_out.begin()];
  return {example.has_full_disk() ? ErrorCode::kDiskFull : ErrorCode::kUnavailable,
          fmt::format("table '{}' would not be durable without {} servers of group {}; for example, {}",
                      table_.spec.name, left_out.size(), group_, example.get_failure())};
}

}  // namespace batchstore::client
