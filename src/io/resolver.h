// Finds the addresses of host names, off the loop's thread, and the routes to addresses. Caches both.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "io/socket.h"

namespace batchstore {

class Resolver {
 public:
  using ResultCallback = absl::AnyInvocable<void(const absl::StatusOr<IpAddress>&)>;

  explicit Resolver(EventLoop& loop);
  // Does not wait for queries in progress. Their callbacks never run.
  ~Resolver();

  // `on_result` runs inside this call if `host` is an IP address or cached, and later on the loop otherwise.
  // Concurrent calls for one name share a query.
  void find_address(const std::string& host, ResultCallback on_result);
  // As find_network_path, which opens a socket for each query.
  std::optional<NetworkPath> find_path(const IpAddress& peer);

 private:
  struct QueryQueue;
  struct Host {
    IpAddress address{};
    Duration expiry_time{};
    std::vector<ResultCallback> callbacks;  // Not empty while a query is in progress.
  };

  struct Route {
    NetworkPath path;
    Duration expiry_time{};
  };

  static void run_queries(const std::shared_ptr<QueryQueue>& queue);
  void finish_query(const std::string& host, const absl::StatusOr<IpAddress>& address);

  EventLoop& loop_;
  std::shared_ptr<QueryQueue> queue_;
  absl::flat_hash_map<std::string, Host> hosts_;
  std::array<Route, 256> routes_{};  // By a hash of the peer's host, so unverified peers cannot grow it.
};

}  // namespace batchstore
