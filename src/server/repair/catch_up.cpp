#include "server/repair/catch_up.h"

#include <spdlog/spdlog.h>

namespace batchstore {

CatchUp::CatchUp(const ServerContext& context, Replica& replica, DigestComparison& comparison,
                 RepairQueue& repairs, Repairer& repairer, const ImportReceiver& imports,
                 PeerReader& peer_reader)
    : context_(context),
      replica_(replica),
      comparison_(comparison),
      repairs_(repairs),
      imports_(imports),
      timer_(context.environment.runtime.create_timer([this] { advance_scan(); })),
      peer_copies_(context, comparison, repairs, peer_reader, [this] { timer_->set_deadline({}); }),
      durable_epoch_(context.state.get_caught_up_epoch()) {
  repairer.on_progress = [this] { handle_repair_progress(); };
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
  if (scan_ && scan_->joined_epoch != context_.state.get_member().joined_epoch) scan_.reset();
}

void CatchUp::advance_scan() {
  // Every commit after such a stable index reaches this server, so the scan need not find it.
  const bool has_stable_index =
      is_active_since(context_.state.get_member(), context_.state.get_stable_index());
  if (!context_.session.is_following() || !has_stable_index || comparison_.is_running()) return;
  if (!scan_) begin_scan();
  erase_replaced_stores();
  // The remaining space is for the symbols that writes need until the check has passed.
  const bool awaits_check = replica_.get_store().has_other_stores() && peer_copies_.is_advancing();
  if (awaits_check || comparison_.is_running()) return;
  if (!scan_ || has_repair_backlog()) return;
  for (; scan_->table_index < scan_->tables.size(); ++scan_->table_index) {
    if (const TableEntry* table = context_.state.get_tables().find_table(scan_->tables[scan_->table_index])) {
      if (imports_.is_writing()) return;
      const uint32_t bucket_stripes = table->placement.get_bucket_stripes();
      if (!scan_->differing_buckets.empty()) {
        replica_.set_compared_stripes(table->spec.id, scan_->differing_buckets.front() * bucket_stripes);
        return compare_stripes(*table);
      }
      if (!scan_->listed_buckets.empty()) return compare_buckets(*table);
      replica_.set_compared_stripes(table->spec.id, scan_->next_bucket * bucket_stripes);
      if (scan_->next_bucket < table->placement.get_bucket_count()) return list_buckets(*table);
      replica_.set_compared_stripes(table->spec.id, kMaxStripeCount);
    }
    scan_->next_bucket = 0;
    scan_->listed_buckets.clear();
    scan_->differing_buckets.clear();
  }
  if (repairs_.count_blocking_repairs() == 0 && import_sync_count_ == 0) finish_scan();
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
  sync_imported_symbols();
}

// An import that left this server out may have stored symbols first. They match the peers' and so are not
// repaired, but a crash would discard them.
void CatchUp::sync_imported_symbols() {
  for (const TableId table : scan_->tables) {
    if (context_.state.is_table_complete(*context_.state.get_tables().find_table(table))) continue;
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
  auto on_result = [this](const std::vector<uint64_t>& differences) {
    if (differences.empty()) return retry_later();
    for (size_t index = 0; index < differences.size(); ++index) {
      if (differences[index] != 0) scan_->differing_buckets.push_back(scan_->listed_buckets[index]);
    }
    scan_->listed_buckets.clear();
    advance_scan();
  };
  comparison_.start(table, scan_->listed_buckets, DigestKind::kBucketDigests, std::move(on_result));
}

void CatchUp::compare_stripes(const TableEntry& table) {
  const auto first = scan_->differing_buckets.begin();
  const auto count = static_cast<ptrdiff_t>(std::min(scan_->differing_buckets.size(), kMaxTagBuckets));
  const std::vector<uint64_t> buckets(first, first + count);
  comparison_.start(table, buckets, DigestKind::kTags,
                    [this, buckets, id = table.spec.id,
                     placement = table.placement](const std::vector<uint64_t>& differences) {
                      if (differences.empty()) return retry_later();
                      for (const StripeId stripe : list_differing_stripes(placement, buckets, differences))
                        repairs_.request_repair({id, stripe});
                      for (size_t index = 0; index < buckets.size(); ++index)
                        scan_->differing_buckets.pop_front();
                      advance_scan();
                    });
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

}  // namespace batchstore
