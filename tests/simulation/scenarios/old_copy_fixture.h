// The fixture of the scenarios that restore an old disk copy on a row's primary.
#pragma once

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {

class OldCopy : public Scenario {
 protected:
  // Selects a row whose primary is its last holder, which is also the last to be evicted.
  void start_with_layout(const ClusterOptions& options) {
    start_cluster(options);
    while (get_holders(row_).find_next(get_plain_server(row_) + 1) != kMaxPositions) ++row_;
    for (ServerId id = 0; id < cluster_->layout->get_parameters().position_count; ++id) {
      (get_holders(row_).contains(id) ? holders_ : non_holders_).push_back(id);
    }
  }

  ServerNode& get_holder(size_t index) { return cluster_->servers[holders_[index]]; }
  ServerNode& get_primary() { return cluster_->servers[holders_.back()]; }

  void wait_for_state(ServerId id, MemberState state) {
    wait_until([&] { return cluster_->get_view(0).members[id].state == state; });
  }

  void restart_coordinators() {
    std::ranges::for_each(cluster_->coordinators, &Node::crash);
    std::ranges::for_each(cluster_->coordinators, &Node::start);
  }

  int64_t row_ = 0;
  std::vector<ServerId> holders_;
  std::vector<ServerId> non_holders_;
};

}  // namespace batchstore::simulation
