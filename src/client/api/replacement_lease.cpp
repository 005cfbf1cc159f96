#include "client/api/replacement_lease.h"

#include <random>

#include "client/api/cancellation_scope.h"
#include "client/api/renewal_thread.h"

namespace batchstore::client {
namespace {

// Bounds the delay that an outage adds to the destructor. After a failed release, the lease expires.
constexpr Duration kCommandTimeout = std::chrono::seconds(2);

}  // namespace

ReplacementLease::~ReplacementLease() {
  renewal_thread_.request_stop();
  if (creation_id_ == 0) return;
  const CancellationScope uncancellable_scope{std::stop_token()};
  std::ignore = submit_command(client_, AbandonOperation{creation_id_, pool_}, kCommandTimeout);
}

Status ReplacementLease::mark_table(const std::string& name, const std::string& pool_name) {
  std::random_device random;
  creation_id_ = uint64_t{random()} << 32U | random() | 1U;
  const BeginImport command{{name, {.row_count = 1, .dimension = 1}, creation_id_, pool_name},
                            /*replaces_existing=*/true};
  const Result<CatalogReply> reply = submit_command(client_, command, client_.options.timeout);
  if (!reply.ok()) return reply.get_status();
  for (const TableSpec& table : reply->catalog.tables) {
    if (table.creation_id == creation_id_) pool_ = table.pool;
  }
  const AwaitChange renewal{reply->catalog.get_version(), {creation_id_}, {pool_}};
  return start_renewal_thread(renewal_thread_, kOperationLeaseDuration / 10, [this, renewal] {
    std::ignore = submit_command(client_, renewal, kCommandTimeout);
    return true;
  });
}

}  // namespace batchstore::client
