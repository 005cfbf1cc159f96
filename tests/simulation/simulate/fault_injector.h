// Injects random faults for one phase of a simulation, within the limits under which the promises hold.
#pragma once

#include <set>

#include "simulation/simulate/workload.h"

namespace batchstore::simulation {

enum class FaultMode : uint8_t {
  // Any number of nodes fail at once. At most f servers of a group lose stored data.
  kUnlimited,
  // Like kUnlimited, but fewer servers than the distance have any fault.
  kRollback,
  // At most f servers of a group, or those of a zone that can be evicted, have any fault, and either the
  // metadata store or one coordinator per
  // group, the latter at most once in two seconds and beside at most half of the witnesses. Every lookup must
  // succeed.
  kSurvivable,
  // As kUnlimited with fewer faults, but each group is repeatedly reduced to another majority of its members.
  kOutage,
};

// Earlier contents of each server's disk. They outlast a phase.
using DiskArchive = std::map<ServerId, DiskSnapshot>;

class FaultInjector {
 public:
  // The cluster must have no damaged symbol, and be in sync unless `mode` is kOutage. Faults begin at once.
  FaultInjector(SimulatedCluster& cluster, Workload& workload, DiskArchive& archive, FaultMode mode);

  bool can_fail_metadata() const { return can_fail_metadata_; }
  // Ends every fault and starts every node. Returns false after a violation. Call it before destruction.
  bool end_faults();
  // Restarts the servers whose symbol files were corrupted. Their memory can hide a corrupt symbol from the
  // check that has it repaired, and the next phase would then exceed the fault limit.
  void restart_corrupted_servers();

 private:
  using Fault = void (FaultInjector::*)();

  bool is_unlimited() const { return mode_ == FaultMode::kUnlimited || mode_ == FaultMode::kOutage; }
  void choose_victims();
  void choose_faults();
  // `callback` does not run after end_faults.
  void schedule_while_active(Duration delay, Callback callback);
  void schedule_fault();
  FrameAction inspect_frame(const FrameInfo& info);

  // Logs the fault, and calls `undo` after `duration`, by default a random time, or in end_faults.
  void schedule_undo(const std::string& description, Callback undo, std::optional<Duration> duration = {});
  void run_undo(uint64_t number);
  // Returns the node of the triggering frame if it is a candidate, and otherwise a random candidate.
  ServerId draw_server(const std::vector<ServerId>& candidates);
  // Returns a node that may fail now.
  Node& draw_node();

  // In node_faults.cpp.
  void crash_node();
  void crash_servers();
  void crash_servers_and_leaders();
  void cut_node_power();
  void cut_cluster_power();
  void pause_node();
  void pause_cluster();
  void shut_down_node();
  void drain_server();
  void disturb_client();
  void fail_metadata_store();
  // In network_faults.cpp.
  void isolate_node();
  void block_random_links();
  void split_cluster();
  void delay_node();
  void delay_random_frames();
  void disturb_datagrams();
  void reset_connections();
  void hold_message_type();
  // In disk_faults.cpp.
  void fill_disk();
  void fill_all_disks();
  void stall_disk();
  void delay_disk_reads();
  void fail_disk_operations();
  void fail_reads_of_all_disks();
  void corrupt_symbols();
  void corrupt_log();
  void wipe_disk();
  void archive_disk();
  void restore_old_disk();
  // Replaces the disk of a stopped server by its archived copy, or by a mix of both.
  void restore_archived_disk(ServerId id);
  void lose_symbol_writes();
  bool may_lose_data(ServerId id) const { return std::ranges::count(damaged_servers_, id) != 0; }
  // In staged_faults.cpp.
  void interrupt_roll_forward();
  void restart_leaders();
  void isolate_leader_with_witnesses();
  void interrupt_import_parts();
  // In zone_faults.cpp.
  // Returns the group's servers in faulty_zone_, or none if it would not survive their loss.
  std::vector<ServerId> list_survivable_zone_servers(GroupId group, bool has_restarted_servers) const;
  // Unless the mode is unlimited, fails all nodes that may fail.
  void fail_zone();
  void isolate_nodes(const std::vector<Node*>& nodes);
  // In outage_faults.cpp.
  void schedule_outage();
  // Lasts until the next outage, or the end of the phase.
  void start_outage();
  std::set<ServerId> draw_surviving_servers(GroupId group);
  void replace_running_servers(GroupId group);
  void replace_disk(ServerId id);

  void block_links(const std::string& description, std::vector<std::pair<std::string, std::string>> links,
                   std::optional<Duration> duration = {});
  // Returns the servers, coordinators, gateways and witnesses.
  std::vector<Node*> list_nodes();
  // Also includes the clients and the metadata store.
  std::vector<std::string> list_hosts();
  // Returns one or, less often, a random number of the candidates.
  std::vector<ServerId> draw_servers(const std::vector<ServerId>& candidates);

  SimulatedCluster& cluster_;
  Workload& workload_;
  DiskArchive& archive_;
  Random& random_;
  const FaultMode mode_;
  const bool can_fail_metadata_;
  const Duration mean_fault_interval_;
  const Duration max_fault_duration_;

  std::set<ServerId> hot_holders_;         // Of one hot row. Faults prefer them.
  std::string faulty_zone_;                // May be empty.
  std::vector<ServerId> faulty_servers_;   // May become unavailable.
  std::vector<ServerId> damaged_servers_;  // May lose stored data. A subset of faulty_servers_.
  std::set<ServerId> corrupted_servers_;
  std::vector<size_t> faulty_coordinators_;
  size_t faulty_witness_count_ = 0;  // The first ones.
  std::vector<Fault> faults_;
  std::map<uint64_t, Callback> undos_;
  uint64_t undo_count_ = 0;

  // The next fault waits for a frame of this type, and prefers one of its two hosts.
  std::optional<MessageType> trigger_type_;
  std::string trigger_host_;
  std::optional<std::pair<MessageType, std::string>> held_frames_;  // The type, and the host at either end.
  FrameHook roll_forward_hook_;
  FrameHook import_hook_;
  // Scheduled events outlive the injector, and do nothing once this is false.
  std::shared_ptr<bool> is_active_ = std::make_shared<bool>(true);
};

}  // namespace batchstore::simulation
