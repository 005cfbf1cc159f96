#include "server/repair/scrub_schedule.h"

namespace batchstore {

// A resumed pass first makes up for the scrubs whose position was not saved, and for the wait for its next
// symbol. A new one starts at random, so that servers and tables are not in step.
ScrubSchedule::Pass ScrubSchedule::make_first_pass(const TableEntry& table, uint64_t symbol_count) const {
  Runtime& runtime = context_.environment.runtime;
  const Duration period = context_.get_timing().scrub_period;
  const uint64_t interval_ticks = period.count() / symbol_count;
  const std::optional<StripeId> position = store_.find_scrub_position(table.spec.id);
  const Duration start_time =
      context_.get_time() - (position ? Duration(interval_ticks) + kScrubPositionSaveInterval
                                      : Duration(runtime.generate_random() % (interval_ticks + 1)));
  return {
      .next_stripe = position ? *position : runtime.generate_random() % table.placement.get_stripe_count(),
      .last_due_time = start_time,
      .end_time = start_time + period};
}

Duration ScrubSchedule::update_passes() {
  // The symbol count falls only if the table is dropped or the server moves.
  absl::erase_if(passes_, [&](const auto& entry) {
    return store_.get_table_symbol_count(entry.first) <= entry.second.scrubbed_count;
  });
  due_time_ = Duration::max();
  for (const auto& [id, table] : context_.state.get_tables().get_entries()) {
    const uint64_t symbol_count = store_.get_table_symbol_count(id);
    if (symbol_count == 0 || table.spec.state == TableState::kImporting) continue;
    const auto [entry, is_new] = passes_.try_emplace(id);
    Pass& pass = entry->second;
    if (is_new) pass = make_first_pass(table, symbol_count);
    const auto remaining_count = static_cast<int64_t>(symbol_count - pass.scrubbed_count);
    const Duration due_time = pass.last_due_time + (pass.end_time - pass.last_due_time) / remaining_count;
    if (due_time >= due_time_) continue;
    due_time_ = due_time;
    due_table_ = id;
  }
  return due_time_;
}

StripeKey ScrubSchedule::pop_symbol() {
  Pass& pass = passes_.at(due_table_);
  std::optional<StripeId> stripe = store_.find_next_symbol(due_table_, pass.next_stripe);
  if (!stripe) stripe = store_.find_next_symbol(due_table_, 0);
  BATCHSTORE_CHECK(stripe.has_value());
  pass.next_stripe = *stripe + 1;
  pass.last_due_time = std::max(due_time_, context_.get_time() - kMaxScrubLag);
  if (++pass.scrubbed_count == store_.get_table_symbol_count(due_table_)) {
    pass.scrubbed_count = 0;
    pass.end_time = pass.last_due_time + context_.get_timing().scrub_period;
  }
  started_scrubs_.push_back({{due_table_, *stripe}});
  return {due_table_, *stripe};
}

// The stored position passes no symbol whose scrub is unfinished.
void ScrubSchedule::finish_symbol(StripeKey stripe) {
  std::ranges::find_if(started_scrubs_, [&](const StartedScrub& scrub) {
    return scrub.stripe == stripe && !scrub.is_finished;
  })->is_finished = true;
  for (; !started_scrubs_.empty() && started_scrubs_.front().is_finished; started_scrubs_.pop_front())
    store_.set_scrub_position(started_scrubs_.front().stripe.table,
                              started_scrubs_.front().stripe.stripe + 1);
}

}  // namespace batchstore
