#include "client/api/client_engine.h"

#include "config/config_file.h"
#include "io/tcp_network.h"

namespace batchstore::client {
namespace {

Status convert_status(ErrorCode code, const absl::Status& status) {
  return {code, std::string(status.message())};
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
                                                           uint32_t io_thread_count) {
  absl::StatusOr<std::unique_ptr<EventLoop>> loop = EventLoop::create();
  if (!loop.ok()) return convert_status(ErrorCode::kUnavailable, loop.status());
  auto engine = std::make_unique<ClientEngine>();
  engine->access = std::move(access);
  engine->loop = *std::move(loop);
  engine->network =
      create_tcp_network(*engine->loop, engine->access->identity,
                         {.encryption = engine->access->encryption, .io_thread_count = io_thread_count});
  engine->core = std::make_unique<ClientCore>(engine->access->config, /*layout=*/nullptr, *engine->loop,
                                              *engine->network, options);
  return engine;
}

}  // namespace batchstore::client
