// Marks a table as being replaced, so that it takes no snapshot, which would prevent the replacement.
#pragma once

#include <thread>

#include "client/api/catalog_access.h"

namespace batchstore::client {

// The mark is an import of the table's name that is never sealed. A rename to that name removes it, and so
// does the cluster if this process ends.
class ReplacementLease {
 public:
  explicit ReplacementLease(const Client::State& client) : client_(client) {}
  ReplacementLease(const ReplacementLease&) = delete;
  ReplacementLease& operator=(const ReplacementLease&) = delete;
  ~ReplacementLease();

  // Call this at most once.
  Status mark_table(const std::string& name, const std::string& pool_name);

 private:
  const Client::State& client_;
  uint64_t creation_id_ = 0;
  PoolId pool_ = 0;
  std::jthread renewal_thread_;
};

}  // namespace batchstore::client
