#include "server/repair/repairer.h"

#include "server/state/stored_symbol.h"

namespace batchstore {

Repairer::Repairer(const ServerContext& context, Replica& replica, RepairQueue& repairs,
                   SnapshotSymbols& snapshots, PeerReader& peer_reader, ServerStatus& status)
    : context_(context),
      replica_(replica),
      repairs_(repairs),
      snapshots_(snapshots),
      peer_reader_(peer_reader),
      status_(status),
      installer_(replica.get_store(), repairs, snapshots),
      timer_(context.environment.runtime.create_timer([this] { start_batches(); })) {
  repairs_.on_request = [this] { timer_->set_deadline(resume_time_); };
  request_lost_symbols();
}

void Repairer::request_lost_symbols() {
  for (const auto& [id, table] : context_.state.get_tables().get_entries()) {
    if (table.spec.state == TableState::kImporting) continue;
    for (const StripeId stripe : replica_.get_store().list_lost_symbols(id))
      repairs_.request_repair_unless_active({id, stripe});
  }
}

std::vector<MissingSymbol> Repairer::list_missing_symbols() const {
  constexpr size_t kMaxSymbolCount = 32;
  std::vector<MissingSymbol> symbols;
  // After transient read errors, the repairs that wait for space may be those of intact symbols.
  SymbolStore& store = replica_.get_store();
  if (store.get_failed_read_count() != 0 && store.get_space().needs_pause()) return symbols;
  for (const auto& [id, table] : context_.state.get_tables().get_entries()) {
    if (!is_published(table.spec.state)) continue;
    for (std::optional<StripeId> stripe = repairs_.find_pending_stripe(id, 0);
         stripe && *stripe < table.placement.get_stripe_count();
         stripe = repairs_.find_pending_stripe(id, *stripe + 1)) {
      symbols.push_back({table.spec.name, *stripe, table.placement.get_pattern(*stripe)});
      if (symbols.size() == kMaxSymbolCount) return symbols;
    }
  }
  return symbols;
}

void Repairer::start_batches() {
  if (!context_.session.is_following()) return;
  for (size_t idle_count = 0; idle_count < repairs_.get_table_count() && batches_.size() < kMaxBatchCount;) {
    if (context_.get_time() < resume_time_) return;  // A batch that needs no decode can fail inline.
    // Each heartbeat calls start_batches.
    if (replica_.is_write_buffer_full()) return;
    // The deltas that wait for a prioritized repair may be the cause of the pause.
    SymbolStore& store = replica_.get_store();
    const StoreSpace space = store.get_space();
    // A restore keeps its snapshot's space until the repairs have ended. One batch fits the log's reserve.
    const bool may_use_full_disk = !context_.state.get_unfinished_restores().empty() && batches_.empty() &&
                                   store.get_buffered_bytes() == 0;
    const bool is_full = space.needs_pause() && space.writable_bytes == 0;
    if (space.needs_pause() && !(is_full ? may_use_full_disk : repairs_.has_prioritized_repairs())) return;
    // `space` does not count the symbols that the running batches will install.
    if (count_pending_bytes() > space.burst_bytes && !repairs_.has_prioritized_repairs()) return;
    const TableId table = repairs_.select_next_table();
    const bool may_start = !is_full || context_.state.has_unfinished_restore(table);
    idle_count = may_start && start_batch(table) ? 0 : idle_count + 1;
  }
}

uint64_t Repairer::count_pending_bytes() const {
  uint64_t byte_count = 0;
  for (const Batch& batch : batches_) byte_count += batch.remaining.size() * batch.symbol_bytes;
  return byte_count;
}

bool Repairer::start_batch(TableId table_id) {
  const TableDirectory& tables = context_.state.get_tables();
  const TableEntry* table = tables.find_visible_table(table_id);
  if (table == nullptr) {
    if (tables.find_table(table_id) == nullptr) {
      repairs_.discard_waiting_stripes(table_id);
    } else {
      BATCHSTORE_PROBE("snapshot.repair_awaits_publication");
      repairs_.set_stalled(table_id, true);
    }
    return false;
  }
  const std::vector<StripeId> stripes = repairs_.activate_stripes(table_id, kBatchStripeCount);
  if (stripes.empty()) return false;
  const auto batch = batches_.insert(batches_.end(), Batch{.table = table_id,
                                                           .symbol_bytes = table->symbol_bytes,
                                                           .stripes = stripes,
                                                           .remaining = {stripes.begin(), stripes.end()},
                                                           .unpreserved_count = stripes.size()});
  for (const StripeId stripe : stripes) {
    snapshots_.preserve_symbol(*table, stripe, [this, batch, stripe](Epoch preserved_epoch) {
      batch->preserved_epochs[stripe] = preserved_epoch;
      if (--batch->unpreserved_count == 0) start_decode(batch);
    });
  }
  return true;
}

void Repairer::start_decode(BatchIterator batch) {
  const TableEntry* table = context_.state.get_tables().find_visible_table(batch->table);
  if (table == nullptr || !context_.session.is_following()) return finish_batch(batch);
  for (const StripeId stripe : batch->stripes) {
    if (table->spec.is_snapshot() && stripe >= table->placement.get_stripe_count()) {
      // Its table has grown since. No read can decode this stripe, whose rows were all unwritten.
      BATCHSTORE_PROBE("server.snapshot_stripe_zeroed");
      if (installer_.install_symbol(*table, stripe, Buffer(table->symbol_bytes)))
        batch->remaining.erase(stripe);
    } else if (context_.get_own_slots(*table, stripe).empty()) {  // Requested for an earlier position.
      batch->remaining.erase(stripe);
    } else {
      batch->decoded_stripes.push_back(stripe);
    }
  }
  if (batch->decoded_stripes.empty()) return finish_batch(batch);
  std::ranges::sort(batch->decoded_stripes);
  const auto needs_decode = [&](StripeId stripe) { return repairs_.needs_decode({batch->table, stripe}); };
  if (prefers_own_disk_ && std::ranges::none_of(batch->remaining, needs_decode))
    return finish_from_own_disk(batch);
  batch->call = peer_reader_.decode_symbols(
      table->spec, context_.state.get_position(), batch->decoded_stripes,
      context_.get_time() + 2 * context_.get_timing().get_settle_timeout() +
          get_max_grant_delay(context_.environment.config, Lane::kBulk),
      [this, batch](StripeId stripe, Bytes symbol) { install_decoded_symbol(*batch, stripe, symbol); },
      [this, batch, is_snapshot = table->spec.is_snapshot()](const Status& status) {
        // A snapshot that too many servers have lost must not keep this one from serving its table.
        if (is_snapshot && status.code != ErrorCode::kCancelled)
          repairs_.set_stalled(batch->table, !status.ok());
        const bool may_have_symbols = !status.ok() && status.code != ErrorCode::kCancelled &&
                                      replica_.get_store().get_failed_read_count() != 0;
        may_have_symbols ? finish_from_own_disk(batch) : finish_batch(batch);
      });
}

void Repairer::finish_from_own_disk(BatchIterator batch) {
  batch->call = 0;
  for (const StripeId stripe : batch->remaining) {
    if (repairs_.needs_decode({batch->table, stripe})) continue;
    ++batch->own_read_count;
    snapshots_.rewrite_symbol({batch->table, stripe}, [this, batch, stripe](bool is_intact) {
      if (is_intact) batch->remaining.erase(stripe);
      if (--batch->own_read_count != 0) return;
      prefers_own_disk_ = batch->remaining.empty();
      finish_batch(batch);
    });
  }
  if (batch->own_read_count == 0) return finish_batch(batch);
  if (batch->remaining.size() < batch->decoded_stripes.size())
    BATCHSTORE_PROBE("server.partial_decode_awaits_own_disk");
}

void Repairer::install_decoded_symbol(Batch& batch, StripeId stripe, Bytes symbol) {
  const TableEntry& table = *context_.state.get_tables().find_table(batch.table);
  // A view that this server has not seen yet may have a cut before such a version.
  if (get_newest_epoch(table, symbol) > context_.get_epoch()) return;
  if (!snapshots_.prepare_replacement(table, stripe, symbol, batch.preserved_epochs.at(stripe)) ||
      !installer_.install_symbol(table, stripe, symbol)) {
    return;
  }
  BATCHSTORE_PROBE("server.symbol_repaired");
  batch.remaining.erase(stripe);
  raise_newest_read_index(peer_reader_.get_commit_index(context_.get_group()));
  ++status_.symbols_repaired;
}

// Installing a symbol whose index page is damaged loses the tags of the bucket's other symbols.
void Repairer::request_lost_tags(const Batch& batch) {
  const TableEntry* table = context_.state.get_tables().find_table(batch.table);
  if (table == nullptr) return;
  absl::btree_set<uint64_t> buckets;
  for (const StripeId stripe : batch.stripes) buckets.insert(stripe / table->placement.get_bucket_stripes());
  for (const uint64_t bucket : buckets) {
    for (const StripeId stripe : replica_.get_store().list_lost_tags(batch.table, bucket))
      repairs_.request_repair_unless_active({batch.table, stripe});
  }
}

void Repairer::finish_batch(BatchIterator batch) {
  for (const StripeId stripe : batch->stripes)
    repairs_.deactivate_stripe({batch->table, stripe}, !batch->remaining.contains(stripe));
  if (!batch->remaining.empty())
    resume_time_ = context_.get_time() + context_.get_timing().heartbeat_interval;
  request_lost_tags(*batch);
  batches_.erase(batch);
  if (repairs_.get_table_count() == 0) prefers_own_disk_ = false;
  timer_->set_deadline(resume_time_);
  if (on_progress) on_progress();
}

void Repairer::cancel_batches(absl::FunctionRef<bool(TableId)> should_cancel) {
  installer_.discard_symbols(should_cancel);
  for (auto next = batches_.begin(); next != batches_.end();) {
    const Batch& batch = *next++;
    if (batch.call == 0 || !should_cancel(batch.table)) continue;
    BATCHSTORE_PROBE("server.repair_cancelled");
    peer_reader_.cancel_call(batch.call);
  }
}

}  // namespace batchstore
