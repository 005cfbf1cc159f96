#include "server/delta_ledger.h"

#include <limits>

#include "server/stored_symbol.h"

namespace batchstore {
namespace {

uint64_t count_bytes(const DeltaChain& chain) {
  uint64_t total = 0;
  for (const Delta& delta : chain.deltas) {
    total += sizeof delta + delta.bytes.size() + delta.writes.size() * sizeof(AppliedWrite);
  }
  return total;
}

auto find_slot(auto& rows, uint32_t slot) {
  return std::find_if(rows.begin(), rows.end(), [&](const auto& row) { return row.first == slot; });
}

}  // namespace

void DeltaLedger::modify_chain(const RowKey& row, absl::FunctionRef<void(DeltaChain&)> modify) {
  auto& rows = stripes_[get_stripe_key(row)].rows;
  auto entry = find_slot(rows, row.slot);
  if (entry == rows.end()) entry = rows.emplace(rows.end(), static_cast<Slot>(row.slot), DeltaChain());
  retained_bytes_ -= count_bytes(entry->second);
  modify(entry->second);
  retained_bytes_ += count_bytes(entry->second);
  if (entry->second.deltas.empty()) rows.erase(entry);
  if (rows.empty()) stripes_.erase(get_stripe_key(row));
}

void DeltaLedger::add_prepared(const Prepare& prepare) {
  modify_chain(prepare.row, [&](DeltaChain& chain) { chain.add_prepared(prepare); });
}

void DeltaLedger::mark_committed(const CommitEntry& entry) {
  modify_chain(entry.row, [&](DeltaChain& chain) {
    Delta& delta = chain.mark_committed(entry);
    if (delta.index != 0) return;
    delta.index = entry.index;
    unstable_commits_.insert({entry.index, entry.row, entry.version});
    for (const AppliedWrite& write : delta.writes) history_.add_entry({write, entry.index, entry.row});
    if (delta.is_missing()) {
      history_.record_missing_commit(entry);
      damaged_stripes_.push_back(get_stripe_key(entry.row));
    }
  });
}

void DeltaLedger::mark_stable(CommitIndex index, Duration now,
                              absl::FunctionRef<bool(const RowKey&)> is_blocked) {
  for (auto commit = unstable_commits_.begin();
       commit != unstable_commits_.end() && commit->index <= index;) {
    if (is_blocked(commit->row)) {
      BATCHSTORE_PROBE("delta.kept_for_unreachable_holder");
      ++commit;
      continue;
    }
    modify_chain(commit->row, [&](DeltaChain& chain) {
      Delta* delta = chain.find_delta(commit->version);
      if (delta == nullptr) return;
      delta->is_stable = true;
      delta->stable_time = now;
      if (delta->is_absorbed) chain.deltas.erase(chain.deltas.begin() + (delta - chain.deltas.data()));
    });
    queue_fold(get_stripe_key(commit->row), now);
    commit = unstable_commits_.erase(commit);
  }
}

void DeltaLedger::mark_unstable(absl::FunctionRef<bool(const RowKey&, const Delta&)> is_needed) {
  for (auto& [stripe, entry] : stripes_) {
    for (auto& [slot, chain] : entry.rows) {
      const RowKey row{stripe.stripe, stripe.table, slot};
      for (Delta& delta : chain.deltas) {
        if (!delta.is_stable || !is_needed(row, delta)) continue;
        BATCHSTORE_PROBE("delta.marked_unstable");
        delta.is_stable = false;
        unstable_commits_.insert({delta.index, row, delta.version});
      }
    }
  }
}

void DeltaLedger::absorb_versions(StripeKey stripe, std::span<const Version> versions) {
  for (uint32_t slot = 0; slot < versions.size(); ++slot) {
    if (versions[slot] == 0 || !has_deltas(stripe)) continue;
    modify_chain({stripe.stripe, stripe.table, slot},
                 [&](DeltaChain& chain) { chain.absorb_through(versions[slot]); });
  }
}

void DeltaLedger::restore_delta(const RowKey& row, Delta delta, Duration now) {
  const bool is_stable = delta.is_stable;
  if (delta.index != 0 && !is_stable) unstable_commits_.insert({delta.index, row, delta.version});
  if (delta.is_missing()) damaged_stripes_.push_back(get_stripe_key(row));
  delta.stable_time = now;
  modify_chain(row, [&](DeltaChain& chain) { chain.deltas.push_back(std::move(delta)); });
  if (is_stable) queue_fold(get_stripe_key(row), now);
}

void DeltaLedger::erase_deltas(absl::FunctionRef<bool(const RowKey&, const Delta&)> should_erase) {
  absl::btree_set<RowKey> rows;
  visit_all_deltas([&](const RowKey& row, const Delta& delta) {
    if (should_erase(row, delta)) rows.insert(row);
  });
  for (const RowKey& row : rows) {
    modify_chain(row, [&](DeltaChain& chain) {
      std::erase_if(chain.deltas, [&](const Delta& delta) { return should_erase(row, delta); });
    });
  }
}

const Delta* DeltaLedger::find_pending(const RowKey& row) const {
  const auto stripe = stripes_.find(get_stripe_key(row));
  if (stripe == stripes_.end()) return nullptr;
  const auto entry = find_slot(stripe->second.rows, row.slot);
  return entry == stripe->second.rows.end() ? nullptr : entry->second.find_pending();
}

void DeltaLedger::visit_deltas(StripeKey first, StripeKey last,
                               absl::FunctionRef<void(const RowKey&, const Delta&)> visit) const {
  for (auto stripe = stripes_.lower_bound(first); stripe != stripes_.end() && stripe->first <= last;
       ++stripe) {
    for (const auto& [slot, chain] : stripe->second.rows) {
      for (const Delta& delta : chain.deltas) visit({stripe->first.stripe, stripe->first.table, slot}, delta);
    }
  }
}

void DeltaLedger::visit_all_deltas(absl::FunctionRef<void(const RowKey&, const Delta&)> visit) const {
  visit_deltas({}, {std::numeric_limits<TableId>::max(), std::numeric_limits<StripeId>::max()}, visit);
}

bool DeltaLedger::advance_rows(const TableEntry& table, StripeId stripe, MutableBytes symbol,
                               absl::FunctionRef<Version(Slot, const DeltaChain&)> get_target) {
  const auto entry = stripes_.find({table.spec.id, stripe});
  if (entry == stripes_.end()) return true;
  for (auto& [slot, chain] : entry->second.rows) {
    const Version stored = get_slot_version(table, symbol, slot);
    const Version target = get_target(slot, chain);
    if (target <= stored) continue;  // A delta applied twice would cancel itself.
    if (!chain.apply_range(stored, target, symbol.first(table.record_bytes))) return false;
    set_slot_version(table, symbol, slot, target);
  }
  return true;
}

bool DeltaLedger::advance_to_snapshot(const TableEntry& table, StripeId stripe, CommitIndex snapshot,
                                      std::span<const Pin> pins, MutableBytes symbol) {
  const bool is_complete = advance_rows(table, stripe, symbol, [&](Slot slot, const DeltaChain& chain) {
    Version target = chain.find_version_at(snapshot);
    for (const Pin& pin : pins) {
      if (pin.slot == slot) target = std::max(target, pin.version);
    }
    return target;
  });
  return is_complete && std::all_of(pins.begin(), pins.end(), [&](const Pin& pin) {
           return get_slot_version(table, symbol, pin.slot) >= pin.version;
         });
}

bool DeltaLedger::advance_to_stable(const TableEntry& table, StripeId stripe, Duration time,
                                    MutableBytes symbol) {
  return advance_rows(table, stripe, symbol,
                      [&](Slot, const DeltaChain& chain) { return chain.find_version_stable_since(time); });
}

void DeltaLedger::queue_fold(StripeKey stripe, Duration time) {
  const auto entry = stripes_.find(stripe);
  if (entry == stripes_.end() || entry->second.awaits_fold) return;
  entry->second.awaits_fold = true;
  fold_queue_.emplace(fold_queue_.begin() + static_cast<ptrdiff_t>(count_folds(time)), time, stripe);
}

std::optional<StripeKey> DeltaLedger::pop_fold(Duration time) {
  while (!fold_queue_.empty() && fold_queue_.front().first <= time) {
    const StripeKey stripe = fold_queue_.front().second;
    fold_queue_.pop_front();
    if (has_deltas(stripe)) return stripe;
  }
  return std::nullopt;
}

void DeltaLedger::finish_fold(StripeKey stripe, Duration now, bool is_urgent) {
  const auto entry = stripes_.find(stripe);
  if (entry == stripes_.end()) return;
  entry->second.awaits_fold = false;
  std::optional<Duration> last_stable_time;
  visit_deltas(stripe, stripe, [&](const RowKey&, const Delta& delta) {
    if (delta.is_stable && delta.stable_time > last_stable_time) last_stable_time = delta.stable_time;
  });
  if (last_stable_time) queue_fold(stripe, is_urgent ? *last_stable_time : now);
}

size_t DeltaLedger::count_folds(Duration time) const {
  return static_cast<size_t>(std::partition_point(fold_queue_.begin(), fold_queue_.end(),
                                                  [&](const auto& fold) { return fold.first <= time; }) -
                             fold_queue_.begin());
}

}  // namespace batchstore
