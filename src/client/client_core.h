// The client's protocol logic: single-threaded, with no I/O of its own. The public client, the simulator
// and servers (to read from their peers) all run it.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <span>

#include "batchstore/client.h"
#include "code/layout.h"
#include "config/cluster_config.h"
#include "io/network.h"
#include "io/runtime.h"
#include "protocol/metadata_messages.h"
#include "protocol/write_messages.h"

namespace batchstore {

using CallId = uint64_t;
using StatusCallback = absl::AnyInvocable<void(Status)>;

// Spans must stay valid until the call's callback runs. It runs exactly once, never inside the starting
// call, and may start other calls. Destroying the core closes its connections and runs no callback; it must
// not happen inside a callback.
// Deadlines are instants on the runtime's clock. Contracts are those of batchstore/client.h.
class ClientCore {
 public:
  // `config`, `runtime` and `network` must outlive the core.
  ClientCore(const ClusterConfig& config, std::shared_ptr<const Layout> layout, Runtime& runtime,
             Network& network, const ClientOptions& options);
  ~ClientCore();

  // `versions` is empty or has one element per id.
  CallId get_rows(const TableSpec& table, std::span<const int64_t> ids, MutableBytes rows,
                  std::span<Version> versions, Duration deadline, StatusCallback on_complete);

  // `expected_version` applies to kCompareAndSet, which takes one id.
  CallId write_rows(const TableSpec& table, WriteKind kind, std::span<const int64_t> ids, Bytes rows,
                    Version expected_version, std::span<Version> versions, Duration deadline,
                    StatusCallback on_complete);

  // Decodes the symbols at `position` of `stripes`, all of one group, without reading that position, at
  // background priority. Calls on_symbol(stripe, symbol) once for each, in the stored form (record, then k
  // versions), having checked that the sources agree on each row's version. `on_symbol` may be called for
  // some stripes before a failure.
  CallId decode_symbols(const TableSpec& table, Position position, std::span<const StripeId> stripes,
                        Duration deadline, absl::AnyInvocable<void(StripeId, Bytes)> on_symbol,
                        StatusCallback on_complete);

  CallId update_catalog(CatalogAction action, const TableSpec& table, Duration deadline,
                        absl::AnyInvocable<void(Result<Catalog>)> on_complete);

  // Creates, fills and publishes a table. Fails if no server makes progress for ClientOptions::timeout.
  CallId import_table(const std::string& name, const TableOptions& options, RowSource source, ImportPart part,
                      absl::AnyInvocable<void(Result<TableSpec>)> on_complete);

  CallId open_connections(Duration deadline, StatusCallback on_complete);

  // Runs the callback of a call in progress before it returns. Unknown ids are ignored.
  void cancel_call(CallId call);

  const ClientStatistics& get_statistics() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace batchstore
