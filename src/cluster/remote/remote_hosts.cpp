#include "cluster/remote/remote_hosts.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <map>

#include "cluster/plan/plan_history.h"
#include "cluster/remote/host_bundle.h"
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

}  // namespace

absl::Status RemoteHosts::check_hosts(const ClusterConfig& config, const std::vector<std::string>& hosts) {
  return add_error_context("no host was changed", run_script("check.sh", stage_check_bundle, config, hosts));
}

absl::Status RemoteHosts::install_files(const ClusterConfig& config, const std::vector<std::string>& hosts) {
  return run_script("install.sh", stage_host_bundle, config, hosts);
}

absl::Status RemoteHosts::control_units(const std::string& action, const std::vector<Node>& nodes) {
  std::map<std::string, std::string> host_units;
  for (const Node& node : nodes) host_units[get_host(*node.config)] += " " + get_unit_name(node);
  std::map<std::string, Command> commands;
  for (const auto& [host, units] : host_units) {
    commands[host] =
        make_ssh_command(ssh_command_, host, fmt::format("{} systemctl {}{}", kSudoPrefix, action, units));
  }
  return run_on_hosts("systemctl " + action, std::move(commands));
}

std::vector<Node> RemoteHosts::select_reachable_nodes(std::vector<Node> nodes) const {
  std::erase_if(nodes, [&](const Node& node) { return !is_reachable(get_host(*node.config)); });
  return nodes;
}

absl::Status RemoteHosts::run_script(const char* script_name, StageFunction stage_bundle,
                                     const ClusterConfig& config, const std::vector<std::string>& hosts) {
  BATCHSTORE_RETURN_IF_ERROR(record_plan_files(plan_directory_, config));
  std::string staging_directory = plan_directory_ / "staging-XXXXXX";
  if (mkdtemp(staging_directory.data()) == nullptr)
    return absl::ErrnoToStatus(errno, "cannot create " + staging_directory);
  const absl::Cleanup remove_staging_directory = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(staging_directory, ignored_error);
  };
  const std::string remote_command = fmt::format(
      R"sh(bundle=$(mktemp -d) && trap 'rm -rf "$bundle"' EXIT && tar -xmof - -C "$bundle" && {} sh "$bundle/bundle/{}")sh",
      kSudoPrefix, script_name);
  std::map<std::string, Command> commands;
  for (const std::string& host : hosts) {
    const std::filesystem::path directory = std::filesystem::path(staging_directory) / host;
    BATCHSTORE_RETURN_IF_ERROR(stage_bundle(plan_directory_, config, host, directory / "bundle"));
    Command& command = commands[host] = {"sh", "-c", R"sh(tar -chf - -C "$0" bundle | "$@")sh", directory};
    std::ranges::copy(make_ssh_command(ssh_command_, host, remote_command), std::back_inserter(command));
  }
  return run_on_hosts(script_name, std::move(commands));
}

absl::Status RemoteHosts::run_on_hosts(const std::string& step,
                                       std::map<std::string, Command> host_commands) {
  std::erase_if(host_commands, [&](const auto& entry) { return !is_reachable(entry.first); });
  std::vector<Command> commands;
  for (const auto& [host, command] : host_commands) commands.push_back(command);
  const std::vector<absl::Status> results = run_commands(commands, kMaxConcurrentHosts);
  std::vector<std::string> failures;
  auto result = results.begin();
  for (const auto& [host, command] : host_commands) {
    if (absl::IsUnavailable(*result)) {
      fmt::print(stderr, "batchstore: warning: ssh failed on {}\n", host);
      skip_host(host);
    } else if (!result->ok()) {
      failures.emplace_back(add_error_context(host, *result).message());
    }
    ++result;
  }
  if (failures.empty()) return absl::OkStatus();
  return make_failed_precondition("{} failed on {} of {} hosts:\n{}", step, failures.size(), commands.size(),
                                  fmt::join(failures, "\n"));
}

}  // namespace batchstore
