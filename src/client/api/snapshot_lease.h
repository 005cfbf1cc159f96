// Holds a temporary snapshot, which the cluster drops if the process ends without releasing it.
#pragma once

#include <thread>

#include "client/api/catalog_access.h"

namespace batchstore::client {

class SnapshotLease {
 public:
  SnapshotLease(std::shared_ptr<Client::State> client, ImportPart part)
      : client_(std::move(client)), lease_{.part = part} {}
  SnapshotLease(const SnapshotLease&) = delete;
  SnapshotLease& operator=(const SnapshotLease&) = delete;
  // The last part to release the snapshot drops it.
  ~SnapshotLease();

  // Returns a snapshot of `table` once all parts hold it. Part 0 creates it. Call this at most once.
  Result<TableSpec> acquire_snapshot(const TableSpec& table, Duration timeout,
                                     const std::function<bool()>& should_continue);

 private:
  Status create_snapshot(const TableSpec& table, Duration timeout);
  // Sends lease_, and updates it from the reply.
  Result<LeaseStatus> poll_parts();
  // Makes lease_ name the next entry of `table` on which part 0 may have taken its snapshot.
  Status choose_next_entry(const TableSpec& table, uint32_t attempt_count);
  Status find_snapshot();

  std::shared_ptr<Client::State> client_;
  RenewLease lease_;
  TableSpec snapshot_;
  std::jthread renewal_thread_;
};

}  // namespace batchstore::client
