// Decides when the cluster drops an unpublished table or a temporary snapshot whose clients are gone. Pure.
// It is only in a leader's memory, so each lease starts anew after a takeover, except for
// TableSpec::released_parts.
#pragma once

#include <map>

#include "protocol/catalog_messages.h"

namespace batchstore {

class LeaseRegistry {
 public:
  // It ends only the leases of the tables whose find_operation_pool is `pool`.
  explicit LeaseRegistry(uint32_t pool) : pool_(pool) {}

  void set_remaining_time(TableId table, Duration time) { leases_[table].remaining_time = time; }
  // Extends the lease of a table that is not published yet, whose creator waits for it.
  void renew_operation(const TableSpec& table);
  // Requires a valid command.part.
  LeaseStatus renew_lease(const Catalog& catalog, const RenewLease& command);
  // Returns the commands that drop the tables whose leases have ended.
  std::vector<CatalogCommand> advance_time(const Catalog& catalog, Duration elapsed_time);

 private:
  enum class PartState : uint8_t { kUnknown, kHeld, kReleased };
  struct Lease {
    Duration remaining_time{};
    Duration pause_time{};         // Of a migration's pause, so far.
    std::vector<PartState> parts;  // Of a temporary snapshot.
    bool has_all_parts = false;
    bool has_ended = false;

    bool awaits_parts() const { return !has_all_parts && !has_ended && parts.front() == PartState::kHeld; }
  };

  // Returns, oldest first, the snapshots that the parts of `command`'s export could join.
  std::vector<TableId> list_joinable_snapshots(const Catalog& catalog, const RenewLease& command) const;

  uint32_t pool_;
  std::map<TableId, Lease> leases_;
};

}  // namespace batchstore
