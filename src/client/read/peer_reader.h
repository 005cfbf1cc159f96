// The part of a client with which a server reads rows and symbols from its peers.
#pragma once

#include <absl/functional/any_invocable.h>

#include <memory>
#include <span>

#include "batchstore/error.h"
#include "code/layout.h"
#include "config/read_budget.h"
#include "io/network.h"
#include "io/runtime.h"
#include "placement/table_spec.h"
#include "protocol/round_range.h"
#include "protocol/topology.h"

namespace batchstore {

using CallId = uint64_t;
using StatusCallback = absl::AnyInvocable<void(Status)>;

// Spans must stay valid until the call's callback runs. It runs exactly once, never inside the starting
// call, and may start other calls. Destroying the reader closes its connections and runs no callback; it must
// not happen inside a callback. Deadlines are instants on the runtime's clock.
class PeerReader {
 public:
  virtual ~PeerReader() = default;

  // `versions` is empty or has one element per id.
  virtual CallId get_rows(const TableSpec& table, std::span<const int64_t> ids, MutableBytes rows,
                          std::span<uint64_t> versions, Duration deadline, StatusCallback on_complete) = 0;

  // Decodes the symbols at `position` of `stripes`, all of one group, without reading that position, at
  // background priority. Calls on_symbol(stripe, symbol) once for each, in the stored form (record, then k
  // versions), having checked that the sources agree on each row's version. `on_symbol` may be called for
  // some stripes before a failure.
  virtual CallId decode_symbols(const TableSpec& table, Position position, std::span<const StripeId> stripes,
                                Duration deadline, absl::AnyInvocable<void(StripeId, Bytes)> on_symbol,
                                StatusCallback on_complete) = 0;

  // Returns an index that is at least the snapshot of every plan so far in `group`.
  virtual CommitIndex get_commit_index(GroupId group) = 0;

  // Adds the nodes and groups of `topology`, so that calls can use tables that span them. Ignores a topology
  // that contradicts the known one.
  virtual void merge_nodes(const Topology& topology) = 0;

  // Runs the callback of a call in progress before it returns. Unknown ids are ignored.
  virtual void cancel_call(CallId call) = 0;
};

// Exceeds the wait for the latest grant of a plan in `lane`. The leader refuses a plan that would outlast its
// call, so a call's timeout must include this, or lookups that keep the calendar full would starve it.
inline Duration get_max_grant_delay(const ClusterConfig& config, Lane lane) {
  return (lane == Lane::kSmall ? 72 : 512) * ReadBudget(config).get_quantum();
}

// The reader has no cache. `config`, `runtime` and `network` must outlive it.
std::unique_ptr<PeerReader> create_peer_reader(const ClusterConfig& config,
                                               std::shared_ptr<const Layout> layout, Runtime& runtime,
                                               Network& network);

}  // namespace batchstore
