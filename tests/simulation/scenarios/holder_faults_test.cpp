// Random faults that are confined to one row's holders and the leader. The simulator spreads its faults over
// all nodes, and so rarely leaves a row with one current holder and an old copy.
#include "simulation/scenarios/old_copy_fixture.h"

namespace batchstore::simulation {
namespace {

// The parameter is the seed. Only the primary's disk loses data.
class HolderFaults : public OldCopy, public testing::WithParamInterface<uint64_t> {
 protected:
  void archive_disk_and_write_row() {
    old_copies_.push_back(get_primary().get_disk().take_snapshot());
    const auto is_complete = std::make_shared<bool>(false);
    run_for(1ns);
    cluster_->clients[0].start_write(*table_, random_.draw_element({WriteKind::kPut, WriteKind::kAdd}),
                                     {row_}, 1s, [is_complete](const Status&) { *is_complete = true; });
    if (random_.draw_boolean(0.25)) return run_for(random_.draw_duration(0us, 1500us));
    wait_until([&] { return *is_complete; });
  }

  void crash_holders_after_write() {
    archive_disk_and_write_row();
    for (const ServerId id : holders_) {
      random_.draw_boolean(0.5) ? cluster_->servers[id].lose_power() : cluster_->servers[id].crash();
    }
    if (random_.draw_boolean(0.8)) restart_coordinators();
    get_primary().get_disk().restore_snapshot(old_copies_.back());
  }

  void restart_primary_with_old_copy() {
    get_primary().crash();
    get_primary().get_disk().restore_snapshot(old_copies_[random_.draw_integer(0, old_copies_.size() - 1)]);
    get_primary().start();
  }

  void block_coordinator_links(const ServerNode& server) {
    for (const CoordinatorNode& coordinator : cluster_->coordinators) {
      cluster_->world.links.block_link(server.get_name(), coordinator.get_name());
    }
  }

  void run_random_step() {
    ServerNode& holder = get_holder(random_.draw_integer(0, holders_.size() - 1));
    if (random_.draw_boolean(0.6)) return random_.draw_boolean(0.6) ? holder.start() : holder.lose_power();
    switch (random_.draw_integer(0, 5)) {
      case 0:
        return crash_holders_after_write();
      case 1:
        return archive_disk_and_write_row();
      case 2:
        return restart_primary_with_old_copy();
      case 3:
        return restart_coordinators();
      case 4:
        return block_coordinator_links(holder);
      default:
        return cluster_->world.links.heal_partitions();
    }
  }

  Random random_{GetParam()};
  std::vector<DiskSnapshot> old_copies_;
};

TEST_P(HolderFaults, KeepTheRowLinearizable) {
  ClusterOptions options;
  if (random_.draw_boolean(0.67)) options = {.code = "replica3", .layout_server_count = 7};
  options.spares_per_group = random_.draw_boolean(0.33) ? 2 : 0;
  options.timing.replacement_delay = 6s;
  start_with_layout(options);
  for (size_t index = 0; index + 2 < holders_.size(); ++index) {
    if (random_.draw_boolean(0.8)) get_holder(index).crash();
  }
  run_for(3s);
  crash_holders_after_write();
  for (int step = 0; step < 30; ++step) {
    start_read({row_}, 1, 2s);
    run_for(random_.draw_duration(0ms, random_.draw_element({1ms, 100ms, 800ms, 3000ms, 5000ms})));
    run_random_step();
  }
  cluster_->world.links.heal_partitions();
  std::ranges::for_each(cluster_->servers, &Node::start);
  run_for(5s);
  read_row(row_);  // TearDown checks the history.
}

INSTANTIATE_TEST_SUITE_P(Seeds, HolderFaults, testing::Range<uint64_t>(0, 200));

}  // namespace
}  // namespace batchstore::simulation
