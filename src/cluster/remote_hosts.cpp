#include "cluster/remote_hosts.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <map>

#include "cluster/host_bundle.h"
#include "common/errors.h"

namespace batchstore {
namespace {

constexpr size_t kMaxConcurrentHosts = 32;

// Expands to nothing for root.
constexpr const char* kSudoPrefix = R"sh($([ "$(id -u)" = 0 ] || echo sudo -n))sh";

// The remote command holds only constants and validated node names, never a path or other free text.
Command make_ssh_command(Command ssh_command, const std::string& host, const std::string& remote_command) {
  ssh_command.insert(ssh_command.end(), {host, remote_command});
  return ssh_command;
}

absl::Status run_on_hosts(const std::string& step, const std::map<std::string, Command>& host_commands) {
  std::vector<Command> commands;
  for (const auto& [host, command] : host_commands) commands.push_back(command);
  const std::vector<absl::Status> results = run_commands(commands, kMaxConcurrentHosts);
  std::vector<std::string> failures;
  auto result = results.begin();
  for (const auto& [host, command] : host_commands) {
    if (!result->ok()) failures.emplace_back(add_error_context(host, *result).message());
    ++result;
  }
  if (failures.empty()) return absl::OkStatus();
  return make_failed_precondition("{} failed on {} of {} hosts:\n{}", step, failures.size(), commands.size(),
                                  fmt::join(failures, "\n"));
}

}  // namespace

absl::Status install_on_hosts(const ClusterSession& session, const Command& ssh_command) {
  std::string staging_directory = session.get_directory() / "staging-XXXXXX";
  if (mkdtemp(staging_directory.data()) == nullptr)
    return absl::ErrnoToStatus(errno, "cannot create " + staging_directory);
  const absl::Cleanup remove_staging_directory = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(staging_directory, ignored_error);
  };
  const std::string remote_command = fmt::format(
      R"sh(bundle=$(mktemp -d) && trap 'rm -rf "$bundle"' EXIT && tar -xmof - -C "$bundle" && {} sh "$bundle/bundle/install.sh")sh",
      kSudoPrefix);
  std::map<std::string, Command> commands;
  for (const std::string& host : list_hosts(session.get_config())) {
    const std::filesystem::path directory = std::filesystem::path(staging_directory) / host;
    BATCHSTORE_RETURN_IF_ERROR(
        stage_host_bundle(session.get_directory(), session.get_config(), host, directory / "bundle"));
    Command& command = commands[host] = {"sh", "-c", R"sh(tar -chf - -C "$0" bundle | "$@")sh", directory};
    std::ranges::copy(make_ssh_command(ssh_command, host, remote_command), std::back_inserter(command));
  }
  return run_on_hosts("installation", commands);
}

absl::Status control_remote_units(const Command& ssh_command, const std::string& action,
                                  const std::vector<Node>& nodes) {
  std::map<std::string, std::string> host_units;
  for (const Node& node : nodes) {
    host_units[get_host(*node.config)] += " " + get_unit_name(node);
  }
  std::map<std::string, Command> commands;
  for (const auto& [host, units] : host_units) {
    commands[host] =
        make_ssh_command(ssh_command, host, fmt::format("{} systemctl {}{}", kSudoPrefix, action, units));
  }
  return run_on_hosts("systemctl " + action, commands);
}

absl::Status deploy_cluster(ClusterSession& session, const Command& ssh_command, Duration timeout) {
  const ClusterConfig& config = session.get_config();
  fmt::print(stderr, "installing on {} hosts\n", list_hosts(config).size());
  BATCHSTORE_RETURN_IF_ERROR(install_on_hosts(session, ssh_command));
  // A leader evicts the servers that do not reply, so the coordinators start last.
  std::vector<Node> nodes = list_nodes(config);
  std::erase_if(nodes, [](const Node& node) { return node.role == NodeRole::kCoordinator; });
  fmt::print(stderr, "starting etcd and the servers\n");
  BATCHSTORE_RETURN_IF_ERROR(control_remote_units(ssh_command, "enable --quiet --now", nodes));
  BATCHSTORE_RETURN_IF_ERROR(session.wait_for_status(timeout, [&](const ClusterStatus& status) {
    for (const Node& node : nodes) {
      if (status.get_node(node).state == NodeState::kDown) return check_node_ready(status.get_node(node));
    }
    return absl::OkStatus();
  }));
  fmt::print(stderr, "starting the coordinators\n");
  BATCHSTORE_RETURN_IF_ERROR(
      control_remote_units(ssh_command, "enable --quiet --now", list_nodes(config, NodeRole::kCoordinator)));
  return session.wait_for_status(
      timeout, [&](const ClusterStatus& status) { return check_cluster_ready(status, list_nodes(config)); });
}

}  // namespace batchstore
