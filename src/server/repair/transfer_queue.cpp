#include "server/repair/transfer_queue.h"

#include <ranges>

#include "server/repair/transfer_source.h"

namespace batchstore {
namespace {

// Leaves room for the symbols that are written after their bucket was counted.
constexpr size_t kTargetTransferBytes = kMaxTransferBytes / 4;
constexpr size_t kMaxActiveTransferBytes = size_t{16} << 20U;
// With replicas, the first waiting buckets may all have busy sources.
constexpr size_t kMaxSkippedBuckets = 64;
// Sources that lack CPU time deliver less than their reserved share.
constexpr double kDeliveredShare = 0.8;
constexpr Duration kWriteBufferPollInterval = std::chrono::milliseconds(2);

// Removes the `count` lowest members of `stripes`, and returns them.
StripeSet take_first_stripes(StripeSet& stripes, size_t count) {
  StripeSet taken;
  for (auto index = stripes.begin(); index != stripes.end() && count > 0; ++index, --count)
    taken.insert(*index);
  stripes -= taken;
  return taken;
}

}  // namespace

TransferQueue::TransferQueue(const ServerContext& context, Replica& replica, PeerLinks& links,
                             RepairQueue& repairs, Repairer& repairer, SnapshotSymbols& snapshots,
                             ServerStatus& status)
    : context_(context),
      replica_(replica),
      links_(links),
      repairs_(repairs),
      repairer_(repairer),
      status_(status),
      selector_(context),
      installer_(context, replica.get_store(), repairs, snapshots, [this] { on_progress(); }),
      timeout_timer_(context.environment.runtime.create_timer([this] { expire_transfers(); })),
      retry_timer_(context.environment.runtime.create_timer([this] { on_progress(); })) {
  repairs_.is_queued_for_transfer = [this](StripeKey stripe) { return is_waiting(stripe); };
}

bool TransferQueue::is_waiting(StripeKey stripe) const {
  const TableEntry* table = context_.state.get_tables().find_table(stripe.table);
  if (table == nullptr) return false;
  const uint32_t bucket_stripes = table->placement.get_bucket_stripes();
  const auto entry = waiting_.find({stripe.table, stripe.stripe / bucket_stripes});
  return entry != waiting_.end() && entry->second.stripes.contains(stripe.stripe % bucket_stripes);
}

void TransferQueue::add_stripes(const TableEntry& table, const BucketStripes& stripes, size_t symbol_count) {
  if (stripes.stripes.empty()) return;
  const uint32_t bucket_stripes = table.placement.get_bucket_stripes();
  const StripeId first_stripe = stripes.bucket * bucket_stripes;
  const bool is_imported = table.spec.state != TableState::kCreated && !table.spec.is_snapshot() &&
                           first_stripe < table.placement.get_base_stripe_count();
  add_waiting_bucket({table.spec.id, stripes.bucket},
                     {.stripes = stripes.stripes,
                      .symbol_count = symbol_count,
                      .pattern = table.placement.get_pattern(first_stripe),
                      .is_sparse = !is_imported && 4 * symbol_count < 3 * bucket_stripes});
}

void TransferQueue::add_waiting_bucket(BucketKey key, const PendingBucket& bucket) {
  const auto [entry, is_new] = waiting_.try_emplace(key, bucket);
  PendingBucket& waiting = entry->second;
  waiting.stripes |= bucket.stripes;
  waiting.symbol_count = std::clamp<size_t>(waiting.symbol_count + (is_new ? 0 : bucket.symbol_count), 1,
                                            waiting.stripes.size());
}

void TransferQueue::start_transfers() {
  while (!waiting_.empty()) {
    const size_t byte_limit = get_byte_limit();
    if (byte_limit == 0 || !start_transfer(byte_limit)) return;
  }
}

// Each heartbeat calls start_transfers, which suffices for a full disk.
size_t TransferQueue::get_byte_limit() {
  if (replica_.is_write_buffer_full()) {
    if (!retry_timer_->is_set()) retry_timer_->set_deadline(context_.get_time() + kWriteBufferPollInterval);
    return 0;
  }
  const size_t max_bytes =
      std::min<uint64_t>(kMaxActiveTransferBytes, replica_.get_store().get_space().burst_bytes);
  return std::min(kTargetTransferBytes, max_bytes - std::min(max_bytes, active_bytes_));
}

bool TransferQueue::start_transfer(size_t byte_limit) {
  const bool is_replicated = context_.environment.layout->get_parameters().is_replicated;
  auto first = waiting_.begin();
  std::optional<PositionSet> sources;
  for (size_t count = 0; !(sources = selector_.select_sources(first->second.pattern)); ++count) {
    if (!is_replicated || count == kMaxSkippedBuckets || ++first == waiting_.end()) return false;
  }
  const TableEntry* table = context_.state.get_tables().find_table(first->first.first);
  if (table == nullptr) {
    waiting_.erase(first);
    return true;
  }
  Transfer transfer{
      .table = table->spec.id, .bucket_stripes = table->placement.get_bucket_stripes(), .sources = *sources};
  const size_t fitting_count = std::max<size_t>(byte_limit / table->symbol_bytes, 1);
  take_buckets(*table, first, std::min(selector_.get_symbol_limit(*sources), fitting_count), transfer);
  transfer.byte_count = transfer.symbol_count * table->symbol_bytes * sources->size();
  if (!transfer.buckets.empty()) send_requests(std::move(transfer));
  return true;
}

void TransferQueue::take_buckets(const TableEntry& table, WaitingBuckets::iterator next, size_t symbol_limit,
                                 Transfer& transfer) {
  const Layout& layout = *context_.environment.layout;
  for (size_t count = 0;
       count < kMaxTransferBuckets && next != waiting_.end() && next->first.first == transfer.table;
       ++count) {
    const uint64_t bucket = next->first.second;
    PendingBucket& waiting = next->second;
    if (layout.get_parameters().is_replicated &&
        layout.get_symbol_slots(waiting.pattern, *transfer.sources.begin()).empty()) {
      ++next;
      continue;
    }
    PendingBucket taken = waiting;
    const bool is_split = transfer.symbol_count + waiting.symbol_count > symbol_limit;
    if (is_split && !transfer.buckets.empty()) return;
    if (is_split) {
      taken.stripes = take_first_stripes(waiting.stripes, symbol_limit);
      taken.symbol_count = symbol_limit;
      waiting.symbol_count = std::min(waiting.symbol_count, waiting.stripes.size());
    } else {
      next = waiting_.erase(next);
    }
    remove_repaired_stripes(table, bucket, taken.stripes);
    if (!taken.stripes.empty()) {
      transfer.symbol_count += taken.symbol_count;
      transfer.buckets.emplace_back(bucket, taken);
    }
    if (is_split) return;
  }
}

// A decoded symbol can have commits beyond the stable index. Their deltas are erased once they are stable, so
// the older symbol of a transfer would lose them.
void TransferQueue::remove_repaired_stripes(const TableEntry& table, uint64_t bucket, StripeSet& stripes) {
  const TableId id = table.spec.id;
  const StripeId first = bucket * table.placement.get_bucket_stripes();
  StripeSet pending;
  for (std::optional<StripeId> stripe = repairs_.find_pending_stripe(id, first);
       stripe && *stripe < first + table.placement.get_bucket_stripes();
       stripe = repairs_.find_pending_stripe(id, *stripe + 1)) {
    pending.insert(*stripe - first);
  }
  if (table.spec.is_snapshot()) stripes &= pending;
  for (const size_t index :
       (pending & stripes) | select_stripes_with_deltas(context_, table, {bucket, stripes})) {
    const StripeKey stripe{id, first + index};
    bool is_decoded = repairs_.is_repairing(stripe);
    context_.state.get_ledger().visit_deltas(stripe, stripe, [&](const RowKey&, const Delta& delta) {
      is_decoded = is_decoded || delta.absorption == Absorption::kAbsorbed;
    });
    if (!is_decoded) continue;
    BATCHSTORE_PROBE("transfer.decoded_stripe_skipped");
    stripes.erase(index);
    if (!table.spec.is_snapshot()) repairs_.request_repair(stripe);
  }
}

void TransferQueue::send_requests(Transfer transfer) {
  TransferRequest request{.request_id = ++last_request_id_,
                          .table = transfer.table,
                          .epoch = context_.get_epoch(),
                          .read_index = context_.state.get_stable_index(),
                          .timeout = get_timeout()};
  for (const auto& [bucket, pending] : transfer.buckets) {
    request.buckets.push_back({bucket, pending.stripes});
    repairs_.begin_transfer({transfer.table, bucket * transfer.bucket_stripes}, pending.stripes);
  }
  for (const Position source : transfer.sources) {
    request.position = source;
    context_.send(links_.get_connection(source), request);
  }
  selector_.acquire_sources(transfer.sources);
  active_bytes_ += transfer.byte_count;
  transfer.awaited_sources = transfer.sources;
  transfer.start_time = context_.get_time();
  if (!timeout_timer_->is_set()) timeout_timer_->set_deadline(transfer.start_time + request.timeout);
  transfers_.emplace(request.request_id, std::move(transfer));
}

Duration TransferQueue::get_timeout() const {
  return 2 * context_.get_timing().get_settle_timeout() +
         get_max_grant_delay(context_.environment.config, Lane::kBulk);
}

void TransferQueue::expire_transfers() {
  while (!transfers_.empty()) {
    const Transfer& oldest = transfers_.begin()->second;
    const Duration deadline = oldest.start_time + get_timeout();
    if (context_.get_time() < deadline) return timeout_timer_->set_deadline(deadline);
    BATCHSTORE_PROBE("transfer.timed_out");
    for (const Position source : oldest.awaited_sources) selector_.record_timeout(source);
    requeue_transfer(transfers_.begin());
  }
}

TransferQueue::Transfer TransferQueue::release_transfer(Transfers::iterator entry) {
  Transfer transfer = std::move(transfers_.extract(entry).mapped());
  for (const auto& [bucket, pending] : transfer.buckets)
    repairs_.end_transfer({transfer.table, bucket * transfer.bucket_stripes}, pending.stripes);
  selector_.release_sources(transfer.sources);
  active_bytes_ -= transfer.byte_count;
  retry_timer_->set_deadline({});
  return transfer;
}

// The repairs of a snapshot's symbols are still pending, and do not hold up the catch-up if they fail.
void TransferQueue::requeue_transfer(Transfers::iterator entry) {
  const Transfer transfer = release_transfer(entry);
  const TableEntry* table = context_.state.get_tables().find_table(transfer.table);
  if (table == nullptr || table->spec.is_snapshot()) return;
  for (const auto& [bucket, pending] : transfer.buckets) {
    repairs_.record_failed_transfer({transfer.table, bucket * transfer.bucket_stripes}, pending.stripes);
    add_waiting_bucket({transfer.table, bucket}, pending);
  }
}

void TransferQueue::cancel_transfers(absl::FunctionRef<bool(TableId)> should_cancel) {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const auto entry = next++;
    if (!should_cancel(entry->second.table)) continue;
    BATCHSTORE_PROBE("transfer.cancelled");
    requeue_transfer(entry);
  }
}

void TransferQueue::clear_queue() {
  while (!transfers_.empty()) release_transfer(transfers_.begin());
  waiting_.clear();
}

void TransferQueue::handle_disconnect(Position source) {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const auto entry = next++;
    if (!entry->second.awaited_sources.contains(source)) continue;
    selector_.record_refusal(source);
    requeue_transfer(entry);
  }
}

bool TransferQueue::handle_reply(Position source, const TransferReply& reply) {
  const auto entry = transfers_.find(reply.request_id);
  if (entry == transfers_.end() || !entry->second.awaited_sources.contains(source)) return true;
  Transfer& transfer = entry->second;
  const TableEntry* table = context_.state.get_tables().find_table(transfer.table);
  if (reply.code != ReplyCode::kOk || table == nullptr) {
    BATCHSTORE_PROBE("transfer.refused");
    selector_.record_refusal(source);
    requeue_transfer(entry);
    return true;
  }
  if (reply.buckets.size() != transfer.buckets.size()) return false;
  size_t sent_count = 0;
  for (size_t index = 0; index < reply.buckets.size(); ++index) {
    const auto& [sent, failed] = reply.buckets[index];
    if (!((sent | failed) - transfer.buckets[index].second.stripes).empty()) return false;
    sent_count += sent.size();
  }
  if (reply.symbols.size() != sent_count * table->symbol_bytes) return false;

  selector_.record_reply(source, transfer.symbol_count,
                         context_.get_time() - transfer.start_time - reply.token_delay, reply.token_delay);
  repairer_.raise_newest_read_index(reply.newest_index);
  transfer.awaited_sources.erase(source);
  ReceivedReply& received =
      transfer.replies.emplace_back(ReceivedReply{source, reply.buckets, {}, reply.symbols});
  if (transfer.awaited_sources.empty()) {
    install_transfer(*table, release_transfer(entry));
  } else {
    received.copy.assign(reply.symbols.begin(), reply.symbols.end());
    received.symbols = received.copy;
  }
  return true;
}

void TransferQueue::install_transfer(const TableEntry& table, Transfer transfer) {
  ++installed_count_;
  std::vector<SourceBucket> sources;
  for (size_t index = 0; index < transfer.buckets.size(); ++index) {
    sources.clear();
    for (ReceivedReply& reply : transfer.replies) {
      const size_t byte_count = reply.buckets[index].sent.size() * table.symbol_bytes;
      sources.push_back({reply.source, reply.buckets[index], reply.symbols.first(byte_count)});
      reply.symbols = reply.symbols.subspan(byte_count);
    }
    const auto& [bucket, pending] = transfer.buckets[index];
    status_.symbols_repaired +=
        installer_.install_bucket(table, {bucket, pending.stripes}, pending.is_sparse, sources);
    add_lost_snapshot_symbols(table, bucket);
  }
}

void TransferQueue::add_lost_snapshot_symbols(const TableEntry& table, uint64_t bucket) {
  const uint32_t bucket_stripes = table.placement.get_bucket_stripes();
  for (const SnapshotCut& cut : context_.state.get_view().snapshot_cuts) {
    const TableEntry* snapshot = context_.state.get_tables().find_visible_table(cut.snapshot);
    if (cut.table != table.spec.id || snapshot == nullptr || bucket >= snapshot->placement.get_bucket_count())
      continue;
    BucketStripes lost{bucket};
    for (const StripeId stripe : replica_.get_store().list_lost_tags(cut.snapshot, bucket)) {
      if (stripe / bucket_stripes == bucket) lost.stripes.insert(stripe % bucket_stripes);
    }
    add_stripes(*snapshot, lost, lost.stripes.size());
  }
}

uint64_t TransferQueue::count_pending_symbols() const {
  uint64_t count = 0;
  for (const auto& [key, bucket] : waiting_) count += bucket.symbol_count;
  for (const Transfer& transfer : std::views::values(transfers_)) count += transfer.symbol_count;
  return count;
}

// Every member that catches up may use the same sources.
double TransferQueue::compute_guaranteed_rate() const {
  const Layout& layout = *context_.environment.layout;
  size_t set_count = SIZE_MAX;
  for (Pattern pattern = 0; pattern < layout.get_parameters().pattern_count; ++pattern) {
    if (layout.get_symbol_slots(pattern, context_.state.get_position()).empty()) continue;
    set_count = std::min(set_count, selector_.count_disjoint_sets(pattern));
    if (!layout.get_parameters().is_replicated) break;
  }
  const size_t member_count = context_.state.get_view().get_positions(MemberState::kCatchingUp).size();
  return kDeliveredShare * static_cast<double>(set_count) * context_.environment.config.read_budget /
         static_cast<double>(kTransferShareDivisor * std::max<size_t>(member_count, 1));
}

}  // namespace batchstore
