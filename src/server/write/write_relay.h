// Passes on the writes of clients that cannot reach their primary, and the primary's results.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/link_pool.h"
#include "protocol/write_messages.h"
#include "server/server_environment.h"

namespace batchstore {

class WriteRelay {
 public:
  explicit WriteRelay(const ServerEnvironment& environment) : environment_(environment) {}

  // Returns false unless `primary` is a server of this group.
  bool relay_request(ConnectionId connection, const WriteRequest& request, ServerId primary);

 private:
  struct Attempt {
    ConnectionId connection = 0;
    Duration deadline{};
  };
  using Attempts = absl::btree_multimap<uint64_t, Attempt>;  // By request id, and then in the order sent.

  bool handle_primary_frame(ServerId primary, Bytes frame);
  void handle_primary_failure(ServerId primary);
  // Forgets the expired attempts, and probes the primaries of the others.
  void check_attempts();

  const ServerEnvironment& environment_;
  absl::btree_map<ServerId, Attempts> attempts_;  // Unanswered, by primary.
  LinkPool links_{{environment_.runtime, environment_.network},
                  environment_.config.servers,
                  {[this](ServerId primary, Bytes frame) { return handle_primary_frame(primary, frame); },
                   [this](ServerId primary) { handle_primary_failure(primary); }}};
  std::unique_ptr<Timer> check_timer_ = environment_.runtime.create_timer([this] { check_attempts(); });
};

}  // namespace batchstore
