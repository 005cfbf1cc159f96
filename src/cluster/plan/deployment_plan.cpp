#include "cluster/plan/deployment_plan.h"

#include <fmt/format.h>

#include "cluster/node.h"
#include "cluster/plan/etcd_certificates.h"
#include "cluster/plan/plan_history.h"
#include "cluster/plan/support_files.h"
#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "config/config_validation.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

using FileContents = std::vector<std::pair<std::filesystem::path, std::string>>;

// Points `etcd` at copies in the secrets directory, and returns their contents.
absl::StatusOr<FileContents> adopt_etcd_files(const std::filesystem::path& secrets, EtcdConfig& etcd) {
  FileContents contents;
  for (const auto& [file, name] :
       {std::pair(&etcd.ca_file, "etcd-ca.pem"), std::pair(&etcd.certificate_file, "etcd-client.pem"),
        std::pair(&etcd.key_file, "etcd-client.key")}) {
    if (file->empty()) continue;
    BATCHSTORE_ASSIGN_OR_RETURN(std::string text, read_text_file(*file, kMaxPemBytes));
    *file = secrets / name;
    contents.emplace_back(*file, std::move(text));
  }
  return contents;
}

const LayoutParameters& get_parameters(const DeploymentPlan& plan, GroupId group) {
  return plan.layouts[plan.config.get_pool_id(group)]->get_parameters();
}

void warn_of_zone_losses(DeploymentPlan& plan) {
  for (GroupId group = 0; group < plan.zone_losses.size(); ++group) {
    const std::vector<ZoneLoss>& losses = plan.zone_losses[group];
    const auto worst = std::ranges::max_element(losses, {}, &ZoneLoss::service);
    if (losses.size() < 2 || worst->service == ZoneLossService::kReadWrite) continue;
    plan.warnings.push_back(fmt::format(
        "without zone '{}', the service of group {} is '{}'; spread the servers and coordinators evenly over "
        "more zones, or choose a code with a larger distance",
        worst->zone, group, get_service_name(worst->service)));
    return;
  }
}

void compute_tolerances(DeploymentPlan& plan) {
  const ClusterConfig& config = plan.config;
  plan.zone_losses.resize(config.group_count);
  for (const GroupId group : list_remaining_groups(config)) {
    const Layout& layout = *plan.layouts[config.get_pool_id(group)];
    NodeConfigs members;
    for (const ServerId id : list_initial_members(config, group, layout.get_parameters().position_count))
      members.push_back(&config.servers[id]);
    NodeConfigs coordinators;
    for (const NodeConfig& node : config.coordinators) {
      if (node.group == group) coordinators.push_back(&node);
    }
    plan.tolerances[group] = compute_group_tolerance(layout, config.limits, members, coordinators);
    plan.zone_losses[group] = list_zone_losses(layout, config, members, coordinators);
  }
  warn_of_zone_losses(plan);
  const auto weakest =
      std::ranges::find(plan.tolerances, 0U, [](const auto& entry) { return entry.second.hosts.servers; });
  if (weakest != plan.tolerances.end()) {
    plan.warnings.push_back(
        fmt::format("a host holds more than f = {} servers of a group, so the guarantees do not "
                    "cover its loss; spread the servers over more hosts",
                    get_parameters(plan, weakest->first).fault_limit));
  }
  if (config.etcd.members.size() == 1) {
    plan.warnings.emplace_back(
        "with fewer than 3 hosts, etcd has one member, and no failed node is replaced while it is down");
  }
}

bool is_remote_plaintext_url(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  if (!url.starts_with(kScheme)) return false;
  url.remove_prefix(kScheme.size());
  const auto address = parse_node_address(url.substr(0, url.find('/')));
  if (!address.ok()) return true;
  const std::string& host = address->host;
  return host != "localhost" && host != "::1" && !(is_ip_literal(host) && host.starts_with("127."));
}

absl::Status check_etcd_security(const DeploymentPlan& plan, const PlanOptions& options) {
  const std::vector<std::string>& endpoints = plan.config.etcd.endpoints;
  const auto endpoint = std::ranges::find_if(endpoints, is_remote_plaintext_url);
  if (endpoint != endpoints.end() && !options.allows_insecure_etcd) {
    return make_invalid_argument(
        "etcd endpoint {} has no TLS, so anyone on the network could change the cluster's metadata; use "
        "https://, or pass --allow-insecure-etcd",
        *endpoint);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status assess_plan(DeploymentPlan& plan, bool allows_data_loss, GroupId first_group) {
  BATCHSTORE_ASSIGN_OR_RETURN(plan.layouts, make_pool_layouts(plan.config));
  compute_tolerances(plan);
  const auto group = std::ranges::find(plan.tolerances.lower_bound(first_group), plan.tolerances.end(), 0U,
                                       [](const auto& entry) { return entry.second.hosts.data; });
  if (group == plan.tolerances.end() || allows_data_loss) return absl::OkStatus();
  const LayoutParameters& parameters = get_parameters(plan, group->first);
  return make_invalid_argument(
      "the loss of one host could lose data: a host holds more than {} of the {} servers of group {} ({}); "
      "spread the servers over more hosts, or pass --allow-data-loss",
      compute_recoverable_loss_count(parameters, plan.config.limits), parameters.position_count, group->first,
      parameters.spec);
}

absl::StatusOr<DeploymentPlan> write_deployment_plan(const std::vector<Host>& hosts,
                                                     const PlanOptions& options) {
  const std::filesystem::path directory = get_parent_directory(options.directory / kClusterFileName);
  if (access((directory / kClusterFileName).c_str(), F_OK) == 0) {
    return make_failed_precondition("{} already holds a cluster; choose another directory",
                                    directory.string());
  }
  if (!options.data_root.is_absolute()) {
    return make_invalid_argument("--data-root must be an absolute path, not '{}'",
                                 options.data_root.string());
  }
  const bool runs_etcd = options.existing_etcd.endpoints.empty();
  TopologyOptions topology{
      .has_metrics = true, .first_port = options.first_port, .data_root = options.data_root};
  if (runs_etcd) topology.etcd_member_count = hosts.size() >= 3 ? 3 : 1;
  DeploymentPlan plan;
  BATCHSTORE_ASSIGN_OR_RETURN(plan.config, make_cluster_config(directory, hosts, options.cluster, topology));
  FileContents etcd_files;
  if (!runs_etcd) {
    plan.config.etcd = options.existing_etcd;
    BATCHSTORE_ASSIGN_OR_RETURN(etcd_files,
                                adopt_etcd_files(directory / kSecretsDirectoryName, plan.config.etcd));
  }
  BATCHSTORE_RETURN_IF_ERROR(validate_cluster_config(plan.config));
  BATCHSTORE_RETURN_IF_ERROR(check_etcd_security(plan, options));
  BATCHSTORE_RETURN_IF_ERROR(assess_plan(plan, options.allows_data_loss, 0));

  BATCHSTORE_RETURN_IF_ERROR(write_cluster_directory(directory, plan.config));
  for (const auto& [file, text] : etcd_files)
    BATCHSTORE_RETURN_IF_ERROR(write_text_file(file, text, kPrivateFileMode));
  BATCHSTORE_RETURN_IF_ERROR(record_plan_files(directory, plan.config));
  BATCHSTORE_RETURN_IF_ERROR(write_support_files(directory));
  BATCHSTORE_RETURN_IF_ERROR(write_scrape_config(directory, plan.config));
  return plan;
}

}  // namespace batchstore
