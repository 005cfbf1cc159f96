// A simulated etcd, on the host kMetadataHost, and one process's client of it.
#pragma once

#include <map>

#include "metadata/metadata_store.h"
#include "simulation/world/links.h"
#include "simulation/world/simulated_runtime.h"

namespace batchstore::simulation {

inline constexpr std::string_view kMetadataHost = "etcd";

struct MetadataService {
  std::map<std::string, MetadataEntry> entries;
  int64_t revision = 0;

  bool is_available = true;
  Duration max_processing_delay = std::chrono::milliseconds(2);
  Duration request_timeout = std::chrono::seconds(1);
  // With this probability a request fails although the service is available. A compare-and-swap that fails
  // this way is never applied, applied before the error, or applied after it, each equally likely.
  double error_probability = 0;
  // Optional. Called after each change.
  std::function<void(const std::string& key, Bytes value)> on_change;
};

class SimulatedMetadataStore final : public MetadataStore {
 public:
  SimulatedMetadataStore(MetadataService& service, Links& links, Host& host,
                         std::shared_ptr<SimulatedRuntime> runtime)
      : service_(service),
        links_(links),
        host_(host),
        service_host_(links.get_host(kMetadataHost)),
        runtime_(std::move(runtime)) {}

  void read_key(const std::string& key,
                absl::AnyInvocable<void(absl::StatusOr<MetadataEntry>)> on_result) override;
  void compare_and_swap(const std::string& key, int64_t expected_revision, Buffer value,
                        absl::AnyInvocable<void(absl::StatusOr<int64_t>)> on_result) override;

 private:
  // Runs `operation` in the service, even if this process crashes meanwhile.
  template <typename T>
  void send_request(absl::AnyInvocable<absl::StatusOr<T>()> operation,
                    absl::AnyInvocable<void(absl::StatusOr<T>)> on_result);
  Duration draw_delay();

  MetadataService& service_;
  Links& links_;
  Host& host_;
  Host& service_host_;
  std::shared_ptr<SimulatedRuntime> runtime_;
};

}  // namespace batchstore::simulation
