#include "coordinator/view_changer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

bool has_imported_table(const Catalog& catalog) {
  return std::ranges::any_of(catalog.tables, has_imported_rows, &TableSpec::state);
}

}  // namespace

ViewChanger::ViewChanger(const CoordinatorContext& context, GroupState& group,
                         const FailureDetector& detector, Callbacks callbacks)
    : context_(context), group_(group), policy_(context, group, detector), callbacks_(std::move(callbacks)) {}

void ViewChanger::install_view(const ViewProposal& proposal, int64_t revision) {
  const GroupView previous = std::exchange(group_.view, proposal.view);
  const GroupView& view = group_.view;
  if (previous.epoch == 0) drained_ = view.drained;
  revision_ = revision;
  unfenced_view_.reset();
  fenced_catalog_ = proposal.catalog;
  const Duration now = context_.get_time();
  group_.view_change = {now - group_.get_view_change_age(), now, std::nullopt, std::nullopt,
                        !group_.view_change.end_time};
  ++context_.status.view_changes;
  group_.active = view.get_positions(MemberState::kInSync) | view.get_positions(MemberState::kCatchingUp);
  group_.unreachable = view.get_positions(MemberState::kUnreachable);
  group_.is_resolved = false;
  Fence fence{context_.environment.config.cluster_id, 0, view, proposal.catalog, group_.has_fenced_majority};
  for (Position position = 0; position < view.members.size(); ++position) {
    const Member& member = view.members[position];
    const bool has_changed = previous.epoch != 0 && previous.members[position] != member;
    if (has_changed &&
        !(previous.members[position].accepts_empty_disk() && member.state == MemberState::kInSync)) {
      spdlog::info("epoch {}: {} at position {} is {}", view.epoch,
                   context_.environment.config.servers[member.server].name, position,
                   get_state_name(member.state));
      if (member.state == MemberState::kOut) ++context_.status.evictions;
    }
    Follower& follower = group_.followers[position];
    if (previous.epoch == 0) follower.may_lack_table = has_imported_table(fenced_catalog_);
    follower = {.serving_connection = member.state == MemberState::kInSync ? follower.serving_connection : 0,
                .may_lack_table = follower.may_lack_table,
                .promise_end_time = follower.promise_end_time};
    const ConnectionId connection = proposal.connections[position];
    // A member that has just been removed is told too, so that it redirects its writers.
    if (connection == 0 || connection != group_.get_link(position).connection ||
        (!member.is_active() && !has_changed)) {
      continue;
    }
    if (member.is_active()) follower.fenced_connection = connection;
    fence.server = member.server;
    context_.links.send_request(member.server, fence);
  }
  callbacks_.on_fenced();
}

bool ViewChanger::needs_fence() const {
  if (has_failed_write_ || drained_ != group_.view.drained ||
      context_.catalog.get_catalog().generation != fenced_catalog_.generation ||
      static_cast<uint32_t>(group_.commits.get_commit_index()) >= kCounterRenewalThreshold) {
    return true;
  }
  for (const Position position : group_.active) {
    // A new connection may lead to a restarted process, whose disk must be checked.
    const bool is_new =
        !group_.is_fenced(position) && group_.is_responsive(group_.view.members[position].server);
    if (is_new || group_.followers[position].report.needs_new_epoch) return true;
  }
  return false;
}

bool ViewChanger::may_add_members(bool is_view_urgent) const {
  const Timing& timing = context_.get_timing();
  const ViewChangeTimes& times = group_.view_change;
  // An addition would restart an unfinished view change. But one that makes no progress may need it.
  if (!times.end_time && group_.get_view_change_age() < 4 * timing.eviction_timeout) return false;
  // Each view change pauses writes, so additions are collected for a while.
  return is_view_urgent ||
         context_.get_time() - times.end_time.value_or(times.fence_time) >= 4 * timing.heartbeat_interval;
}

void ViewChanger::propose_if_needed() {
  if (is_writing_) return;
  if (unfenced_view_) {
    BATCHSTORE_PROBE("view.unknown_write_superseded");
    GroupView view = *unfenced_view_;
    ++view.epoch;
    return write_view(std::move(view));
  }
  GroupView view = group_.view;
  ++view.epoch;
  view.drained = drained_;
  const bool is_urgent = policy_.remove_members(view) || needs_fence();
  const bool may_add = may_add_members(is_urgent);
  const bool has_added = may_add && policy_.add_members(view);
  if (is_urgent || has_added) return write_view(std::move(view));
  if (may_add) blocked_time_.reset();
}

void ViewChanger::write_view(GroupView view) {
  for (Position position = 0; position < view.members.size(); ++position) {
    if (view.members[position].server != group_.view.members[position].server)
      group_.discard_promise(position);
  }
  is_writing_ = true;
  if (!blocked_time_) blocked_time_ = context_.get_time();
  Buffer encoded = encode_metadata(view);
  context_.environment.metadata.compare_and_swap(
      get_view_key(context_.get_group()), revision_, std::move(encoded),
      [self = std::weak_ptr(self_),
       proposal = make_proposal(context_, std::move(view))](const absl::StatusOr<int64_t>& revision) {
        if (self.expired()) return;
        ViewChanger& changer = **self.lock();
        changer.has_failed_write_ = !revision.ok();
        if (!revision.ok()) return changer.reread_view();
        changer.is_writing_ = false;
        changer.blocked_time_.reset();
        changer.install_view(proposal, *revision);
      });
}

void ViewChanger::read_stored_view(
    absl::AnyInvocable<void(const absl::StatusOr<StoredValue<GroupView>>&)> on_view) {
  auto on_entry = [self = std::weak_ptr(self_),
                   on_view = std::move(on_view)](const absl::StatusOr<MetadataEntry>& entry) mutable {
    if (!self.expired()) on_view(decode_metadata<GroupView>(entry));
  };
  context_.environment.metadata.read_key(get_view_key(context_.get_group()), std::move(on_entry));
}

void ViewChanger::reread_view() {
  ++context_.status.metadata_errors;
  read_stored_view([this](const auto& stored) {
    is_writing_ = false;
    if (!stored.ok()) return;
    // A lower epoch means that the store has lost data. The next view replaces it.
    if (stored->value.leader_id != group_.view.leader_id && stored->value.epoch >= group_.view.epoch)
      return callbacks_.on_deposed();
    revision_ = stored->revision;
    if (stored->value.epoch > group_.view.epoch) unfenced_view_ = stored->value;
  });
}

void ViewChanger::check_stored_term() {
  if (std::exchange(is_checking_term_, true)) return;
  read_stored_view([this, epoch = group_.view.epoch](const auto& stored) {
    is_checking_term_ = false;
    if (stored.ok() && stored->value.epoch < epoch) has_failed_write_ = true;
    if (stored.ok() && stored->value.term > group_.view.term) callbacks_.on_deposed();
  });
}

void ViewChanger::set_drained(ServerId server, bool is_drained) {
  std::erase(drained_, server);
  if (is_drained) drained_.insert(std::lower_bound(drained_.begin(), drained_.end(), server), server);
}

Duration ViewChanger::get_blocked_duration() const {
  return blocked_time_ ? context_.get_time() - *blocked_time_ : Duration{};
}

CatalogProgress ViewChanger::get_catalog_progress() const {
  const uint64_t generation = group_.tables.get_catalog().generation;
  // A view that is not fenced yet may evict members on the basis of reports from before that catalog.
  const bool is_durable =
      !is_writing_ && !has_failed_write_ &&
      context_.environment.layout->is_durable_without(group_.get_outdated_positions(group_.view));
  return {generation, is_durable ? generation : 0};
}

void ViewChanger::handle_fence_reply(Position position, FenceReply reply) {
  if (reply.epoch != group_.view.epoch || group_.is_resolved) return;
  group_.commits.advance_stable_index(reply.stable_index);
  group_.followers[position].may_lack_table = reply.lacks_table;
  group_.followers[position].fence_reply = std::move(reply);
  PositionSet replied;
  for (const Position other : group_.active) {
    if (group_.followers[other].fence_reply) replied.insert(other);
  }
  if (replied.size() < context_.get_majority()) return;
  group_.has_fenced_majority = true;
  ViewChangeTimes& times = group_.view_change;
  if (!times.majority_reply_delay) times.majority_reply_delay = context_.get_time() - times.fence_time;
  const LayoutParameters& parameters = context_.get_parameters();
  if (!group_.knows_stable_index &&
      !is_stable_index_current(group_.view, replied, group_.commits.get_stable_index(),
                               parameters.fault_limit)) {
    BATCHSTORE_PROBE("recovery.stable_index_unconfirmed");
    return;
  }
  group_.knows_stable_index = true;
  if (replied != group_.active) return;
  // With that many unreachable, a pending delta could be on none of the members that replied.
  if (!parameters.is_replicated && group_.unreachable.size() >= parameters.distance) return;
  check_disks() ? apply_recovery_rule() : propose_if_needed();
}

bool ViewChanger::check_disks() {
  bool are_all_current = true;
  for (const Position position : group_.active) {
    Follower& follower = group_.followers[position];
    const Member& member = group_.view.members[position];
    follower.has_old_disk =
        !is_disk_current(member, follower.fence_reply.value(), group_.commits.get_stable_index());
    if (!follower.has_old_disk) continue;
    spdlog::warn("{} has an empty or outdated disk", context_.environment.config.servers[member.server].name);
    are_all_current = false;
  }
  return are_all_current;
}

void ViewChanger::adopt_fenced_catalog() {
  if (fenced_catalog_.generation == group_.tables.get_catalog().generation) return;
  group_.tables.set_catalog(fenced_catalog_);
  for (const Position position : group_.unreachable) {
    group_.followers[position].may_lack_table = has_imported_table(fenced_catalog_);
  }
}

void ViewChanger::apply_recovery_rule() {
  RecoveryRule rule;
  for (const CommitLog::Entry& entry : group_.commits.get_unstable_commits()) rule.add_commit(entry.commit);
  for (const CommitEntry& commit : group_.commits.get_unconfirmed_commits()) rule.add_commit(commit);
  for (const Position position : group_.view.get_positions(MemberState::kInSync)) {
    for (const DeltaReport& report :
         std::exchange(group_.followers[position].fence_reply.value().deltas, {})) {
      rule.add_report(position, report);
    }
  }
  // Otherwise a repair could take such a member back to before a commit that its symbol already contains.
  for (const Position position : group_.view.get_positions(MemberState::kCatchingUp)) {
    for (const DeltaReport& report : group_.followers[position].fence_reply.value().deltas) {
      rule.add_confirmation(report);
    }
  }
  Recovery recovery = rule.decide();
  adopt_fenced_catalog();
  group_.commits.start_epoch(group_.view.epoch, recovery.commits, group_.tables, group_.unreachable);
  group_.roll_forwards = std::move(recovery.roll_forwards);
  for (const auto& [row, roll_forward] : group_.roll_forwards) {
    group_.followers[roll_forward.source].unsent_roll_forwards.push_back(row);
  }
  if (!group_.has_recovered) {
    spdlog::info("term {} recovered {} commits and {} pending deltas", group_.view.term,
                 recovery.commits.size(), group_.roll_forwards.size());
  }
  group_.is_resolved = true;
  group_.has_recovered = true;
  callbacks_.on_resolved();
}

}  // namespace batchstore
