#include "client/api/client_engine.h"

#include <absl/base/dynamic_annotations.h>
#include <fmt/core.h>
#include <unistd.h>

#include "cache/host_cache.h"
#include "config/config_file.h"
#include "io/background_thread.h"
#include "io/tcp_network.h"

namespace batchstore::client {
namespace {

Status convert_status(ErrorCode code, const absl::Status& status) {
  return {code, std::string(status.message())};
}

absl::StatusOr<std::unique_ptr<cache::SharedSegment>> open_cache_segment(const ClusterConfig& config,
                                                                         const ClientOptions& options) {
  // The index takes a fixed share of the capacity, so a limit that could never be reached would waste memory.
  const auto host_bytes = static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const std::string name = options.cache_name.empty() ? ""
                                                      : fmt::format("{} {} {}", cache::kCacheFormatVersion,
                                                                    config.cluster_id, options.cache_name);
  return cache::SharedSegment::open(
      name, cache::HostCache::get_memory_bytes(std::min(options.cache_bytes, host_bytes)));
}

}  // namespace

Result<std::shared_ptr<const ClusterAccess>> load_cluster_access(const std::filesystem::path& cluster_file) {
  absl::StatusOr<ClusterConfig> config = load_client_config(cluster_file);
  if (!config.ok()) return convert_status(ErrorCode::kInvalidArgument, config.status());
  const absl::StatusOr<Encryption> encryption = parse_encryption(config->encryption);
  if (!encryption.ok()) return convert_status(ErrorCode::kInvalidArgument, encryption.status());
  const auto identity = NetworkIdentity::load_client(config->cluster_id, config->client_secret_file);
  if (!identity.ok()) return convert_status(ErrorCode::kPermissionDenied, identity.status());
  return std::make_shared<const ClusterAccess>(ClusterAccess{*std::move(config), *identity, *encryption});
}

Result<std::unique_ptr<ClientEngine>> ClientEngine::create(std::shared_ptr<const ClusterAccess> access,
                                                           const ClientOptions& options,
                                                           uint32_t io_thread_count,
                                                           MutableBytes cache_memory) {
  absl::StatusOr<std::unique_ptr<EventLoop>> loop = EventLoop::create();
  if (!loop.ok()) return convert_status(ErrorCode::kUnavailable, loop.status());
  auto engine = std::make_unique<ClientEngine>();
  engine->access = std::move(access);
  engine->options = options;
  engine->lookup_recorder = LookupRecorder(options.slow_lookup_threshold);
  engine->loop = *std::move(loop);
  engine->lateness_probe = std::make_unique<LatenessProbe>(*engine->loop);
  const absl::Status network_status = catch_thread_error([&] {
    engine->network =
        create_tcp_network(*engine->loop, engine->access->identity,
                           {.encryption = engine->access->encryption, .io_thread_count = io_thread_count});
  });
  if (!network_status.ok()) return convert_status(ErrorCode::kUnavailable, network_status);
  if (options.cache_bytes != 0 && cache_memory.empty()) {
    auto segment = open_cache_segment(engine->access->config, options);
    if (!segment.ok()) {
      return Status{ErrorCode::kInvalidArgument,
                    fmt::format("cannot reserve cache_bytes = {}: {}", options.cache_bytes,
                                std::string(segment.status().message()))};
    }
    engine->cache_segment = *std::move(segment);
    cache_memory = engine->cache_segment->get_memory();
    ABSL_ANNOTATE_BENIGN_RACE_SIZED(cache_memory.data(), cache_memory.size(), "a reader verifies its copy");
  }
  engine->cache_memory = cache_memory;
  engine->core = std::make_unique<ClientCore>(engine->access->config, /*layout=*/nullptr, *engine->loop,
                                              *engine->network, options, cache_memory);
  return engine;
}

}  // namespace batchstore::client
