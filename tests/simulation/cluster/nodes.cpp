#include "simulation/cluster/nodes.h"

#include <spdlog/spdlog.h>

namespace batchstore::simulation {

using namespace std::chrono_literals;

Node::Node(const NodeContext& context, std::string name, Role role)
    : context_(context), name_(std::move(name)), role_(role) {
  context.world.links.get_host(name_);
  Random& random = context.world.events.get_random();
  const int64_t limit = context.max_drift_ppm;
  const auto uniform = static_cast<int64_t>(random.draw_integer(0, 2 * limit)) - limit;
  clock_.drift_ppm = random.draw_element({-limit, limit, uniform});
}

void Node::start() {
  if (process_) return;
  clock_.offset = context_.world.events.get_random().draw_log_duration(10s, 1000h);
  clock_ = fixed_clock_.value_or(clock_);
  process_ = std::make_unique<Process>(context_.world, name_, role_, clock_);
  absl::Status status;
  process_->get_runtime().try_run([&] { status = start_program(*process_); });
  if (status.ok()) return;
  spdlog::warn("cannot start: {}", status.ToString());
  crash();
}

void Node::crash() {
  if (!process_) return;
  process_->crash();
  destroy_program();
  process_.reset();
}

void Node::lose_power() {
  context_.world.links.get_host(name_).is_powered = false;
  crash();
}

void Node::restart_with_config(const ClusterConfig& config) {
  crash();
  own_config_ = config;
  start();
}

void Node::pause() {
  if (process_) process_->get_runtime().pause();
}

void Node::pause_with_clock() {
  if (process_) process_->get_runtime().pause_with_clock();
}

void Node::resume() {
  if (process_) process_->get_runtime().resume();
}

ServerNode::ServerNode(const NodeContext& context, ServerId id)
    : Node(context, context.config.servers[id].name, Role::kNode),
      id_(id),
      disk_(context.world.events.get_random().draw_bits()) {}

void ServerNode::lose_power() {
  Node::lose_power();
  disk_.lose_power();
}

void ServerNode::begin_shutdown() {
  if (server_) get_process()->get_runtime().schedule_after({}, [this] { server_->begin_shutdown(); });
}

void ServerNode::crash_during_recovery(uint64_t operation_count) {
  operation_limit_ = operation_count;
  start();
  operation_limit_.reset();
  crash();
}

void ServerNode::check_stop_cause(const absl::Status& cause) {
  if (absl::IsResourceExhausted(cause))
    get_context().monitor.report_violation(get_name() + " stopped on a full disk: " + cause.ToString());
}

namespace {

std::shared_ptr<const Layout> make_group_layout(const ClusterConfig& config, GroupId group) {
  const PoolConfig pool = config.get_pool(config.get_pool_id(group));
  return make_layout(pool.code, pool.layout_server_count).value();
}

}  // namespace

absl::Status ServerNode::start_program(Process& process) {
  files_ = disk_.open_file_system(process.get_runtime());
  if (operation_limit_) disk_.limit_operations(*operation_limit_);
  const auto check_token = [this](AuditEntry entry) {
    entry.time -= get_clock_offset();
    get_context().monitor.check_token(id_, entry);
  };
  const auto exit_process = [this, &process](const absl::Status& cause) {
    spdlog::info("stopped: {}", cause.ToString());
    check_stop_cause(cause);
    process.get_runtime().schedule_after({}, [this, has_old_store = absl::IsAborted(cause)] {
      crash();
      if (!has_old_store) return;
      old_stores_.push_back(disk_.take_snapshot());
      disk_.wipe();
      start();
    });
  };
  auto server =
      Server::start({get_config(), make_group_layout(get_config(), get_config().servers[id_].group), id_,
                     process.get_runtime(), process.get_network(), *files_, check_token, exit_process});
  check_stop_cause(server.status());
  if (!server.ok()) return server.status();
  server_ = *std::move(server);
  return absl::OkStatus();
}

void ServerNode::destroy_program() {
  disk_.crash_process();
  server_.reset();
  files_.reset();
}

void CoordinatorNode::lose_power() {
  const bool is_running = coordinator_ != nullptr;
  Node::lose_power();
  if (is_running) log_stamps_ = initial_log_stamps_;
}

void CoordinatorNode::erase_log_stamps() {
  crash();
  log_stamps_.clear();
}

void CoordinatorNode::begin_shutdown() {
  if (!coordinator_) return;
  get_process()->get_runtime().schedule_after({}, [this] {
    coordinator_->begin_shutdown(
        [this] { get_process()->get_runtime().schedule_after({}, [this] { crash(); }); });
  });
}

absl::Status CoordinatorNode::start_program(Process& process) {
  log_stamps_.resize(std::max(log_stamps_.size(), LogStampTable::count_words(get_config().servers.size())));
  initial_log_stamps_ = log_stamps_;
  CoordinatorEnvironment environment{get_config(),
                                     make_group_layout(get_config(), get_config().coordinators[index_].group),
                                     index_,
                                     process.get_runtime(),
                                     process.get_network(),
                                     process.get_metadata(),
                                     LogStampTable(log_stamps_)};
  const PlannerThreadOptions& options = get_context().planners;
  if (options.drafts_all_requests) environment.min_draft_bytes = 0;
  planners_.clear();
  while (planners_.size() < options.thread_count) {
    const uint64_t seed = static_cast<uint64_t>(process.get_runtime().get_time().count()) + planners_.size();
    environment.planner_threads.push_back(&planners_.emplace_back(process.get_runtime(), options, seed));
  }
  auto coordinator = Coordinator::start(std::move(environment));
  if (!coordinator.ok()) return coordinator.status();
  coordinator_ = *std::move(coordinator);
  return absl::OkStatus();
}

absl::Status GatewayNode::start_program(Process& process) {
  auto gateway = Gateway::start(
      {get_config(), get_context().layout, index_, process.get_runtime(), process.get_network()});
  if (!gateway.ok()) return gateway.status();
  gateway_ = *std::move(gateway);
  return absl::OkStatus();
}

}  // namespace batchstore::simulation
