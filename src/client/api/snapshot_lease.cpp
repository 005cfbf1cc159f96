#include "client/api/snapshot_lease.h"

#include <fmt/core.h>

#include <condition_variable>
#include <random>

namespace batchstore::client {
namespace {

constexpr Duration kMinLeaseDuration = std::chrono::seconds(10);
constexpr Duration kMaxLeaseDuration = std::chrono::minutes(10);
constexpr int kRenewalsPerLease = 5;
// Per part, which bounds the load at 100 polls/s.
constexpr Duration kPartPollInterval = std::chrono::milliseconds(10);

size_t find_awaited_part(const TableSpec& snapshot) {
  return std::ranges::find(snapshot.lease_states, LeaseState::kAwaited) - snapshot.lease_states.begin();
}

}  // namespace

SnapshotLease::~SnapshotLease() {
  renewal_thread_.request_stop();
  // After a failure, the lease expires.
  if (snapshot_) std::ignore = update_lease(*snapshot_, LeaseState::kReleased);
}

Result<TableSpec> SnapshotLease::acquire_snapshot(const TableSpec& table, Duration timeout,
                                                  const std::function<bool()>& should_continue) {
  Status status = part_.index == 0 ? create_snapshot(table, timeout) : poll_snapshot(table);
  const auto deadline = std::chrono::steady_clock::now() + std::min(timeout, kMaxLeaseDuration / 2);
  while (status.ok() && (!snapshot_ || find_awaited_part(*snapshot_) < part_.count)) {
    if (!should_continue()) return Status{ErrorCode::kCancelled, "the export was cancelled"};
    if (std::chrono::steady_clock::now() >= deadline) {
      return Status{ErrorCode::kTimeout,
                    fmt::format("timed out waiting for part {}/{}; all parts must start together",
                                snapshot_ ? find_awaited_part(*snapshot_) : 0, part_.count)};
    }
    std::this_thread::sleep_for(part_.count * kPartPollInterval);
    status = poll_snapshot(table);
  }
  if (!status.ok()) return status;
  renewal_thread_ = std::jthread(
      [this, snapshot = *snapshot_](const std::stop_token& token) { renew_lease(token, snapshot); });
  return *snapshot_;
}

Status SnapshotLease::create_snapshot(TableSpec table, Duration timeout) {
  // The other parts must not join the snapshot of an earlier attempt.
  const Result<std::vector<TableSpec>> tables = update_catalog(*client_, CatalogAction::kList, {});
  if (!tables.ok()) return tables.get_status();
  for (const TableSpec& other : *tables) {
    if (other.source_id != table.id || other.lease_states.size() != part_.count ||
        find_awaited_part(other) == part_.count)
      continue;
    if (Status status = update_catalog(*client_, CatalogAction::kDrop, other).get_status(); !status.ok())
      return status;
  }
  table.lease_milliseconds = std::clamp(2 * client_->options.timeout, kMinLeaseDuration, kMaxLeaseDuration) /
                             std::chrono::milliseconds(1);
  table.lease_states.resize(part_.count);
  table.lease_states.front() = LeaseState::kHeld;
  std::random_device random;
  const std::string name = fmt::format("export-{:08x}{:08x}", random(), random());
  const Result<TableSpec> snapshot =
      run_snapshot_call(*client_, CatalogAction::kCreateSnapshot, table, name, timeout);
  if (snapshot.ok()) snapshot_ = *snapshot;
  return snapshot.get_status();
}

Status SnapshotLease::poll_snapshot(const TableSpec& table) {
  const Result<std::vector<TableSpec>> tables = update_catalog(*client_, CatalogAction::kList, {});
  if (!tables.ok()) return tables.get_status();
  for (const TableSpec& other : *tables) {
    if (other.source_id != table.id || other.lease_states.size() != part_.count) continue;
    const bool is_awaited = other.lease_states[part_.index] == LeaseState::kAwaited;
    if (!is_awaited && !(snapshot_ && is_same_table(*snapshot_, other))) continue;
    snapshot_ = other;
    return is_awaited ? update_lease(other, LeaseState::kHeld).get_status() : Status{};
  }
  snapshot_.reset();
  return {};
}

Result<std::vector<TableSpec>> SnapshotLease::update_lease(TableSpec snapshot, LeaseState state) const {
  snapshot.lease_states[part_.index] = state;
  return update_catalog(*client_, CatalogAction::kUpdateLease, snapshot);
}

void SnapshotLease::renew_lease(const std::stop_token& stop_token, TableSpec snapshot) const {
  const std::chrono::milliseconds interval(snapshot.lease_milliseconds / kRenewalsPerLease);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  while (!condition.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); })) {
    const Result<std::vector<TableSpec>> tables = update_lease(snapshot, LeaseState::kHeld);
    if (!tables.ok()) continue;
    const auto entry = std::ranges::find(*tables, snapshot.id, &TableSpec::id);
    if (entry == tables->end()) return;
    snapshot.generation = entry->generation;
  }
}

}  // namespace batchstore::client
