// The files that one host receives. deploy/install.sh installs them.
#pragma once

#include <absl/status/status.h>

#include "cluster/node.h"

namespace batchstore {

std::string get_unit_name(const Node& node);

// Fills `output_directory` with what deploy/check.sh needs, which includes no secret.
absl::Status stage_check_bundle(const std::filesystem::path& cluster_directory, const ClusterConfig& config,
                                const std::string& host, const std::filesystem::path& output_directory);

// Fills `output_directory`, mostly with symbolic links. A host gets only the etcd keys that its nodes need.
absl::Status stage_host_bundle(const std::filesystem::path& cluster_directory, const ClusterConfig& config,
                               const std::string& host, const std::filesystem::path& output_directory);

}  // namespace batchstore
