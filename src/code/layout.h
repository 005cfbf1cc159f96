// How one group of servers stores a stripe: a batch code or replication. Pure and immutable.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/bit_set.h"

namespace batchstore {

struct LayoutParameters {
  std::string spec;
  uint32_t position_count = 0;       // n: servers in a group.
  uint32_t slot_count = 0;           // k: rows in a stripe.
  uint32_t batch_size = 0;           // t: proven number of requests with disjoint recovery sets.
  uint32_t distance = 0;             // Fewest lost servers that can lose a row.
  uint32_t fault_limit = 0;          // f.
  uint32_t degraded_batch_size = 0;  // t': proven with f servers down.
  uint32_t pattern_count = 0;
  double storage_overhead = 0;
  double write_fan_out = 0;  // Mean number of holders of a row.
  bool is_replicated = false;
  // The positions of a product form a grid, row by row, and a row's holders a subgrid. Otherwise 1.
  uint32_t column_count = 1;
};

// Returns the most holders that a commit may ever skip. With f holders silent, the others must still cover
// the row although f of them are old copies.
uint32_t compute_max_skip_limit(const LayoutParameters& parameters, uint32_t skipped_holder_percent);

// A request for the symbol at `position` of a stripe that is stored with `pattern`.
struct SymbolRequest {
  Pattern pattern = 0;
  Position position = 0;
};

// A pattern is an information set of the code, or for replication a set of C positions. A code's recovery
// sets do not depend on the pattern. Every method is thread-safe.
class Layout {
 public:
  virtual ~Layout() = default;

  virtual const LayoutParameters& get_parameters() const = 0;

  // Returns the position whose symbol is the plain row in `slot`.
  virtual Position get_plain_position(Pattern pattern, Slot slot) const = 0;

  // Returns the slots whose rows are XORed in the symbol at `position`; empty if it stores nothing.
  virtual SlotSet get_symbol_slots(Pattern pattern, Position position) const = 0;

  // Returns the positions whose symbols contain the row in `slot`.
  virtual PositionSet get_holders(Pattern pattern, Slot slot) const = 0;

  // Replaces `sets` with small recovery sets for `request`, in increasing size, {position} first. The
  // spans stay valid as long as the layout.
  virtual void list_recovery_sets(SymbolRequest request,
                                  std::vector<std::span<const Position>>& sets) const = 0;

  // Finds pairwise disjoint recovery sets that avoid `down`, one per request. Always succeeds for up to
  // t - down.size() requests; may succeed for more. `sets` must have the size of `requests`.
  virtual bool solve_batch(std::span<const SymbolRequest> requests, const PositionSet& down,
                           std::span<PositionSet> sets) const = 0;

  // Returns a small recovery set that avoids `down`, or nullopt if the symbol is not decodable at all.
  virtual std::optional<PositionSet> find_recovery_set(SymbolRequest request,
                                                       const PositionSet& down) const = 0;

  // Returns the fewest further lost positions that can lose a row when `out` holds no current data. Exact for
  // replication and for k <= 16, and otherwise a lower bound. Each position in `out` lowers it by 0 or 1,
  // starting at the distance. Takes up to about 0.2 ms.
  virtual uint32_t compute_residual_distance(const PositionSet& out) const = 0;

  // Returns whether every row survives any f further losses when `out` holds no current data.
  bool is_durable_without(const PositionSet& out) const;

  // Returns an index for each position, such that the positions whose indexes are congruent modulo a small
  // number take a nearly equal part of every codeword. For a product they form diagonals of its grid.
  virtual std::vector<uint32_t> list_diagonals() const = 0;
};

// Builds the layout of one group in a cluster of `server_count` servers. The cluster has
// server_count / position_count groups; the other servers are spares. Fails if `spec` is malformed or needs
// more servers. server_count = 0 means the fewest servers that the layout needs.
absl::StatusOr<std::shared_ptr<const Layout>> make_layout(std::string_view spec, uint32_t server_count);

// Returns the spec of the best proven code for `server_count` servers.
absl::StatusOr<std::string> choose_default_spec(uint32_t server_count);

// Returns the first of the row's holders that is in `in_sync`, in a fixed order that starts at the plain
// position and spreads the rows of a failed server over the others. Skips `lagging` holders if it can.
std::optional<Position> find_primary(const Layout& layout, Pattern pattern, Slot slot,
                                     const PositionSet& in_sync, const PositionSet& lagging = {});

}  // namespace batchstore
