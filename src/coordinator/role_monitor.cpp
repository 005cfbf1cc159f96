#include "coordinator/role_monitor.h"

#include <spdlog/spdlog.h>

#include "common/check.h"

namespace batchstore {
namespace {

// In heartbeat intervals. The more an action costs, the longer its evidence must last.
constexpr uint32_t kAvoidanceIntervals = 5;
constexpr uint32_t kDemotionIntervals = 10;
constexpr uint32_t kHolderEvictionIntervals = 20;
constexpr int kDemotionTimeoutDecayIntervals = 512;

constexpr Duration kMinRoundTripExcess = std::chrono::milliseconds(5);
constexpr int kRoundTripExcessRounds = 25;  // Half the latency bound.
// Scrubs and the reserve for urgent reads demand a few rounds without any fold.
constexpr uint32_t kBaseRoundDemand = 8;
// Folds take many syncs, so they get this many times the delay that would show a sync's failure.
constexpr int kFoldFailureDelays = 8;

HealthPolicy::Options make_fold_options(const Timing& timing) {
  // The hold time outlasts the member's return, so that a pause during its catch-up evicts it at once.
  return {.slow_interval_count =
              static_cast<uint32_t>(2 * timing.eviction_timeout / timing.heartbeat_interval) + 1,
          .min_hold_time = HealthPolicy::kMaxHoldFactor * timing.get_settle_timeout()};
}

}  // namespace

RoleMonitor::RoleMonitor(const GroupState& group)
    : group_(group),
      records_(group.view.members.size()),
      replies_({.slow_interval_count = kAvoidanceIntervals}),
      primaries_({.slow_interval_count = kDemotionIntervals,
                  .min_hold_time = group.config.timing.get_settle_timeout()}),
      holders_({.slow_interval_count = kHolderEvictionIntervals, .needs_two_reporters = true}),
      folds_(make_fold_options(group.config.timing)) {}

void RoleMonitor::record_round_trip(Position position, Duration round_trip) {
  records_[position].round_trip = round_trip;
  replies_.record_delay(position, round_trip);
}

void RoleMonitor::update_verdicts(std::span<const MemberDelay> members, const PositionSet& lagging,
                                  const FailureDetector& detector, Duration now) {
  reset_changed_members();
  for (const MemberDelay& member : members)
    replies_.record_delay(member.position, std::max(member.silence, records_[member.position].round_trip));
  replies_.end_interval(
      now, std::max(kMinRoundTripExcess, kRoundTripExcessRounds * group_.config.get_round_duration()));

  PositionSet short_of_space;  // They may refuse PREPAREs, about which other rules decide.
  for (const Position position : group_.joined) {
    if (group_.sessions[position].reply.progress.disk_state != DiskState::kNormal)
      short_of_space.insert(position);
  }
  const Duration timeout = detector.get_blocking_timeout();
  // A holder that lags at times, as one that keeps restarting does, may never reach a timeout of `detector`.
  const PositionSet slow_holders = judge_holders(short_of_space, now, timeout);
  judge_primaries(members, short_of_space | lagging | (group_.active - group_.joined), now, timeout);
  const PositionSet backlogged =
      judge_folds(lagging, now, std::max(timeout, kFoldFailureDelays * detector.get_min_failure_delay()));
  log_verdict(slow_holders - obstructing_, "answers PREPAREs far later than the other holders");
  log_verdict(backlogged - obstructing_, "keeps writes paused, because its disk is slower than the others");
  obstructing_ = slow_holders | backlogged;
  demoted_ = slow_primaries_ | demote_lagging_members(members, lagging, detector);

  avoidance_order_ = replies_.list_slow_peers();
  for (const Position position : slow_primaries_) avoidance_order_.push_back(position);
}

void RoleMonitor::reset_changed_members() {
  for (Position position = 0; position < records_.size(); ++position) {
    const Member& member = group_.view.members[position];
    Record& record = records_[position];
    if (member.state == record.state && member.server == record.server) continue;
    if (member.state == MemberState::kInSync || member.server != record.server) folds_.reset_peer(position);
    for (HealthPolicy* policy : {&replies_, &primaries_, &holders_}) policy->reset_peer(position);
    record = {.state = member.state, .server = member.server};
  }
}

PositionSet RoleMonitor::find_awaited_holders(Position reporter, const PositionSet& excused) const {
  const PositionSet awaited =
      (group_.sessions[reporter].reply.health.stalled_holders & group_.active) - excused;
  return awaited.size() > group_.skip_limit ? awaited : PositionSet{};
}

// A wait counts against the primary that reports it, until a second primary waits for the same few holders.
// A single primary gets its second when it is demoted.
PositionSet RoleMonitor::judge_holders(const PositionSet& excused, Duration now, Duration timeout) {
  const size_t max_holder_count = std::max(group_.classes.get_parameters().fault_limit, 1U);
  PositionSet awaited_now;
  for (const Position reporter : group_.joined) {
    Record& record = records_[reporter];
    PositionSet awaited = find_awaited_holders(reporter, excused);
    if (!awaited.empty() || !(primaries_.is_slow(reporter) || group_.view.members[reporter].is_lagging)) {
      if (awaited.size() > max_holder_count) awaited = {};
      record.awaited_holders = awaited;
      record.holder_delay = group_.sessions[reporter].reply.health.prepare_delay;
    }
    awaited_now |= awaited;
    for (const Position holder : record.awaited_holders)
      holders_.record_delay(holder, record.holder_delay, reporter);
    holders_.record_delay(reporter, {}, reporter);
  }
  // If most primaries wait, each for other holders, the cause is load.
  holders_.end_interval(now, std::max(timeout, primaries_.get_outlier_delay()));
  PositionSet slow;
  for (const Position holder : awaited_now) {
    if (holders_.is_slow(holder)) slow.insert(holder);
  }
  return slow;
}

void RoleMonitor::judge_primaries(std::span<const MemberDelay> members, PositionSet excused, Duration now,
                                  Duration timeout) {
  for (const Position holder : group_.joined) {
    if (holders_.is_outlier(holder)) excused.insert(holder);
  }
  for (const MemberDelay& member : members) {
    const MemberHealth& health = group_.sessions[member.position].reply.health;
    const bool awaits_holders = !find_awaited_holders(member.position, excused).empty();
    primaries_.record_delay(member.position, std::max({member.get_longest(), health.read_delay,
                                                       awaits_holders ? health.prepare_delay : Duration{}}));
  }
  primaries_.end_interval(now, timeout);
  PositionSet slow;
  for (const Position position : primaries_.list_slow_peers()) {
    if (slow.size() < get_max_failed_count(group_.classes.get_parameters())) slow.insert(position);
  }
  log_verdict(slow - slow_primaries_ - excused,
              "has far slower disk reads or PREPAREs than the other members");
  slow_primaries_ = slow;
}

PositionSet RoleMonitor::judge_folds(const PositionSet& lagging, Duration now, Duration timeout) {
  PositionSet full;
  for (const Position position : group_.joined) {
    if (group_.sessions[position].reply.progress.is_full) full.insert(position);
  }
  // Otherwise deltas may accumulate because they do not become stable.
  const bool can_fold = ((group_.unreachable | lagging) - full).empty() && !group_.recovery.has_closed_rows();
  if (!can_fold || full.size() > std::max(group_.classes.get_parameters().fault_limit, 1U)) full = {};
  const Duration interval = group_.config.timing.heartbeat_interval;
  for (const Position position : group_.joined) {
    Record& record = records_[position];
    const uint32_t round_demand = group_.sessions[position].reply.rounds.reserved_round_demand;
    // Without overdue folds, the member only retains deltas that are not due yet.
    const bool has_backlog = round_demand > kBaseRoundDemand;
    const bool pauses_writes = has_backlog && full.contains(position);
    record.backlog_duration = has_backlog ? record.backlog_duration + interval : Duration{};
    record.pause_duration = pauses_writes ? record.pause_duration + interval : Duration{};
    // With a low read budget, the member's folds wait for rounds and not for its disk.
    folds_.record_delay(
        position, pauses_writes ? record.pause_duration - round_demand * group_.config.get_round_duration()
                                : record.backlog_duration);
  }
  folds_.end_interval(now, timeout);
  PositionSet backlogged;
  for (const Position position : full) {
    if (folds_.is_slow(position) && folds_.is_outlier(position)) backlogged.insert(position);
  }
  return backlogged;
}

PositionSet RoleMonitor::demote_lagging_members(std::span<const MemberDelay> members,
                                                const PositionSet& lagging, const FailureDetector& detector) {
  demotion_timeout_ -= demotion_timeout_ / kDemotionTimeoutDecayIntervals;
  const Duration timeout = std::max(
      {detector.get_lag_timeout(), kFailureDelayFactor * detector.get_healthy_delay(), demotion_timeout_});
  PositionSet demoted;
  for (const MemberDelay& member : members) {
    std::optional<Duration>& expired_timeout = records_[member.position].expired_timeout;
    const bool has_left = !member.is_connected || member.is_stopping;
    if (has_left) expired_timeout.reset();
    if (!lagging.contains(member.position)) {
      if (!expired_timeout) continue;
      BATCHSTORE_PROBE("health.demotion_timeout_doubled");
      const Duration doubled = std::min(2 * *expired_timeout, group_.config.timing.get_settle_timeout());
      demotion_timeout_ = std::max(demotion_timeout_, doubled);
      expired_timeout.reset();
    } else if (has_left || group_.view.members[member.position].is_lagging) {
      demoted.insert(member.position);
    } else if (member.get_longest() > timeout) {
      demoted.insert(member.position);
      if (records_[member.position].state == MemberState::kInSync) expired_timeout = timeout;
    }
  }
  return demoted;
}

PositionSet RoleMonitor::find_avoided_members(const PositionSet& readable) const {
  const LayoutParameters& parameters = group_.classes.get_parameters();
  PositionSet avoided;
  for (const Position position : avoidance_order_) {
    if (parameters.position_count - readable.size() + avoided.size() >= parameters.fault_limit) break;
    if (!readable.contains(position)) continue;
    BATCHSTORE_PROBE("health.slow_member_avoided");
    avoided.insert(position);
  }
  return avoided;
}

void RoleMonitor::log_verdict(const PositionSet& positions, std::string_view symptom) const {
  for (const Position position : positions)
    spdlog::warn("{} {}", group_.config.servers[group_.view.members[position].server].name, symptom);
}

}  // namespace batchstore
