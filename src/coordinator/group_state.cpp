#include "coordinator/group_state.h"

#include <algorithm>
#include <utility>

namespace batchstore {

GroupState::GroupState(const std::shared_ptr<const Layout>& layout, const ClusterConfig& config,
                       const GroupView& first_view, Duration now)
    : config(config),
      classes(*layout, config.limits.skipped_holder_percent),
      start_time(now),
      view(first_view),
      tables(layout, config.own_pool),
      sessions(first_view.members.size()),
      quorum(config, first_view, layout->get_parameters().distance),
      settled_epoch(first_view.term),
      layout_(layout) {}

PositionSet GroupState::install_view(const GroupView& next, const Catalog& catalog,
                                     std::span<const ConnectionId> connections, Duration now) {
  // No member lacks a symbol of a snapshot at its cut, but one may when a later leader starts.
  const bool inherits_cuts =
      next.epoch == next.term && !(next.snapshot_cuts.empty() && next.restore_cuts.empty());
  const bool has_sealed_table =
      inherits_cuts || std::ranges::any_of(catalog.tables, [&](const TableSpec& table) {
        return table.pool == tables.get_pool() && has_imported_rows(table.state) && !table.is_snapshot() &&
               tables.find_visible_table(table.id) == nullptr;
      });
  if (has_sealed_table) seal_epoch = next.epoch;
  view = next;
  tables.set_catalog(catalog);
  active = view.get_active_positions();
  unreachable = view.get_positions(MemberState::kUnreachable);
  joined &= active;
  skip_limit = view.skip_limit;
  quorum.set_views(view, view);
  unsettled_epochs.emplace_back(view.epoch, now);
  paused_tables = list_paused_tables(catalog, view, tables.get_pool());
  switching_tables.clear();
  restore_epoch = find_restore_epoch(view);
  log_view();
  if (has_new_cut(view)) {
    settled_epoch = view.epoch;
    unsettled_epochs.clear();
  }

  PositionSet new_sessions;
  for (Position position = 0; position < sessions.size(); ++position) {
    const Member& member = view.members[position];
    if (has_sealed_table) incomplete.insert(position);
    recovery.raise_required_index(position, member.required_index);
    if (member.state == MemberState::kOut || member.reachable_epoch == view.epoch) end_session(position);
    if (member.state == MemberState::kOut || sessions[position].connection != 0 || connections[position] == 0)
      continue;
    sessions[position] = {.connection = connections[position], .first_epoch = view.epoch};
    new_sessions.insert(position);
  }
  commits.start_epoch(view, tables);
  if (commits.get_commit_index() != make_stamp(view.epoch, 0)) inherited_index = commits.get_commit_index();
  recovery.abandon_lost_deltas(view, tables);
  log_closed_rows(/*invalidates_rows=*/false);
  return new_sessions;
}

void GroupState::log_view() {
  if (!logged_tables_ || logged_tables_->get_catalog().generation != tables.get_catalog().generation) {
    auto copy = std::make_shared<TableDirectory>(layout_, tables.get_pool());
    copy->set_catalog(tables.get_catalog());
    logged_tables_ = std::move(copy);
  }
  plan_log.append_entry(InstalledView{std::make_shared<GroupView>(view), logged_tables_,
                                      /*discards_changes=*/restore_epoch == view.epoch});
}

void GroupState::log_closed_rows(bool invalidates_rows) {
  if (!std::exchange(has_logged_closed_rows_, recovery.has_closed_rows()) && !has_logged_closed_rows_) return;
  ClosedRows closed{.classes = recovery.get_uncovered_classes(), .invalidates_rows = invalidates_rows};
  for (const auto& [row, roll_forward] : recovery.get_roll_forwards()) closed.rows.push_back(row);
  plan_log.append_entry(std::move(closed));
}

void GroupState::set_readable_positions(const PositionSet& next_readable, const PositionSet& next_slow) {
  if (readable == next_readable && slow == next_slow) return;
  readable = next_readable;
  slow = next_slow;
  plan_log.append_entry(std::make_unique<const ReadablePositions>(readable, slow));
}

void GroupState::begin_view_write(const GroupView& proposed) {
  skip_limit = std::min(view.skip_limit, proposed.skip_limit);
  quorum.set_views(view, proposed);
  for (const RestoreCut& cut : proposed.restore_cuts) {
    if (cut.is_final && cut.end_epoch > view.epoch) switching_tables.insert(cut.table);
  }
}

void GroupState::end_session(Position position) {
  sessions[position] = {};
  recovery.remove_report(position);
  joined.erase(position);
}

void GroupState::apply_fence_reply(Position position, FenceReply reply) {
  if (reply.epoch != sessions[position].first_epoch) return;
  if (!reply.has_old_store) quorum.record_fence(position);
  recovery.add_report(view, position, std::move(reply));
}

void GroupState::apply_heartbeat_reply(Position position, const HeartbeatReply& reply) {
  sessions[position].reply = reply;
  quorum.record_lease(position, reply.request_time + config.timing.lease_duration);
  quorum.record_reply(position, reply.probe_sequence);
  recovery.raise_required_index(position, reply.progress.durable_index);
  if (reply.epoch < seal_epoch) return;
  reply.progress.lacks_symbols ? incomplete.insert(position) : incomplete.erase(position);
}

PositionSet GroupState::advance_recovery(Duration now) {
  const size_t uncovered_count = recovery.get_uncovered_classes().size();
  for (const CommitEntry& commit : recovery.apply_reports(view, tables)) {
    inherited_index = commits.append_commits({&commit, 1}, tables.get_holders(commit.row));
  }
  const bool has_covered_rows = recovery.get_uncovered_classes().size() != uncovered_count;
  if (has_covered_rows) log_closed_rows(/*invalidates_rows=*/true);
  const PositionSet previously_joined = joined;
  for (const Position position : active - joined) {
    if (recovery.get_disk_check(position) == DiskCheck::kPassed) joined.insert(position);
  }
  if (phase == LeaderPhase::kFencing && !can_open(now)) return {};
  recovery.assign_sources(joined, lagging, tables);
  recovery.summarize_undecided_rows(view, tables);
  if (phase == LeaderPhase::kOpen) return has_covered_rows ? joined : joined - previously_joined;
  phase = LeaderPhase::kOpen;
  // If all servers have restarted, the cluster may have been restored to a state that is older than the
  // caches.
  if (recovery.get_uncovered_classes().empty() && recovery.has_unrestarted_member()) {
    plan_log.append_entry(
        PredecessorLog{previous_leader_id,
                       std::max<CommitIndex>(recovery.get_reported_index(), make_stamp(restore_epoch, 0))});
  }
  return joined;
}

bool GroupState::can_open(Duration now) const {
  if (!quorum.has_deposed_predecessor() || !quorum.has_lease(now)) return false;  // I5.
  // The last replies follow the majority's closely. Lookups before them would fail, and empty their caches.
  const auto is_awaited = [](const MemberSession& session) {
    return session.connection != 0 && session.reply.epoch == 0;
  };
  return !awaits_first_replies(now) || (recovery.get_uncovered_classes().empty() &&
                                        std::cmp_less_equal(std::ranges::count_if(sessions, is_awaited),
                                                            classes.get_parameters().fault_limit));
}

LogUpdate GroupState::take_log_update(Position position) {
  LogUpdate update{.commit_index = commits.get_commit_index(),
                   .stable_index = commits.get_stable_index(),
                   .settled_epoch = settled_epoch,
                   .readable = readable};
  commits.list_commits(position, std::exchange(sessions[position].sent_index, update.commit_index),
                       update.commits);
  return update;
}

CommitDecision GroupState::commit_unit(const CommitUnit& unit, Duration now) {
  const auto is_permitted = [&](const CommitEntry& entry) {
    const auto undecided = recovery.get_roll_forwards().find(entry.row);
    if (undecided != recovery.get_roll_forwards().end()) return undecided->second.version == entry.version;
    return !unit.is_roll_forward && unit.prepare_epoch >= settled_epoch &&
           !tables.get_holders(entry.row).empty();
  };
  if (!std::ranges::all_of(unit.entries, is_permitted)) return CommitDecision::kIgnored;
  // The stable index waits for the roll-forwards, so they cannot wait for it.
  const bool awaits_log = !unit.is_roll_forward && is_log_full();
  const bool is_paused =
      (unit.is_roll_forward ? switching_tables : paused_tables).contains(unit.entries.front().row.table);
  if (!is_leading(now) || awaits_log || is_paused) return CommitDecision::kDeferred;

  const PositionSet holders = tables.get_holders(unit.entries.front().row);
  const bool has_quorum =
      ((holders & (active | unreachable)) - unit.synced_holders).size() <= skip_limit;  // I1.
  const CommitDecision decision = has_quorum ? CommitDecision::kCommitted : CommitDecision::kIgnored;
  if (has_quorum) commits.append_commits(unit.entries, holders, unit.synced_holders);
  if (!unit.is_roll_forward) return decision;
  for (const CommitEntry& entry : unit.entries) {
    if (has_quorum) {
      recovery.finish_roll_forward(entry.row);
      plan_log.append_entry(OpenedRow{entry.row});
      inherited_index = commits.get_commit_index();
    } else {
      BATCHSTORE_PROBE("leader.roll_forward_awaits_holder");
      recovery.add_synced_holders(entry.row, unit.synced_holders);
    }
  }
  return decision;
}

void GroupState::advance_watermarks(Duration now) {
  for (; !unsettled_epochs.empty() &&
         now - unsettled_epochs.front().second >= config.timing.get_settle_timeout();
       unsettled_epochs.pop_front()) {
    settled_epoch = unsettled_epochs.front().first;
  }
  // A holder would fold a delta of such a row that the other holders have not been told of.
  if (phase != LeaderPhase::kOpen || recovery.awaits_active_holders(unreachable, tables)) return;
  CommitIndex index = commits.get_commit_index();
  for (const Position position : active) {
    index = std::min(index, sessions[position].reply.progress.durable_index);  // I2.
  }
  if (get_stamp_epoch(index) >= view.term) commits.advance_stable_index(index);
}

void GroupState::check_invariants() const {
  BATCHSTORE_CHECK(commits.get_stable_index() <= commits.get_commit_index());
  BATCHSTORE_CHECK(get_stamp_epoch(commits.get_commit_index()) == view.epoch && settled_epoch <= view.epoch);
  BATCHSTORE_CHECK(skip_limit <= view.skip_limit);  // I1.
  BATCHSTORE_CHECK((readable - view.get_positions(MemberState::kInSync)).empty());
  BATCHSTORE_CHECK((readable - joined).empty() && (joined - active).empty());
  for (const Position position : joined) {
    BATCHSTORE_CHECK(recovery.get_disk_check(position) == DiskCheck::kPassed);  // I6.
    if (!is_active_since(view.members[position], commits.get_stable_index())) continue;
    BATCHSTORE_CHECK(recovery.get_required_index(position) >= commits.get_stable_index());  // I2.
  }
}

PositionSet GroupState::get_backlogged_positions() const {
  PositionSet backlogged;
  for (const Position position : joined - lagging) {
    if (sessions[position].reply.progress.is_full) backlogged.insert(position);
  }
  return backlogged;
}

bool GroupState::is_log_full() const {
  // Reached only if no view can be written. The remaining indexes are for the last unit and roll-forwards.
  constexpr uint32_t kMaxCounter = UINT32_MAX - kCounterRenewalThreshold / 16;
  return commits.get_unstable_count() >= config.limits.unstable_commits ||
         static_cast<uint32_t>(commits.get_commit_index()) >= kMaxCounter;
}

bool GroupState::is_throttled() const { return !get_backlogged_positions().empty() || is_log_full(); }

// Until the view in etcd shows that the disks are in use, a group whose disks were all empty would look new.
bool GroupState::accepts_writes() const {
  for (const Position position : joined - lagging) {
    if (view.members[position].accepts_empty_disk()) return false;
  }
  return !is_throttled();
}

CutConditions GroupState::get_cut_conditions(GroupId group, const GroupView& proposed) const {
  const bool has_closed_rows = phase != LeaderPhase::kOpen || recovery.has_closed_rows();
  const bool has_unreachable_member =
      !unreachable.empty() || !proposed.get_positions(MemberState::kUnreachable).empty();
  const CommitIndex stable_index = commits.get_stable_index();
  const Epoch stable_epoch = stable_index >= inherited_index ? get_stamp_epoch(stable_index) : Epoch{};
  return {.group = group,
          .epoch = proposed.epoch,
          .has_closed_rows = has_closed_rows,
          .stable_epoch = has_unreachable_member ? Epoch{} : stable_epoch,
          .has_uncovered_rows = phase != LeaderPhase::kOpen || !recovery.get_uncovered_classes().empty(),
          .active_stable_epoch = stable_epoch,
          .pool = tables.get_pool()};
}

PositionSet GroupState::get_outdated_positions(const GroupView& candidate) const {
  PositionSet outdated =
      candidate.get_positions(MemberState::kOut) | candidate.get_positions(MemberState::kCatchingUp);
  for (Position position = 0; position < sessions.size(); ++position) {
    if (recovery.is_outdated(position)) outdated.insert(position);
  }
  return outdated;
}

}  // namespace batchstore
