#include "server/repair/repairer.h"

#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

constexpr size_t kBatchStripeCount = 64;
constexpr size_t kMaxBatchCount = 4;

}  // namespace

Repairer::Repairer(const ServerContext& context, Replica& replica, PeerReader& peer_reader,
                   ServerStatus& status)
    : context_(context),
      replica_(replica),
      peer_reader_(peer_reader),
      status_(status),
      timer_(context.environment.runtime.create_timer([this] { start_batches(); })) {}

void Repairer::request_repair(StripeKey stripe) {
  waiting_.insert(stripe);
  timer_->set_deadline(resume_time_);
}

void Repairer::start_batches() {
  for (const StripeKey stripe : std::exchange(replica_.get_unreported_losses(), {})) {
    if (!is_repairing(stripe)) waiting_.insert(stripe);
  }
  if (!context_.session.is_following() || context_.get_time() < resume_time_) return;
  for (size_t attempts = waiting_.size(); attempts > 0 && !waiting_.empty(); --attempts) {
    if (batches_.size() >= kMaxBatchCount) return;
    if (replica_.is_write_buffer_full()) {
      return timer_->set_deadline(context_.get_time() + std::chrono::milliseconds(2));
    }
    if (replica_.get_store().get_space().needs_pause()) return;  // Each heartbeat calls start_batches.
    const auto next = waiting_.lower_bound(cursor_);
    cursor_ = next == waiting_.end() ? *waiting_.begin() : *next;
    if (const TableEntry* table = context_.state.get_tables().find_visible_table(cursor_.table)) {
      start_batch(*table);
    } else {
      waiting_.erase(cursor_);
    }
  }
}

void Repairer::start_batch(const TableEntry& table) {
  Batch selected{.table = table.spec.id};
  bool has_installed_symbol = false;
  for (auto stripe = waiting_.lower_bound(cursor_); stripe != waiting_.end() &&
                                                    stripe->table == selected.table &&
                                                    selected.stripes.size() < kBatchStripeCount;) {
    cursor_.stripe = stripe->stripe + 1;
    if (table.spec.is_snapshot() && stripe->stripe >= table.placement.get_stripe_count()) {
      // Its table has grown since. No read can decode this stripe, whose rows were all unwritten.
      BATCHSTORE_PROBE("server.snapshot_stripe_zeroed");
      Buffer symbol;
      copy_symbol(table, {}, symbol);
      replica_.install_symbol(table, stripe->stripe, symbol);
      stripe = waiting_.erase(stripe);
      has_installed_symbol = true;
      continue;
    }
    if (context_.get_own_slots(table, stripe->stripe).empty()) {  // Requested for an earlier position.
      stripe = waiting_.erase(stripe);
      continue;
    }
    if (!active_.insert(*stripe).second) {
      ++stripe;
      continue;
    }
    selected.stripes.push_back(stripe->stripe);
    selected.remaining.insert(stripe->stripe);
    stripe = waiting_.erase(stripe);
  }
  if (has_installed_symbol && on_progress) on_progress();
  if (selected.stripes.empty()) return;
  const auto batch = batches_.insert(batches_.end(), std::move(selected));
  batch->call = peer_reader_.decode_symbols(
      table.spec, context_.state.get_position(), batch->stripes,
      context_.get_time() + 2 * context_.get_timing().get_settle_timeout(),
      [this, batch](StripeId stripe, Bytes symbol) {
        const TableEntry& entry = *context_.state.get_tables().find_table(batch->table);
        // A view that this server has not seen yet may have a cut before such a version.
        if (has_version_in_epochs(entry, symbol, context_.get_epoch() + 1)) return;
        BATCHSTORE_PROBE("server.symbol_repaired");
        replica_.install_symbol(entry, stripe, symbol);
        batch->remaining.erase(stripe);
        newest_snapshot_ = peer_reader_.get_commit_index(context_.get_group());
        ++status_.symbols_repaired;
      },
      [this, batch](const Status&) { finish_batch(batch); });
}

// Installing a symbol whose index page is damaged loses the tags of the bucket's other symbols.
void Repairer::request_lost_tags(const Batch& batch) {
  const TableEntry* table = context_.state.get_tables().find_table(batch.table);
  if (table == nullptr) return;
  absl::btree_set<uint64_t> buckets;
  for (const StripeId stripe : batch.stripes) buckets.insert(stripe / table->placement.get_bucket_stripes());
  for (const uint64_t bucket : buckets) {
    for (const StripeId stripe : replica_.get_store().list_lost_tags(batch.table, bucket)) {
      if (!is_repairing({batch.table, stripe})) waiting_.insert({batch.table, stripe});
    }
  }
}

void Repairer::finish_batch(std::list<Batch>::iterator batch) {
  for (const StripeId stripe : batch->stripes) active_.erase({batch->table, stripe});
  for (const StripeId stripe : batch->remaining) waiting_.insert({batch->table, stripe});
  if (!batch->remaining.empty())
    resume_time_ = context_.get_time() + context_.get_timing().heartbeat_interval;
  request_lost_tags(*batch);
  batches_.erase(batch);
  timer_->set_deadline(resume_time_);
  if (on_progress) on_progress();
}

void Repairer::cancel_batches(absl::FunctionRef<bool(TableId)> should_cancel) {
  for (auto next = batches_.begin(); next != batches_.end();) {
    const Batch& batch = *next++;
    if (!should_cancel(batch.table)) continue;
    BATCHSTORE_PROBE("server.repair_cancelled");
    peer_reader_.cancel_call(batch.call);
  }
}

}  // namespace batchstore
