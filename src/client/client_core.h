// The client's protocol logic: single-threaded, with no I/O of its own. The public client, the simulator
// and servers (to read from their peers) all run it.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <span>

#include "batchstore/client.h"
#include "client/export/row_list.h"
#include "client/read/peer_reader.h"
#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/catalog_messages.h"
#include "protocol/generation_range.h"
#include "protocol/metadata_messages.h"
#include "protocol/write_messages.h"

namespace batchstore {

struct LookupTiming {
  LookupPhases* phases = nullptr;  // If set, receives the phases before the callback runs.
  Duration queue_time{};           // From the application's call to the start of this one.
  Duration late_time{};            // The part of queue_time before the client's thread saw the call.
};

// `table` is read only while the call starts.
struct TableRows {
  const TableSpec* table = nullptr;
  std::span<const int64_t> ids;
  MutableBytes rows;
  std::span<uint64_t> versions;
  const TableSpec* parent = nullptr;  // For get_keys, if `table` is an optimizer's state.
};

struct KeyedWrite {
  WriteKind kind = WriteKind::kPut;  // Not kSwapPage.
  std::span<const int64_t> keys;
  Bytes values;
  std::span<uint64_t> versions;  // Stays 0 for a key that a deletion has not found, or has spared.
  uint64_t incarnation = 0;
  int64_t time = 0;  // See KeyedInput.
  RowUpdate update;
  Version expected_version = 0;
};

// One of `count` disjoint subsets of a lookup's ids. Equal ids of a table are in the same one.
struct LookupShare {
  uint32_t index = 0;
  uint32_t count = 1;
};

struct LookupOptions {
  bool is_background = false;
  GenerationRange* generations = nullptr;  // If set, the call intersects it with the range of its rows.
  LookupTiming timing;
  bool uses_cache = true;
  LookupShare share;  // The call validates all ids, but reads and writes the outputs of only these.
};

// Runs the lookups of stored rows for ClientCore::get_keys. Its callbacks run on that core's thread.
class StoredRowReader {
 public:
  virtual ~StoredRowReader() = default;
  // Like ClientCore::get_rows, except that the TableSpecs must stay valid until `on_complete` runs.
  virtual CallId get_rows(std::span<const TableRows> lookups, const LookupOptions& options, Duration deadline,
                          StatusCallback on_complete) = 0;
  // The callback may run after this has returned.
  virtual void cancel_call(CallId call) = 0;
};

// PeerReader's rules for spans, callbacks and deadlines apply to every call. Contracts are those of
// batchstore/client.h.
class ClientCore final : public PeerReader, public StoredRowReader {
 public:
  // `runtime` and `network` must outlive the core. With a null `layout`, the core learns it from the
  // coordinators in `config`, and a catalog call must succeed before any call on a table.
  // `cache_memory` is empty, or the memory of a cache::HostCache that outlives the core.
  ClientCore(const ClusterConfig& config, std::shared_ptr<const Layout> layout, Runtime& runtime,
             Network& network, const ClientOptions& options, MutableBytes cache_memory = {});
  ~ClientCore() override;

  CallId get_rows(const TableSpec& table, std::span<const int64_t> ids, MutableBytes rows,
                  std::span<uint64_t> versions, Duration deadline, StatusCallback on_complete) override {
    const TableRows lookup{&table, ids, rows, versions};
    return get_rows({&lookup, 1}, {}, deadline, std::move(on_complete));
  }
  // Requires 1 to kMaxLookupTables `lookups`, all of one pool. They share their plans.
  CallId get_rows(std::span<const TableRows> lookups, const LookupOptions& options, Duration deadline,
                  StatusCallback on_complete) override;

  // `expected_version` applies to kCompareAndSet, which takes one id. `incarnation` defaults to that of
  // `table`.
  CallId write_rows(const TableSpec& table, WriteKind kind, std::span<const int64_t> ids, Bytes rows,
                    Version expected_version, std::span<uint64_t> versions, Duration deadline,
                    StatusCallback on_complete, std::optional<uint64_t> incarnation = {});

  CallId decode_symbols(const TableSpec& table, Position position, std::span<const StripeId> stripes,
                        Duration deadline, absl::AnyInvocable<void(StripeId, Bytes)> on_symbol,
                        StatusCallback on_complete) override;

  // Like write_rows with WriteKind::kUpdate. `inputs` has get_update_bytes() per id.
  CallId update_rows(const TableSpec& table, const RowUpdate& update, std::span<const int64_t> ids,
                     Bytes inputs, std::span<uint64_t> versions, Duration deadline,
                     StatusCallback on_complete, std::optional<uint64_t> incarnation = {});

  // The calls above take the stored rows of a keyed table, and these its keys. They also fail with kTableFull
  // if the table has been resized since its entry was read. An optimizer's state counts as two of `lookups`.
  // `reader` is this core, or outlives the call.
  CallId get_keys(StoredRowReader& reader, std::span<const TableRows> lookups, const LookupOptions& options,
                  Duration deadline, StatusCallback on_complete);
  CallId write_keys(const TableSpec& table, const KeyedWrite& write, Duration deadline,
                    StatusCallback on_complete);

  // A change completes when the cluster has taken all its steps and every group serves the result.
  CallId submit_command(CatalogCommand command, Duration deadline,
                        absl::AnyInvocable<void(Result<CatalogReply>)> on_complete);
  // Like submit_command, but yields only the catalog.
  CallId update_catalog(CatalogCommand command, Duration deadline,
                        absl::AnyInvocable<void(Result<Catalog>)> on_complete);

  // Creates, fills and publishes a table, after prepare_keyed_import for a keyed one. Fails if no server
  // makes progress for ClientOptions::timeout.
  CallId import_table(const std::string& name, const TableOptions& options, RowSource source, ImportPart part,
                      absl::AnyInvocable<void(Result<TableSpec>)> on_complete,
                      IfExists if_exists = IfExists::kFail, const std::string& pool_name = {});

  // Moves `table` as Table::migrate does. Fails if it makes no progress for ClientOptions::timeout. To end it
  // early, return false from `on_progress`: cancel_call leaves its destination until the lease ends.
  CallId migrate_table(const TableSpec& table, const std::string& pool_name, MigrationProgress on_progress,
                       StatusCallback on_complete);

  // Costs no tokens. `result` must stay valid until `on_complete` runs.
  CallId list_written_rows(const TableSpec& table, const RowListArguments& arguments, RowList& result,
                           Duration deadline, StatusCallback on_complete);

  CallId open_connections(Duration deadline, StatusCallback on_complete);

  CommitIndex get_commit_index(GroupId group) override;
  void merge_nodes(const Topology& topology) override;
  void cancel_call(CallId call) override;

  const ClusterConfig& get_config() const;
  const ClientStatistics& get_statistics() const;
  // See CallRegistry::prepend_refusal.
  Status prepend_refusal(Duration start_time, Status result) const;
  // `handler` runs whenever a connection fails because this process or a node has reached a limit, such as
  // that on descriptors. It must not call this object.
  void set_connection_limit_handler(Callback handler);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace batchstore
