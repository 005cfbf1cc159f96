// A local cluster that exists as long as this object.
#pragma once

#include "cluster/local/local_cluster.h"

namespace batchstore {

// Symbols per second and server. A round of 100 ms is long enough to see, and to hit on a loaded machine.
inline constexpr uint32_t kDemoReadBudget = 10;
inline constexpr const char* kDemoTableName = "embeddings";

class DemoCluster {
 public:
  DemoCluster() = default;
  DemoCluster(const DemoCluster&) = delete;
  DemoCluster& operator=(const DemoCluster&) = delete;
  ~DemoCluster();

  // Starts the cluster with audit logs. No `code` means the default for `server_count`.
  absl::Status start_cluster(uint32_t server_count, std::optional<std::string> code);

  // Writes a .npy file of self-verifying float32 rows, and imports it as kDemoTableName.
  absl::Status import_table(uint64_t row_count, uint32_t row_bytes) const;

  const LocalClusterReport& get_report() const { return report_; }

 private:
  std::filesystem::path directory_;
  LocalClusterReport report_;
};

}  // namespace batchstore
