// The batchstore client. Client and Table are cheap shared handles, and all their methods are thread-safe.
// A client belongs to the process that connected it: after fork(), connect again.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "batchstore/error.h"
#include "batchstore/table_options.h"

namespace batchstore {

struct ClientOptions {
  size_t cache_bytes = size_t{256} << 20U;  // Limit of the coherent row cache; 0 turns it off.
  bool deduplicate = true;                  // Read a repeated id once per lookup.
  std::chrono::nanoseconds timeout = std::chrono::seconds(30);  // For calls that give none.
};

struct CallOptions {
  std::optional<std::chrono::nanoseconds> timeout;
  // Empty, or one element per id: receives the version read or written. 0 means never written.
  std::span<uint64_t> versions;
  // Called exactly once with the result, on the client's I/O thread. It must not block.
  std::function<void(const Status&)> on_complete;
};

// Totals since the client connected.
struct ClientStatistics {
  uint64_t requested_rows = 0;
  uint64_t cache_hits = 0;
  uint64_t symbols_read = 0;  // One token each.
  uint64_t busy_replies = 0;
  uint64_t hedged_reads = 0;
  uint64_t decode_failures = 0;  // Decodes that failed verification and were read again.
  uint64_t write_retries = 0;
  uint64_t datagram_reads = 0;  // Symbols requested over UDP instead of TCP.
};

// A call in progress. The call's buffers must stay valid until it completes or cancel() returns.
// Destroying the handle does not cancel the call.
class Operation {
 public:
  Status wait() const;
  // Returns nullopt if the call is still in progress after `timeout`.
  std::optional<Status> wait_for(std::chrono::nanoseconds timeout) const;
  // Completes the call if it is in progress: with kCancelled, or kOutcomeUnknown for a write that was sent.
  void cancel() const;

  struct State;
  explicit Operation(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

struct TableInfo {
  std::string name;
  TableOptions options;
};

// Each row is linearizable; a call on several rows is not atomic. Row buffers hold ids.size() rows, in the
// order of `ids`. After a failed read the output is unspecified. After a failed write, the rows with a
// nonzero entry in CallOptions::versions were written, and unless the code is kOutcomeUnknown no others.
class Table {
 public:
  const TableInfo& get_info() const;

  Operation get_async(std::span<const int64_t> ids, std::span<std::byte> rows,
                      CallOptions options = {}) const;
  // Of repeated ids, the last row is stored.
  Operation put_async(std::span<const int64_t> ids, std::span<const std::byte> rows,
                      CallOptions options = {}) const;
  // Adds each delta exactly once, repeated ids included. For floating-point tables.
  Operation add_async(std::span<const int64_t> ids, std::span<const std::byte> deltas,
                      CallOptions options = {}) const;
  // Stores `row` if the row's version is `expected_version`, and fails with kVersionMismatch otherwise.
  Operation compare_and_set_async(int64_t id, uint64_t expected_version, std::span<const std::byte> row,
                                  CallOptions options = {}) const;

  Status get(std::span<const int64_t> ids, std::span<std::byte> rows, CallOptions options = {}) const;
  Status put(std::span<const int64_t> ids, std::span<const std::byte> rows, CallOptions options = {}) const;
  Status add(std::span<const int64_t> ids, std::span<const std::byte> deltas, CallOptions options = {}) const;
  Status compare_and_set(int64_t id, uint64_t expected_version, std::span<const std::byte> row,
                         CallOptions options = {}) const;

  struct State;
  explicit Table(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

// Supplies the rows of an import.
struct RowSource {
  // Copies row `id` into `row`. Called once per row, in no particular order.
  std::function<Status(uint64_t id, std::span<std::byte> row)> read_row;
  // Optional. Receives the number of rows that all parts have sent; returning false cancels the import.
  std::function<bool(uint64_t row_count)> on_progress;
  // Lets several threads call `read_row` at once, which is faster if it reads a file or computes the rows.
  // By default, only the thread inside import_table calls it.
  bool is_thread_safe = false;
  // Identifies where the rows come from. If the parts of an import have different values, each first reads
  // and hashes every row, and all fail with kInvalidArgument unless their rows are equal.
  uint64_t source_id = 0;
};

// Calls still in progress are cancelled when the last Client and Table handle is destroyed.
class Client {
 public:
  // Reads the cluster file and the client secret that it names. Connections are opened on demand.
  static Result<Client> connect(const std::filesystem::path& cluster_file, const ClientOptions& options = {});

  // Takes constant time and no disk space. A name is 1 to 255 bytes of UTF-8.
  Result<Table> create_table(const std::string& name, const TableOptions& options) const;
  // Creates a table with every row written. The table appears only when it is complete and durable.
  // To share the work, make this call at the same time with each part.index below part.count, and with equal
  // options and rows. Each call reads its share of the rows, and returns when the whole import has ended.
  Result<Table> import_table(const std::string& name, const TableOptions& options, const RowSource& source,
                             ImportPart part = {}) const;
  Result<Table> open_table(const std::string& name) const;
  Result<std::vector<TableInfo>> list_tables() const;
  // Like create_table, returns when every group has applied the change, or kOutcomeUnknown at the timeout.
  Status drop_table(const std::string& name) const;

  // Optional. Connects to every leader and in-sync server now, so that the first lookups do not wait for
  // handshakes. Spends no token. Succeeds once each server has answered or refused; after kTimeout the
  // client remains usable.
  Status open_connections(std::chrono::nanoseconds timeout) const;

  ClientStatistics get_statistics() const;

  struct State;
  explicit Client(std::shared_ptr<State> state) : state_(std::move(state)) {}

 private:
  std::shared_ptr<State> state_;
};

}  // namespace batchstore
