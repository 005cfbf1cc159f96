// The Client's calls on the rows of several tables.
#include "client/api/row_calls.h"

namespace batchstore {
namespace {

template <typename Request>
Status validate_handles(const Client::State& client, std::span<const Request> requests,
                        const CallOptions& options) {
  if (!options.versions.empty()) {
    return {ErrorCode::kInvalidArgument, "CallOptions::versions must be empty in a call on several tables"};
  }
  for (const Request& request : requests) {
    if (Status status = client::check_same_client(client, request.table); !status.ok()) return status;
  }
  return {};
}

Operation submit_table_writes(const Client::State& client, std::span<const TableWrite> writes,
                              CallOptions& options, bool is_blocking) {
  if (Status status = validate_handles(client, writes, options); !status.ok()) {
    for (const TableWrite& write : writes) std::ranges::fill(write.versions, 0);
    return client::fail_operation(std::move(status), options.on_complete);
  }
  return client::submit_writes(client, writes, options, is_blocking);
}

Result<Operation> enqueue_copies(const Client::State& client, std::span<const TableWrite> writes,
                                 const CallOptions& options) {
  if (Status status = validate_handles(client, writes, options); !status.ok()) return status;
  const Duration timeout = options.timeout.value_or(client.options.timeout);
  client::CallParts parts;
  for (const TableWrite& write : client::pin_incarnations(writes)) {
    if (Status status = client::validate_write(write); !status.ok()) return status;
    if (Status status = client::check_id_range(write.table, write.ids, timeout); !status.ok()) return status;
    if (!write.versions.empty())
      return Status{ErrorCode::kInvalidArgument, "a queued write returns no versions"};
    parts.push_back(client::make_write_part(write, /*should_copy=*/true));
  }
  return client.write_queue.enqueue_writes({std::move(parts), timeout, options.on_complete});
}

}  // namespace

Operation Client::get_many_async(std::span<const TableLookup> lookups, CallOptions options) const {
  if (Status status = validate_handles(*state_, lookups, options); !status.ok()) {
    return client::fail_operation(std::move(status), options.on_complete);
  }
  client::CallParts parts;
  parts.reserve(lookups.size());
  for (const TableLookup& lookup : lookups) {
    parts.push_back(
        client::make_lookup_part(lookup.table.get_state(), lookup.ids, lookup.rows, lookup.versions));
    parts.back().uses_cache = lookup.uses_cache;
  }
  return client::submit_parts(*state_, std::move(parts), options);
}

Operation Client::write_many_async(std::span<const TableWrite> writes, CallOptions options) const {
  return submit_table_writes(*state_, writes, options, /*is_blocking=*/false);
}

Status Client::get_many(std::span<const TableLookup> lookups, CallOptions options) const {
  return get_many_async(lookups, std::move(options)).wait();
}

Status Client::write_many(std::span<const TableWrite> writes, CallOptions options) const {
  return submit_table_writes(*state_, writes, options, /*is_blocking=*/true).wait();
}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the signature is that of the released library.
Result<Operation> Client::enqueue_writes(std::span<const TableWrite> writes, CallOptions options) const {
  Result<Operation> operation = enqueue_copies(*state_, writes, options);
  if (!operation.ok() && options.on_complete) options.on_complete(operation.get_status());
  return operation;
}

bool Client::wait_for_queued_writes(size_t max_count, std::chrono::nanoseconds timeout) const {
  return state_->write_queue.wait_for_writes(max_count, timeout);
}

Status Client::flush() const { return state_->write_queue.flush(); }

}  // namespace batchstore
