#include "simulation/cluster/safety_monitor.h"

#include <spdlog/spdlog.h>

#include "simulation/cluster/plan_frames.h"

namespace batchstore::simulation {

void SafetyMonitor::report_violation(std::string description) {
  if (violation_) return;
  spdlog::critical("violation: {}", description);
  violation_ = std::move(description);
}

void SafetyMonitor::check_token(ServerId server, const AuditEntry& entry) {
  const Duration round_duration = config_.get_group_round_duration(config_.servers[server].group);
  if (round_duration == Duration{}) return;
  if (!spent_rounds_.emplace(server, entry.term, entry.round).second) {
    report_violation(fmt::format("server{} used round {} of term {} twice", server, entry.round, entry.term));
  }
  // The generic cell rate algorithm, which tests all windows that end now.
  Duration& full_time = bucket_full_times_[server];
  full_time = std::max(full_time, entry.time) + round_duration;
  const Duration max_burst = std::min(
      std::max<Duration>(16 * round_duration, std::chrono::microseconds(3200)),
      config_.limits.token_burst != 0 ? round_duration * config_.limits.token_burst : Duration::max());
  if (full_time - entry.time > max_burst) {
    report_violation(fmt::format("server{} exceeded its read budget plus token_burst", server));
  }
}

void SafetyMonitor::check_frame(const FrameInfo& info) {
  if (get_message_type(info.frame) != MessageType::kPlanBatch) return;
  const auto leader = std::ranges::find(config_.coordinators, info.source, &NodeConfig::name);
  if (leader == config_.coordinators.end() ||
      config_.get_read_budget(config_.get_pool_id(leader->group)) == 0)
    return;
  for (const PlanReply& plan : decode_plans(info.frame)) {
    if (plan.code == ReplyCode::kOk) check_plan(*leader, plan);
  }
}

void SafetyMonitor::check_plan(const NodeConfig& leader, const PlanReply& plan) {
  for (const CopyGrant& grant : plan.copy_grants) {
    if (granted_copy_rounds_.emplace(grant.server, grant.term, grant.round).second) continue;
    report_violation(fmt::format("round {} of server{} was granted for two copies in term {}", grant.round,
                                 grant.server, grant.term));
  }
  for (const Grant& grant : plan.grants) {
    const Round round = plan.round + grant.round_offset;
    if (granted_rounds_.emplace(leader.group, plan.term, grant.position, round).second) continue;
    report_violation(fmt::format("{} granted round {} of position {} twice in term {}", leader.name, round,
                                 grant.position, plan.term));
  }
}

}  // namespace batchstore::simulation
