#include "server/state/delta_ledger.h"

#include <limits>

#include "common/bytes.h"
#include "server/state/stored_symbol.h"

namespace batchstore {
namespace {

constexpr size_t kPrefetchDistance = 16;

template <typename Element>
[[gnu::always_inline]] inline void prefetch_elements(const Element* elements, size_t count) {
  const Bytes bytes = std::as_bytes(std::span(elements, count));
  prefetch_bytes(bytes);
  if (!bytes.empty()) prefetch_bytes(bytes.last(1));  // An unaligned range spans one more cache line.
}

uint64_t count_bytes(const Delta& delta) {
  return DeltaLedger::kOverheadBytes + delta.bytes.size() + delta.writes.size_bytes();
}

DeltaLedger::CommitSet::value_type get_commit_key(const Delta& delta) {
  return {delta.last_index, {delta.row, delta.version}};
}

auto* find_slot(auto& chains, uint32_t slot) {
  auto* chain = std::ranges::find(chains, slot, &DeltaChain::get_slot);
  return chain == chains.end() ? nullptr : chain;
}

Version get_version(const Delta* delta) { return delta == nullptr ? Version{} : delta->version; }

// Any other delta may be older than the stored symbol.
bool is_unabsorbed_image(const Delta* delta) {
  return delta != nullptr && delta->is_image && !delta->bytes.empty() &&
         delta->absorption == Absorption::kNotAbsorbed;
}

}  // namespace

const DeltaChain* DeltaLedger::find_chain(const RowKey& row) const {
  const auto stripe = stripes_.find(get_stripe_key(row));
  return stripe == stripes_.end() ? nullptr : find_slot(stripe->second.rows, row.slot);
}

const Delta* DeltaLedger::find_delta(const DeltaId& id) const {
  const DeltaChain* chain = find_chain(id.row);
  return chain == nullptr ? nullptr : chain->find_delta(id.version);
}

Bytes DeltaLedger::find_newest_image(const RowKey& row) const {
  const DeltaChain* chain = find_chain(row);
  const Delta* newest = chain == nullptr ? nullptr : chain->find_delta_at(kMaxCommitIndex);
  return is_unabsorbed_image(newest) ? newest->bytes : Bytes();
}

bool DeltaLedger::has_committed_delta(const RowKey& row) const {
  const DeltaChain* chain = find_chain(row);
  return chain != nullptr && chain->find_delta_at(kMaxCommitIndex) != nullptr;
}

bool DeltaLedger::is_superseded(const DeltaId& id, Version base_version) const {
  const DeltaChain* chain = find_chain(id.row);
  return chain != nullptr && chain->find_delta(id.version) == nullptr &&
         chain->has_commit_after(base_version);
}

bool DeltaLedger::has_missing_delta(const RowKey& row) const {
  const DeltaChain* chain = missing_commits_.empty() ? nullptr : find_chain(row);
  return chain != nullptr && std::ranges::any_of(chain->get_deltas(), &Delta::is_missing);
}

// Each pass loads the addresses that the next one needs.
void DeltaLedger::prefetch_rows(size_t row_count, absl::FunctionRef<RowKey(size_t)> get_row) const {
  if (row_count < 2) return;
  row_count = std::min(row_count, kMaxPrefetchedRows);
  for (size_t index = 0; index < row_count; ++index) stripes_.prefetch(get_stripe_key(get_row(index)));
  // This pass has only predictable branches, because the map prefetches few of the slots that it needs.
  absl::InlinedVector<const StripeDeltas*, kMaxPrefetchedRows> stripes;
  for (size_t index = 0; index < row_count; ++index) {
    const auto stripe = stripes_.find(get_stripe_key(get_row(index)));
    if (stripe != stripes_.end()) prefetch_elements(stripes.emplace_back(&stripe->second), 1);
  }
  for (const StripeDeltas* stripe : stripes) prefetch_elements(stripe->rows.back().get_deltas().back(), 1);
  if (get_row(0).slot != kEverySlot) return;
  for (const StripeDeltas* stripe : stripes) {
    const Bytes bytes = stripe->rows.back().get_deltas().back()->bytes;
    prefetch_elements(bytes.data(), std::min(bytes.size(), 9 * kCacheLineBytes));
  }
}

DeltaBatch& DeltaLedger::create_batch(std::span<const RowDelta> deltas, const DeltaProgress& progress) {
  size_t byte_count = 0;
  size_t write_count = 0;
  for (const RowDelta& delta : deltas) {
    byte_count += delta.bytes.size();
    write_count += delta.writes.size();
  }
  DeltaBatch& batch = *batches_.emplace_back(std::make_shared<DeltaBatch>());
  batch.index = batches_.size() - 1;
  batch.deltas.reserve(deltas.size());
  batch.writes.resize(write_count);
  batch.bytes = std::make_unique_for_overwrite<decltype(batch.bytes)::element_type[]>(byte_count);
  std::byte* next_bytes = batch.bytes.get();
  AppliedWrite* next_write = batch.writes.data();
  for (const RowDelta& source : deltas) {
    Delta& delta = batch.deltas.emplace_back(Delta{progress});
    delta.is_image = source.is_image;
    delta.row = source.row;
    delta.base_version = source.base_version;
    delta.version = source.version;
    delta.anchor_table = source.anchor_table;
    delta.bytes = {next_bytes, source.bytes.size()};
    delta.writes = {next_write, source.writes.size()};
    delta.batch = &batch;
    batch.allocated_bytes += count_bytes(delta);
    next_bytes = std::ranges::copy(source.bytes, next_bytes).out;
    next_write = std::ranges::copy(source.writes, next_write).out;
  }
  return batch;
}

void DeltaLedger::release_if_empty(DeltaBatch& batch) {
  if (batch.retained_count != 0) return;
  batches_.back()->index = batch.index;
  std::swap(batches_[batch.index], batches_.back());
  batches_.pop_back();
}

DeltaChain& DeltaLedger::open_chain(const RowKey& row) {
  const auto [stripe, is_new] = stripes_.try_emplace(get_stripe_key(row));
  if (is_new) sorted_stripes_.clear();
  DeltaChain* chain = find_slot(stripe->second.rows, row.slot);
  return chain != nullptr ? *chain : stripe->second.rows.emplace_back(static_cast<Slot>(row.slot));
}

void DeltaLedger::retain_delta(DeltaChain& chain, Delta& delta) {
  chain.insert_delta(delta);
  delta.is_retained = true;
  ++delta.batch->retained_count;
  delta.batch->retained_bytes += count_bytes(delta);
  retained_bytes_ += count_bytes(delta);
  if (!delta.is_pending()) track_commit(delta);
}

void DeltaLedger::release_delta(Delta& delta) {
  if (delta.bytes.empty()) missing_commits_.erase(get_commit_key(delta));
  retained_bytes_ -= count_bytes(delta);
  delta.is_retained = false;
  --delta.batch->retained_count;
  delta.batch->retained_bytes -= count_bytes(delta);
  release_if_empty(*delta.batch);
}

void DeltaLedger::move_to_own_batch(DeltaChain& chain, Delta& delta) {
  const RowDelta source = delta.make_row_delta();
  Delta& copy = create_batch({&source, 1}, delta).deltas.front();
  copy.stable_time = delta.stable_time;
  retain_delta(chain, copy);
  release_delta(delta);
}

void DeltaLedger::track_commit(const Delta& delta) {
  if (delta.is_missing()) missing_commits_.insert(get_commit_key(delta));
  if (!delta.is_stable() && !std::exchange(delta.batch->is_unstable, true))
    unstable_batches_.push_back(batches_[delta.batch->index]);
}

void DeltaLedger::erase_in_stripe(Stripes::iterator stripe,
                                  absl::FunctionRef<bool(const Delta&)> should_erase) {
  auto& chains = stripe->second.rows;
  for (auto* chain = chains.begin(); chain != chains.end();) {
    chain->erase_deltas([&](Delta& delta) {
      const bool is_retired = delta.is_stable() && delta.absorption == Absorption::kAbsorbed;
      if (is_retired) retired_index_ = std::max(retired_index_, delta.last_index);
      if (!is_retired && !should_erase(delta)) return false;
      release_delta(delta);
      return true;
    });
    chain = chain->get_deltas().empty() ? chains.erase(chain) : chain + 1;
  }
  if (!chains.empty()) return;
  stripes_.erase(stripe);
  sorted_stripes_.clear();
}

void DeltaLedger::add_prepared(const PrepareRecord& record) {
  // A fetched delta has no prepare epoch, and is never pending.
  if (record.epoch != 0) oldest_pending_epoch_ = std::min(oldest_pending_epoch_, record.epoch);
  DeltaBatch& batch =
      create_batch(record.deltas,
                   {.prepare_epoch = record.epoch,
                    .absorption = record.may_be_absorbed ? Absorption::kUnknown : Absorption::kNotAbsorbed});
  for (Delta& delta : batch.deltas) add_prepared_delta(delta);
  release_if_empty(batch);
}

void DeltaLedger::add_prepared_delta(Delta& prepared) {
  if (prepared.bytes.empty() && find_delta({prepared.row, prepared.version}) == nullptr) return;
  DeltaChain& chain = open_chain(prepared.row);
  Delta* known = chain.find_delta(prepared.version);
  if (known == nullptr) {
    if (!chain.has_commit_after(prepared.base_version)) retain_delta(chain, prepared);
    return;
  }
  BATCHSTORE_PROBE("delta.prepared_again");
  known->prepare_epoch = std::max(known->prepare_epoch, prepared.prepare_epoch);
  if (!known->bytes.empty() || prepared.bytes.empty()) return;
  static_cast<DeltaProgress&>(prepared) = *known;
  prepared.stable_time = known->stable_time;
  retain_delta(chain, prepared);
  release_delta(*known);
  if (!prepared.is_pending())
    history_.add_delta({prepared.row, prepared.version}, prepared.writes, prepared.first_index);
}

void DeltaLedger::mark_committed(const CommitEntry& entry) {
  const DeltaId id{entry.row, entry.version};
  const auto stripe = stripes_.find(get_stripe_key(entry.row));
  DeltaChain* chain = stripe == stripes_.end() ? nullptr : find_slot(stripe->second.rows, entry.row.slot);
  Delta* delta = chain == nullptr ? nullptr : chain->find_delta(entry.version);
  if (delta == nullptr) {
    // A new leader announces every commit that one holder reports as unstable.
    if (history_.contains_delta(id)) return BATCHSTORE_PROBE("delta.folded_commit_repeated");
    BATCHSTORE_PROBE("delta.commit_without_prepare");
    const RowDelta missing{.row = entry.row, .base_version = entry.base_version, .version = entry.version};
    delta = &create_batch({&missing, 1}, {}).deltas.front();
    chain = &open_chain(entry.row);
    retain_delta(*chain, *delta);
  }
  if (!delta->is_stable()) {
    if (delta->bytes.empty()) {
      missing_commits_.erase(get_commit_key(*delta));
    } else if (delta->is_pending()) {
      history_.add_delta(id, delta->writes, entry.index);
    }
    const bool was_pending = delta->is_pending();
    chain->mark_committed(*delta, entry.index);
    track_commit(*delta);
    if (!was_pending) return;
  }
  if (chain->get_pending_count() == 0) return;
  chain->erase_deltas([&](Delta& other) {
    if (!other.is_pending() || other.base_version >= entry.version || other.version == entry.base_version)
      return false;
    BATCHSTORE_PROBE("delta.pending_superseded");
    release_delta(other);
    return true;
  });
}

void DeltaLedger::mark_stable(CommitIndex index, Duration now, RowPredicate is_blocked) {
  absl::btree_set<StripeKey> retiring_stripes;
  std::vector<StripeKey> stripes;
  std::erase_if(unstable_batches_, [&](const std::shared_ptr<DeltaBatch>& batch) {
    batch->is_unstable = false;
    for (Delta& delta : batch->deltas) {
      if (!delta.is_retained || delta.commit_state != CommitState::kCommitted) continue;
      if (delta.last_index > index || is_blocked(delta.row)) {
        if (delta.last_index <= index) BATCHSTORE_PROBE("delta.kept_for_unreachable_holder");
        batch->is_unstable = true;
        continue;
      }
      delta.commit_state = CommitState::kStable;
      delta.stable_time = now;
      stripes.push_back(get_stripe_key(delta.row));
      if (delta.absorption == Absorption::kAbsorbed) retiring_stripes.insert(stripes.back());
    }
    return !batch->is_unstable;
  });
  for (size_t offset = 0; offset < stripes.size(); ++offset) {
    if (offset + kPrefetchDistance < stripes.size()) stripes_.prefetch(stripes[offset + kPrefetchDistance]);
    queue_fold(stripes_.find(stripes[offset]), now);
  }
  for (const StripeKey stripe : retiring_stripes)
    erase_in_stripe(stripes_.find(stripe), [](const Delta&) { return false; });
}

void DeltaLedger::absorb_versions(StripeKey stripe, std::span<const Version> versions) {
  const auto entry = stripes_.find(stripe);
  if (entry == stripes_.end()) return;
  for (const DeltaChain& chain : entry->second.rows) {
    for (Delta* delta : chain.get_deltas()) {
      delta->absorption =
          delta->version <= versions[chain.get_slot()] ? Absorption::kAbsorbed : Absorption::kNotAbsorbed;
      if (!delta->bytes.empty()) continue;
      if (delta->is_missing()) {
        missing_commits_.insert(get_commit_key(*delta));
      } else {
        missing_commits_.erase(get_commit_key(*delta));
        history_.truncate_through(delta->first_index);  // A decoded symbol has no request ids.
      }
    }
  }
  erase_in_stripe(entry, [](const Delta&) { return false; });
}

void DeltaLedger::restore_delta(const DeltaRecord& record, Duration now) {
  Delta& delta = create_batch({&record.delta, 1}, record.progress).deltas.front();
  delta.stable_time = now;
  retain_delta(open_chain(delta.row), delta);
  if (delta.is_stable()) queue_fold(stripes_.find(get_stripe_key(delta.row)), now);
}

DeltaLedger::Capture DeltaLedger::capture_deltas() const {
  Capture capture{.batches = batches_};
  size_t delta_count = 0;
  for (const auto& batch : batches_) delta_count += batch->retained_count;
  capture.deltas.reserve(delta_count);
  for (const auto& batch : batches_) {
    for (const Delta& delta : batch->deltas) {
      if (delta.is_retained) capture.deltas.emplace_back(&delta, delta);
    }
  }
  return capture;
}

void DeltaLedger::Capture::visit_records(absl::FunctionRef<void(const DeltaRecord&)> visit) const {
  for (const auto& [delta, progress] : deltas) visit({delta->make_row_delta(), progress});
}

void DeltaLedger::erase_deltas(absl::FunctionRef<bool(const RowKey&, const Delta&)> should_erase) {
  absl::btree_set<StripeKey> stripes;
  for (const auto& batch : batches_) {
    for (const Delta& delta : batch->deltas) {
      if (delta.is_retained && should_erase(delta.row, delta)) stripes.insert(get_stripe_key(delta.row));
    }
  }
  for (const StripeKey stripe : stripes)
    erase_in_stripe(stripes_.find(stripe),
                    [&](const Delta& delta) { return should_erase(delta.row, delta); });
}

void DeltaLedger::erase_aborted_deltas(Epoch settled_epoch, RowPredicate is_open) {
  if (oldest_pending_epoch_ >= settled_epoch) return;
  oldest_pending_epoch_ = std::numeric_limits<Epoch>::max();
  erase_deltas([&](const RowKey& row, const Delta& delta) {
    if (!delta.is_pending()) return false;
    if (delta.prepare_epoch < settled_epoch && is_open(row)) {
      BATCHSTORE_PROBE("delta.aborted_pending_erased");
      return true;
    }
    oldest_pending_epoch_ = std::min(oldest_pending_epoch_, delta.prepare_epoch);
    return false;
  });
}

void DeltaLedger::visit_deltas(StripeKey first, StripeKey last, DeltaVisitor visit) const {
  if (first == last) return has_deltas(first) ? visit_stripe(first, visit) : void();
  if (sorted_stripes_.size() != stripes_.size()) {  // Iterating an empty map would scan its capacity.
    for (const auto& [stripe, deltas] : stripes_) sorted_stripes_.push_back(stripe);
    std::ranges::sort(sorted_stripes_);
  }
  for (auto stripe = std::ranges::lower_bound(sorted_stripes_, first);
       stripe != sorted_stripes_.end() && *stripe <= last; ++stripe) {
    visit_stripe(*stripe, visit);
  }
}

void DeltaLedger::visit_stripe(StripeKey stripe, DeltaVisitor visit) const {
  for (const DeltaChain& chain : stripes_.at(stripe).rows) {
    for (const Delta* delta : chain.get_deltas()) visit(delta->row, *delta);
  }
}

void DeltaLedger::visit_all_deltas(DeltaVisitor visit) const {
  visit_deltas({}, {std::numeric_limits<TableId>::max(), std::numeric_limits<StripeId>::max()}, visit);
}

bool DeltaLedger::advance_rows(const TableEntry& table, StripeId stripe, MutableBytes symbol,
                               absl::FunctionRef<Version(const DeltaChain&)> get_target) const {
  const auto entry = stripes_.find({table.spec.id, stripe});
  if (entry == stripes_.end()) return true;
  for (const DeltaChain& chain : entry->second.rows) {
    const Slot slot = chain.get_slot();
    const Version stored = get_slot_version(table, symbol, slot);
    const Version target = get_target(chain);
    if (target <= stored) continue;  // A delta applied twice would cancel itself.
    if (!chain.apply_range(stored, target, symbol.first(table.record_bytes))) return false;
    set_slot_version(table, symbol, slot, target);
  }
  return true;
}

bool DeltaLedger::advance_to_read_index(const TableEntry& table, StripeId stripe, CommitIndex read_index,
                                        std::span<const Pin> pins, MutableBytes symbol) const {
  const bool is_complete = advance_rows(table, stripe, symbol, [&](const DeltaChain& chain) {
    Version target = get_version(chain.find_delta_at(read_index));
    for (const Pin& pin : pins) {
      if (pin.slot == chain.get_slot()) target = std::max(target, pin.version);
    }
    return target;
  });
  return is_complete && std::all_of(pins.begin(), pins.end(), [&](const Pin& pin) {
           return get_slot_version(table, symbol, pin.slot) >= pin.version;
         });
}

bool DeltaLedger::advance_before_epoch(const TableEntry& table, StripeId stripe, Epoch epoch,
                                       MutableBytes symbol) const {
  return advance_rows(table, stripe, symbol, [&](const DeltaChain& chain) {
    Version target = 0;
    for (const Delta* delta : chain.get_deltas()) {
      if (delta->is_pending()) continue;
      if (get_stamp_epoch(delta->version) >= epoch)
        return delta->base_version == delta->version ? target : delta->base_version;
      target = delta->version;
    }
    return target;
  });
}

bool DeltaLedger::advance_to_stable(const TableEntry& table, StripeId stripe, Duration time,
                                    MutableBytes symbol) const {
  return advance_rows(table, stripe, symbol, [&](const DeltaChain& chain) {
    return get_version(chain.find_delta_stable_since(time));
  });
}

bool DeltaLedger::build_stable_symbol(const TableEntry& table, StripeId stripe, Duration time,
                                      MutableBytes symbol) const {
  const DeltaChain* chain = find_chain({stripe, table.spec.id, 0});
  const Delta* image = chain == nullptr ? nullptr : chain->find_delta_stable_since(time);
  if (!is_unabsorbed_image(image)) return false;
  image->apply_to_record(symbol.first(table.record_bytes));
  set_slot_version(table, symbol, 0, image->version);
  return true;
}

void DeltaLedger::queue_fold(Stripes::iterator stripe, Duration time) {
  if (!std::exchange(stripe->second.awaits_fold, true)) fold_queue_[time].push_back(stripe->first);
}

std::optional<StripeKey> DeltaLedger::pop_fold(Duration time) {
  while (!fold_queue_.empty() && fold_queue_.begin()->first <= time) {
    std::vector<StripeKey>& stripes = fold_queue_.begin()->second;
    const StripeKey stripe = stripes.back();
    stripes.pop_back();
    if (stripes.size() >= kPrefetchDistance) stripes_.prefetch(stripes[stripes.size() - kPrefetchDistance]);
    if (stripes.empty()) fold_queue_.erase(fold_queue_.begin());
    if (has_deltas(stripe)) return stripe;
  }
  return std::nullopt;
}

void DeltaLedger::finish_fold(StripeKey stripe, Duration now, bool is_urgent) {
  const auto entry = stripes_.find(stripe);
  if (entry == stripes_.end()) return;
  entry->second.awaits_fold = false;
  std::optional<Duration> last_stable_time;
  for (DeltaChain& chain : entry->second.rows) {
    for (Delta* delta : chain.get_deltas()) {
      if (!delta->is_stable()) continue;
      if (delta->stable_time > last_stable_time) last_stable_time = delta->stable_time;
      // A delta without bytes is always alone in its batch.
      if (2 * delta->batch->retained_bytes < delta->batch->allocated_bytes) move_to_own_batch(chain, *delta);
    }
  }
  if (last_stable_time) queue_fold(entry, is_urgent ? *last_stable_time : now);
}

size_t DeltaLedger::count_folds(Duration time) const {
  size_t count = 0;
  for (auto entry = fold_queue_.begin(); entry != fold_queue_.end() && entry->first <= time; ++entry)
    count += entry->second.size();
  return count;
}

}  // namespace batchstore
