// The files of a plan directory for systemd, Prometheus and Grafana.
#pragma once

#include <absl/status/status.h>

#include "config/cluster_config.h"

namespace batchstore {

// Both functions keep a different earlier file as NAME.old, and say so on standard error.

// Writes this release's alert rules and dashboard, and the units that are missing.
absl::Status write_support_files(const std::filesystem::path& directory);

// Writes prometheus.yml, unless `previous` has the same targets.
absl::Status write_scrape_config(const std::filesystem::path& directory, const ClusterConfig& config,
                                 const ClusterConfig& previous = {});

}  // namespace batchstore
