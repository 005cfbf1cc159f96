// Moves a group from epoch to epoch: writes the next view to the metadata store, fences the members, checks
// their disks, and applies the recovery rule. See docs/protocol.md.
#pragma once

#include "coordinator/membership_policy.h"

namespace batchstore {

class ViewChanger {
 public:
  struct Callbacks {
    Callback on_fenced;    // group.view has changed.
    Callback on_resolved;  // The recovery rule has run.
    Callback on_deposed;   // Another leader has written a view.
  };

  ViewChanger(const CoordinatorContext& context, GroupState& group, const FailureDetector& detector,
              Callbacks callbacks);

  // Fences the members of a view that has been written at `revision`.
  void install_view(const ViewProposal& proposal, int64_t revision);
  // Starts a view change if one is needed and none is being written.
  void propose_if_needed();
  void handle_fence_reply(Position position, FenceReply reply);
  // Steps down if the metadata store has a later term. No server reports one whose coordinator ended before
  // its first Fence, and this leader would otherwise learn of it only when it must evict a member.
  void check_stored_term();
  void set_drained(ServerId server, bool is_drained);

  // Returns how long a needed view change has been failing at the metadata store.
  Duration get_blocked_duration() const;
  CatalogProgress get_catalog_progress() const;

 private:
  bool needs_fence() const;
  bool may_add_members(bool is_view_urgent) const;
  void write_view(GroupView view);
  // Calls `on_view` unless this object has been destroyed by then.
  void read_stored_view(absl::AnyInvocable<void(const absl::StatusOr<StoredValue<GroupView>>&)> on_view);
  void reread_view();
  bool check_disks();
  void adopt_fenced_catalog();
  void apply_recovery_rule();

  const CoordinatorContext& context_;
  GroupState& group_;
  MembershipPolicy policy_;
  Callbacks callbacks_;
  Catalog fenced_catalog_;
  std::vector<ServerId> drained_;
  int64_t revision_ = 0;
  // A view of this leader that the store holds although its write seemed to fail. It was never fenced.
  std::optional<GroupView> unfenced_view_;
  bool is_checking_term_ = false;
  bool is_writing_ = false;
  // A failed write may still be applied. Until a later one succeeds, the store could hold an unfenced view.
  bool has_failed_write_ = false;
  std::optional<Duration> blocked_time_;
  // Metadata callbacks can outlive a deposed leader.
  std::shared_ptr<ViewChanger*> self_ = std::make_shared<ViewChanger*>(this);
};

}  // namespace batchstore
