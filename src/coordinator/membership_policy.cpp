#include "coordinator/membership_policy.h"

#include <algorithm>

#include "config/failure_domain.h"

namespace batchstore {
namespace {

constexpr int kMaxReturnDelayFactor = 16;  // Times the settle timeout.
// Bounds the time of one selection of evictions. The next heartbeat's continues with the other candidates.
constexpr uint64_t kMaxDistanceComputations = 32;

Member make_joiner(const Member& previous, Epoch epoch) {
  return {.server = previous.server,
          .state = MemberState::kCatchingUp,
          .joined_epoch = epoch,
          .reachable_epoch = epoch,
          .required_stamp = previous.required_stamp,
          .replacement_epoch = previous.replacement_epoch,
          .replaced_server = previous.replaced_server};
}

// No stored view precedes it, so the replaced server never counts as returned.
constexpr Epoch kIrreversibleReplacementEpoch = 1;

// A chain of spares that have not finished their rebuilds replaces one server. If that server has had the
// position back, it may have failed before it stored that view, so only this one can record its return.
void replace_server(GroupView& view, Position position, ServerId server) {
  Member& member = view.members[position];
  Member successor{.server = server,
                   .replacement_epoch = member.replacement_epoch,
                   .replaced_server = member.replaced_server};
  if (member.replacement_epoch == 0) {
    successor.replacement_epoch = view.epoch;
    successor.replaced_server = member.server;
  } else if (member.server == member.replaced_server) {
    successor.replacement_epoch = kIrreversibleReplacementEpoch;
  }
  member = successor;
  view.roster_epoch = view.epoch;
}

bool has_server(const GroupView& view, ServerId server) {
  return std::ranges::find(view.members, server, &Member::server) != view.members.end();
}

std::vector<CommitIndex> list_durable_indexes(const GroupState& group) {
  std::vector<CommitIndex> indexes;
  for (const MemberSession& session : group.sessions) indexes.push_back(session.reply.progress.durable_index);
  return indexes;
}

}  // namespace

MembershipPolicy::MembershipPolicy(const GroupState& group)
    : group_(group), drained_(group.view.drained), positions_(group.view.members.size()) {
  for (const Position position : group.view.get_lagging_positions())
    positions_[position].last_lag_time = group.start_time;
}

void MembershipPolicy::set_drained(ServerId server, bool is_drained) {
  std::erase(drained_, server);
  if (is_drained) drained_.insert(std::ranges::lower_bound(drained_, server), server);
}

GroupView MembershipPolicy::choose_view(const MembershipInput& input) {
  GroupView view = group_.view;
  view.epoch = std::max(view.epoch + 1, input.min_epoch);
  view.drained = drained_;
  update_out_durations(input.now);
  demote_old_disks(view);
  // Members that have not reported count against the eviction limit. A failed one would become unreachable
  // instead of out, which stops the writes and roll-forwards of its rows.
  if (!group_.awaits_first_replies(input.now)) remove_members(view, input);
  for (Position position = 0; position < view.members.size(); ++position) {
    if (view.members[position] == group_.view.members[position]) add_member(view, position, input);
    update_lag_flag(view.members[position], position, input);
    // Only a catch-up makes a member count as a copy again.
    BATCHSTORE_CHECK(group_.view.members[position].state != MemberState::kOut ||
                     view.members[position].state == MemberState::kOut ||
                     view.members[position].state == MemberState::kCatchingUp);
  }
  // An earlier leader that is not deposed relies on the witnesses that it knows.
  if (group_.phase != LeaderPhase::kOpen) return view;
  view.opened_revision = view.address_revision;
  view.witness_count = group_.quorum.choose_witness_count();
  view.server_witnesses = {};
  return view;
}

void MembershipPolicy::update_out_durations(Duration now) {
  const Duration elapsed = now - std::exchange(last_choice_time_, now);
  for (Position position = 0; position < positions_.size(); ++position) {
    PositionRecord& record = positions_[position];
    const MemberState state = group_.view.members[position].state;
    if (std::exchange(record.state, state) != state) continue;
    if (state == MemberState::kOut) record.out_duration += elapsed;
    if (state == MemberState::kInSync) record.out_duration -= elapsed;
    record.out_duration = std::clamp(record.out_duration, {}, group_.config.timing.replacement_delay);
  }
}

void MembershipPolicy::demote_old_disks(GroupView& view) const {
  const PositionSet sources = view.get_positions(MemberState::kInSync) & group_.joined;
  for (Position position = 0; position < view.members.size(); ++position) {
    Member& member = view.members[position];
    if (group_.recovery.get_disk_check(position) != DiskCheck::kOld) continue;
    // An old store may have tables that have been dropped since. And if the others lack a commit, only a
    // command may decide what to keep.
    const bool has_old_store = group_.recovery.has_old_store(position);
    if (has_old_store &&
        !group_.commits.has_holder_of_each_commit(group_.joined, list_durable_indexes(group_)))
      continue;
    const bool has_no_rows = group_.tables.get_entries().empty() && !has_old_store;
    // Otherwise its real disk, which may only be unmounted, is needed, and must count again if it returns.
    if (member.state == MemberState::kCatchingUp || has_no_rows ||
        group_.classes.is_decodable(position, sources - group_.incomplete)) {
      BATCHSTORE_PROBE("membership.old_disk_demoted");
      member = make_joiner(member, view.epoch);
    } else {
      BATCHSTORE_PROBE("membership.old_disk_kept");
    }
  }
}

PositionSet MembershipPolicy::select_leaving_members(const GroupView& view,
                                                     const MembershipInput& input) const {
  const PositionSet working = view.get_active_positions() - input.failed;
  const size_t half = view.members.size() / 2;
  PositionSet leaving;
  for (const Position position : working) {
    const bool is_drained = std::ranges::binary_search(drained_, view.members[position].server);
    const bool has_successor = is_reclaimed(view, position, input);
    if (!is_drained && !has_successor && !(input.full_outliers | input.obstructing).contains(position))
      continue;
    const size_t remaining_count = working.size() - leaving.size() - 1;
    // The next view gives a drained member's position to a spare.
    const bool has_spare =
        is_drained && group_.phase == LeaderPhase::kOpen && !list_spares(view, input).empty();
    if (remaining_count > half || (remaining_count == half && (has_successor || has_spare)))
      leaving.insert(position);
  }
  return leaving;
}

PositionSet MembershipPolicy::list_eviction_candidates(const GroupView& view,
                                                       const MembershipInput& input) const {
  const PositionSet leaving = select_leaving_members(view, input);
  PositionSet candidates;
  for (const Position position : view.get_up_to_date_positions()) {
    const Member& member = view.members[position];
    const DiskCheck check = group_.recovery.get_disk_check(position);
    // Such a member waits for others. Its report is needed to cover its rows.
    if (check == DiskCheck::kUndecided || check == DiskCheck::kOld) continue;
    const bool has_failed =
        member.is_active() ? input.failed.contains(position) : !may_return(member.server, input);
    if (has_failed || leaving.contains(position)) candidates.insert(position);
  }
  return candidates;
}

PositionSet MembershipPolicy::select_evictions(const GroupView& view, const PositionSet& candidates,
                                               const PositionSet& leaving, uint32_t skip_limit) const {
  const PositionSet outdated = group_.get_outdated_positions(view);
  const PositionSet out = view.get_positions(MemberState::kOut);
  const auto can_evict = [&](const PositionSet& evicted) {
    // An unreachable member that answers still confirms the term. select_leaving_members has its own limit.
    const bool keeps_majority = 2 * (out | evicted).size() < view.members.size() ||
                                !(evicted - leaving).intersects(group_.responsive);
    return keeps_majority && group_.classes.is_durable_without(outdated | evicted | group_.incomplete) &&
           group_.classes.is_durable_without(outdated | evicted, skip_limit);
  };
  // The common case, also for a whole zone, computes at most two residual distances.
  if (candidates.empty() || can_evict(candidates)) return candidates;
  const uint64_t computation_limit = group_.classes.get_computation_count() + kMaxDistanceComputations;
  PositionSet evicted;
  for (const Position position : candidates) {
    if (group_.classes.get_computation_count() >= computation_limit) break;
    evicted.insert(position);
    if (!can_evict(evicted)) evicted.erase(position);
  }
  return evicted;
}

uint32_t MembershipPolicy::find_lowest_skip_limit(const PositionSet& evicted) const {
  if (!group_.recovery.get_uncovered_classes().empty()) return group_.view.skip_limit;
  const PositionSet remaining = (group_.active | group_.unreachable) - evicted;
  return std::min(group_.view.skip_limit,
                  std::max(group_.commits.count_lacking_holders(remaining, list_durable_indexes(group_)),
                           group_.recovery.count_unprepared_holders(remaining, group_.tables)));
}

void MembershipPolicy::remove_members(GroupView& view, const MembershipInput& input) {
  const PositionSet leaving = select_leaving_members(view, input);
  const PositionSet candidates = list_eviction_candidates(view, input);
  PositionSet evicted = select_evictions(view, candidates, leaving, 0);
  target_skip_limit_ = group_.classes.compute_skip_limit(group_.get_outdated_positions(view) | evicted);
  if (target_skip_limit_ < view.skip_limit && find_lowest_skip_limit(evicted) > target_skip_limit_) {
    BATCHSTORE_PROBE("membership.eviction_awaits_copies");
    evicted = select_evictions(view, candidates, leaving, view.skip_limit);
  } else if (target_skip_limit_ < view.skip_limit || !group_.recovery.has_closed_rows()) {
    view.skip_limit = target_skip_limit_;
  }
  for (Position position = 0; position < view.members.size(); ++position) {
    Member& member = view.members[position];
    // The failures may have been detected before the installed view evicted the member.
    const bool has_failed =
        member.is_active() && member == group_.view.members[position] && input.failed.contains(position);
    // `leaving` omits failed members, and `has_failed` those that `view` demotes. A full one would fail
    // writes.
    const bool must_leave =
        leaving.contains(position) || (input.failed & input.full_outliers).contains(position);
    if (evicted.contains(position) ||
        (member.state == MemberState::kCatchingUp && (has_failed || must_leave))) {
      member.state = MemberState::kOut;
    } else if (has_failed) {
      BATCHSTORE_PROBE("membership.marked_unreachable");
      member.state = MemberState::kUnreachable;
    }
    const bool is_out = member.state == MemberState::kOut;
    const bool was_silent = input.silent.contains(position);
    const bool is_running =
        was_silent ? is_out && group_.sessions[position].connection != 0 : group_.joined.contains(position);
    if ((has_failed && is_running) ||
        (is_out && group_.active.contains(position) && input.obstructing.contains(position)))
      delay_return(member.server, input.now, was_silent);
  }
}

void MembershipPolicy::delay_return(ServerId server, Duration now, bool was_silent) {
  const Duration min_delay = group_.config.timing.get_settle_timeout();
  const Duration max_delay = kMaxReturnDelayFactor * min_delay;
  ReturnBackoff& backoff = backoffs_[server];
  const Duration first_delay = was_silent ? Duration{} : min_delay;
  backoff.delay = backoff.return_time < now - max_delay ? first_delay
                                                        : std::clamp(2 * backoff.delay, min_delay, max_delay);
  backoff.was_silent = was_silent;
  backoff.return_time = now + backoff.delay;
}

bool MembershipPolicy::may_return(ServerId server, const MembershipInput& input) const {
  const auto backoff = backoffs_.find(server);
  // A server that only pauses is better than none, if rows are unwritable without it.
  return std::ranges::binary_search(input.ready_servers, server) &&
         (backoff == backoffs_.end() || input.now >= backoff->second.return_time ||
          (backoff->second.was_silent && !group_.unreachable.empty()));
}

void MembershipPolicy::add_member(GroupView& view, Position position, const MembershipInput& input) {
  Member& member = view.members[position];
  const MemberProgress& progress = group_.sessions[position].reply.progress;
  if (member.state == MemberState::kOut) return fill_position(view, position, input);
  if (member.state == MemberState::kUnreachable && may_return(member.server, input) &&
      group_.recovery.get_disk_check(position) == DiskCheck::kPassed) {
    BATCHSTORE_PROBE("membership.unreachable_returned");
    member.state = MemberState::kInSync;
    member.reachable_epoch = view.epoch;
  }
  // A catch-up copies only stable commits. A promotion lets the members that have the others be evicted.
  if (member.state == MemberState::kCatchingUp && progress.caught_up_epoch == member.joined_epoch &&
      progress.durable_index >= group_.inherited_index && !input.cut_off.contains(position)) {
    if (group_.recovery.may_lack_delta(position, group_.tables)) {
      return BATCHSTORE_PROBE("membership.promotion_awaits_holder");
    }
    member.state = MemberState::kInSync;
    member.replacement_epoch = 0;
    member.replaced_server = 0;
  }
}

// An earlier leader that is not deposed could still count the spare in its quorums.
bool MembershipPolicy::is_reclaimed(const GroupView& view, Position position,
                                    const MembershipInput& input) const {
  const ServerId server = view.members[position].replaced_server;
  return input.returned.contains(position) && view.members[position].replacement_epoch != 0 &&
         group_.phase == LeaderPhase::kOpen && !has_server(view, server) &&
         !has_server(group_.view, server) && may_return(server, input) &&
         !std::ranges::binary_search(drained_, server);
}

std::vector<ServerId> MembershipPolicy::list_spares(const GroupView& view,
                                                    const MembershipInput& input) const {
  std::vector<ServerId> spares = input.ready_servers;
  std::erase_if(spares, [&](ServerId server) {
    return has_server(view, server) || has_server(group_.view, server) || !may_return(server, input) ||
           std::ranges::binary_search(drained_, server);
  });
  for (const Position position : input.returned) {
    if (is_reclaimed(view, position, input)) std::erase(spares, view.members[position].replaced_server);
  }
  return spares;
}

ServerId MembershipPolicy::choose_spare(const GroupView& view, Position position,
                                        const std::vector<ServerId>& spares) const {
  const PositionSet out = view.get_positions(MemberState::kOut);
  const auto list_domain_positions = [&](const NodeConfig& spare, DomainLevel level) {
    PositionSet positions;
    for (Position other = 0; other < view.members.size(); ++other) {
      const NodeConfig& server = group_.config.servers[view.members[other].server];
      if (get_domain_key(server, level) == get_domain_key(spare, level)) positions.insert(other);
    }
    return positions;
  };
  std::vector<std::tuple<int64_t, size_t, size_t, ServerId>> costs;
  for (const ServerId server : spares) {
    const NodeConfig& spare = group_.config.servers[server];
    PositionSet zone = list_domain_positions(spare, DomainLevel::kZone);
    zone.insert(position);
    costs.emplace_back(-int64_t{group_.classes.compute_residual_distance(zone)},
                       (list_domain_positions(spare, DomainLevel::kHost) - out).size(),
                       (list_domain_positions(spare, DomainLevel::kRack) - out).size(), server);
  }
  return std::get<3>(std::ranges::min(costs));
}

void MembershipPolicy::fill_position(GroupView& view, Position position, const MembershipInput& input) {
  Member& member = view.members[position];
  Duration& out_duration = positions_[position].out_duration;
  if (is_reclaimed(view, position, input)) {
    BATCHSTORE_PROBE("membership.position_reclaimed");
    replace_server(view, position, member.replaced_server);
  } else if (!may_return(member.server, input) || std::ranges::binary_search(drained_, member.server)) {
    const bool is_due = std::ranges::binary_search(drained_, member.server) ||
                        out_duration >= group_.config.timing.replacement_delay;
    // An earlier leader that is not deposed could still count the old server in its quorums.
    if (!is_due || group_.phase != LeaderPhase::kOpen) return;
    const std::vector<ServerId> spares = list_spares(view, input);
    if (spares.empty()) return;
    BATCHSTORE_PROBE("membership.spare_assigned");
    replace_server(view, position, choose_spare(view, position, spares));
  }
  if (member.server != group_.view.members[position].server) out_duration = {};
  member = make_joiner(member, view.epoch);
}

void MembershipPolicy::update_lag_flag(Member& member, Position position, const MembershipInput& input) {
  std::optional<Duration>& last_lag_time = positions_[position].last_lag_time;
  if (input.demoted.contains(position)) last_lag_time = input.now;
  if (member.state != MemberState::kInSync) last_lag_time.reset();
  member.is_lagging = last_lag_time > input.now - group_.config.timing.get_settle_timeout();
}

}  // namespace batchstore
