// Turns the arguments of the public row calls into calls of the client core.
#pragma once

#include "client/api/handle_states.h"

namespace batchstore::client {

CallPart make_lookup_part(const Table::State& table, std::span<const int64_t> ids, MutableBytes rows,
                          std::span<uint64_t> versions);

Status check_same_client(const Client::State& client, const Table& table);
Status check_writable(const TableBinding& binding);
// Accepts a keyed table, but not its optimizer states. `method` names the call in the error.
Status check_keyed(const TableSpec& table, std::string_view method);
// Checks everything that the client can check, so that no write of a call starts unless all are valid.
Status validate_write(const TableWrite& write);
// For a queued write, whose caller does not wait for the result. Reads the catalog if `ids` exceed the known
// row count.
Status check_id_range(const Table& table, std::span<const int64_t> ids, Duration timeout);
// Returns `writes`, each with an incarnation. A call does this first, since validation reads every element.
absl::InlinedVector<TableWrite, 1> pin_incarnations(std::span<const TableWrite> writes);
// Requires a valid `write`. For kDelete, `deletion_time` is KeyedInput::time.
CallPart make_write_part(TableWrite write, bool should_copy, int64_t deletion_time = kAnyTime);
// Returns the wall clock's time, as in ScanBatch::write_times.
int64_t get_write_time();

Operation submit_parts(const Client::State& client, CallParts parts, CallOptions& options);
// Validates and starts `writes`. `is_blocking` states that the caller waits for the result at once.
Operation submit_writes(const Client::State& client, std::span<const TableWrite> writes, CallOptions& options,
                        bool is_blocking);
// `write` has one id. Copies it and the row.
Operation submit_compare_and_set(TableWrite write, uint64_t expected_version, CallOptions& options);

}  // namespace batchstore::client
