// The hosts that run the production Server, Coordinator, Gateway and Witness. A call that does not apply to a
// node's current state does nothing, so faults can overlap freely.
#pragma once

#include <deque>

#include "coordinator/coordinator.h"
#include "gateway/gateway.h"
#include "simulation/cluster/safety_monitor.h"
#include "simulation/cluster/simulated_planner.h"
#include "simulation/world/world.h"
#include "support/simulated_disk.h"
#include "witness/witness.h"

namespace batchstore::simulation {

struct NodeContext {
  World& world;
  const ClusterConfig& config;
  std::shared_ptr<const Layout> layout;
  SafetyMonitor& monitor;
  int64_t max_drift_ppm = 0;
  PlannerThreadOptions planners;
};

class Node {
 public:
  Node(const NodeContext& context, std::string name, Role role);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  virtual ~Node() = default;

  void start();
  void crash();
  virtual void lose_power();
  // As on SIGTERM. The process ends by itself once its program has stopped.
  virtual void begin_shutdown() { crash(); }
  void pause();
  void pause_with_clock();
  void resume();
  // Restarts the node with another file than the cluster's. A client without servers learns the layout from
  // the cluster.
  void restart_with_config(const ClusterConfig& config);
  // Until then, the node draws its own clock, with a new offset at each start.
  void set_fixed_clock(const ClockOptions& clock) { fixed_clock_ = clock; }

  const std::string& get_name() const { return name_; }
  // Null unless the node is running or paused.
  Process* get_process() { return process_.get(); }

 protected:
  virtual absl::Status start_program(Process& process) = 0;
  virtual void destroy_program() = 0;

  const NodeContext& get_context() const { return context_; }
  const ClusterConfig& get_config() const { return own_config_ ? *own_config_ : context_.config; }
  const ClockOptions& get_clock() const { return clock_; }
  Duration get_clock_offset() const { return clock_.offset; }

 private:
  const NodeContext& context_;
  std::string name_;
  Role role_;
  ClockOptions clock_;
  std::optional<ClusterConfig> own_config_;
  std::optional<ClockOptions> fixed_clock_;
  std::unique_ptr<Process> process_;
};

class ServerNode final : public Node {
 public:
  ServerNode(const NodeContext& context, ServerId id);
  ~ServerNode() override { crash(); }

  void lose_power() override;
  void begin_shutdown() override;
  // Starts the server, and crashes it after `operation_count` file operations of its recovery.
  void crash_during_recovery(uint64_t operation_count);

  SimulatedDisk& get_disk() { return disk_; }
  // The disks that the server has moved aside, oldest first.
  const std::vector<DiskSnapshot>& get_old_stores() const { return old_stores_; }
  // A server that is not running has the default status.
  ServerStatus get_status() const { return server_ ? server_->get_status() : ServerStatus{}; }

 private:
  absl::Status start_program(Process& process) override;
  void destroy_program() override;
  void check_stop_cause(const absl::Status& cause);

  ServerId id_;
  SimulatedDisk disk_;
  std::vector<DiskSnapshot> old_stores_;
  std::optional<uint64_t> operation_limit_;
  std::unique_ptr<FileSystem> files_;
  std::unique_ptr<Server> server_;
};

class CoordinatorNode final : public Node {
 public:
  CoordinatorNode(const NodeContext& context, uint32_t index)
      : Node(context, context.config.coordinators[index].name, Role::kNode), index_(index) {}
  ~CoordinatorNode() override { crash(); }

  // A running coordinator loses all log stamps that it has recorded since its start.
  void lose_power() override;
  void begin_shutdown() override;
  // Crashes the coordinator, as a replacement of its host does.
  void erase_log_stamps();

  CoordinatorStatus get_status() const {
    return coordinator_ ? coordinator_->get_status() : CoordinatorStatus{};
  }

 private:
  absl::Status start_program(Process& process) override;
  void destroy_program() override { coordinator_.reset(); }

  uint32_t index_;
  std::vector<uint64_t> log_stamps_;
  std::vector<uint64_t> initial_log_stamps_;
  std::deque<SimulatedPlanner> planners_;
  std::unique_ptr<Coordinator> coordinator_;
};

class GatewayNode final : public Node {
 public:
  GatewayNode(const NodeContext& context, uint32_t index)
      : Node(context, context.config.gateways[index].name, Role::kNode), index_(index) {}
  ~GatewayNode() override { crash(); }

  GatewayStatus get_status() const { return gateway_ ? gateway_->get_status() : GatewayStatus{}; }

 private:
  absl::Status start_program(Process& process) override;
  void destroy_program() override { gateway_.reset(); }

  uint32_t index_;
  std::unique_ptr<Gateway> gateway_;
};

class WitnessNode final : public Node {
 public:
  WitnessNode(const NodeContext& context, const NodeConfig& node)
      : Node(context, node.name, Role::kNode), address_(node.address) {}
  ~WitnessNode() override { crash(); }

  WitnessStatus get_status() const { return witness_ ? witness_->get_status() : WitnessStatus{}; }

 private:
  absl::Status start_program(Process& process) override {
    return process.get_network().listen(address_, witness_.emplace(process.get_network()));
  }
  void destroy_program() override { witness_.reset(); }

  std::string address_;
  std::optional<Witness> witness_;
};

}  // namespace batchstore::simulation
