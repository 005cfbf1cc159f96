// A new leader's state, with one table whose rows all have the same 14 holders: f = 5 and w = 2.
#pragma once

#include <gtest/gtest.h>

#include "coordinator/group_state.h"
#include "unit/coordinator/position_range.h"

namespace batchstore {

class GroupFixture : public testing::Test {
 protected:
  static constexpr Epoch kTerm = 5;
  static constexpr RowKey kRow{.stripe = 7, .table = 1};
  static constexpr Version kOldVersion = make_stamp(4, 1);
  static constexpr Duration kNow = std::chrono::seconds(1);

  GroupFixture() {
    config_.servers.resize(15);
    install_view(group_.view);
  }

  static GroupView make_first_view() {
    GroupView view{.epoch = kTerm, .term = kTerm, .leader_id = 1, .skip_limit = 2};
    for (ServerId server = 0; server < 14; ++server) {
      view.members.push_back({.server = server, .required_index = make_stamp(1, 0)});
    }
    return view;
  }

  void install_view(const GroupView& view) {
    const TableSpec table{.id = 1,
                          .state = TableState::kCreated,
                          .options = {.row_count = 100, .dimension = 1},
                          .shard_groups = {0}};
    group_.install_view(view, {.generation = 1, .tables = {table}}, std::vector<ConnectionId>(14, 1), kNow);
  }

  // Also answers a heartbeat, which grants the lease.
  void add_reports(const PositionSet& positions, FenceReply report = {}) {
    if (report.complete_index == 0) report.complete_index = make_stamp(4, 9);
    for (const Position position : positions) {
      report.epoch = group_.sessions[position].first_epoch;
      group_.apply_fence_reply(position, report);
    }
    report_progress(positions, {});
    group_.advance_recovery(kNow);
    group_.check_invariants();
  }

  void report_progress(const PositionSet& positions, const MemberProgress& progress) {
    const HeartbeatReply reply{.epoch = group_.view.epoch, .request_time = kNow, .progress = progress};
    for (const Position position : positions) group_.apply_heartbeat_reply(position, reply);
    group_.advance_watermarks(kNow);
  }

  CommitDecision commit_write(const PositionSet& synced_holders) {
    return group_.commit_unit({.prepare_epoch = kTerm,
                               .synced_holders = synced_holders,
                               .entries = {{.row = kRow, .version = make_stamp(kTerm, 1)}}},
                              kNow);
  }

  static FenceReply make_pending_report() {
    return {.deltas = {{.row = kRow, .version = kOldVersion, .prepare_epoch = 4}}};
  }
  bool is_row_closed() const { return group_.recovery.is_closed(kRow, group_.tables.get_row_class(kRow)); }

  ClusterConfig config_;
  GroupState group_{make_layout("replica14", 0).value(), config_, make_first_view(), {}};
};

}  // namespace batchstore
