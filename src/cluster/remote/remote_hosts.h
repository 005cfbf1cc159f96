// Installs and controls a planned cluster on its hosts, through ssh and systemd.
#pragma once

#include <map>
#include <set>

#include "cluster/node.h"
#include "cluster/process.h"

namespace batchstore {

// A large cluster always has hosts that are down. A host that ssh cannot reach is therefore no error: it
// causes one warning on standard error, and later calls skip it.
class RemoteHosts {
 public:
  // `ssh_command` is followed by a host and a shell command. The remote user is root or has passwordless
  // sudo.
  RemoteHosts(Command ssh_command, std::filesystem::path plan_directory)
      : ssh_command_(std::move(ssh_command)), plan_directory_(std::move(plan_directory)) {}

  // Fails if a host belongs to another cluster, or has newer files than the plan directory. Changes no host.
  absl::Status check_hosts(const ClusterConfig& config, const std::vector<std::string>& hosts);
  // Installs this executable, its libraries and the plan directory's files.
  absl::Status install_files(const ClusterConfig& config, const std::vector<std::string>& hosts);
  // Runs `systemctl ACTION` on the nodes' units.
  absl::Status control_units(const std::string& action, const std::vector<Node>& nodes);

  void skip_host(const std::string& host) { skipped_hosts_.insert(host); }
  bool is_reachable(const std::string& host) const { return !skipped_hosts_.contains(host); }
  std::vector<Node> select_reachable_nodes(std::vector<Node> nodes) const;

 private:
  using StageFunction = absl::Status (*)(const std::filesystem::path& cluster_directory,
                                         const ClusterConfig& config, const std::string& host,
                                         const std::filesystem::path& output_directory);

  absl::Status run_script(const char* script_name, StageFunction stage_bundle, const ClusterConfig& config,
                          const std::vector<std::string>& hosts);
  absl::Status run_on_hosts(const std::string& step, std::map<std::string, Command> host_commands);

  Command ssh_command_;
  std::filesystem::path plan_directory_;
  std::set<std::string> skipped_hosts_;
};

}  // namespace batchstore
