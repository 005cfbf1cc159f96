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
#include "batchstore/optimizer.h"
#include "batchstore/table_options.h"

namespace batchstore {

struct ClientOptions {
  size_t cache_bytes = size_t{256} << 20U;  // Limit of the coherent row cache; 0 turns it off.
  bool deduplicate = true;                  // Read a repeated id once per lookup.
  std::chrono::nanoseconds timeout = std::chrono::seconds(30);  // For calls that give none.
  size_t max_queued_writes = 4;  // Limit of the enqueue_writes calls in progress.
  // The clients of one user, host and cluster share a cache if their cache_name and cache_bytes are equal.
  // An empty name gives this client a cache of its own.
  std::string cache_name = "default";
  // A lookup that takes longer prints its phases to standard error, at most every 10 s. 0 turns that off.
  std::chrono::nanoseconds slow_lookup_threshold = std::chrono::seconds(1);
  // Limit of this client's cache of the indexes of keyed tables, which takes about 12 bytes per key.
  size_t index_cache_bytes = size_t{256} << 20U;
};

// Partitions the time from a lookup's call to its completion by what the lookup was waiting for. Where waits
// overlap, read goes before plan, and plan before confirmation.
struct LookupPhases {
  // This client: its earlier calls, or its I/O thread, which lacked CPU time or was doing other work.
  std::chrono::nanoseconds client_queue{};
  std::chrono::nanoseconds plan{};          // A leader's plan, including failovers and delays after BUSY.
  std::chrono::nanoseconds confirmation{};  // The proof that the leader was still in office.
  std::chrono::nanoseconds read{};          // The servers' replies, including the wait for their tokens.
  std::chrono::nanoseconds decode{};        // Combining, verifying and copying rows. Estimated from samples.
};

struct CallOptions {
  std::optional<std::chrono::nanoseconds> timeout;
  // Empty, or one element per id: receives the version read or written. 0 means never written.
  std::span<uint64_t> versions;
  // Called once with the result: by the call itself if that is refused before it starts, else on the client's
  // callback thread, in the order of completion. It may block, use any client, and exit. No call or wait
  // depends on it, so it can run after Operation::wait or cancel has returned.
  std::function<void(const Status&)> on_complete;
  // For lookups: takes 3% of the tokens and those that other lookups leave, and bypasses the cache.
  bool is_background = false;
  // For lookups: if set, receives the phases before the call completes, also after a timeout.
  LookupPhases* phases = nullptr;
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
  uint64_t lookups = 0;         // Completed or failed. A call on several tables counts once.
  LookupPhases lookup_phases;   // Summed over `lookups`.
};

// A call in progress. The call's buffers must stay valid until it completes or cancel() returns, also
// during exit(). A write's ids and values are not used after its method has returned. Destroying the handle
// does not cancel the call.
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
  bool is_snapshot = false;
  std::string pool = "default";  // The pool whose servers store the rows.
  std::string destination_pool;  // Of a migration in progress. Only Client::list_tables sets it.
};

// Receives the number of rows that a migration has copied, and their total, which grows with the rows that
// change meanwhile. Returning false cancels the migration.
using MigrationProgress = std::function<bool(uint64_t row_count, uint64_t total_row_count)>;

struct ScanOptions;

// Some rows of a keyed table, in no particular order.
struct ScanBatch {
  std::vector<int64_t> keys;
  std::vector<std::byte> rows;
  std::vector<int64_t> write_times;  // By key: nanoseconds since the Unix epoch, on the last writer's clock.
  // With ScanOptions::base. A key that is also in the `keys` of any batch has been created again.
  std::vector<int64_t> deleted_keys;
  std::optional<uint64_t> next_cursor;  // Unset after the last batch. An earlier batch may be empty.
};

// Each row is linearizable; a call on several rows is not atomic. Row buffers hold ids.size() rows, in the
// order of `ids`. After a failed read the output is unspecified, except that kUnwrittenRow leaves the
// versions and the written rows valid. After a failed write, the rows with a nonzero entry in
// CallOptions::versions were written, and unless the code is kOutcomeUnknown no others.
class Table {
 public:
  // As of the last time that the handle read the catalog. It does so in resize and refresh_info, and in a
  // call with an id beyond the row count that it knows or on a table that has migrated. The reference stays
  // valid as long as the table's handles.
  const TableInfo& get_info() const;
  // Also adopts the table's incarnation.
  Status refresh_info() const;
  // Adds unwritten rows, to the optimizer states too. Takes constant time and moves no data. A table cannot
  // shrink. For a keyed table, it raises the expected key count.
  Status resize(uint64_t row_count) const;
  // Differs between tables that had the same name at different times.
  uint64_t get_creation_id() const;
  // Each restore raises the table's incarnation. A write names the handle's as of its call, and fails with
  // kStaleHandle unless that is the table's. The handle's changes only in refresh_info, and in its client's
  // restores and accept_restores. The handles from its open_optimizer_state share it.
  uint64_t get_incarnation() const;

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

  // These five require a keyed table. A deletion includes the optimizer states, and accepts missing keys.
  Operation delete_rows_async(std::span<const int64_t> keys, CallOptions options = {}) const;
  Status delete_rows(std::span<const int64_t> keys, CallOptions options = {}) const;
  // Deletes the rows whose last write was over `max_age` before the call, and returns their number. It spares
  // a row that is written meanwhile. Like the next two, it reads all rows, with ClientOptions::timeout for
  // each batch.
  Result<uint64_t> delete_stale_rows(std::chrono::nanoseconds max_age) const;
  Result<uint64_t> count_rows() const;
  // Returns the batch at `cursor`, which is 0 or a next_cursor with the same options. The batches have each
  // key once that exists throughout the scan. Scan a snapshot to get the rows of one instant.
  Result<ScanBatch> scan(uint64_t cursor = 0) const;
  Result<ScanBatch> scan(uint64_t cursor, const ScanOptions& options) const;

  // Returns a read-only table `name` with this one's rows and optimizer states at one instant during the
  // call, after this client's queued writes. It takes disk space only for the rows that change later.
  // Client::drop_table frees it.
  Result<Table> create_snapshot(const std::string& name) const;
  // Returns all rows, their versions and the optimizer states to those of the table's newest snapshot,
  // `name`. Earlier writes change nothing afterwards, and the handles of other clients become stale. After
  // kOutcomeUnknown, the cluster restores all rows or none, and never after a repetition of the call.
  Status restore_snapshot(const std::string& name) const;
  bool is_snapshot() const;

  // Moves the rows and optimizer states onto all groups of `pool`, or of the table's own pool if that is
  // empty, and returns when those serve them. Every handle keeps working, the rows keep their versions, and
  // writes pause briefly. The calling thread does the copy, and runs `on_progress`. The call replaces a
  // migration in progress. After a failure other than kOutcomeUnknown, the table has not moved.
  Status migrate(const std::string& pool = {}, const MigrationProgress& on_progress = {}) const;
  // Abandons the table's migration, unless it has none or has already moved. Its caller gets kCancelled.
  Status cancel_migration() const;

  // Returns the state that all trainers of this table share for `optimizer`, and creates it if it is missing.
  // It is a hidden table with one row per row of this one, accepts get and put, and is dropped with this
  // table.
  Result<Table> open_optimizer_state(OptimizerKind optimizer) const;
  // Frees the state, if it exists. Calls that use a handle of it then fail with kNotFound.
  Status drop_optimizer_state(OptimizerKind optimizer) const;

  struct State;
  explicit Table(std::shared_ptr<State> state) : state_(std::move(state)) {}
  const State& get_state() const { return *state_; }

 private:
  std::shared_ptr<State> state_;
};

struct ScanOptions {
  size_t max_bytes = size_t{16} << 20U;  // Of a batch's rows, unless 64 rows take more.
  // An earlier snapshot of the same table. The scan then has only the keys written or deleted since.
  std::optional<Table> base;
};

// One table's share of a call on several tables. `versions` is like CallOptions::versions.
struct TableLookup {
  Table table;
  std::span<const int64_t> ids;
  std::span<std::byte> rows;
  std::span<uint64_t> versions;
  // False neither searches nor fills the cache, which saves CPU time for rows that are about to be written.
  bool uses_cache = true;
};

enum class WriteType : uint8_t {
  kPut,
  kAdd,
  // The row's primary applies an optimizer step for each id, repeated ids included. A row and its optimizer
  // state change atomically and exactly once, or with kNonFinite not at all.
  kGradient,
  kDelete,  // Like Table::delete_rows. It has no values.
};

struct TableWrite {
  Table table;
  WriteType type = WriteType::kPut;
  std::span<const int64_t> ids;
  std::span<const std::byte> values;  // Rows, deltas, or gradients with elements of get_gradient_type().
  std::span<uint64_t> versions;
  OptimizerStep step;  // For kGradient.
  std::optional<Table>
      optimizer_state;  // For kGradient, except with kSgd: table.open_optimizer_state(step.kind).
  // For kPut on Adam's state: bits 0, 1 and 2 keep the stored m, v and t.
  uint8_t kept_state_parts = 0;
  std::optional<uint64_t> incarnation;  // By default, table.get_incarnation().
};

struct TableSnapshot {
  Table table;
  std::string name;  // Of the snapshot.
};

struct TableRename {
  std::string name;
  std::string new_name;
};

// Supplies the rows of an import.
struct RowSource {
  // Copies row `id` into `row`. Called once per row, in no particular order, and more often if
  // `source_id` or `may_change` requires it.
  std::function<Status(uint64_t id, std::span<std::byte> row)> read_row;
  // Optional. Receives the number of rows that all parts have sent; returning false cancels the import.
  std::function<bool(uint64_t row_count)> on_progress;
  // Lets several threads call `read_row` at once, which is faster if it reads a file or computes the rows.
  // By default, only the thread inside import_table calls it.
  bool is_thread_safe = false;
  // Identifies where the rows come from. If the parts of an import have different values, each first reads
  // and hashes every row, and all fail with kInvalidArgument unless their rows are equal.
  uint64_t source_id = 0;
  // For a source that another process can modify. Once all parts have sent their rows, each repeats its
  // reads, and the import fails unless the rows are unchanged.
  bool may_change = false;
  // Optional, with `may_change`, if `read_row` reads a copy. Compares the next block of the original with it.
  // Called once all parts have sent their rows. Fails on a difference, and returns true if no block remains.
  std::function<Result<bool>()> compare_next_block;
  // For a keyed table, whose import has one part: its distinct keys. `read_row` then gets an index of this
  // span. TableOptions::row_count is raised to its size.
  std::span<const int64_t> keys;
  std::span<const int64_t> write_times;  // One per key, as in ScanBatch. By default, the time of the import.
};

// What to do if a table has the name already. kReplace drops it in the step that gives the name to the new
// table.
enum class IfExists : uint8_t { kFail, kReplace };

struct OpenOptions {
  // By default a handle stays with its table, whatever the table's name. With this, each lookup reads the one
  // table that has the name, provided that the dimension and data type stay. Such a handle cannot write.
  bool follows_name = false;
  // If not 0, opens the table with this Table::get_creation_id(), even if it has been renamed.
  uint64_t creation_id = 0;
  // By default the table's. With Table::get_incarnation() of another handle, the new one is stale if that is.
  std::optional<uint64_t> incarnation;
};

// Destroying the last Client and Table handle waits for the queued writes, cancels the calls in progress and,
// outside a callback, joins the callback thread. The process's exit waits for the queued writes too. Both
// print an error that enqueue_writes and flush have not returned to standard error. The process then cannot
// exit with status 0.
class Client {
 public:
  // Reads the cluster file and the client secret that it names. Connections are opened on demand.
  static Result<Client> connect(const std::filesystem::path& cluster_file, const ClientOptions& options = {});

  // Takes constant time and no disk space. A name is 1 to 255 bytes of UTF-8.
  // An empty `pool` stands for the pool "default", or the cluster's first pool if there is none of that name.
  Result<Table> create_table(const std::string& name, const TableOptions& options,
                             const std::string& pool = {}) const;
  // Creates a table with every row written. The table appears only when it is complete and durable.
  // To share the work, make this call at the same time with each part.index below part.count, and with equal
  // options and rows. Each call reads its share of the rows, and returns when the whole import has ended.
  Result<Table> import_table(const std::string& name, const TableOptions& options, const RowSource& source,
                             ImportPart part = {}, IfExists if_exists = IfExists::kFail,
                             const std::string& pool = {}) const;
  Result<Table> open_table(const std::string& name, const OpenOptions& options = {}) const;
  Result<std::vector<TableInfo>> list_tables() const;
  // Like create_table, returns when the pool has applied the change, or kOutcomeUnknown at the timeout.
  Status drop_table(const std::string& name) const;
  Status rename_table(const std::string& name, const std::string& new_name,
                      IfExists if_exists = IfExists::kFail) const;
  // Renames all tables at one instant, or none. A name that one of them gives up is free for another. A
  // get_many of handles that follow names reads all of its tables from before that instant, or all from
  // after.
  Status rename_tables(std::span<const TableRename> renames, IfExists if_exists = IfExists::kFail) const;

  // Like Table::create_snapshot and Table::restore_snapshot, for distinct tables of this client. All tables
  // share one instant, and the call takes effect on all or none.
  Result<std::vector<Table>> create_snapshots(std::span<const TableSnapshot> snapshots) const;
  Status restore_snapshots(std::span<const TableSnapshot> snapshots) const;
  // Lets all handles of this client write to the tables that other clients have restored so far.
  Status accept_restores() const;

  // One call on rows of several tables of this client. It completes when every table's share has ended, with
  // kOutcomeUnknown if any share did, else with the first error. If one write is invalid or has a non-finite
  // gradient, none starts. CallOptions::versions must be empty. The outer span is not used after the return.
  Operation get_many_async(std::span<const TableLookup> lookups, CallOptions options = {}) const;
  Operation write_many_async(std::span<const TableWrite> writes, CallOptions options = {}) const;
  Status get_many(std::span<const TableLookup> lookups, CallOptions options = {}) const;
  Status write_many(std::span<const TableWrite> writes, CallOptions options = {}) const;

  // Like write_many_async, but blocks while max_queued_writes such calls are in progress. Any later call of
  // this client on one of these rows starts after this one has ended. If an earlier queued write has failed,
  // this returns its error instead, once, and queues nothing.
  Result<Operation> enqueue_writes(std::span<const TableWrite> writes, CallOptions options = {}) const;
  // Waits for the writes queued so far, and returns their error unless enqueue_writes or flush already has.
  Status flush() const;
  // Returns whether the writes queued so far, except the newest `max_count`, ended within `timeout`.
  bool wait_for_queued_writes(size_t max_count, std::chrono::nanoseconds timeout) const;

  // Optional. Connects to every leader now, and starts the handshakes with all servers, which saves the first
  // lookups a round trip. Spends no token, and waits for no server. After kTimeout the client remains usable.
  Status open_connections(std::chrono::nanoseconds timeout) const;

  const ClientOptions& get_options() const;
  ClientStatistics get_statistics() const;

  struct State;
  explicit Client(std::shared_ptr<State> state) : state_(std::move(state)) {}
  const State& get_state() const { return *state_; }

 private:
  std::shared_ptr<State> state_;
};

}  // namespace batchstore
