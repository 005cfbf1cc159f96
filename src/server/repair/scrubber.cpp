#include "server/repair/scrubber.h"

#include "common/check.h"

namespace batchstore {
namespace {

// Under full load a scrub waits a few heartbeat intervals for its token, so the rate needs concurrent ones.
constexpr size_t kMaxActiveScrubs = 256;
constexpr size_t kMaxScrubDeviceReads = 4;  // Lookups may queue behind them.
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
      schedule_(context, replica.get_store()),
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
  if (!context_.session.is_serving()) return;
  while (active_count_ < kMaxActiveScrubs && schedule_.update_passes() <= context_.get_time())
    scrub_symbol(schedule_.pop_symbol(), /*is_urgent=*/false);
  if (is_urgent_symbol_due()) scrub_urgent_symbol();
  schedule_next_symbol();
}

void Scrubber::scrub_urgent_symbol() {
  const auto& tables = context_.state.get_tables().get_entries();
  --urgent_symbol_count_;
  if (!cursor_) {  // A random start, so that frequent restarts do not keep the scrubber on the first symbols.
    Runtime& runtime = context_.environment.runtime;
    const auto table =
        std::next(tables.begin(), static_cast<ptrdiff_t>(runtime.generate_random() % tables.size()));
    cursor_ = {table->first, runtime.generate_random() % table->second.placement.get_stripe_count()};
  }
  const std::optional<StripeKey> next = find_next_symbol();
  cursor_ = next ? StripeKey{next->table, next->stripe + 1} : StripeKey{};
  if (next) scrub_symbol(*next, /*is_urgent=*/true);
}

void Scrubber::scrub_symbol(StripeKey stripe, bool is_urgent) {
  if (is_urgent) is_reading_ = true;
  ++active_count_;
  gate_.request_guaranteed_maintenance(stripe, [this, stripe, is_urgent] {
    granted_scrubs_.push_back({stripe, is_urgent});
    start_device_reads();
  });
}

void Scrubber::start_device_reads() {
  while (!granted_scrubs_.empty() && device_read_count_ < kMaxScrubDeviceReads) {
    const GrantedScrub scrub = granted_scrubs_.front();
    granted_scrubs_.pop_front();
    ++device_read_count_;
    symbols_.load_symbol<ReadMode::kFromDevice>(scrub.stripe, [this, scrub](const TableEntry* table, Bytes) {
      if (table == nullptr && urgent_symbol_count_ == 0)
        cursor_ = {scrub.stripe.table, scrub.stripe.stripe + 1};
      ++status_.symbols_scrubbed;
      --active_count_;
      --device_read_count_;
      if (scrub.is_urgent) {
        is_reading_ = false;
      } else {
        schedule_.finish_symbol(scrub.stripe);
      }
      schedule_next_symbol();
      start_device_reads();
    });
  }
}

bool Scrubber::is_urgent_symbol_due() const {
  return urgent_symbol_count_ > 0 && !is_reading_ && !context_.state.get_tables().get_entries().empty() &&
         repairs_.count_blocking_repairs() < RepairQueue::kMaxBacklog;
}

// An update visits every table, and the schedule makes up for a delay of kMaxScrubLag.
void Scrubber::update_schedule() {
  const Duration now = context_.get_time();
  if (timer_->is_set() && now < next_update_time_ && status_.corrupt_symbols == known_corrupt_count_) return;
  BATCHSTORE_PROBE("scrubber.schedule_updated");
  next_update_time_ = now + kMaxScrubLag;
  schedule_next_symbol();
}

void Scrubber::schedule_next_symbol() {
  if (const uint64_t new_count = status_.corrupt_symbols - known_corrupt_count_; new_count > 0) {
    known_corrupt_count_ += new_count;
    urgent_symbol_count_ = std::min(urgent_symbol_count_ + new_count * kUrgentSymbolsPerCorruption,
                                    replica_.get_store().get_symbol_count() + 1);
  }
  if (!context_.session.is_serving() || active_count_ >= kMaxActiveScrubs) return timer_->cancel();
  const Duration due_time = is_urgent_symbol_due() ? context_.get_time() : schedule_.update_passes();
  due_time == Duration::max() ? timer_->cancel() : timer_->set_deadline(due_time);
}

}  // namespace batchstore
