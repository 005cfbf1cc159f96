// The fixture of the gateway tests: two groups, whose clients' connections are observed.
#pragma once

#include "placement/placement.h"
#include "protocol/plan_messages.h"
#include "simulation/scenarios/catalog_scenario.h"

namespace batchstore::simulation {

class GatewayScenario : public CatalogScenario {
 protected:
  // Adds uncached clients until there are `client_count`, and lets each find its gateway.
  void start_gateways(uint32_t gateway_count, size_t client_count, uint32_t read_budget = 0,
                      const Limits& limits = {}) {
    start_cluster({.layout_server_count = 14,
                   .read_budget = read_budget,
                   .limits = limits,
                   .gateway_count = gateway_count},
                  {.cache_bytes = 1 << 20});
    cluster_->set_frame_hook([this](const FrameInfo& info) {
      if (PlanRequestBatch batch;
          info.source.starts_with("client") && decode_message(info.frame, batch) && !batch.is_from_gateway)
        routes_[std::string(info.source)] = info.destination;
      if (info.source.starts_with("client") && info.destination.starts_with("coordinator"))
        ++coordinator_frame_count_;
      return hook_ ? hook_(info) : FrameAction::kDeliver;
    });
    while (cluster_->clients.size() < client_count) cluster_->add_client({.cache_bytes = 0});
    run_load(2s);
    coordinator_frame_count_ = 0;
  }

  // Each client starts a lookup in both groups every `interval`. Returns the highest latency.
  Duration run_load(Duration duration, Duration interval = 50ms) {
    const EventQueue& events = cluster_->world.events;
    const auto client_count = std::ssize(cluster_->clients);
    Duration slowest{};
    int64_t pending_count = 0;
    for (int64_t index = 0; index < duration / interval * client_count; ++index) {
      ++pending_count;
      cluster_->clients[index % client_count].start_read(
          *table_, {find_row(0, 100 + index % 400), find_row(1, 100 + index % 400)}, kCallTimeout,
          [&, start_time = events.get_time()](const Status& status) {
            EXPECT_EQ(status.message, "");
            slowest = std::max(slowest, events.get_time() - start_time);
            --pending_count;
          });
      run_for(interval / client_count);
    }
    wait_until([&] { return pending_count == 0; });
    return slowest;
  }

  // Returns the first row of the group from `first_id` on.
  int64_t find_row(GroupId group, int64_t first_id = 0) {
    if (!placement_) placement_.emplace(table_->spec, cluster_->layout->get_parameters());
    while (placement_->locate_row(first_id).group != group) ++first_id;
    return first_id;
  }

  // Returns how many clients sent their last plan request to a host whose name starts with `prefix`.
  size_t count_clients(std::string_view prefix) const {
    return std::ranges::count_if(routes_,
                                 [&](const auto& route) { return route.second.starts_with(prefix); });
  }

  void separate_hosts(const std::string& first, const std::string& second) {
    cluster_->world.links.block_link(first, second);
    cluster_->world.links.block_link(second, first);
  }

  CoordinatorNode& get_standby(GroupId group) {
    CoordinatorNode& first = cluster_->coordinators[size_t{2} * group];
    return cluster_->find_leader(group) == &first ? cluster_->coordinators[size_t{2} * group + 1] : first;
  }

  void set_hook(FrameHook hook) {
    hook_ = std::move(hook);
    cluster_->world.links.retry_held_frames();
  }

  std::map<std::string, std::string> routes_;  // From each client to the host of its last plan request.
  size_t coordinator_frame_count_ = 0;         // From clients.

 private:
  FrameHook hook_;
  std::optional<Placement> placement_;
};

}  // namespace batchstore::simulation
