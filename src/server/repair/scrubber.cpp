#include "server/repair/scrubber.h"

namespace batchstore {
namespace {

// Late timers and slow reads are made up for, up to this much.
constexpr Duration kMaxScrubLag = std::chrono::seconds(1);
constexpr uint64_t kUrgentSymbolsPerCorruption = 4096;
// The data directory may have been restored from an inconsistent copy.
constexpr uint64_t kUrgentSymbolsAtStart = 64;

}  // namespace

Scrubber::Scrubber(const ServerContext& context, Replica& replica, RoundGate& gate, ServerStatus& status,
                   SymbolLoader& symbols, RepairQueue& repairs)
    : context_(context),
      replica_(replica),
      gate_(gate),
      status_(status),
      symbols_(symbols),
      repairs_(repairs),
      timer_(context.environment.runtime.create_timer([this] { scrub_next_symbol(); })),
      last_scrub_time_(context.get_time()),
      urgent_symbol_count_(std::min(kUrgentSymbolsAtStart, replica_.get_store().get_symbol_count())) {}

std::optional<StripeKey> Scrubber::find_next_symbol() const {
  for (const auto& [id, table] : context_.state.get_tables().get_entries()) {
    const StripeId first = id == cursor_->table ? cursor_->stripe : 0;
    if (id < cursor_->table || table.spec.state == TableState::kImporting ||
        first >= table.placement.get_stripe_count()) {
      continue;
    }
    if (const auto stripe = replica_.get_store().find_next_symbol(id, first)) {
      return StripeKey{id, *stripe};
    }
  }
  return std::nullopt;
}

void Scrubber::scrub_next_symbol() {
  const auto& tables = context_.state.get_tables().get_entries();
  if (!context_.session.is_serving() || tables.empty() || context_.get_time() < get_due_time()) {
    return schedule_next_symbol();
  }
  last_scrub_time_ = std::max(get_due_time(), context_.get_time() - kMaxScrubLag);
  if (urgent_symbol_count_ > 0) --urgent_symbol_count_;
  if (!cursor_) {  // A random start, so that frequent restarts do not keep the scrubber on the first symbols.
    Runtime& runtime = context_.environment.runtime;
    const auto table =
        std::next(tables.begin(), static_cast<ptrdiff_t>(runtime.generate_random() % tables.size()));
    cursor_ = {table->first, runtime.generate_random() % table->second.placement.get_stripe_count()};
  }
  const std::optional<StripeKey> next = find_next_symbol();
  cursor_ = next ? StripeKey{next->table, next->stripe + 1} : StripeKey{};
  if (!next) return schedule_next_symbol();
  is_reading_ = true;
  gate_.request_maintenance(*next, false, [this, stripe = *next] {
    symbols_.load_symbol<ReadMode::kFromDevice>(stripe, [this](const TableEntry*, Bytes) {
      ++status_.symbols_scrubbed;
      is_reading_ = false;
      schedule_next_symbol();
    });
  });
}

Duration Scrubber::get_due_time() const {
  if (urgent_symbol_count_ > 0 && repairs_.count_blocking_repairs() < RepairQueue::kMaxBacklog)
    return context_.get_time();
  const uint64_t symbol_count = replica_.get_store().get_symbol_count();
  return last_scrub_time_ + context_.get_timing().scrub_period / static_cast<int64_t>(symbol_count + 1);
}

void Scrubber::schedule_next_symbol() {
  if (const uint64_t new_count = status_.corrupt_symbols - known_corrupt_count_; new_count > 0) {
    known_corrupt_count_ += new_count;
    urgent_symbol_count_ = std::min(urgent_symbol_count_ + new_count * kUrgentSymbolsPerCorruption,
                                    replica_.get_store().get_symbol_count() + 1);
  }
  const bool can_scrub = context_.session.is_serving() && !context_.state.get_tables().get_entries().empty();
  can_scrub ? timer_->set_deadline(get_due_time()) : timer_->cancel();
}

}  // namespace batchstore
