#include "client/api/incarnation_registry.h"

#include "client/api/fork_safe_lock.h"

namespace batchstore::client {

uint64_t IncarnationRegistry::get_incarnation(const HandleIncarnation& handle) const {
  const ForkSafeLock lock(mutex_);
  const auto accepted = accepted_.find(handle.creation_id);
  return accepted != accepted_.end() && accepted->second.acceptance_count > handle.acceptance_count
             ? accepted->second.incarnation
             : handle.incarnation;
}

void IncarnationRegistry::set_incarnation(HandleIncarnation& handle, const HandleIncarnation& value) {
  const ForkSafeLock lock(mutex_);
  handle = value;
}

uint64_t IncarnationRegistry::get_acceptance_count() const {
  const ForkSafeLock lock(mutex_);
  return acceptance_count_;
}

void IncarnationRegistry::accept_incarnations(std::span<const TableSpec> tables) {
  const ForkSafeLock lock(mutex_);
  ++acceptance_count_;
  for (const TableSpec& table : tables) {
    if (table.parent_id == 0 && !table.is_snapshot())
      accepted_[table.creation_id] = {table.creation_id, table.incarnation, acceptance_count_};
  }
}

}  // namespace batchstore::client
