// Resolves host names off the loop's thread, merges concurrent queries for one name, and caches answers.
#pragma once

#include <absl/container/flat_hash_map.h>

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
  void find_address(const std::string& host, ResultCallback on_result);

 private:
  struct QueryQueue;
  struct Host {
    IpAddress address{};
    Duration expiry_time{};
    std::vector<ResultCallback> callbacks;  // Not empty while a query is in progress.
  };

  static void run_queries(const std::shared_ptr<QueryQueue>& queue);
  void finish_query(const std::string& host, const absl::StatusOr<IpAddress>& address);

  EventLoop& loop_;
  std::shared_ptr<QueryQueue> queue_;
  absl::flat_hash_map<std::string, Host> hosts_;
};

}  // namespace batchstore
