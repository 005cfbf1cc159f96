// Chooses each position's state in the next view.
#pragma once

#include "coordinator/failure_detector.h"

namespace batchstore {

class MembershipPolicy {
 public:
  MembershipPolicy(const CoordinatorContext& context, const GroupState& group,
                   const FailureDetector& detector)
      : context_(context),
        group_(group),
        detector_(detector),
        out_times_(context.get_parameters().position_count) {}

  // `view` is the fenced view with the next epoch. Evicts, demotes and marks unreachable. Returns whether it
  // changed anything.
  bool remove_members(GroupView& view) const;
  // Readmits, promotes and assigns spares. Returns whether it changed anything.
  bool add_members(GroupView& view);

 private:
  bool is_ready(ServerId server, const GroupView& view) const;
  std::optional<ServerId> find_spare(const GroupView& view) const;
  bool has_pending_deltas(Position position) const;
  bool fill_position(GroupView& view, Position position);

  const CoordinatorContext& context_;
  const GroupState& group_;
  const FailureDetector& detector_;
  std::vector<std::optional<Duration>> out_times_;
};

}  // namespace batchstore
