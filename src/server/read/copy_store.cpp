#include "server/read/copy_store.h"

#include <ranges>

#include "common/check.h"
#include "config/read_budget.h"
#include "protocol/row_record.h"

namespace batchstore {
namespace {

// A leader forgets a copy without a message, so a copy expires after this many load timeouts without a read.
constexpr int kIdleLoadTimeouts = 8;

}  // namespace

CopyStore::CopyStore(const ServerEnvironment& environment, const DeltaLedger& ledger, ServerStatus& status)
    : environment_(environment),
      ledger_(ledger),
      status_(status),
      timer_(environment.runtime.create_timer([this] { sweep_copies(); })) {}

bool CopyStore::handle_load(ConnectionId connection, CopyLoad load) {
  if (load.copy == 0 || load.sources.empty() || load.record_bytes < sizeof(RowTrailer)) return false;
  const CopyId id = load.copy;
  schedule_sweep();
  Copy& copy = copies_[id];
  if (copy.reserved_bytes != 0 && copy.reserved_bytes != load.record_bytes) return false;
  copy.load = load;
  copy.leader = connection;
  copy.use_time = sweep_time_;
  if (copy.reserved_bytes == 0) {
    if (status_.hot_copy_bytes + load.record_bytes > environment_.config.limits.hot_copy_bytes) {
      BATCHSTORE_PROBE("copy.memory_full");
      ++status_.failed_copy_loads;
      send_report(copy, /*is_loaded=*/false);
      resume_waiters(id);  // The empty entry refuses the reads that were planned with this load.
      return true;
    }
    status_.hot_copy_bytes += copy.reserved_bytes = load.record_bytes;
  }
  ++copy.load_count;
  loader_.start_load(std::move(load), [this, id](Buffer record) { finish_load(id, std::move(record)); });
  return true;
}

void CopyStore::finish_load(CopyId id, Buffer record) {
  Copy& copy = copies_.at(id);
  --copy.load_count;
  send_report(copy, !record.empty());
  if (record.empty()) {
    BATCHSTORE_PROBE("copy.load_failed");
    ++status_.failed_copy_loads;
  }
  if (record.empty() || copy.record.empty() ||
      read_trailer(record).version > read_trailer(copy.record).version) {
    copy.record = std::move(record);
  }
  resume_waiters(id);
}

// A client names `version`, so a delta that is still pending here is applied for this read only.
Bytes CopyStore::advance_record(Copy& copy, Version version) {
  const Version stored_version = read_trailer(copy.record).version;
  absl::InlinedVector<const Delta*, 4> deltas;
  for (; version > stored_version;
       version = deltas.back()->is_image ? stored_version : deltas.back()->base_version) {
    deltas.push_back(ledger_.find_delta({copy.load.key, version}));
    if (deltas.back() == nullptr || deltas.back()->bytes.size() != copy.record.size()) return {};
  }
  if (deltas.empty()) return copy.record;
  if (version != stored_version) return {};
  BATCHSTORE_PROBE("copy.delta_applied");
  // A delta that another was built on is committed.
  const Delta* const pending = deltas.front()->is_pending() ? deltas.front() : nullptr;
  for (const Delta* delta : std::views::reverse(deltas)) {
    if (delta != pending) delta->apply_to_record(copy.record);
  }
  if (pending == nullptr) return copy.record;
  scratch_ = copy.record;
  pending->apply_to_record(scratch_);
  return scratch_;
}

// Deltas are discarded after their fold, whether or not a read has needed them.
void CopyStore::apply_committed_deltas(Copy& copy) {
  Version version = 0;
  const StripeKey stripe = get_stripe_key(copy.load.key);
  ledger_.visit_deltas(stripe, stripe, [&](const RowKey& row, const Delta& delta) {
    if (row == copy.load.key && !delta.is_pending()) version = std::max(version, delta.version);
  });
  advance_record(copy, version);
}

Bytes CopyStore::find_record(CopyId id, Version min_version) {
  const auto entry = copies_.find(id);
  if (entry == copies_.end() || entry->second.record.empty()) return {};
  Copy& copy = entry->second;
  copy.use_time = sweep_time_;
  const Bytes record = advance_record(copy, min_version);
  if (record.empty() && copy.load.is_holder && copy.load_count == 0) {
    BATCHSTORE_PROBE("copy.delta_missing");
    copy.record.clear();
    send_report(copy, /*is_loaded=*/false);
  }
  return record;
}

bool CopyStore::try_finish_wait(CopyId id, Waiter& waiter) {
  const bool is_ready = !find_record(id, waiter.min_version).empty();
  const auto entry = copies_.find(id);
  const bool is_lost =
      entry != copies_.end() && entry->second.record.empty() && entry->second.load_count == 0;
  if (!is_ready && !is_lost && sweep_time_ < waiter.deadline) return false;
  waiter.on_ready(is_ready ? std::optional(get_stripe_key(entry->second.load.key)) : std::nullopt);
  return true;
}

void CopyStore::wait_for_copy(CopyId id, Version min_version, ReadyCallback on_ready) {
  Waiter waiter{min_version, Duration::max(), std::move(on_ready)};
  if (try_finish_wait(id, waiter)) return;
  if (waiter_count_ >= ReadBudget(environment_.config).queued_reads) return waiter.on_ready(std::nullopt);
  BATCHSTORE_PROBE("copy.read_awaits_load");
  waiter.deadline = environment_.runtime.get_time() + loader_.get_timeout();
  waiters_[id].push_back(std::move(waiter));
  ++waiter_count_;
  schedule_sweep();
}

void CopyStore::resume_waiters(CopyId id) {
  auto entry = waiters_.extract(id);
  if (!entry) return;
  for (Waiter& waiter : entry.mapped()) {
    if (try_finish_wait(id, waiter)) {
      --waiter_count_;
    } else {
      waiters_[id].push_back(std::move(waiter));
    }
  }
}

void CopyStore::send_report(const Copy& copy, bool is_loaded) {
  send_message(environment_.network, copy.leader, CopyReport{copy.load.copy, copy.load.key, is_loaded});
}

void CopyStore::schedule_sweep() {
  if (timer_->is_set()) return;
  sweep_time_ = environment_.runtime.get_time();
  // A sweep must apply each delta before its fold, which follows the commit by at least this interval.
  const Timing& timing = environment_.config.timing;
  timer_->set_deadline(sweep_time_ + std::min(timing.lag_timeout, timing.delta_retention));
}

void CopyStore::sweep_copies() {
  sweep_time_ = environment_.runtime.get_time();
  std::vector<CopyId> awaited_ids;
  awaited_ids.reserve(waiters_.size());
  for (const auto& [id, waiters] : waiters_) awaited_ids.push_back(id);
  for (const CopyId id : awaited_ids) resume_waiters(id);
  for (auto entry = copies_.begin(); entry != copies_.end();) {
    Copy& copy = entry->second;
    if (copy.load_count == 0 && sweep_time_ > copy.use_time + kIdleLoadTimeouts * loader_.get_timeout()) {
      if (!copy.record.empty()) send_report(copy, /*is_loaded=*/false);
      status_.hot_copy_bytes -= copy.reserved_bytes;
      entry = copies_.erase(entry);
    } else {
      if (copy.load.is_holder && !copy.record.empty()) apply_committed_deltas(copy);
      ++entry;
    }
  }
  if (!copies_.empty() || !waiters_.empty()) schedule_sweep();
}

}  // namespace batchstore
