#include "server/repair/catch_up.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "server/repair/transfer_source.h"

namespace batchstore {
namespace {

// A crash undoes the transfers of about this long.
constexpr Duration kTransferSyncInterval = std::chrono::seconds(10);

}  // namespace

CatchUp::CatchUp(const ServerContext& context, Replica& replica, DigestComparison& comparison,
                 TransferQueue& transfers, RepairQueue& repairs, Repairer& repairer,
                 const ImportReceiver& imports, PeerReader& peer_reader)
    : context_(context),
      replica_(replica),
      comparison_(comparison),
      transfers_(transfers),
      repairs_(repairs),
      imports_(imports),
      timer_(context.environment.runtime.create_timer([this] { advance_scan(); })),
      peer_copies_(context, comparison, repairs, peer_reader, [this] { timer_->set_deadline({}); }),
      durable_epoch_(context.state.get_caught_up_epoch()) {
  repairer.on_progress = [this] { handle_repair_progress(); };
  repairs.is_ahead_of_rebuild = [this](StripeKey stripe) { return is_ahead_of_rebuild(stripe); };
  transfers.on_progress = [this] { timer_->set_deadline({}); };
}

void CatchUp::handle_repair_progress() {
  timer_->set_deadline({});
  if (scan_) return;  // finish_scan syncs the repairs made during a scan.
  ++unsynced_repair_count_;
  replica_.sync([this] { --unsynced_repair_count_; });
}

Epoch CatchUp::get_durable_epoch() const {
  const bool is_intact = context_.session.is_following() && repairs_.count_blocking_repairs() == 0 &&
                         unsynced_repair_count_ == 0;
  return is_intact ? durable_epoch_ : 0;
}

bool CatchUp::has_unfinished_repairs() const {
  return repairs_.count_pending_repairs() != 0 || unsynced_repair_count_ != 0;
}

void CatchUp::start_epoch() {
  comparison_.cancel();
  if (!scan_ || scan_->joined_epoch == context_.state.get_member().joined_epoch) return;
  scan_.reset();
  transfers_.clear_queue();
}

void CatchUp::advance_scan() {
  // Every commit after such a stable index reaches this server, so the scan need not find it.
  const bool has_stable_index =
      is_active_since(context_.state.get_member(), context_.state.get_stable_index());
  if (!context_.session.is_following() || !has_stable_index) return;
  if (!comparison_.is_running()) {
    if (!scan_) begin_scan();
    erase_replaced_stores();
  }
  // The remaining space is for the symbols that writes need until the check has passed.
  const bool awaits_check = replica_.get_store().has_other_stores() && peer_copies_.is_advancing();
  if (!scan_ || awaits_check || imports_.is_writing()) return;
  transfers_.start_transfers();
  const bool has_unsynced_transfers = transfers_.get_installed_count() != synced_transfer_count_;
  if (has_unsynced_transfers && import_sync_count_ == 0 &&
      context_.get_time() >= import_sync_time_ + kTransferSyncInterval)
    sync_imported_symbols();
  if (comparison_.is_running()) return;
  for (; scan_->table_index < scan_->tables.size(); ++scan_->table_index) {
    const TableEntry* table = context_.state.get_tables().find_table(scan_->tables[scan_->table_index]);
    if (table != nullptr && !advance_table(*table)) return;
    scan_->next_bucket = 0;
    scan_->listed_buckets.clear();
    scan_->differing_buckets.clear();
  }
  if (!transfers_.is_empty() || import_sync_count_ != 0) return;
  if (has_unsynced_transfers) sync_imported_symbols();
  if (import_sync_count_ == 0 && repairs_.count_blocking_repairs() == 0) finish_scan();
}

bool CatchUp::advance_table(const TableEntry& table) {
  uint64_t end_bucket = scan_->next_bucket;
  if (!scan_->listed_buckets.empty()) end_bucket = std::min(end_bucket, scan_->listed_buckets.front());
  if (!scan_->differing_buckets.empty())
    end_bucket = std::min(end_bucket, scan_->differing_buckets.front().first);
  const bool is_finished = end_bucket >= table.placement.get_bucket_count();
  replica_.set_compared_stripes(
      table.spec.id, is_finished ? kMaxStripeCount : end_bucket * table.placement.get_bucket_stripes());
  if (is_finished) return true;
  if (has_repair_backlog() || transfers_.has_backlog()) return false;
  if (!scan_->differing_buckets.empty()) {
    compare_stripes(table);
  } else if (!scan_->listed_buckets.empty()) {
    compare_buckets(table);
  } else if (scan_->next_bucket < table.placement.get_bucket_count()) {
    list_buckets(table);
  }
  return false;
}

// A comparison that is running may have missed the stripe's commits, and its extent is not known yet.
bool CatchUp::is_ahead_of_rebuild(StripeKey stripe) const {
  const TableEntry* table = scan_ ? context_.state.get_tables().find_visible_table(stripe.table) : nullptr;
  if (table == nullptr || repairs_.is_repairing(stripe)) return false;
  const uint64_t bucket = stripe.stripe / table->placement.get_bucket_stripes();
  const auto remaining_tables = std::span(scan_->tables).subspan(scan_->table_index);
  const bool is_listing =
      comparison_.is_running() && scan_->listed_buckets.empty() && scan_->differing_buckets.empty();
  const bool is_unlisted =
      std::ranges::binary_search(remaining_tables, stripe.table) &&
      (stripe.table != remaining_tables.front() || (bucket >= scan_->next_bucket && !is_listing));
  return (is_unlisted || repairs_.awaits_transfer(stripe)) &&
         replica_.get_store().get_bucket_content(stripe.table, bucket).present.empty();
}

bool CatchUp::has_repair_backlog() const {
  size_t repair_count = 0;
  for (const TableId table : scan_->tables) repair_count += repairs_.count_table_repairs(table);
  return repair_count > RepairQueue::kMaxBacklog;
}

void CatchUp::begin_scan() {
  const ReplicaState& state = context_.state;
  Scan scan{.joined_epoch = state.get_member().joined_epoch};
  scan.covers_all_tables = state.get_caught_up_epoch() != scan.joined_epoch;
  for (const auto& [id, table] : state.get_tables().get_entries()) {
    if (table.spec.state == TableState::kImporting) continue;
    if (table.spec.is_snapshot()) continue;  // The repairs of its table show which symbols it lacks.
    if (scan.covers_all_tables || !state.is_table_complete(table)) scan.tables.push_back(id);
  }
  if (!scan.covers_all_tables && scan.tables.empty()) return;
  if (!scan.covers_all_tables) BATCHSTORE_PROBE("catch_up.missed_import");
  spdlog::info("comparing {} tables with peers", scan.tables.size());
  for (const TableId table : scan.tables) replica_.set_compared_stripes(table, 0);
  scan_ = std::move(scan);
  import_sync_time_ = context_.get_time();
  const auto is_complete = [&](TableId table) {
    return state.is_table_complete(*state.get_tables().find_table(table));
  };
  if (!std::ranges::all_of(scan_->tables, is_complete)) sync_imported_symbols();
}

// A crash would discard the symbols of transfers. Likewise those of an import that left this server out,
// which match the peers' and so are not transferred.
void CatchUp::sync_imported_symbols() {
  import_sync_time_ = context_.get_time();
  synced_transfer_count_ = transfers_.get_installed_count();
  for (const TableId table : scan_->tables) {
    if (context_.state.get_tables().find_table(table) == nullptr) continue;
    ++import_sync_count_;
    replica_.get_store().sync_imports(table, [this] {
      --import_sync_count_;
      timer_->set_deadline({});
    });
  }
}

// A damaged store is deleted once this server's rebuilt symbols are durable. If the disk cannot hold both, it
// is deleted once the missing symbols have been decoded from peers, which are still readable.
void CatchUp::erase_replaced_stores() {
  SymbolStore& store = replica_.get_store();
  if (!store.has_other_stores()) return;
  const bool is_rebuilt = !scan_ && context_.session.is_serving() && repairs_.count_pending_repairs() == 0;
  const StoreSpace space = store.get_space();
  const bool lacks_space = space.writable_bytes == 0 || space.needs_pause();
  if (!is_rebuilt) {
    if (space.is_low || lacks_space || peer_copies_.is_advancing()) peer_copies_.advance_check();
    if (!lacks_space || !peer_copies_.has_passed() || !comparison_.has_recovery_sets()) return;
  }
  BATCHSTORE_PROBE("catch_up.replaced_store_erased");
  spdlog::info("deleting the files of the replaced store, because {}",
               is_rebuilt ? "this server is in sync" : "the rebuild needs their space");
  store.erase_other_stores();
}

void CatchUp::list_buckets(const TableEntry& table) {
  comparison_.start(table, {&scan_->next_bucket, 1}, DigestKind::kUsedBuckets,
                    [this](std::vector<uint64_t> buckets) {
                      if (buckets.empty()) return retry_later();
                      scan_->next_bucket = buckets.back();
                      buckets.pop_back();
                      scan_->listed_buckets = std::move(buckets);
                      advance_scan();
                    });
}

void CatchUp::compare_buckets(const TableEntry& table) {
  auto on_result = [this, id = table.spec.id](const std::vector<uint64_t>& differences) {
    const TableEntry* entry = context_.state.get_tables().find_table(id);
    if (differences.empty() || entry == nullptr) return retry_later();
    StripeSet all_stripes;
    for (size_t index = 0; index < entry->placement.get_bucket_stripes(); ++index) all_stripes.insert(index);
    for (size_t index = 0; index < differences.size(); ++index) {
      const uint64_t bucket = scan_->listed_buckets[index];
      const size_t symbol_count = comparison_.get_symbol_counts()[index];
      scan_->compared_symbol_count += symbol_count;
      if (differences[index] == 0) continue;
      // The tags are not worth their reads if this server has few of the symbols.
      const StripeSet own_stripes = replica_.get_store().get_bucket_content(id, bucket).present;
      if (own_stripes.empty() &&
          4 * select_stripes_with_deltas(context_, *entry, {bucket, all_stripes}).size() < symbol_count) {
        transfers_.add_stripes(*entry, {bucket, all_stripes}, symbol_count);
      } else {
        scan_->differing_buckets.emplace_back(bucket, symbol_count);
      }
    }
    scan_->listed_buckets.clear();
    advance_scan();
  };
  comparison_.start(table, scan_->listed_buckets, DigestKind::kBucketDigests, std::move(on_result));
}

void CatchUp::compare_stripes(const TableEntry& table) {
  std::vector<uint64_t> buckets(std::min(scan_->differing_buckets.size(), kMaxTagBuckets));
  for (size_t index = 0; index < buckets.size(); ++index)
    buckets[index] = scan_->differing_buckets[index].first;
  auto on_result = [this, id = table.spec.id](const std::vector<uint64_t>& differences) {
    const TableEntry* entry = context_.state.get_tables().find_table(id);
    if (differences.empty() || entry == nullptr) return retry_later();
    const uint32_t bucket_stripes = entry->placement.get_bucket_stripes();
    for (size_t offset = 0; offset < differences.size(); offset += bucket_stripes) {
      BucketStripes differing{scan_->differing_buckets.front().first};
      scan_->differing_buckets.pop_front();
      for (size_t index = 0; index < bucket_stripes; ++index) {
        if (differences[offset + index] != 0) differing.stripes.insert(index);
      }
      transfers_.add_stripes(*entry, differing, differing.stripes.size());
    }
    advance_scan();
  };
  comparison_.start(table, buckets, DigestKind::kTags, std::move(on_result));
}

void CatchUp::retry_later() {
  timer_->set_deadline(context_.get_time() + context_.get_timing().heartbeat_interval);
}

void CatchUp::finish_scan() {
  const Scan scan = *std::exchange(scan_, std::nullopt);
  for (const TableId table : scan.tables) {
    if (context_.state.get_tables().find_table(table) != nullptr) {
      replica_.log_table_completion(table);
    }
  }
  spdlog::info("caught up on {} tables", scan.tables.size());
  if (!scan.covers_all_tables) return;
  BATCHSTORE_PROBE("catch_up.finished");
  replica_.log_record(CaughtUpRecord{scan.joined_epoch});
  replica_.sync([this, epoch = scan.joined_epoch] { durable_epoch_ = epoch; });
}

uint64_t CatchUp::count_unscanned_buckets() const {
  if (!scan_) return 0;
  uint64_t count = scan_->listed_buckets.size() + scan_->differing_buckets.size();
  for (size_t index = scan_->table_index; index < scan_->tables.size(); ++index) {
    if (const TableEntry* table = context_.state.get_tables().find_table(scan_->tables[index])) {
      count += table->placement.get_bucket_count() - (index == scan_->table_index ? scan_->next_bucket : 0);
    }
  }
  return count;
}

// The peers are taken to have about as many symbols as this server will have.
void CatchUp::fill_status(ServerStatus& status) const {
  status.pending_repairs = repairs_.count_pending_repairs() + transfers_.count_pending_symbols();
  status.unscanned_buckets = count_unscanned_buckets();
  const uint64_t total_count = comparison_.get_peer_symbol_count();
  if (!scan_ || total_count == 0) return;
  uint64_t compared_count = scan_->compared_symbol_count;
  for (const SnapshotCut& cut : context_.state.get_view().snapshot_cuts)
    compared_count += replica_.get_store().get_table_symbol_count(cut.snapshot);
  uint64_t remaining_count = total_count - std::min(total_count, compared_count) + status.pending_repairs;
  for (const auto& [bucket, symbol_count] : scan_->differing_buckets) remaining_count += symbol_count;
  status.catch_up_percent =
      static_cast<uint32_t>(100 * (total_count - std::min(total_count, remaining_count)) / total_count);
  if (const double rate = transfers_.compute_guaranteed_rate(); rate > 0)
    status.max_catch_up_seconds =
        static_cast<uint64_t>(std::ceil(static_cast<double>(remaining_count) / rate));
}

}  // namespace batchstore
