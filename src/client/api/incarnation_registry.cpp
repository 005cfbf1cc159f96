#include "client/api/incarnation_registry.h"

#include "client/api/fork_safe_lock.h"

namespace batchstore::client {
namespace {

HandleIncarnation choose_later_read(const HandleIncarnation& first, const HandleIncarnation& second) {
  if (first.interval.end_tick < second.interval.start_tick) return second;
  if (second.interval.end_tick < first.interval.start_tick) return first;
  return first.incarnation > second.incarnation ? first : second;
}

}  // namespace

uint64_t IncarnationRegistry::get_incarnation(const HandleIncarnation& handle) const {
  const ForkSafeLock lock(mutex_);
  const auto accepted = accepted_.find(handle.creation_id);
  return (accepted == accepted_.end() ? handle : choose_later_read(handle, accepted->second)).incarnation;
}

void IncarnationRegistry::update_incarnation(HandleIncarnation& handle, const HandleIncarnation& value) {
  const ForkSafeLock lock(mutex_);
  handle = choose_later_read(handle, value);
}

void IncarnationRegistry::accept_incarnations(std::span<const TableSpec> tables, uint64_t start_tick) {
  const ReadInterval interval{start_tick, advance_clock()};
  const ForkSafeLock lock(mutex_);
  for (const TableSpec& table : tables) {
    if (table.parent_id != 0 || table.is_snapshot()) continue;
    HandleIncarnation& accepted = accepted_[table.get_origin_id()];
    accepted = choose_later_read(accepted, {table.get_origin_id(), table.incarnation, interval});
  }
}

}  // namespace batchstore::client
