#include "server/write/forwarder_selector.h"

namespace batchstore {
namespace {

constexpr Duration kRateSampleInterval = std::chrono::milliseconds(250);

}  // namespace

ForwarderSelector::ForwarderSelector(const ServerContext& context, const PrepareLinks& links,
                                     const DeltaReceiver& receiver)
    : context_(context),
      links_(links),
      receiver_(receiver),
      column_count_(context.environment.layout->get_parameters().column_count),
      silence_start_times_(context.environment.layout->get_parameters().position_count, Duration::max()),
      avoidance_end_times_(silence_start_times_.size(), Duration::min()) {}

bool ForwarderSelector::should_forward(size_t holder_count, bool is_lone) {
  const Limits& limits = context_.environment.config.limits;
  if (column_count_ == 1 || holder_count < limits.min_forwarded_holders) return false;
  if (const Duration elapsed = context_.get_time() - sample_time_; elapsed >= kRateSampleInterval) {
    sample_time_ += elapsed;
    const uint64_t count = receiver_.get_prepared_delta_count() -
                           std::exchange(sampled_delta_count_, receiver_.get_prepared_delta_count());
    has_high_rate_ = static_cast<double>(count) / std::chrono::duration<double>(elapsed).count() >=
                     limits.min_forwarded_delta_rate;
  }
  return !is_lone || has_high_rate_;
}

Position ForwarderSelector::get_forwarder(Position holder) const {
  return static_cast<Position>(holder - holder % column_count_ +
                               context_.state.get_position() % column_count_);
}

PositionSet ForwarderSelector::select_row(const PositionSet& holders, Position forwarder) const {
  PositionSet row;
  const size_t first = forwarder - forwarder % column_count_;
  for (size_t holder = holders.find_next(first); holder < first + column_count_;
       holder = holders.find_next(holder + 1))
    row.insert(holder);
  return row;
}

bool ForwarderSelector::is_usable(Position forwarder, Duration loss_timeout) {
  if (forwarder == context_.state.get_position()) return true;
  if (silence_start_times_[forwarder] < context_.get_time() - loss_timeout) avoid_forwarder(forwarder);
  if (context_.get_time() < avoidance_end_times_[forwarder]) {
    BATCHSTORE_PROBE("primary.silent_forwarder_avoided");
    return false;
  }
  return context_.session.get_readable().contains(forwarder) && links_.can_send(forwarder);
}

void ForwarderSelector::expect_reply(Position forwarder) {
  silence_start_times_[forwarder] = std::min(silence_start_times_[forwarder], context_.get_time());
}

void ForwarderSelector::record_loss(const PositionSet& lost_holders, const PositionSet& synced_holders) {
  for (const Position holder : lost_holders) {
    const Position forwarder = get_forwarder(holder);
    PositionSet reached_holders = select_row(synced_holders, forwarder);
    reached_holders.erase(forwarder);
    if (reached_holders.empty()) avoid_forwarder(forwarder);
  }
}

void ForwarderSelector::avoid_forwarder(Position forwarder) {
  avoidance_end_times_[forwarder] = context_.get_time() + context_.get_timing().get_settle_timeout();
  silence_start_times_[forwarder] = Duration::max();
}

}  // namespace batchstore
