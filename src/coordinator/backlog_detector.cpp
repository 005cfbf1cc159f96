#include "coordinator/backlog_detector.h"

#include <spdlog/spdlog.h>

namespace batchstore {
namespace {

constexpr int kPauseEvictionTimeouts = 2;
constexpr int kPauseSyncDelays = 32;
constexpr uint64_t kBacklogFactor = 8;
// Scrubs and the reserve for urgent reads demand a few rounds without any fold.
constexpr uint32_t kBaseRoundDemand = 8;

}  // namespace

PositionSet BacklogDetector::find_blocking_members(Duration now) {
  const Timing& timing = group_.config.timing;
  const Duration elapsed = std::min(now - std::exchange(last_call_time_, now), 2 * timing.heartbeat_interval);
  PositionSet full;
  std::vector<uint32_t> backlogs;
  std::vector<Duration> sync_delays;
  for (const Position position : group_.joined) {
    const HeartbeatReply& reply = group_.sessions[position].reply;
    if (reply.progress.is_full) full.insert(position);
    backlogs.push_back(reply.rounds.reserved_round_demand);
    sync_delays.push_back(reply.health.sync_delay);
  }
  const size_t max_outlier_count = std::max(group_.classes.get_parameters().fault_limit, 1U);
  // Otherwise deltas may accumulate because they do not become stable.
  const bool can_fold =
      ((group_.unreachable | group_.lagging) - full).empty() && !group_.recovery.has_closed_rows();
  if (full.empty() || !can_fold || full.size() > max_outlier_count || backlogs.size() <= max_outlier_count) {
    std::ranges::fill(pauses_, Pause{});
    return {};
  }
  std::ranges::sort(backlogs, std::greater());
  std::ranges::sort(sync_delays, std::greater());
  PositionSet blocking;
  for (Position position = 0; position < pauses_.size(); ++position) {
    Pause& pause = pauses_[position];
    const RoundUsage& rounds = group_.sessions[position].reply.rounds;
    // Without overdue folds, the member only retains deltas that are not due yet.
    const bool is_outlier =
        rounds.reserved_round_demand > kBaseRoundDemand &&
        backlogs[max_outlier_count] <= kBaseRoundDemand + rounds.reserved_round_demand / kBacklogFactor;
    if (!full.contains(position) || !is_outlier) {
      pause = {};
      continue;
    }
    pause = {pause.duration + elapsed, std::max(pause.peak_sync_delay, sync_delays[max_outlier_count])};
    const Member& member = group_.view.members[position];
    const bool is_repeated =
        member.state == MemberState::kCatchingUp && reported_servers_.contains(member.server);
    // With a low read budget, the member's folds wait for rounds and not for its disk.
    const Duration timeout =
        (is_repeated ? timing.get_blocking_timeout() : kPauseEvictionTimeouts * timing.eviction_timeout) +
        kPauseSyncDelays * pause.peak_sync_delay +
        rounds.reserved_round_demand * group_.config.get_round_duration();
    if (pause.duration <= timeout) continue;
    blocking.insert(position);
    reported_servers_.insert(member.server);
    if (pause.duration - elapsed <= timeout) {
      spdlog::warn("{} keeps writes paused, because its disk is slower than the others",
                   group_.config.servers[member.server].name);
    }
  }
  return blocking;
}

}  // namespace batchstore
