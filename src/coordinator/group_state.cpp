#include "coordinator/group_state.h"

#include <algorithm>

namespace batchstore {

GroupState::GroupState(const CoordinatorContext& context)
    : followers(context.get_parameters().position_count),
      tables(context.environment.layout),
      commits(context.environment.config.limits.remembered_changes,
              context.environment.runtime.generate_random() | 1U),
      context_(context) {}

bool GroupState::has_lease() {
  const Duration now = context_.get_time();
  if (now < lease_end_time_) return true;
  std::vector<Duration> times;
  for (const Follower& follower : followers) {
    if (follower.promise_end_time) times.push_back(*follower.promise_end_time);
  }
  if (times.size() < context_.get_majority()) return false;
  const auto oldest = times.end() - static_cast<ptrdiff_t>(context_.get_majority());
  std::nth_element(times.begin(), oldest, times.end());
  lease_end_time_ = *oldest;
  return now < lease_end_time_;
}

void GroupState::discard_promise(Position position) {
  followers[position].promise_end_time.reset();
  lease_end_time_ = Duration::min();
}

Duration GroupState::get_view_change_age() const {
  return view_change.end_time ? Duration{} : context_.get_time() - view_change.start_time;
}

bool GroupState::is_responsive(ServerId server) const {
  const ServerLink& link = context_.links.get_link(server);
  return link.has_replied && link.get_silence(context_.get_time()) < context_.get_timing().eviction_timeout;
}

size_t GroupState::count_responsive_members() const {
  return static_cast<size_t>(
      std::count_if(view.members.begin(), view.members.end(),
                    [&](const Member& member) { return is_responsive(member.server); }));
}

PositionSet GroupState::get_outdated_positions(const GroupView& candidate) const {
  PositionSet outdated =
      candidate.get_positions(MemberState::kOut) | candidate.get_positions(MemberState::kCatchingUp);
  for (Position position = 0; position < followers.size(); ++position) {
    if (followers[position].may_lack_table) outdated.insert(position);
  }
  return outdated;
}

}  // namespace batchstore
