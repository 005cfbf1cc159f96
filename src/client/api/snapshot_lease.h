// Holds a temporary snapshot, which the leaders drop if the process ends without releasing it.
#pragma once

#include <thread>

#include "client/api/catalog_access.h"

namespace batchstore::client {

class SnapshotLease {
 public:
  SnapshotLease(std::shared_ptr<Client::State> client, ImportPart part)
      : client_(std::move(client)), part_(part) {}
  SnapshotLease(const SnapshotLease&) = delete;
  SnapshotLease& operator=(const SnapshotLease&) = delete;
  // The last part to release the snapshot drops it.
  ~SnapshotLease();

  // Returns a snapshot of `table` once all parts hold it. Part 0 creates it. Call this at most once.
  Result<TableSpec> acquire_snapshot(const TableSpec& table, Duration timeout,
                                     const std::function<bool()>& should_continue);

 private:
  Status create_snapshot(TableSpec table, Duration timeout);
  // Updates snapshot_ from the catalog, or joins a snapshot that awaits this part.
  Status poll_snapshot(const TableSpec& table);
  Result<std::vector<TableSpec>> update_lease(TableSpec snapshot, LeaseState state) const;
  void renew_lease(const std::stop_token& stop_token, TableSpec snapshot) const;

  std::shared_ptr<Client::State> client_;
  ImportPart part_;
  std::optional<TableSpec> snapshot_;
  std::jthread renewal_thread_;
};

}  // namespace batchstore::client
