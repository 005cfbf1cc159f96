#include "client/migration/stripe_copier.h"

namespace batchstore::client {
namespace {

constexpr size_t kMaxLookupCount = 4;
constexpr size_t kMaxLookupRows = 8192;
// Beside a busy reader, a background lookup of this size still ends within its timeout.
constexpr size_t kFirstLookupRows = 64;
constexpr size_t kCopySliceBytes = size_t{1} << 20U;

std::vector<uint64_t> count_stripes_by_pattern(const TableContext& table, const SparseStripeSet& stripes) {
  std::vector<uint64_t> counts(table.layout->get_parameters().pattern_count);
  for (auto stripe = stripes.find_next(0); stripe; stripe = stripes.find_next(*stripe + 1))
    ++counts[table.placement.get_pattern(*stripe)];
  return counts;
}

size_t convert_to_stripes(size_t row_count, uint32_t slot_count) {
  return std::max<size_t>(row_count / slot_count, 1);
}

}  // namespace

StripeCopier::StripeCopier(ClientContext& context, ClientCore& core, const Tables& tables, GroupId group,
                           const GroupView& view, const SparseStripeSet& stripes, size_t buffer_bytes,
                           const std::function<void()>& on_change)
    : StripeSender(context, tables.destination,
                   {.has_versions = true,
                    .expected_stripe_counts = count_stripes_by_pattern(tables.destination, stripes)},
                   group, view, on_change),
      core_(core),
      source_(tables.source),
      stripes_(stripes),
      on_change_(on_change),
      slot_count_(table_.layout->get_parameters().slot_count),
      max_batch_stripes_(convert_to_stripes(
          std::min(buffer_bytes / kMaxLookupCount / table_.row_bytes, kMaxLookupRows), slot_count_)),
      batch_stripes_(std::min(convert_to_stripes(kFirstLookupRows, slot_count_), max_batch_stripes_)) {
  source_.options.unwritten_rows = UnwrittenRows::kZeros;
}

void StripeCopier::start_pass() {
  next_stripe_ = 0;
  copied_stripe_count_ = 0;
  is_sent_ = false;
  progress_time_ = context_.runtime.get_time();
}

bool StripeCopier::start_lookup(bool is_background) {
  std::optional<StripeId> stripe = stripes_.find_next(next_stripe_);
  if (!stripe) return false;
  Batch& batch = batches_.emplace_back();
  for (; stripe && batch.stripes.size() < batch_stripes_; stripe = stripes_.find_next(next_stripe_)) {
    batch.stripes.push_back(*stripe);
    next_stripe_ = *stripe + 1;
    for (Slot slot = 0; slot < slot_count_; ++slot) {
      if (const std::optional<uint64_t> row = table_.placement.find_row(*stripe, slot))
        batch.ids.push_back(static_cast<int64_t>(*row));
    }
  }
  batch.versions.resize(batch.ids.size());
  batch.rows = std::exchange(spare_rows_, {});
  batch.rows.resize(batch.ids.size() * table_.row_bytes);
  batch.start_time = context_.runtime.get_time();
  const TableRows lookup{&source_, batch.ids, batch.rows, batch.versions};
  const Duration timeout = context_.options.timeout / 2;
  batch.call = core_.get_rows(
      {&lookup, 1}, {.is_background = is_background}, batch.start_time + timeout,
      [this, &batch, timeout](Status status) {
        const Duration latency = context_.runtime.get_time() - batch.start_time;
        if (latency > timeout / 8) {
          batch_stripes_ = std::max<size_t>(std::min(batch_stripes_, batch.stripes.size() / 2), 1);
        } else if (status.ok() && latency < timeout / 32) {
          batch_stripes_ = std::clamp(2 * batch.stripes.size(), batch_stripes_, max_batch_stripes_);
        }
        batch.result = std::move(status);
        on_change_();
      });
  return true;
}

void StripeCopier::cancel_lookups() {
  for (const Batch& batch : batches_) {
    if (!batch.result) core_.cancel_call(batch.call);
  }
  batches_.clear();
}

Status StripeCopier::copy_stripes(bool is_background) {
  update_blocked_positions();
  for (size_t byte_count = 0; can_send() && byte_count < kCopySliceBytes;) {
    Batch& batch = batches_.front();
    lookup_failure_ = *batch.result;
    if (!lookup_failure_.ok()) {
      const ErrorCode code = lookup_failure_.code;
      if (code != ErrorCode::kTimeout && code != ErrorCode::kBusy && code != ErrorCode::kUnavailable)
        return lookup_failure_;
      next_stripe_ = batch.stripes.front();
      cancel_lookups();
      break;
    }
    byte_count += send_next_stripe(batch);
    if (batch.sent_stripe_count < batch.stripes.size()) continue;
    spare_rows_ = std::move(batch.rows);
    batches_.pop_front();
    progress_time_ = context_.runtime.get_time();
    if (batches_.size() < kMaxLookupCount) start_lookup(is_background);
  }
  while (batches_.size() < kMaxLookupCount && start_lookup(is_background)) {
  }
  if (batches_.empty() && !std::exchange(is_sent_, true)) flush_symbols();
  return {};
}

size_t StripeCopier::send_next_stripe(Batch& batch) {
  const StripeId stripe = batch.stripes[batch.sent_stripe_count++];
  ++copied_stripe_count_;
  const size_t first_index = batch.sent_row_count;
  SlotSet used_slots;
  bool has_written_row = false;
  for (Slot slot = 0; slot < slot_count_; ++slot) {
    if (!table_.placement.find_row(stripe, slot)) continue;
    used_slots.insert(slot);
    has_written_row |= batch.versions[batch.sent_row_count++] != 0;
  }
  // No row becomes unwritten, so the servers have no earlier copy of this stripe.
  if (!has_written_row) return table_.row_bytes;
  if (stored_stripes_.insert(stripe)) count_stripes(table_.placement.get_pattern(stripe), 1);
  const size_t record_bytes = get_record_bytes(table_.row_bytes);
  size_t next_index = first_index;
  return send_stripe(stripe, [&](Slot slot, MutableBytes symbol) {
    const size_t index = next_index;
    const Version version = used_slots.contains(slot) ? batch.versions[next_index++] : 0;
    std::ranges::fill(symbol.subspan(version == 0 ? 0 : record_bytes), std::byte{0});
    if (version == 0) return;
    const Bytes content = Bytes(batch.rows).subspan(index * table_.row_bytes, table_.row_bytes);
    std::memcpy(symbol.data(), content.data(), content.size());
    write_trailer(symbol.first(record_bytes),
                  make_trailer(table_.spec.id, static_cast<uint64_t>(batch.ids[index]), version, content));
    std::memcpy(&symbol[get_symbol_bytes(table_.row_bytes, slot)], &version, sizeof version);
  });
}

}  // namespace batchstore::client
