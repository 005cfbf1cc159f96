
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

#include "config/config_file.h"
#include "config/config_schema.h"
#include "config/config_validation.h"
#include "config/earlier_defaults.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

constexpr size_t kMaxConfigBytes = size_t{32} << 20U;

enum class FileUse : uint8_t { kNode, kClient };

constexpr std::array<std::string_view, 4> kRequiredClientKeys = {"cluster_id", "client_secret_file",
                                                                 "coordinators", "address"};

// Reads the keys of one TOML table. The first error is kept in `status`.
class TableReader {
 public:
  TableReader(const toml::table& table, const std::filesystem::path& base_directory, absl::Status& status,
              FileUse use = FileUse::kNode)
      : table_(table), base_directory_(base_directory), status_(status), use_(use) {}

  template <typename Value>
  void visit_value(std::string_view key, Value& value, Presence presence) {
    if (const toml::node* node = find_node(key, presence)) read_value(key, *node, value);
  }

  template <typename Number>
  void visit_number(std::string_view key, Number& number, ValueRange range,
                    Presence presence = Presence::kOptional) {
    const toml::node* node = find_node(key, presence);
    if (node == nullptr) return;
    const std::optional<int64_t> value = node->value_exact<int64_t>();
    if (!value || *value < range.minimum || *value > range.maximum) {
      report_error(*node, fmt::format("{} must be an integer from {} to {}{}", key, range.minimum,
                                      range.maximum, value ? fmt::format(", not {}", *value) : ""));
    } else if constexpr (std::is_same_v<Number, Duration>) {
      number = std::chrono::milliseconds(*value);
    } else {
      number = static_cast<Number>(*value);
    }
  }

  void read_table(std::string_view key, Presence presence, const auto& visit_keys) {
    if (const toml::node* node = find_node(key, presence)) read_child(key, *node, visit_keys);
  }

  void read_tables(std::string_view key, Presence presence, const auto& visit_keys) {
    const toml::node* node = find_node(key, presence);
    if (node == nullptr) return;
    if (!node->is_array()) return report_error(*node, fmt::format("{} must be an array of tables", key));
    for (const toml::node& element : *node->as_array()) read_child(key, element, visit_keys);
  }

  void read_nodes(std::string_view key, Presence presence, NodeRole role, std::vector<NodeConfig>& nodes) {
    read_tables(key, presence,
                [&](TableReader& child) { visit_node_keys(child, nodes.emplace_back(), role); });
  }

  // A misspelled key is reported before the required key that is missing because of it.
  void check_keys() {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
      report_error(node, fmt::format("unknown key '{}'; expected one of: {}", key.str(),
                                     fmt::join(known_keys_, ", ")));
    }
    if (!missing_key_.empty()) report_error(table_, fmt::format("missing key '{}'", missing_key_));
  }

 private:
  const toml::node* find_node(std::string_view key, Presence presence) {
    known_keys_.push_back(key);
    const toml::node* node = table_.get(key);
    const bool is_required = presence == Presence::kRequired &&
                             (use_ == FileUse::kNode || std::ranges::count(kRequiredClientKeys, key) != 0);
    if (node == nullptr && is_required && missing_key_.empty()) missing_key_ = key;
    return node;
  }

  void read_child(std::string_view key, const toml::node& node, const auto& visit_keys) {
    if (!node.is_table()) return report_error(node, fmt::format("expected a table for {}", key));
    TableReader child(*node.as_table(), base_directory_, status_, use_);
    visit_keys(child);
    child.check_keys();
  }

  void read_value(std::string_view key, const toml::node& node, bool& value) {
    if (!node.is_boolean()) return report_error(node, fmt::format("{} must be true or false", key));
    value = node.as_boolean()->get();
  }

  void read_value(std::string_view key, const toml::node& node, std::string& value) {
    value = node.value_exact<std::string>().value_or("");
    if (value.empty() || value.find('\0') != std::string::npos) {
      report_error(node, fmt::format("{} must be a nonempty string without NUL characters", key));
    }
  }

  void read_value(std::string_view key, const toml::node& node, std::filesystem::path& value) {
    std::string text;
    read_value(key, node, text);
    value = base_directory_ / text;
  }

  void read_value(std::string_view key, const toml::node& node, std::vector<std::string>& values) {
    if (!node.is_array()) return report_error(node, fmt::format("{} must be an array of strings", key));
    for (const toml::node& element : *node.as_array()) read_value(key, element, values.emplace_back());
  }

  void read_value(std::string_view key, const toml::node& node, std::vector<PoolId>& pools) {
    const std::string rule = fmt::format("{} must be an array of integers below {}", key, kMaxPoolCount);
    if (!node.is_array()) return report_error(node, rule);
    for (const toml::node& element : *node.as_array()) {
      const int64_t pool = element.value_exact<int64_t>().value_or(-1);
      if (pool < 0 || pool >= kMaxPoolCount) return report_error(element, rule);
      pools.push_back(static_cast<PoolId>(pool));
    }
  }

  void report_error(const toml::node& node, std::string_view message) {
    status_.Update(absl::InvalidArgumentError(fmt::format("line {}: {}", node.source().begin.line, message)));
  }

  const toml::table& table_;
  const std::filesystem::path& base_directory_;
  absl::Status& status_;
  FileUse use_;
  std::vector<std::string_view> known_keys_;
  std::string_view missing_key_;
};

absl::StatusOr<toml::table> parse_toml(std::string_view text) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("line {}: {}", error.source().begin.line, error.description()));
  }
}

void read_tuning_tables(TableReader& reader, ClusterConfig& config) {
  reader.read_table("timing", Presence::kOptional,
                    [&](TableReader& child) { visit_timing_keys(child, config.timing); });
  reader.read_table("limits", Presence::kOptional,
                    [&](TableReader& child) { visit_limit_keys(child, config.limits); });
}

absl::StatusOr<ClusterConfig> parse_config(std::string_view text, const std::filesystem::path& base_directory,
                                           FileUse use) {
  absl::StatusOr<toml::table> table = parse_toml(text);
  if (!table.ok()) return table.status();
  const std::optional<int64_t> version = (*table)["format_version"].value_exact<int64_t>();
  if (version != kConfigFormatVersion) {
    return absl::InvalidArgumentError(fmt::format("format_version is {}; this release reads version {}",
                                                  version ? std::to_string(*version) : "missing",
                                                  kConfigFormatVersion));
  }
  table->erase("format_version");
  erase_earlier_defaults(*table);

  ClusterConfig config;
  absl::Status status;
  TableReader reader(*table, base_directory, status, use);
  visit_cluster_keys(reader, config);
  reader.read_tables("pools", Presence::kOptional,
                     [&](TableReader& child) { visit_pool_keys(child, config.other_pools.emplace_back()); });
  read_tuning_tables(reader, config);
  reader.read_table("etcd", Presence::kRequired, [&](TableReader& child) {
    visit_etcd_keys(child, config.etcd);
    child.read_nodes("members", Presence::kOptional, NodeRole::kEtcd, config.etcd.members);
  });
  reader.read_nodes("coordinators", Presence::kRequired, NodeRole::kCoordinator, config.coordinators);
  reader.read_nodes("gateways", Presence::kOptional, NodeRole::kGateway, config.gateways);
  reader.read_nodes("witnesses", Presence::kOptional, NodeRole::kWitness, config.witnesses);
  reader.read_nodes("servers", Presence::kRequired, NodeRole::kServer, config.servers);
  reader.check_keys();
  if (status.ok())
    status = use == FileUse::kNode ? validate_cluster_config(config) : validate_client_config(config);
  if (!status.ok()) return status;
  return config;
}

absl::StatusOr<ClusterConfig> load_config(const std::filesystem::path& path, FileUse use) {
  const absl::StatusOr<std::string> text = read_text_file(path, kMaxConfigBytes);
  if (!text.ok()) return text.status();
  absl::StatusOr<ClusterConfig> config = parse_config(*text, get_parent_directory(path), use);
  if (!config.ok()) return add_error_context(path.string(), config.status());
  return config;
}

}  // namespace

absl::StatusOr<ClusterConfig> parse_cluster_config(std::string_view text,
                                                   const std::filesystem::path& base_directory) {
  return parse_config(text, base_directory, FileUse::kNode);
}

absl::StatusOr<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  return load_config(path, FileUse::kNode);
}

absl::StatusOr<ClusterConfig> load_client_config(const std::filesystem::path& path) {
  return load_config(path, FileUse::kClient);
}

absl::Status apply_config_override(std::string_view assignment, ClusterConfig& config) {
  const absl::StatusOr<toml::table> table = parse_toml(assignment);
  absl::Status status = table.status();
  if (table.ok()) {
    const std::filesystem::path no_directory;
    TableReader reader(*table, no_directory, status);
    read_tuning_tables(reader, config);
    reader.check_keys();
  }
  return add_error_context(fmt::format("override '{}'", assignment), status);
}

}  // namespace batchstore
