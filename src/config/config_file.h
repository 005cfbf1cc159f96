// Reading, validating and writing cluster.toml. See docs/configuration.md.
#pragma once

#include <absl/status/statusor.h>

#include <string_view>

#include "config/cluster_config.h"

namespace batchstore {

// Reads and validates the file. Relative paths are resolved against its directory, so every nonempty path
// in the result is absolute. The files that it names need not exist.
absl::StatusOr<ClusterConfig> load_cluster_config(const std::filesystem::path& path);

// As load_cluster_config, but requires only the keys with which a client finds the cluster.
absl::StatusOr<ClusterConfig> load_client_config(const std::filesystem::path& path);

// As load_cluster_config, for the text of a file in `base_directory`.
absl::StatusOr<ClusterConfig> parse_cluster_config(std::string_view text,
                                                   const std::filesystem::path& base_directory);

// Returns the text of a file in `base_directory`. Paths below that directory are written as relative paths.
std::string format_cluster_config(const ClusterConfig& config, const std::filesystem::path& base_directory);

// Replaces the file atomically and durably. Fails, and writes nothing, if `config` is not valid.
absl::Status save_cluster_config(const ClusterConfig& config, const std::filesystem::path& path);

// Applies "timing.KEY=VALUE" or "limits.KEY=VALUE", with the keys and ranges of the file.
absl::Status apply_config_override(std::string_view assignment, ClusterConfig& config);

}  // namespace batchstore
