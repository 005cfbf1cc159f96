#include "server/repair/transfer_source.h"

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

constexpr size_t kMaxWaitingTransfers = 4 * kMaxPositions;
constexpr size_t kMaxActiveTransfers = 8;
// Longer reads are no faster, and would delay those of lookups.
constexpr size_t kRangeReadBytes = size_t{128} << 10U;
constexpr size_t kMaxActiveSingleReads = 64;
constexpr size_t kMaxSingleReadsPerTurn = 256;

bool is_well_formed(const TableEntry& table, const TransferRequest& request) {
  const auto is_valid = [&](const BucketStripes& entry) {
    return entry.bucket < table.placement.get_bucket_count() &&
           entry.stripes.find_next(table.placement.get_bucket_stripes()) == kMaxBucketStripes;
  };
  return request.buckets.size() <= kMaxTransferBuckets && std::ranges::all_of(request.buckets, is_valid) &&
         std::ranges::adjacent_find(request.buckets, std::greater_equal(), &BucketStripes::bucket) ==
             request.buckets.end();
}

}  // namespace

StripeSet select_stripes_with_deltas(const ServerContext& context, const TableEntry& table,
                                     const BucketStripes& stripes) {
  const DeltaLedger& ledger = context.state.get_ledger();
  StripeSet selected;
  if (ledger.get_retained_bytes() == 0) return selected;
  const StripeId first = stripes.bucket * table.placement.get_bucket_stripes();
  stripes.stripes.visit_members([&](size_t index) {
    if (ledger.has_deltas({table.spec.id, first + index})) selected.insert(index);
  });
  return selected;
}

TransferSource::TransferSource(const ServerContext& context, SymbolStore& store, RoundGate& gate,
                               SymbolLoader& loader, const Repairer& repairer)
    : context_(context),
      store_(store),
      gate_(gate),
      loader_(loader),
      repairer_(repairer),
      timer_(context.environment.runtime.create_timer([this] {
        start_single_reads();
        start_next_transfer();
      })) {}

const TableEntry* TransferSource::find_served_table(const TransferRequest& request) const {
  const ReplicaState& state = context_.state;
  const TableEntry* table = state.get_tables().find_visible_table(request.table);
  const bool can_serve = context_.session.is_serving() && request.position == state.get_position() &&
                         table != nullptr && state.is_table_complete(*table) &&
                         state.get_applied_index() >= request.read_index;
  const bool has_same_restores =
      context_.get_epoch() >= request.epoch && !state.is_restored_after(request.table, request.epoch);
  return can_serve && has_same_restores ? table : nullptr;
}

bool TransferSource::handle_request(ConnectionId connection, TransferRequest request) {
  const TableEntry* table = find_served_table(request);
  if (table == nullptr || waiting_transfers_.size() == kMaxWaitingTransfers) {
    context_.send(connection, TransferReply{request.request_id, ReplyCode::kUnavailable});
    return true;
  }
  if (!is_well_formed(*table, request)) return false;
  waiting_transfers_.push_back({connection, std::move(request), context_.get_time()});
  start_next_transfer();
  return true;
}

void TransferSource::start_next_transfer() {
  while (!awaits_tokens_ && !waiting_transfers_.empty() && active_transfers_.size() < kMaxActiveTransfers) {
    const auto transfer = waiting_transfers_.begin();
    active_transfers_.splice(active_transfers_.end(), waiting_transfers_, transfer);
    if (context_.get_time() - transfer->arrival_time > transfer->request.timeout) {
      active_transfers_.erase(transfer);
      continue;
    }
    if (const TableEntry* table = find_served_table(transfer->request)) list_stripes(*table, *transfer);
    if (transfer->stripes.empty()) {
      finish_reads(transfer, 0);
      continue;
    }
    awaits_tokens_ = true;
    gate_.request_transfer_tokens({transfer->request.table, transfer->stripes.front()},
                                  transfer->stripes.size(), [this, transfer] {
                                    awaits_tokens_ = false;
                                    transfer->token_delay = context_.get_time() - transfer->arrival_time;
                                    start_reads(transfer);
                                    start_next_transfer();
                                  });
  }
}

// A snapshot may share any symbol with its table.
void TransferSource::list_stripes(const TableEntry& table, Transfer& transfer) const {
  const size_t max_count = kMaxTransferBytes / table.symbol_bytes;
  for (const BucketStripes& requested : transfer.request.buckets) {
    StripeSet stripes = requested.stripes;
    if (!table.spec.is_snapshot()) {
      stripes &= store_.get_bucket_content(table.spec.id, requested.bucket).present;
      stripes |= select_stripes_with_deltas(context_, table, {requested.bucket, requested.stripes - stripes});
    }
    if (transfer.stripes.size() + stripes.size() > max_count) {
      transfer.buckets.push_back({.failed = stripes});
      continue;
    }
    transfer.buckets.push_back({.sent = stripes});
    const StripeId first = requested.bucket * table.placement.get_bucket_stripes();
    stripes.visit_members([&](size_t index) { transfer.stripes.push_back(first + index); });
  }
}

void TransferSource::start_reads(TransferIterator transfer) {
  const TableEntry* table = find_served_table(transfer->request);
  if (table == nullptr) {
    transfer->buckets.clear();
    return finish_reads(transfer, 0);
  }
  const std::vector<StripeId>& stripes = transfer->stripes;
  transfer->symbols.resize(stripes.size() * table->symbol_bytes);
  transfer->unread_count = stripes.size();
  const bool is_stored_as_sent =
      !table->spec.is_snapshot() && !context_.state.has_unfinished_restore(table->spec.id);
  const size_t max_range_count = kRangeReadBytes / table->symbol_bytes + 1;
  size_t index = 0;
  size_t range_count = 0;  // The stripes before `index` that await a range read.
  for (size_t entry = 0; entry < transfer->buckets.size(); ++entry) {
    const StripeSet sequential =
        is_stored_as_sent
            ? store_.get_bucket_content(table->spec.id, transfer->request.buckets[entry].bucket).sequential
            : StripeSet{};
    transfer->buckets[entry].sent.visit_members([&](size_t index_in_bucket) {
      const bool is_sequential = sequential.contains(index_in_bucket);
      if (range_count != 0 &&
          (!is_sequential || stripes[index] != stripes[index - 1] + 1 || range_count == max_range_count)) {
        read_range(transfer, index - range_count, range_count);
        range_count = 0;
      }
      if (!is_sequential) single_reads_.emplace_back(transfer, index);
      range_count += is_sequential ? 1 : 0;
      ++index;
    });
  }
  if (range_count != 0) read_range(transfer, index - range_count, range_count);
  timer_->set_deadline({});
}

void TransferSource::read_range(TransferIterator transfer, size_t first_index, size_t count) {
  const StripeId first = transfer->stripes[first_index];
  store_.read_symbol_range(transfer->request.table, first, first + count,
                           [this, transfer, first_index](std::span<const Bytes> symbols) {
                             BATCHSTORE_PROBE("transfer.range_read");
                             const TableEntry* table = find_served_table(transfer->request);
                             size_t read_count = 0;
                             for (size_t offset = 0; offset < symbols.size(); ++offset) {
                               if (table == nullptr || symbols[offset].empty()) {
                                 single_reads_.emplace_back(transfer, first_index + offset);
                               } else {
                                 add_symbol(*transfer, first_index + offset, table, symbols[offset]);
                                 ++read_count;
                               }
                             }
                             if (read_count != symbols.size()) timer_->set_deadline({});
                             finish_reads(transfer, read_count);
                           });
}

void TransferSource::start_single_reads() {
  for (size_t count = 0; !single_reads_.empty() && active_single_read_count_ < kMaxActiveSingleReads;
       ++count) {
    if (count == kMaxSingleReadsPerTurn) return timer_->set_deadline(context_.get_time() + Duration(1));
    const auto [transfer, index] = single_reads_.front();
    single_reads_.pop_front();
    ++active_single_read_count_;
    loader_.load_symbol<ReadMode::kBeforeWrite>(
        {transfer->request.table, transfer->stripes[index]},
        [this, transfer = transfer, index = index](const TableEntry* table, Bytes stored) {
          if (active_single_read_count_-- == kMaxActiveSingleReads) timer_->set_deadline({});
          add_symbol(*transfer, index, table, stored);
          finish_reads(transfer, 1);
        });
  }
}

void TransferSource::add_symbol(Transfer& transfer, size_t index, const TableEntry* table,
                                Bytes stored) const {
  const StripeId stripe = transfer.stripes[index];
  if (table != nullptr) {
    const DeltaLedger& ledger = context_.state.get_ledger();
    const MutableBytes symbol =
        MutableBytes(transfer.symbols).subspan(index * table->symbol_bytes, table->symbol_bytes);
    std::ranges::copy(stored, symbol.begin());
    if (ledger.get_retained_bytes() == 0 ||
        ledger.advance_to_read_index(*table, stripe, transfer.request.read_index, {}, symbol)) {
      return;
    }
  }
  BATCHSTORE_PROBE("transfer.symbol_unavailable");
  const TableEntry* served_table = find_served_table(transfer.request);
  if (served_table == nullptr) return transfer.buckets.clear();
  if (transfer.buckets.empty()) return;
  const uint32_t bucket_stripes = served_table->placement.get_bucket_stripes();
  const std::vector<BucketStripes>& requested = transfer.request.buckets;
  const auto entry = std::ranges::lower_bound(requested, stripe / bucket_stripes, {}, &BucketStripes::bucket);
  transfer.buckets[entry - requested.begin()].failed.insert(stripe % bucket_stripes);
}

// Transfer::buckets is empty if the server could not serve the request at some step.
void TransferSource::finish_reads(TransferIterator transfer, size_t count) {
  transfer->unread_count -= count;
  if (transfer->unread_count != 0) return;
  TransferReply reply{transfer->request.request_id, ReplyCode::kUnavailable};
  if (!transfer->buckets.empty() && find_served_table(transfer->request) != nullptr) {
    reply = {.request_id = reply.request_id,
             .newest_index = std::max(context_.state.get_applied_index(), repairer_.get_newest_read_index()),
             .token_delay = transfer->token_delay,
             .buckets = std::move(transfer->buckets),
             .symbols = transfer->symbols};
  }
  context_.send(transfer->connection, reply);
  active_transfers_.erase(transfer);
  if (!waiting_transfers_.empty()) timer_->set_deadline({});
}

}  // namespace batchstore
