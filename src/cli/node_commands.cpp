// `server`, `coordinator`, `gateway`, `witness` and `etcd`: one node in the foreground.
#include <fmt/format.h>
#include <sched.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <csignal>

#include "cli/commands.h"
#include "cluster/audit/audit_log.h"
#include "cluster/node.h"
#include "cluster/process.h"
#include "cluster/startup/descriptor_budget.h"
#include "cluster/startup/etcd_member.h"
#include "cluster/startup/listen_address.h"
#include "common/errors.h"
#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "config/text_file.h"
#include "coordinator/coordinator.h"
#include "coordinator/log_stamp_file.h"
#include "etcd/etcd_maintenance.h"
#include "etcd/etcd_store.h"
#include "gateway/gateway.h"
#include "io/job_thread.h"
#include "io/tcp_network.h"
#include "metrics/metrics_endpoint.h"
#include "server/server.h"
#include "storage/huge_page_heap.h"
#include "storage/old_store.h"
#include "storage/posix_file_system.h"
#include "witness/witness.h"

namespace batchstore {
namespace {

constexpr uint32_t kDefaultPlannerThreadCount = 2;

struct NodeOptions {
  std::string cluster_file;
  std::string name;
  std::string log_level = "info";
  std::optional<uint32_t> io_thread_count;
  std::optional<uint32_t> planner_thread_count;
  std::filesystem::path state_directory;
};

uint32_t count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

std::atomic<EventLoop*> signalled_loop = nullptr;

// What all nodes but the etcd members have in common. SIGINT and SIGTERM stop its loop.
struct NodeProcess {
  ~NodeProcess() { signalled_loop = nullptr; }

  absl::Status initialize(const NodeOptions& options, NodeRole role) {
    spdlog::set_default_logger(spdlog::stderr_logger_mt(options.name));
    spdlog::set_level(spdlog::level::from_str(options.log_level));
    BATCHSTORE_ASSIGN_OR_RETURN(config, load_cluster_config(options.cluster_file));
    BATCHSTORE_ASSIGN_OR_RETURN(node, find_node(config, options.name, role));
    if (has_group(role)) config = narrow_config(config, node.config->group);
    BATCHSTORE_ASSIGN_OR_RETURN(node, find_node(config, options.name, role));  // It points into `config`.
    const uint32_t io_thread_count = options.io_thread_count.value_or(
        role == NodeRole::kCoordinator ? choose_io_thread_count(config, *node.config, count_usable_cores())
                                       : 0);
    BATCHSTORE_ASSIGN_OR_RETURN(layout, make_cluster_layout(config));
    BATCHSTORE_ASSIGN_OR_RETURN(loop, EventLoop::create());
    BATCHSTORE_RETURN_IF_ERROR(create_network(io_thread_count));
    signalled_loop = loop.get();
    std::signal(SIGPIPE, SIG_IGN);
    for (const int number : {SIGINT, SIGTERM}) {
      std::signal(number, [](int) {
        if (EventLoop* current_loop = signalled_loop) current_loop->stop();
      });
    }
    return absl::OkStatus();
  }

  absl::Status create_network(uint32_t io_thread_count) {
    BATCHSTORE_ASSIGN_OR_RETURN(
        const DescriptorBudget budget,
        divide_descriptor_limit(config, node, io_thread_count, raise_open_file_limit()));
    config.limits.open_symbol_files = budget.symbol_file_count;
    TcpOptions options{.max_accepted_connections = budget.accepted_connection_count,
                       .max_client_connections = budget.client_connection_count,
                       .io_thread_count = io_thread_count,
                       .accepts_datagrams = confirms_terms(node.role)};
    BATCHSTORE_ASSIGN_OR_RETURN(options.encryption, parse_encryption(config.encryption));
    BATCHSTORE_ASSIGN_OR_RETURN(options.bind_addresses,
                                list_bind_addresses(config, *node.config, node.config->address));
    bind_addresses = options.bind_addresses;
    BATCHSTORE_ASSIGN_OR_RETURN(NetworkIdentity identity,
                                NetworkIdentity::load_node(config.cluster_id, config.node_secret_file));
    network = create_tcp_network(*loop, std::move(identity), options);
    return absl::OkStatus();
  }

  // Returns when the loop is stopped. The metrics endpoint stays up until this object is destroyed.
  absl::Status run_loop(const std::function<MetricFamilies()>& collect_metrics) {
    if (!node.config->metrics_address.empty()) {
      BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<std::string> addresses,
                                  list_bind_addresses(config, *node.config, node.config->metrics_address));
      for (const std::string& address : addresses) {
        BATCHSTORE_ASSIGN_OR_RETURN(metrics.emplace_back(),
                                    MetricsEndpoint::start(address, *loop, collect_metrics));
      }
    }
    spdlog::info("batchstore {} {}{} listens on {}", BATCHSTORE_VERSION, get_role_name(node.role),
                 has_group(node.role) ? fmt::format(" of group {}", node.config->group) : "",
                 fmt::join(bind_addresses, " and "));
    loop->run();
    spdlog::info("stopping");
    return absl::OkStatus();
  }

  ClusterConfig config;
  Node node;
  std::vector<std::string> bind_addresses;
  std::shared_ptr<const Layout> layout;
  std::unique_ptr<EventLoop> loop;
  std::vector<std::unique_ptr<MetricsEndpoint>> metrics;
  std::unique_ptr<Network> network;
};

// A request then does not preempt a client that is still sending on the same machine. With a read budget,
// punctual rounds matter more. A refusal costs only speed.
void disable_wakeup_preemption() {
  const sched_param parameters{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &parameters);
}

// Returns Aborted after it has moved an old store aside.
absl::Status serve_store(const NodeOptions& options) {
  NodeProcess process;
  BATCHSTORE_RETURN_IF_ERROR(process.initialize(options, NodeRole::kServer));
  if (process.config.read_budget == 0) disable_wakeup_preemption();
  storage::reserve_huge_page_heap();
  const NodeConfig& node = *process.node.config;
  BATCHSTORE_ASSIGN_OR_RETURN(const auto files, open_posix_file_system(node.data_directory, *process.loop));
  BATCHSTORE_RETURN_IF_ERROR(storage::finish_store_move(node.data_directory));
  std::optional<absl::Status> result;
  ServerEnvironment environment{process.config, process.layout,   process.node.index,
                                *process.loop,  *process.network, *files};
  environment.core_count = count_usable_cores();
  environment.on_stopped = [&](const absl::Status& status) {
    if (!result) result = status;
    process.loop->stop();
  };
  std::unique_ptr<AuditLog> audit_log;
  if (process.config.audit_log) {
    BATCHSTORE_ASSIGN_OR_RETURN(audit_log,
                                AuditLog::open(process.config, node, *process.loop, environment.on_stopped));
    environment.on_token = [&](const AuditEntry& entry) { audit_log->append_entry(entry); };
  }
  BATCHSTORE_ASSIGN_OR_RETURN(auto server, Server::start(std::move(environment)));
  BATCHSTORE_RETURN_IF_ERROR(
      process.run_loop([&] { return make_server_metrics(process.config, node, server->get_status()); }));
  if (!result) {
    server->begin_shutdown();
    process.loop->run();
  }
  if (!result) return absl::CancelledError("a second signal interrupted the shutdown");
  if (!absl::IsAborted(*result)) return *result;
  process.metrics.clear();
  server.reset();
  BATCHSTORE_RETURN_IF_ERROR(storage::move_store_aside(node.data_directory));
  return *result;
}

absl::Status run_server(const NodeOptions& options) {
  const std::filesystem::path executable = get_executable_path();
  if (absl::Status status = serve_store(options); !absl::IsAborted(status)) return status;
  return execute_command({executable, "server", "--cluster", options.cluster_file, "--name", options.name,
                          "--log-level", options.log_level});
}

absl::StatusOr<std::unique_ptr<LogStampFile>> open_log_stamps(const NodeOptions& options,
                                                              const NodeProcess& process) {
  const std::filesystem::path directory =
      options.state_directory.empty() ? get_parent_directory(options.cluster_file) / kStateDirectoryName
                                      : options.state_directory;
  auto file = LogStampFile::open(
      directory / fmt::format("log-stamps-{}-{}", process.config.cluster_id, process.node.config->group),
      process.config.servers.size());
  if (file.ok()) return file;
  return add_error_context("a coordinator needs a writable state directory, which --state-dir names",
                           file.status());
}

absl::Status run_coordinator(const NodeOptions& options) {
  NodeProcess process;
  BATCHSTORE_RETURN_IF_ERROR(process.initialize(options, NodeRole::kCoordinator));
  const ClusterConfig& config = process.config;
  BATCHSTORE_ASSIGN_OR_RETURN(const auto metadata,
                              create_etcd_store(*process.loop, config.etcd, get_etcd_key_prefix(config)));
  BATCHSTORE_ASSIGN_OR_RETURN(const auto log_stamps, open_log_stamps(options, process));
  const EtcdMonitor etcd_monitor(*process.loop, config.etcd);
  std::vector<std::unique_ptr<JobThread>> threads(
      options.planner_thread_count.value_or(std::min(count_usable_cores() - 1, kDefaultPlannerThreadCount)));
  std::vector<JobRunner*> planner_threads;
  for (std::unique_ptr<JobThread>& thread : threads) {
    BATCHSTORE_ASSIGN_OR_RETURN(thread, JobThread::start("planner", *process.loop));
    planner_threads.push_back(thread.get());
  }
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto coordinator,
      Coordinator::start({config, process.layout, process.node.index, *process.loop, *process.network,
                          *metadata, log_stamps->get_table(), [&] { return etcd_monitor.get_health(); },
                          planner_threads}));
  BATCHSTORE_RETURN_IF_ERROR(process.run_loop([&] {
    return make_coordinator_metrics(config, *process.node.config, process.layout->get_parameters(),
                                    coordinator->get_status());
  }));
  coordinator->begin_shutdown([&] { process.loop->stop(); });
  process.loop->run();
  return absl::OkStatus();
}

absl::Status run_gateway(const NodeOptions& options) {
  NodeProcess process;
  BATCHSTORE_RETURN_IF_ERROR(process.initialize(options, NodeRole::kGateway));
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto gateway,
      Gateway::start({process.config, process.layout, process.node.index, *process.loop, *process.network}));
  return process.run_loop(
      [&] { return make_gateway_metrics(process.config, *process.node.config, gateway->get_status()); });
}

absl::Status run_witness(const NodeOptions& options) {
  NodeProcess process;
  BATCHSTORE_RETURN_IF_ERROR(process.initialize(options, NodeRole::kWitness));
  const NodeConfig& node = *process.node.config;
  Witness witness(*process.network);
  BATCHSTORE_RETURN_IF_ERROR(process.network->listen(node.address, witness));
  return process.run_loop([&] { return make_witness_metrics(process.config, node, witness.get_status()); });
}

absl::Status run_etcd(const NodeOptions& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(options.cluster_file));
  BATCHSTORE_ASSIGN_OR_RETURN(const Node node, find_node(config, options.name, NodeRole::kEtcd));
  return execute_etcd_member(config, *node.config);
}

void add_node_command(CLI::App& app, NodeRole role, const char* description,
                      absl::Status (*run_node)(const NodeOptions&)) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App* command = app.add_subcommand(get_role_name(role), description);
  command->add_option("--cluster", options->cluster_file, "Path of cluster.toml")->required();
  command->add_option("--name", options->name, "The node's name in that file")->required();
  if (role != NodeRole::kEtcd) {
    command->add_option("--log-level", options->log_level, "Least severe level written to standard error")
        ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
        ->envname("BATCHSTORE_LOG_LEVEL")
        ->capture_default_str();
  }
  if (role == NodeRole::kCoordinator) {
    command
        ->add_option(
            "--io-threads", options->io_thread_count,
            "Threads for socket work, beside the leader's; default: up to 4, by the host's free cores")
        ->check(CLI::Range(0, 64))
        ->envname("BATCHSTORE_IO_THREADS");
    command
        ->add_option("--planner-threads", options->planner_thread_count,
                     "Threads that plan large lookups; default: 2, but fewer than the usable cores")
        ->check(CLI::Range(0, 8))
        ->envname("BATCHSTORE_PLANNER_THREADS");
    command
        ->add_option("--state-dir", options->state_directory,
                     "Directory for the record that exposes old copies of the servers' data; default: state/ "
                     "beside cluster.toml")
        ->envname("BATCHSTORE_STATE_DIR");
  }
  command->callback([options, run_node] { exit_on_error(run_node(*options)); });
}

}  // namespace

void add_node_commands(CLI::App& app) {
  add_node_command(app, NodeRole::kServer, "Run one storage server", run_server);
  add_node_command(app, NodeRole::kCoordinator, "Run one coordinator", run_coordinator);
  add_node_command(app, NodeRole::kGateway, "Run one gateway", run_gateway);
  add_node_command(app, NodeRole::kWitness, "Run one witness", run_witness);
  add_node_command(app, NodeRole::kEtcd, "Run one of the etcd members in cluster.toml", run_etcd);
}

}  // namespace batchstore
