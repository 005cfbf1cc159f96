#include "cluster/plan/support_files.h"

#include <fmt/format.h>

#include "cluster/deploy_files.h"
#include "cluster/node.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

constexpr size_t kMaxSupportFileBytes = size_t{32} << 20U;

absl::Status replace_file(const std::filesystem::path& path, std::string_view text) {
  const absl::StatusOr<std::string> previous = read_text_file(path, kMaxSupportFileBytes);
  if (previous.ok() && *previous == text) return absl::OkStatus();
  if (previous.ok()) {
    BATCHSTORE_RETURN_IF_ERROR(write_text_file(path.string() + ".old", *previous, kPrivateFileMode));
    fmt::print(stderr, "updated {0}, which its program must load again; {0}.old is the earlier file\n",
               path.string());
  }
  BATCHSTORE_RETURN_IF_ERROR(create_directory_tree(path.parent_path()));
  return write_text_file(path, text);
}

// Addresses and identifiers are validated, so they need no escaping.
std::string format_scrape_config(const ClusterConfig& config) {
  std::string text =
      "global:\n  scrape_interval: 15s\n  evaluation_interval: 15s\nrule_files:\n  - "
      "alerts.yml\nscrape_configs:\n";
  text += "  - job_name: batchstore\n    honor_labels: true\n    static_configs:\n";
  for (const Node& node : list_deployed_nodes(config)) {
    if (node.config->metrics_address.empty()) continue;
    std::string label = has_group(node.role) ? fmt::format("group: \"{}\", ", node.config->group) : "";
    if (node.role == NodeRole::kWitness) label = "role: \"witness\", ";
    text += fmt::format("      - targets: [\"{}\"]\n        labels: {{cluster: \"{}\", {}node: \"{}\"}}\n",
                        node.config->metrics_address, config.cluster_id, label, node.get_name());
  }
  return text;
}

}  // namespace

absl::Status write_support_files(const std::filesystem::path& directory) {
  for (const DeployFile& file : kDeployFiles) {
    std::error_code error;
    const bool is_kept =
        file.name.starts_with("systemd/") && std::filesystem::exists(directory / file.name, error);
    if (!file.is_host_script() && !is_kept)
      BATCHSTORE_RETURN_IF_ERROR(replace_file(directory / file.name, file.content));
  }
  return absl::OkStatus();
}

absl::Status write_scrape_config(const std::filesystem::path& directory, const ClusterConfig& config,
                                 const ClusterConfig& previous) {
  const std::string text = format_scrape_config(config);
  if (text == format_scrape_config(previous)) return absl::OkStatus();
  return replace_file(directory / "prometheus/prometheus.yml", text);
}

}  // namespace batchstore
