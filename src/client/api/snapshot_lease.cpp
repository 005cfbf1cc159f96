#include "client/api/snapshot_lease.h"

#include <fmt/core.h>

#include <random>

#include "client/api/cancellation_scope.h"
#include "client/api/renewal_thread.h"

namespace batchstore::client {
namespace {

constexpr Duration kMinLeaseDuration = std::chrono::seconds(10);
constexpr Duration kMaxLeaseDuration = std::chrono::minutes(10);
constexpr int kRenewalsPerLease = 5;
// Per part, which bounds the load at 100 polls/s.
constexpr Duration kPartPollInterval = std::chrono::milliseconds(10);
constexpr uint32_t kPollsPerCatalogRead = 20;

}  // namespace

// After a failure, the lease expires.
SnapshotLease::~SnapshotLease() {
  renewal_thread_.request_stop();
  if (lease_.snapshot == 0) return;
  const CancellationScope uncancellable_scope{std::stop_token()};
  lease_.is_released = true;
  const Result<CatalogReply> reply = submit_command(*client_, lease_, client_->options.timeout);
  if (reply.ok() && reply->lease.snapshot == 0 && snapshot_.id == lease_.snapshot)
    std::ignore = update_catalog(*client_, DropTable{snapshot_});
}

Result<TableSpec> SnapshotLease::acquire_snapshot(const TableSpec& table, Duration timeout,
                                                  const std::function<bool()>& should_continue) {
  // The snapshot of a cancelled command could not be released.
  const CancellationScope uncancellable_scope{std::stop_token()};
  lease_.table = table.id;
  lease_.pool = table.pool;
  Status status = lease_.part.index == 0 ? create_snapshot(table, timeout) : Status{};
  const auto deadline = std::chrono::steady_clock::now() + std::min(timeout, kMaxLeaseDuration / 2);
  for (uint32_t poll_count = 1; status.ok(); ++poll_count) {
    const Result<LeaseStatus> lease = poll_parts();
    if (!lease.ok()) return lease.get_status();
    if (lease->has_all_parts) break;
    if (!should_continue()) return Status{ErrorCode::kCancelled, "the export was cancelled"};
    if (std::chrono::steady_clock::now() >= deadline) {
      return Status{ErrorCode::kTimeout,
                    fmt::format("timed out waiting for part {}/{}; all parts must start together",
                                lease->missing_part % lease_.part.count, lease_.part.count)};
    }
    std::this_thread::sleep_for(lease_.part.count * kPartPollInterval);
    if (lease_.snapshot == 0 && poll_count % kPollsPerCatalogRead == 0)
      status = choose_next_entry(table, poll_count / kPollsPerCatalogRead);
  }
  if (status.ok() && lease_.part.index != 0) status = find_snapshot();
  if (!status.ok()) return status;
  const std::chrono::milliseconds interval(snapshot_.lease_milliseconds / kRenewalsPerLease);
  status = start_renewal_thread(renewal_thread_, interval, [this, lease = lease_] {
    const Result<CatalogReply> reply = submit_command(*client_, lease, client_->options.timeout);
    return !reply.ok() || reply->lease.snapshot != 0;
  });
  if (!status.ok()) return status;
  return snapshot_;
}

Status SnapshotLease::create_snapshot(const TableSpec& table, Duration timeout) {
  const Duration duration = std::clamp(2 * client_->options.timeout, kMinLeaseDuration, kMaxLeaseDuration);
  std::random_device random;
  const CreateSnapshots command{{{table, fmt::format("export-{:08x}{:08x}", random(), random())}},
                                static_cast<uint32_t>(duration / std::chrono::milliseconds(1))};
  const Result<CatalogReply> reply = submit_command(*client_, command, timeout);
  if (!reply.ok()) return reply.get_status();
  snapshot_ = *std::ranges::find(reply->catalog.tables, command.snapshots.front().name, &TableSpec::name);
  lease_.table = snapshot_.source_id;  // It may have migrated since the caller read the catalog.
  lease_.pool = snapshot_.pool;
  lease_.snapshot = snapshot_.id;
  lease_.has_all_parts = lease_.part.count == 1;
  return {};
}

Result<LeaseStatus> SnapshotLease::poll_parts() {
  const Result<CatalogReply> reply = submit_command(*client_, lease_, client_->options.timeout);
  if (!reply.ok()) return reply.get_status();
  const LeaseStatus& lease = reply->lease;
  if (lease_.part.index == 0 && lease.snapshot == 0)
    return Status{ErrorCode::kUnavailable, "the snapshot was dropped, or another part 0 has replaced it"};
  lease_.snapshot = lease.snapshot;
  lease_.has_all_parts =
      lease.has_all_parts || (lease_.part.index == 0 && lease.missing_part == lease_.part.count);
  return lease;
}

// The parts may have started on different sides of a migration's switch.
Status SnapshotLease::choose_next_entry(const TableSpec& table, uint32_t attempt_count) {
  Result<CatalogReply> reply = submit_command(*client_, ListTables{}, client_->options.timeout);
  if (!reply.ok()) return reply.get_status();
  const Catalog& catalog = reply->catalog;
  std::vector<const TableSpec*> entries;
  for (const TableSpec& snapshot : catalog.tables) {
    if (!snapshot.is_snapshot() || snapshot.migration_role != MigrationRole::kNone) continue;
    const TableSpec* source = catalog.find_table(snapshot.source_id);
    if (source->creation_id == table.get_origin_id() || source->origin_id == table.get_origin_id())
      entries.push_back(source);
  }
  if (entries.empty()) return {};
  const TableSpec& entry = *entries[attempt_count % entries.size()];
  lease_.table = entry.id;
  lease_.pool = entry.pool;
  return {};
}

Status SnapshotLease::find_snapshot() {
  const Result<std::vector<TableSpec>> tables = update_catalog(*client_, ListTables{});
  if (!tables.ok()) return tables.get_status();
  const auto snapshot = std::ranges::find(*tables, lease_.snapshot, &TableSpec::id);
  if (snapshot == tables->end()) return {ErrorCode::kNotFound, "the snapshot of the export was dropped"};
  snapshot_ = *snapshot;
  return {};
}

}  // namespace batchstore::client
