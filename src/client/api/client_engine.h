// A client core with its event loop and TCP network.
#pragma once

#include "cache/shared_segment.h"
#include "client/client_core.h"
#include "client/phases/lateness_probe.h"
#include "client/phases/lookup_recorder.h"
#include "io/event_loop.h"
#include "io/tcp_network.h"

namespace batchstore::client {

// The socket work of an import or a migration takes twice the CPU time of its encoding.
inline constexpr uint32_t kImportIoThreadCount = 4;

// Immutable.
struct ClusterAccess {
  ClusterConfig config;
  NetworkIdentity identity;
  Encryption encryption = Encryption::kAlways;
};

Result<std::shared_ptr<const ClusterAccess>> load_cluster_access(const std::filesystem::path& cluster_file);

// Longer timeouts are shortened to this, so that a deadline never overflows.
inline constexpr Duration kMaxTimeout = std::chrono::hours(24 * 365 * 10);

struct ClientEngine {
  // Unless `cache_memory` is empty, the engine uses that cache of another engine, which must outlive it.
  static Result<std::unique_ptr<ClientEngine>> create(std::shared_ptr<const ClusterAccess> access,
                                                      const ClientOptions& options,
                                                      uint32_t io_thread_count = 0,
                                                      MutableBytes cache_memory = {});

  std::shared_ptr<const ClusterAccess> access;
  ClientOptions options;
  std::unique_ptr<EventLoop> loop;
  std::unique_ptr<Network> network;
  std::unique_ptr<cache::SharedSegment> cache_segment;  // Null without a cache of its own.
  MutableBytes cache_memory;
  std::unique_ptr<ClientCore> core;
  std::unique_ptr<LatenessProbe> lateness_probe;  // For the calls that are not on rows.
  LookupRecorder lookup_recorder;
};

}  // namespace batchstore::client
