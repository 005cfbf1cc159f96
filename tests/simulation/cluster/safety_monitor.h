// Keeps the first violation of a simulation, and checks the read budget as tokens are granted and spent.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "protocol/read_messages.h"
#include "server/server.h"
#include "simulation/world/links.h"

namespace batchstore::simulation {

class SafetyMonitor {
 public:
  explicit SafetyMonitor(const ClusterConfig& config)
      : config_(config), bucket_full_times_(config.servers.size()) {}

  void report_violation(std::string description);
  const std::optional<std::string>& get_violation() const { return violation_; }

  // Checks that no (term, round) is used twice and that round_count rounds carry at most round_count +
  // token_burst tokens, across restarts. `entry.time` must exclude the offset of the server's clock, which a
  // restart changes.
  void check_token(ServerId server, const AuditEntry& entry);
  // Checks that no (term, position, round) is in two recovery sets, which makes a round's sets disjoint.
  void check_frame(const FrameInfo& info);

 private:
  void check_plan(const NodeConfig& leader, const PlanReply& plan);

  const ClusterConfig& config_;
  std::optional<std::string> violation_;
  absl::flat_hash_set<std::tuple<ServerId, Epoch, Round>> spent_rounds_;
  absl::flat_hash_set<std::tuple<GroupId, Epoch, Position, Round>> granted_rounds_;
  absl::flat_hash_set<std::tuple<ServerId, Epoch, Round>> granted_copy_rounds_;  // By all leaders.
  std::vector<Duration> bucket_full_times_;
};

}  // namespace batchstore::simulation
