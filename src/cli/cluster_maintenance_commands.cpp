// `cluster drain`, `undrain`, `replace`, `restart`, `adopt-copy`, and the commands that repair etcd.
#include "cli/cluster_commands.h"
#include "cluster/maintenance/maintenance.h"
#include "cluster/maintenance/metadata_backup.h"
#include "common/errors.h"
#include "config/config_file.h"
#include "etcd/etcd_maintenance.h"

namespace batchstore {
namespace {

constexpr Duration kDefaultStepTimeout = std::chrono::minutes(10);

struct ServerSelection {
  ClusterLocation location;
  std::string name;
  Duration timeout = kDefaultStepTimeout;
};

void add_server_options(CLI::App& command, ServerSelection& options) {
  add_location_options(command, options.location);
  command.add_option("NAME", options.name, "The server")->required();
  add_duration_option(command, "--timeout", options.timeout,
                      "Limit for each wait; the change continues after it");
}

template <auto kChangeServer>
absl::Status run_server_change(const ServerSelection& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session,
                              ClusterSession::open(options.location.get_cluster_file(), Role::kNode));
  BATCHSTORE_ASSIGN_OR_RETURN(const Node server,
                              find_node(session->get_config(), options.name, NodeRole::kServer));
  return kChangeServer(*session, server, options.timeout);
}

struct RestartSelection {
  ClusterLocation location;
  std::string host;
  Command ssh_command;
  RestartOptions restart{.timeout = kDefaultStepTimeout};
};

void add_restart_options(CLI::App& command, RestartSelection& options) {
  add_location_options(command, options.location);
  command.add_option("--host", options.host, "Restart only this host's nodes");
  // Above 1 the restart is that many times shorter, but leaves that much less of f for real failures. Raise
  // it for a large group at low load. See journal/operations.md.
  command
      .add_option("--parallel", options.restart.max_parallel_servers,
                  "Servers of a group to restart at a time, at most f")
      ->check(CLI::Range(1, static_cast<int>(kMaxPositions)))
      ->capture_default_str();
  add_ssh_option(command, options.ssh_command);
  add_duration_option(command, "--timeout", options.restart.timeout, "Limit for each step");
}

absl::Status run_restart(const RestartSelection& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto session, ClusterSession::open(options.location.get_cluster_file(), Role::kAdministrator));
  RestartOptions restart = options.restart;
  restart.nodes = list_deployed_nodes(session->get_config());
  if (!options.host.empty()) {
    BATCHSTORE_ASSIGN_OR_RETURN(restart.nodes, find_host_nodes(session->get_config(), options.host));
  }
  RemoteHosts hosts(options.ssh_command, session->get_directory());
  return restart_nodes(*session, hosts, restart);
}

constexpr Duration kEtcdStartTimeout = std::chrono::seconds(30);

struct BackupSelection {
  ClusterLocation location;
  std::string file;
  bool is_without_quorum = false;
};

void add_file_options(CLI::App& command, BackupSelection& options) {
  add_location_options(command, options.location);
  command.add_option("FILE", options.file, "The backup")->required();
}

void add_backup_options(CLI::App& command, BackupSelection& options) {
  add_file_options(command, options);
  command.add_flag("--without-quorum", options.is_without_quorum,
                   "Read the copy of any member that replies, which may be outdated");
}

absl::Status run_backup(const BackupSelection& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config,
                              load_cluster_config(options.location.get_cluster_file()));
  return back_up_metadata(
      config, options.file,
      options.is_without_quorum ? ReadConsistency::kMemberLocal : ReadConsistency::kLinearizable);
}

absl::Status run_restore(const BackupSelection& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(
      const auto session, ClusterSession::open(options.location.get_cluster_file(), Role::kAdministrator));
  return restore_metadata(*session, options.file, kEtcdStartTimeout);
}

struct RebuildOptions {
  ClusterLocation location;
  Duration timeout = kEtcdStartTimeout;
};

void add_rebuild_options(CLI::App& command, RebuildOptions& options) {
  add_location_options(command, options.location);
  add_duration_option(command, "--timeout", options.timeout, "Limit for etcd and the local servers to start");
}

absl::Status run_rebuild(const RebuildOptions& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session,
                              ClusterSession::open(options.location.get_cluster_file(), Role::kNode));
  BATCHSTORE_ASSIGN_OR_RETURN(const Catalog catalog, rebuild_metadata(*session, options.timeout));
  fmt::print("rebuilt the catalog (tables: {}) and the view of each group; now start the coordinators\n",
             catalog.tables.size());
  return absl::OkStatus();
}

struct AdoptionOptions {
  ClusterLocation location;
  Command ssh_command;
  bool merges_catalogs = false;
  Duration timeout = std::chrono::minutes(2);
};

void add_adoption_options(CLI::App& command, AdoptionOptions& options) {
  add_location_options(command, options.location);
  command.add_flag(
      "--merge-catalogs", options.merges_catalogs,
      "Accept groups with different tables, as in a copy that was taken during a change of them");
  add_ssh_option(command, options.ssh_command);
  add_duration_option(command, "--timeout", options.timeout, "Limit for each wait");
}

absl::Status run_adoption(const AdoptionOptions& options) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto session,
                              ClusterSession::open(options.location.get_cluster_file(), Role::kNode));
  RemoteHosts hosts(options.ssh_command, session->get_directory());
  BATCHSTORE_ASSIGN_OR_RETURN(const Catalog catalog,
                              adopt_copy(*session, hosts, options.merges_catalogs, options.timeout));
  fmt::print("the cluster serves a new history that begins with the servers' data (tables: {})\n",
             catalog.tables.size());
  return absl::OkStatus();
}

void add_compaction_options(CLI::App& command, ClusterLocation& location) {
  add_location_options(command, location);
}

absl::Status run_compaction(const ClusterLocation& location) {
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(location.get_cluster_file()));
  if (!config.etcd.members.empty()) return compact_etcd(config.etcd);
  return make_failed_precondition(
      "the cluster file has no [[etcd.members]], so other programs may need this etcd's history; compact it "
      "with etcdctl");
}

}  // namespace

void add_maintenance_commands(CLI::App& cluster) {
  add_subcommand(cluster, "drain", "Take a server out of service", add_server_options,
                 run_server_change<drain_server>);
  add_subcommand(cluster, "undrain", "Return a drained server to service", add_server_options,
                 run_server_change<undrain_server>);
  add_subcommand(cluster, "replace", "Drain a server and rebuild its position on a spare", add_server_options,
                 run_server_change<replace_server>);
  add_subcommand(cluster, "restart", "Restart the nodes one by one while the cluster serves",
                 add_restart_options, run_restart);
  add_subcommand(cluster, "backup-metadata", "Copy the catalog and the views from etcd to a file",
                 add_backup_options, run_backup);
  add_subcommand(cluster, "restore-metadata", "Copy a backup into an empty etcd", add_file_options,
                 run_restore);
  add_subcommand(cluster, "rebuild-metadata",
                 "Rebuild the content of a lost or outdated etcd from the servers", add_rebuild_options,
                 run_rebuild);
  add_subcommand(cluster, "adopt-copy",
                 "Go back in time to the servers' data directories, and discard all later changes",
                 add_adoption_options, run_adoption);
  add_subcommand(cluster, "compact-etcd", "Free the space of etcd's history and clear its NOSPACE alarm",
                 add_compaction_options, run_compaction);
}

}  // namespace batchstore
