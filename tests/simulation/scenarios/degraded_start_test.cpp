// Erased disks and old copies in a group some of whose members were absent from its first epoch.
#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {
namespace {

class GroupStartsDegraded : public Scenario {
 protected:
  // Servers 0 to `down_count` - 1 are down from the group's first epoch.
  void start_degraded_cluster(ServerId down_count) {
    cluster_ = std::make_unique<SimulatedCluster>(/*seed=*/1, ClusterOptions{});
    for (ServerId id = 0; id < down_count; ++id) cluster_->servers[id].crash();
    ASSERT_NO_FATAL_FAILURE(create_clients_and_table());
    ASSERT_GE(cluster_->layout->get_parameters().fault_limit, 1);
    run_for(5s);
  }

  // Replaces the disk with the row's plain copy by `old_copy`, or erases it if there is none.
  void check_row_after_disk_loss(int64_t row, const std::vector<ServerId>& restarted_servers,
                                 const std::optional<DiskSnapshot>& old_copy = std::nullopt) {
    std::ranges::for_each(cluster_->servers, &Node::lose_power);
    std::ranges::for_each(cluster_->coordinators, &Node::lose_power);
    SimulatedDisk& disk = cluster_->servers[get_plain_server(row)].get_disk();
    old_copy ? disk.restore_snapshot(*old_copy) : disk.wipe();
    for (const ServerId id : restarted_servers) cluster_->servers[id].start();
    std::ranges::for_each(cluster_->coordinators, &Node::start);
    if (wait_for_call(start_read({row}, 1)) == ErrorCode::kOk) {
      EXPECT_EQ(table_->get_row(row).operations.back().value.put, 1);
    }
    std::ranges::for_each(cluster_->servers, &Node::start);
    run_for(10s);
    EXPECT_EQ(read_row(row, 1).put, 1) << "10 s after all servers returned";
  }

  void check_restart_of_absent_servers(ServerId down_count, bool restores_old_copy = false) {
    start_degraded_cluster(down_count);
    int64_t row = 0;
    while (get_holders(row).contains(2) || get_plain_server(row) < 3) ++row;
    std::optional<DiskSnapshot> old_copy;
    if (restores_old_copy) old_copy = cluster_->servers[get_plain_server(row)].get_disk().take_snapshot();
    write_row(WriteKind::kPut, row);
    run_for(10s);
    check_row_after_disk_loss(row, {0, 1, 2, get_plain_server(row)}, old_copy);
  }
};

TEST_F(GroupStartsDegraded, TwoAbsentServers) { check_restart_of_absent_servers(2); }
TEST_F(GroupStartsDegraded, ThreeAbsentServers) { check_restart_of_absent_servers(3); }

// The four servers that restart are a majority, but only the old copy has ever held a stable index.
TEST_F(GroupStartsDegraded, AbsentServersCannotValidateAnOldCopy) {
  check_restart_of_absent_servers(3, /*restores_old_copy=*/true);
}

TEST_F(GroupStartsDegraded, UnreachableMemberReturnsAndLosesItsDisk) {
  start_degraded_cluster(3);
  int64_t row = 0;
  while (get_plain_server(row) != 2) ++row;
  ServerId non_holder = 3;
  while (get_holders(row).contains(non_holder)) ++non_holder;
  ASSERT_LT(non_holder, 7);
  cluster_->servers[2].start();
  write_row(WriteKind::kPut, row);
  check_row_after_disk_loss(row, {0, 1, 2, non_holder});
}

}  // namespace
}  // namespace batchstore::simulation
