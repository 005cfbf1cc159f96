#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "config/config_file.h"
#include "config/config_schema.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

// Emits keys in schema order, which toml::table would sort.
class TableWriter {
 public:
  explicit TableWriter(std::filesystem::path base_directory) : base_directory_(std::move(base_directory)) {}

  void write_line(std::string_view line) { output_ << line << '\n'; }

  void visit_value(std::string_view key, bool value, Presence /*presence*/) {
    if (value) write_line(fmt::format("{} = true", key));
  }

  void visit_value(std::string_view key, const std::string& value, Presence presence) {
    if (presence == Presence::kOmittedIfDefaultPool && value == kDefaultPoolName) return;
    if (!value.empty()) write_toml_value(key, toml::value(value));
  }

  void visit_value(std::string_view key, const std::filesystem::path& path, Presence presence) {
    const std::filesystem::path relative = path.lexically_relative(base_directory_);
    const bool is_below_base = !relative.empty() && *relative.begin() != "..";
    visit_value(key, (is_below_base ? relative : path).string(), presence);
  }

  template <typename Element>
  void visit_value(std::string_view key, const std::vector<Element>& values, Presence presence) {
    if (values.empty() && presence == Presence::kOmittedIfZero) return;
    toml::array array;
    array.insert(array.end(), values.begin(), values.end());
    write_toml_value(key, array);
  }

  void visit_number(std::string_view key, uint64_t number, ValueRange /*range*/, Presence presence = {}) {
    if (number != 0 || presence != Presence::kOmittedIfZero) write_line(fmt::format("{} = {}", key, number));
  }

  void visit_number(std::string_view key, Duration duration, ValueRange /*range*/) {
    write_line(fmt::format("{} = {}", key, duration / std::chrono::milliseconds(1)));
  }

  void write_nodes(std::string_view key, NodeRole role, const std::vector<NodeConfig>& nodes) {
    for (const NodeConfig& node : nodes) {
      write_line(fmt::format("\n[[{}]]", key));
      visit_node_keys(*this, node, role);
    }
  }

  // Omits the keys that have their default, so that a later release's default applies.
  template <typename Values>
  void write_overrides(std::string_view key, const Values& values, const auto& visit_keys) {
    const auto list_lines = [&](const Values& source) -> std::vector<std::string> {
      TableWriter writer(base_directory_);
      visit_keys(writer, source);
      return absl::StrSplit(writer.get_text(), '\n');
    };
    write_line(fmt::format("\n[{}]", key));
    const std::vector<std::string> default_lines = list_lines(Values{});
    for (const std::string& line : list_lines(values)) {
      if (std::ranges::count(default_lines, line) == 0) write_line(line);
    }
  }

  std::string get_text() const { return output_.str(); }

 private:
  void write_toml_value(std::string_view key, const toml::node& value) {
    output_ << key << " = " << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings) << '\n';
  }

  std::filesystem::path base_directory_;
  std::ostringstream output_;
};

}  // namespace

std::string format_cluster_config(const ClusterConfig& config, const std::filesystem::path& base_directory) {
  TableWriter writer(base_directory);
  writer.write_line(fmt::format("format_version = {}", kConfigFormatVersion));
  visit_cluster_keys(writer, config);
  for (const PoolConfig& pool : config.other_pools) {
    writer.write_line("\n[[pools]]");
    visit_pool_keys(writer, pool);
  }
  writer.write_overrides("timing", config.timing, visit_timing_keys<TableWriter, const Timing>);
  writer.write_overrides("limits", config.limits, visit_limit_keys<TableWriter, const Limits>);
  writer.write_line("\n[etcd]");
  visit_etcd_keys(writer, config.etcd);
  writer.write_nodes("etcd.members", NodeRole::kEtcd, config.etcd.members);
  writer.write_nodes("witnesses", NodeRole::kWitness, config.witnesses);
  writer.write_nodes("coordinators", NodeRole::kCoordinator, config.coordinators);
  writer.write_nodes("gateways", NodeRole::kGateway, config.gateways);
  writer.write_line(
      "\n# A server's identity is its index in this list. Append entries; never remove or reorder them.");
  writer.write_nodes("servers", NodeRole::kServer, config.servers);
  return writer.get_text();
}

absl::Status save_cluster_config(const ClusterConfig& config, const std::filesystem::path& path) {
  const std::filesystem::path directory = get_parent_directory(path);
  const std::string text = format_cluster_config(config, directory);
  const absl::Status status = parse_cluster_config(text, directory).status();
  if (!status.ok()) return add_error_context("invalid cluster configuration", status);
  return write_text_file(path, text);
}

}  // namespace batchstore
