#include "coordinator/membership_policy.h"

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

bool is_drained(const GroupView& view, ServerId server) {
  return std::find(view.drained.begin(), view.drained.end(), server) != view.drained.end();
}

Member make_joiner(ServerId server, Epoch epoch) {
  return {server, MemberState::kCatchingUp, epoch, epoch, 0};
}

}  // namespace

bool MembershipPolicy::remove_members(GroupView& view) const {
  // Without a majority this leader may be the one that is cut off.
  if (!group_.knows_stable_index || group_.count_responsive_members() < context_.get_majority()) return false;
  const std::vector<Member> previous = view.members;
  for (const Position position : group_.active) {
    if (!group_.followers[position].has_old_disk) continue;
    BATCHSTORE_PROBE("membership.old_disk_demoted");
    view.members[position] = make_joiner(view.members[position].server, view.epoch);
  }
  PositionSet outdated = group_.get_outdated_positions(view);
  for (Position position = 0; position < view.members.size(); ++position) {
    Member& member = view.members[position];
    const bool has_failed = member.state == MemberState::kUnreachable
                                ? !group_.is_responsive(member.server) || !detector_.may_return(position)
                                : detector_.get_failed().contains(position);
    if (member.state == MemberState::kOut || (!has_failed && !is_drained(view, member.server))) continue;
    PositionSet extended = outdated;
    extended.insert(position);
    if (member.state == MemberState::kCatchingUp ||
        context_.environment.layout->is_durable_without(extended)) {
      member.state = MemberState::kOut;
      outdated = extended;
    } else if (has_failed && member.state == MemberState::kInSync) {
      BATCHSTORE_PROBE("membership.marked_unreachable");
      member.required_index = get_required_index(member, group_.commits.get_stable_index());
      member.state = MemberState::kUnreachable;
    }
  }
  return view.members != previous;
}

bool MembershipPolicy::add_members(GroupView& view) {
  bool has_changed = false;
  for (Position position = 0; position < view.members.size(); ++position) {
    Member& member = view.members[position];
    if (member.state != MemberState::kOut) out_times_[position].reset();
    if (member != group_.view.members[position]) continue;  // Just removed.
    if (member.state == MemberState::kOut) {
      has_changed |= fill_position(view, position);
    } else if (member.state == MemberState::kUnreachable && group_.is_responsive(member.server) &&
               detector_.may_return(position)) {
      BATCHSTORE_PROBE("membership.unreachable_returned");
      member.state = MemberState::kInSync;
      member.reachable_epoch = view.epoch;
      has_changed = true;
    } else if (member.state == MemberState::kCatchingUp && group_.is_resolved && group_.is_fenced(position) &&
               group_.followers[position].report.caught_up_epoch == member.joined_epoch &&
               has_pending_deltas(position)) {
      member.state = MemberState::kInSync;
      has_changed = true;
    } else if (member.accepts_empty_disk() && group_.followers[position].report.durable_index != 0) {
      member.required_index = group_.followers[position].report.durable_index;
      has_changed = true;
    }
  }
  return has_changed;
}

// A catch-up copies only committed writes, but a pending delta may have been acknowledged too. A promotion
// lets the members that have it be evicted, so the new member must have it first.
bool MembershipPolicy::has_pending_deltas(Position position) const {
  for (const auto& [row, roll_forward] : group_.roll_forwards) {
    if (!roll_forward.is_replicated && group_.tables.get_holders(row).contains(position)) return false;
  }
  if (group_.unreachable.empty()) return true;
  // The roll-forwards are complete for the rows of a symbol only if serving members can decode it. Any other
  // member in sync may have an old copy.
  const Layout& layout = *context_.environment.layout;
  const LayoutParameters& parameters = context_.get_parameters();
  PositionSet down;
  for (Position other = 0; other < parameters.position_count; ++other) {
    if (!group_.followers[other].report.is_serving) down.insert(other);
  }
  for (Pattern pattern = 0; pattern < (parameters.is_replicated ? parameters.pattern_count : 1); ++pattern) {
    if (!layout.get_symbol_slots(pattern, position).empty() &&
        !layout.find_recovery_set({pattern, position}, down)) {
      BATCHSTORE_PROBE("membership.promotion_awaits_holder");
      return false;
    }
  }
  return true;
}

bool MembershipPolicy::fill_position(GroupView& view, Position position) {
  Member& member = view.members[position];
  const Duration now = context_.get_time();
  const Duration out_time = out_times_[position].value_or(now);
  out_times_[position] = out_time;
  if (is_ready(member.server, view) && detector_.may_return(position)) {
    member = make_joiner(member.server, view.epoch);
    return true;
  }
  // Until a majority is fenced, an earlier leader could still count the old server towards its lease.
  const bool is_due =
      is_drained(view, member.server) || now - out_time >= context_.get_timing().replacement_delay;
  const std::optional<ServerId> spare =
      is_due && group_.has_fenced_majority ? find_spare(view) : std::nullopt;
  if (!spare) return false;
  BATCHSTORE_PROBE("membership.spare_assigned");
  member = make_joiner(*spare, view.epoch);
  out_times_[position].reset();  // The spare may be evicted before add_members sees it as a member.
  view.roster_epoch = view.epoch;
  return true;
}

bool MembershipPolicy::is_ready(ServerId server, const GroupView& view) const {
  const ServerLink& link = context_.links.get_link(server);
  const Duration now = context_.get_time();
  const Duration timeout = context_.get_timing().eviction_timeout;
  return link.has_replied && link.probe_reply.is_ready && link.get_silence(now) < timeout / 2 &&
         now - link.probe_reply_time < timeout && !is_drained(view, server) && !detector_.is_cut_off(server);
}

std::optional<ServerId> MembershipPolicy::find_spare(const GroupView& view) const {
  for (const ServerId server : context_.links.get_servers()) {
    const auto is_server = [&](const Member& member) { return member.server == server; };
    if (is_ready(server, view) && std::none_of(view.members.begin(), view.members.end(), is_server) &&
        std::none_of(group_.view.members.begin(), group_.view.members.end(), is_server)) {
      return server;
    }
  }
  return std::nullopt;
}

}  // namespace batchstore
