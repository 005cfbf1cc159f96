#include "server/read/round_gate.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/polling_period.h"

namespace batchstore {
namespace {

constexpr size_t kClockSampleCount = 16;
// Grants are accepted this far ahead, and remembered for as long after their round.
constexpr uint32_t kGrantWindowQuanta = 16384;
constexpr uint64_t kMinGrantWindowRounds = 65536;
constexpr uint32_t kSpareRoundTargetQuanta = 512;
// Background work leaves this many spare rounds, so that a write does not wait for the next heartbeat.
constexpr uint32_t kUrgentReserveQuanta = 16;
// Guaranteed maintenance reserves at most this fraction of the rounds of a heartbeat interval.
constexpr int64_t kGuaranteedShareDivisor = 4;
constexpr uint32_t kMaxReportedLagQuanta = 512;
constexpr size_t kOvertakersPerTransferToken = kTransferShareDivisor - 1;
constexpr size_t kOvertakersPerBulkRead = kBulkShareDivisor - 1;

uint64_t count_window_rounds(const ReadBudget& budget) {
  return std::max(uint64_t{kGrantWindowQuanta} * budget.quantum_rounds, kMinGrantWindowRounds);
}

// A wake-up costs as much as several reads, so queued reads are served at least this many at a time.
uint32_t count_wake_tokens(const ReadBudget& budget) { return (budget.token_burst + 3) / 4; }

}  // namespace

RoundGate::RoundGate(const ServerEnvironment& environment, ServerStatus& status)
    : environment_(environment),
      status_(status),
      budget_(environment.config),
      bucket_(budget_, environment.runtime.get_time()),
      timer_(environment.runtime.create_timer([this] { run_waiters(); })) {}

bool RoundGate::observe_heartbeat(Epoch term, Duration leader_time, Round grant_end) {
  if (term < term_) return false;
  const bool is_new_term = std::exchange(term_, term) != term;
  if (is_new_term) {
    budget_ = ReadBudget(environment_.config);
    bucket_.adopt_budget(environment_.runtime.get_time());
    // A previous process of this server may have served any past round, and any granted one ahead of its
    // time.
    used_rounds_ = budget_.is_limited()
                       ? UsedRounds(std::max<Round>(leader_time / budget_.round_duration, grant_end),
                                    2 * count_window_rounds(budget_))
                       : UsedRounds();
    max_round_ = newest_read_round_ = 0;
    clock_offset_samples_.clear();
    reserved_rounds_.clear();
    spare_rounds_.clear();
    spare_round_count_ = 0;
    while (ReadRun* const run = select_run())
      finish_queued_reads(*run, run->count_waiting_reads(), Admission::kInvalidGrant, {});
  }
  environment_.network.set_polling_period(budget_.is_limited() ? get_polling_period(budget_) : Duration{},
                                          [this] { return environment_.runtime.is_host_busy(); });
  if (clock_offset_samples_.size() == kClockSampleCount) clock_offset_samples_.pop_front();
  clock_offset_samples_.push_back(leader_time - environment_.runtime.get_time());
  clock_offset_ = *std::max_element(clock_offset_samples_.begin(), clock_offset_samples_.end());
  return true;
}

Duration RoundGate::get_round_start(Round round) const {
  return budget_.round_duration * static_cast<int64_t>(round) - clock_offset_;
}

bool RoundGate::claim_round(Round round) {
  if (round > max_round_)
    max_round_ = get_round(environment_.runtime.get_time()) + count_window_rounds(budget_);
  return round <= max_round_ && used_rounds_.try_claim_round(round);
}

Admission RoundGate::claim_grant(Round round, size_t added_count) {
  if (queued_read_count_ + added_count >= budget_.queued_reads) return Admission::kQueueFull;
  if (!claim_round(round)) return Admission::kInvalidGrant;
  newest_read_round_ = std::max(newest_read_round_, round);
  return Admission::kPassed;
}

void RoundGate::add_spare_round(Round round) {
  if (spare_rounds_.empty() || spare_rounds_.back().get_end() != round) spare_rounds_.push_back({round, 0});
  ++spare_rounds_.back().count;
  ++spare_round_count_;
}

Round RoundGate::take_spare_round() {
  if (!budget_.is_limited()) return 0;
  RoundRange& range = spare_rounds_.front();
  const Round round = range.first++;
  if (--range.count == 0) spare_rounds_.pop_front();
  --spare_round_count_;
  return round;
}

void RoundGate::record_token(Round round, StripeKey stripe, bool is_maintenance, Duration now) {
  if (!environment_.on_token) return;
  environment_.on_token({term_, budget_.is_limited() ? round : Round{}, now, is_maintenance, stripe.table,
                         stripe.stripe, budget_.round_duration});
}

bool RoundGate::is_expired(const ReadRun& run, Duration now) const {
  return run.lifetime != Duration{} && now - get_round_start(run.reads.back().round) > run.lifetime;
}

bool RoundGate::is_bulk_lane_overdue() const {
  return overtaker_count_ >= kOvertakersPerBulkRead * count_wake_tokens(budget_);
}

ReadRun* RoundGate::select_run() {
  const RunQueue& small_runs = get_queue(Lane::kSmall);
  const RunQueue& queue = small_runs.empty() || is_bulk_lane_overdue() ? get_queue(Lane::kBulk) : small_runs;
  return queue.empty() ? nullptr : queue.begin()->second;
}

size_t RoundGate::get_pass_limit(const ReadRun& run) {
  const bool delays_small_reads = run.lane == Lane::kBulk && !get_queue(Lane::kSmall).empty();
  return std::min(run.count_waiting_reads(),
                  delays_small_reads ? overtaker_count_ / kOvertakersPerBulkRead : SIZE_MAX);
}

// The rest of the bucket absorbs a late timer.
uint32_t RoundGate::count_required_tokens(const ReadRun& run) {
  return static_cast<uint32_t>(
      std::min<size_t>(get_pass_limit(run), std::max(budget_.token_burst * 3 / 4, 1U)));
}

Duration RoundGate::get_wake_time(const ReadRun& run) {
  const auto batch_count =
      static_cast<uint32_t>(std::min<size_t>(queued_read_count_, count_wake_tokens(budget_)));
  return bucket_.get_token_time(std::max(count_required_tokens(run), batch_count));
}

void RoundGate::pass_reads(ReadRun& run, size_t count, Duration now) {
  bucket_.spend_tokens(now, count);
  status_.symbols_served += count;
  urgent_credit_ = std::min<size_t>(urgent_credit_ + count, budget_.token_burst);
  transfer_overtaker_count_ = transfer_waiters_.empty()
                                  ? 0
                                  : std::min<size_t>(transfer_overtaker_count_ + count,
                                                     2 * budget_.token_burst + kOvertakersPerTransferToken);
  if (run.lane == Lane::kBulk) {
    overtaker_count_ -= std::min(overtaker_count_, kOvertakersPerBulkRead * count);
  } else if (!get_queue(Lane::kBulk).empty()) {
    BATCHSTORE_PROBE("gate.bulk_read_overtaken");
    overtaker_count_ += count;
  }
  if (!environment_.on_token) return;
  for (const ReadRun::GrantedRead& read : std::span(run.reads).subspan(run.finished_count, count))
    record_token(read.round, read.stripe, /*is_maintenance=*/false, now);
}

void RoundGate::finish_queued_reads(ReadRun& run, size_t count, Admission admission, Duration now) {
  if (admission == Admission::kPassed) pass_reads(run, count, now);
  queued_read_count_ -= count;
  if (count == run.count_waiting_reads()) get_queue(run.lane).erase(run.reads.front().round);
  if (get_queue(Lane::kBulk).empty()) overtaker_count_ = 0;
  run.finish_reads(std::exchange(run.finished_count, run.finished_count + count), count, admission);
}

void RoundGate::submit_run(ReadRun& run) {
  const Duration now = environment_.runtime.get_time();
  const size_t read_count = run.reads.size();
  run.finished_count = 0;
  if (budget_.is_limited() && is_expired(run, now))
    return run.finish_reads(0, read_count, Admission::kExpired);
  const ReadRun* const first_run = select_run();
  const bool is_first = first_run == nullptr || (run.lane < first_run->lane && !is_bulk_lane_overdue());
  if (!budget_.is_limited() || (is_first && bucket_.count_tokens(now) >= read_count)) {
    pass_reads(run, read_count, now);
    return run.finish_reads(0, read_count, Admission::kPassed);
  }
  get_queue(run.lane).emplace(run.reads.front().round, &run);
  queued_read_count_ += read_count;
  wake_at(is_transfer_overdue() ? bucket_.get_token_time(1) : get_wake_time(*select_run()));
}

Admission RoundGate::admit_hedge(Epoch term, StripeKey stripe) {
  if (term != term_) return Admission::kInvalidGrant;
  const Duration now = environment_.runtime.get_time();
  if (budget_.is_limited() &&
      (spare_round_count_ <= count_rounds(kUrgentReserveQuanta) / 2 || now < bucket_.get_token_time(1))) {
    return Admission::kQueueFull;
  }
  bucket_.spend_tokens(now, 1);
  ++status_.symbols_served;
  record_token(take_spare_round(), stripe, /*is_maintenance=*/false, now);
  return Admission::kPassed;
}

void RoundGate::request_maintenance(StripeKey stripe, bool is_urgent, Callback on_token) {
  (is_urgent ? urgent_waiters_ : background_waiters_).push_back({stripe, std::move(on_token)});
  wake_at({});
}

bool RoundGate::try_spend_urgent_token(StripeKey stripe, Duration now) {
  if (!urgent_waiters_.empty() || queued_read_count_ != 0 || !has_spare_rounds(0) ||
      bucket_.get_token_time(1) > now) {
    return false;
  }
  spend_maintenance_token(stripe, take_spare_round(), now);
  return true;
}

void RoundGate::request_guaranteed_maintenance(StripeKey stripe, Callback on_token) {
  request_maintenance(stripe, /*is_urgent=*/false, std::move(on_token));
  background_waiters_.back().overdue_time =
      environment_.runtime.get_time() + environment_.config.timing.heartbeat_interval;
}

size_t RoundGate::count_guaranteed_rounds() const {
  if (!budget_.is_limited()) return 0;
  const Duration now = environment_.runtime.get_time();
  const int64_t overdue_count = std::ranges::count_if(
      background_waiters_, [&](const Maintenance& waiter) { return waiter.overdue_time <= now; });
  const int64_t round_count = environment_.config.timing.heartbeat_interval / budget_.round_duration;
  return static_cast<size_t>(std::min(overdue_count, round_count / kGuaranteedShareDivisor + 1));
}

void RoundGate::request_transfer_tokens(StripeKey first_stripe, size_t token_count, Callback on_tokens) {
  BATCHSTORE_CHECK(token_count != 0);
  transfer_waiters_.push_back(
      {.stripe = first_stripe, .on_token = std::move(on_tokens), .token_count = token_count});
  wake_at({});
}

// The demand lasts through the gaps between a peer's requests.
size_t RoundGate::count_transfer_rounds() const {
  const Duration interval = environment_.config.timing.heartbeat_interval;
  const bool is_transferring =
      !transfer_waiters_.empty() || environment_.runtime.get_time() - interval < last_transfer_time_;
  if (!budget_.is_limited() || !is_transferring) return 0;
  return static_cast<size_t>(interval / budget_.round_duration / kTransferShareDivisor + 1);
}

void RoundGate::add_maintenance_rounds(std::span<const RoundRange> idle, std::span<const Round> reserved) {
  if (!budget_.is_limited()) return;
  for (const RoundRange range : idle) {
    for (uint64_t index = 0; index < std::min(range.count, count_window_rounds(budget_)); ++index) {
      if (claim_round(range.first + index)) add_spare_round(range.first + index);
    }
  }
  for (const Round round : reserved) {
    if (claim_round(round)) reserved_rounds_.insert(round);
  }
  wake_at({});
}

uint32_t RoundGate::get_idle_round_demand() const {
  const size_t target = count_rounds(kSpareRoundTargetQuanta);
  return static_cast<uint32_t>(target - std::min(target, spare_round_count_));
}

bool RoundGate::lacks_spare_rounds() const {
  return budget_.is_limited() && spare_round_count_ <= count_rounds(kUrgentReserveQuanta);
}

uint32_t RoundGate::get_reserved_round_demand(size_t overdue_count) const {
  const size_t replenishment =
      spare_round_count_ < count_rounds(kUrgentReserveQuanta) / 2 ? count_rounds(2) : 0;
  const size_t demand = overdue_count + count_guaranteed_rounds() + urgent_waiters_.size() + replenishment;
  return static_cast<uint32_t>(demand - std::min(demand, reserved_rounds_.size()) + count_transfer_rounds());
}

// A read that has gone before its round leaves that round to those that it has overtaken.
uint32_t RoundGate::count_lag_rounds() const {
  if (!budget_.is_limited()) return 0;
  const Duration now = environment_.runtime.get_time();
  const size_t required_count = queued_read_count_ + reserved_rounds_.size();
  const size_t available_count = bucket_.count_tokens(now) +
                                 used_rounds_.count_rounds_from(get_round(now) + 1 + budget_.token_burst / 4);
  return static_cast<uint32_t>(std::min<size_t>(required_count - std::min(required_count, available_count),
                                                count_rounds(kMaxReportedLagQuanta)));
}

void RoundGate::spend_maintenance_token(StripeKey stripe, Round round, Duration now) {
  bucket_.spend_tokens(now, 1);
  ++status_.maintenance_tokens;
  urgent_credit_ -= std::min<size_t>(urgent_credit_, 1);
  record_token(round, stripe, /*is_maintenance=*/true, now);
}

std::deque<RoundGate::Maintenance>& RoundGate::select_background_waiters() {
  is_transfer_turn_ = !transfer_waiters_.empty() && (background_waiters_.empty() || !is_transfer_turn_);
  return is_transfer_turn_ ? transfer_waiters_ : background_waiters_;
}

void RoundGate::run_maintenance(std::deque<Maintenance>& waiters, Round round, Duration now) {
  if (&waiters == &transfer_waiters_) {
    last_transfer_time_ = now;
    transfer_overtaker_count_ -= std::min(transfer_overtaker_count_, kOvertakersPerTransferToken);
  }
  Maintenance& first = waiters.front();
  do {
    spend_maintenance_token(first.stripe, round, now);
  } while (--first.token_count != 0 && !budget_.is_limited());
  if (first.token_count != 0) return;
  Maintenance waiter = std::move(first);
  waiters.pop_front();
  waiter.on_token();
}

void RoundGate::use_reserved_round(Duration now) {
  const Round round = reserved_rounds_.extract(reserved_rounds_.begin()).value();
  if ((!urgent_waiters_.empty() || has_background_waiters()) && count_lag_rounds() == 0) {
    BATCHSTORE_PROBE("gate.reserved_round_used");
    run_maintenance(urgent_waiters_.empty() ? select_background_waiters() : urgent_waiters_, round, now);
  } else if (get_idle_round_demand() != 0) {
    add_spare_round(round);
  }
}

// A server that lags keeps its reserved rounds as spare ones, and under full load it always does.
bool RoundGate::is_transfer_overdue() const {
  return !transfer_waiters_.empty() && transfer_overtaker_count_ >= kOvertakersPerTransferToken &&
         has_spare_rounds(count_rounds(kUrgentReserveQuanta));
}

Duration RoundGate::run_next_waiter(Duration now) {
  ReadRun* const run = select_run();
  if (run != nullptr && is_expired(*run, now)) {
    finish_queued_reads(*run, run->count_waiting_reads(), Admission::kExpired, now);
    return now;
  }
  Duration wake_time = Duration::max();
  const auto is_due = [&](bool is_runnable, Duration time) {
    if (is_runnable) wake_time = std::min(wake_time, time);
    return is_runnable && time <= now;
  };
  if (is_due(!urgent_waiters_.empty() && has_spare_rounds(0) && (run == nullptr || urgent_credit_ != 0),
             bucket_.get_token_time(1))) {
    run_maintenance(urgent_waiters_, take_spare_round(), now);
  } else if (is_due(is_transfer_overdue(), bucket_.get_token_time(1))) {
    BATCHSTORE_PROBE("gate.transfer_overdue");
    run_maintenance(transfer_waiters_, take_spare_round(), now);
  } else if (const auto reserved = reserved_rounds_.begin();
             reserved != reserved_rounds_.end() &&
             is_due(run == nullptr || *reserved < run->reads[run->finished_count].round,
                    std::max(get_round_start(*reserved), bucket_.get_token_time(1)))) {
    use_reserved_round(now);
  } else if (run != nullptr) {
    const size_t token_count = bucket_.count_tokens(now);
    if (token_count < count_required_tokens(*run)) return std::min(wake_time, get_wake_time(*run));
    finish_queued_reads(*run, std::min(token_count, get_pass_limit(*run)), Admission::kPassed, now);
  } else if (is_due(has_background_waiters() && has_spare_rounds(count_rounds(kUrgentReserveQuanta)),
                    bucket_.get_token_time(budget_.token_burst / 2 + 1))) {
    // Background work leaves half the bucket to the next reads.
    run_maintenance(select_background_waiters(), take_spare_round(), now);
  } else {
    return wake_time;
  }
  return now;
}

void RoundGate::run_waiters() {
  constexpr int kMaxWaitersPerTurn = 64;
  for (int count = 0; count < kMaxWaitersPerTurn; ++count) {
    const Duration now = environment_.runtime.get_time();
    const Duration next = run_next_waiter(now);
    if (next == Duration::max()) return;
    if (next > now) return wake_at(next);
  }
  // Lets the event loop read its sockets before the rest.
  timer_->cancel();
  wake_at(environment_.runtime.get_time() + std::chrono::microseconds(20));
}

void RoundGate::wake_at(Duration time) {
  if (timer_->is_set() && timer_deadline_ <= time) return;
  timer_deadline_ = time;
  timer_->set_deadline(time);
}

}  // namespace batchstore
