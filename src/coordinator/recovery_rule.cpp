#include "coordinator/recovery_rule.h"

#include <absl/container/btree_set.h>

namespace batchstore {

void RecoveryRule::add_report(Position source, const DeltaReport& report) {
  Candidate& candidate = rows_[report.row].try_emplace(report.version, Candidate{report}).first->second;
  candidate.sources.insert(source);
  candidate.report.is_committed |= report.is_committed;
  candidate.report.prepare_epoch = std::max(candidate.report.prepare_epoch, report.prepare_epoch);
}

Recovery RecoveryRule::compute_recovery() const {
  Recovery recovery;
  absl::btree_set<DeltaId> inherited;
  const auto is_blind = [](const DeltaReport& report) { return report.base_version == report.version; };
  // An anchor's table is older than those that depend on it, so its row comes first.
  const auto has_anchor = [&](const DeltaReport& report) {
    return report.anchor_table == 0 ||
           inherited.contains({{report.row.stripe, report.anchor_table, report.row.slot}, report.version});
  };
  for (const auto& [row, candidates] : rows_) {
    Version newest_commit = 0;
    for (const auto& [version, candidate] : candidates) {
      const DeltaReport& report = candidate.report;
      if (is_blind(report) && !report.is_committed) continue;
      inherited.insert({row, report.base_version});  // Primaries build only on committed versions.
      if (report.is_committed) inherited.insert({row, version});
      newest_commit = std::max(newest_commit, report.is_committed ? version : report.base_version);
    }
    const Candidate* newest = nullptr;
    for (const auto& [version, candidate] : candidates) {
      const DeltaReport& report = candidate.report;
      if (inherited.contains({row, version})) {
        recovery.commits.push_back({.row = row, .base_version = report.base_version, .version = version});
      } else if ((is_blind(report) ? version > newest_commit : report.base_version == newest_commit) &&
                 has_anchor(report)) {
        // As in Paxos, the later prepare wins: had the earlier one committed, it would not have been made.
        if (newest == nullptr || report.prepare_epoch > newest->report.prepare_epoch) newest = &candidate;
      }
    }
    if (newest == nullptr) continue;
    inherited.insert({row, newest->report.version});
    recovery.roll_forwards[row] = {.version = newest->report.version, .synced_holders = newest->sources};
  }
  return recovery;
}

}  // namespace batchstore
