// Decides when each stored symbol is due for its periodic scrub. Each table and snapshot has its own cyclic
// pass, which ends within the period however the table grows and whichever others are created or dropped.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "server/server_context.h"
#include "storage/symbol_store.h"

namespace batchstore {

// A lag of up to this much is made up for at once, and a longer one over the rest of the pass.
inline constexpr Duration kMaxScrubLag = std::chrono::seconds(1);

class ScrubSchedule {
 public:
  ScrubSchedule(const ServerContext& context, SymbolStore& store) : context_(context), store_(store) {}

  // Adapts the passes to the current tables. Returns when the next symbol is due, or Duration::max().
  Duration update_passes();
  // Returns that symbol. Call it right after an update_passes whose result has been reached.
  StripeKey pop_symbol();
  // Call once a symbol from pop_symbol has been read.
  void finish_symbol(StripeKey stripe);

 private:
  struct Pass {
    StripeId next_stripe = 0;
    uint64_t scrubbed_count = 0;
    Duration last_due_time{};
    Duration end_time{};
  };

  struct StartedScrub {
    StripeKey stripe;
    bool is_finished = false;
  };

  Pass make_first_pass(const TableEntry& table, uint64_t symbol_count) const;

  const ServerContext& context_;
  SymbolStore& store_;
  absl::btree_map<TableId, Pass> passes_;
  std::deque<StartedScrub> started_scrubs_;  // In the order of pop_symbol.
  TableId due_table_ = 0;
  Duration due_time_{};
};

}  // namespace batchstore
