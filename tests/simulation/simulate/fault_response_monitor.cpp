#include "simulation/simulate/fault_response_monitor.h"

#include <fmt/core.h>

#include "common/check.h"
#include "config/cluster_layout.h"

namespace batchstore::simulation {
namespace {

uint64_t count_failed_loads() { return get_probe_counts()["copy.load_failed"]; }

bool has_same_role(const Member& left, const Member& right) {
  return left.server == right.server && left.state == right.state &&
         left.joined_epoch == right.joined_epoch && left.is_lagging == right.is_lagging;
}

}  // namespace

FaultResponseMonitor::FaultResponseMonitor(SimulatedCluster& cluster)
    : cluster_(cluster),
      initial_failed_load_count_(count_failed_loads()),
      initial_refusal_count_(get_probe_counts()["copy.memory_full"]) {
  const Catalog catalog = cluster.get_catalog();
  const uint32_t active_count =
      get_active_group_count(cluster.config, cluster.layout->get_parameters(), catalog.group_count);
  for (GroupId group = 0; group < cluster.config.group_count; ++group) {
    // No change has waited for a group that is not active, or for another pool, so it may have an older
    // catalog.
    const bool is_current = group < active_count && cluster.config.count_pools() == 1;
    last_fences_.push_back({.view = cluster.get_view(group), .catalog = is_current ? catalog : Catalog{}});
  }
  cluster.set_frame_hook([this](const FrameInfo& info) {
    if (Fence fence; decode_message(info.frame, fence)) check_fence(fence);
    return FrameAction::kDeliver;
  });
}

void FaultResponseMonitor::check_fence(const Fence& fence) {
  const GroupView& view = fence.view;
  Fence& last = last_fences_[cluster_.config.servers[view.members.front().server].group];
  if (view.epoch <= last.view.epoch) return;
  const bool has_cause =
      fence.catalog.generation != last.catalog.generation || view.snapshot_cuts != last.view.snapshot_cuts ||
      view.restore_cuts != last.view.restore_cuts || view.witness_count > last.view.witness_count ||
      std::ranges::any_of(last.view.members, &Member::accepts_empty_disk);
  if (!has_cause || view.term != last.view.term ||
      !std::ranges::equal(view.members, last.view.members, has_same_role)) {
    cluster_.monitor.report_violation(
        fmt::format("epoch {} has no cause in a phase without faults", view.epoch));
  }
  has_replaced_rows_ |= view.restore_cuts != last.view.restore_cuts ||
                        std::ranges::any_of(last.catalog.tables, [&](const TableSpec& table) {
                          return std::ranges::count(fence.catalog.tables, table.id, &TableSpec::id) == 0;
                        });
  last = fence;
}

uint64_t FaultResponseMonitor::count_repairs() const {
  uint64_t count = 0;
  for (const ServerNode& server : cluster_.servers) count += server.get_status().symbols_repaired;
  return count;
}

void FaultResponseMonitor::check_counters() {
  if (const uint64_t count = count_repairs() - initial_repair_count_; count != 0)
    cluster_.monitor.report_violation(
        fmt::format("{} symbols were repaired in a phase without faults", count));
  // A source refuses a load if its queue is full, or if it had no memory for its own copy.
  if (has_replaced_rows_ || cluster_.config.limits.queued_reads < Limits{}.queued_reads ||
      get_probe_counts()["copy.memory_full"] != initial_refusal_count_) {
    return;
  }
  if (const uint64_t count = count_failed_loads() - initial_failed_load_count_; count != 0)
    cluster_.monitor.report_violation(fmt::format("{} copy loads failed in a phase without faults", count));
}

}  // namespace batchstore::simulation
