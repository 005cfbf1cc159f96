// Reads every stored symbol once per scrub period, on spare tokens, so that corrupt ones get repaired. Damage
// is rarely isolated, so each corrupt symbol that any read finds makes it read further ones without delay.
#pragma once

#include "server/read/round_gate.h"
#include "server/state/replica.h"
#include "server/state/symbol_loader.h"

namespace batchstore {

class Scrubber {
 public:
  Scrubber(const ServerContext& context, Replica& replica, RoundGate& gate, ServerStatus& status,
           SymbolLoader& symbols, RepairQueue& repairs);

  // Call at each heartbeat, since the next symbol's due time moves when the store grows or damage is found.
  void update_schedule() {
    if (!is_reading_) schedule_next_symbol();
  }

 private:
  std::optional<StripeKey> find_next_symbol() const;
  void scrub_next_symbol();
  Duration get_due_time() const;
  void schedule_next_symbol();

  const ServerContext& context_;
  Replica& replica_;
  RoundGate& gate_;
  ServerStatus& status_;
  SymbolLoader& symbols_;
  RepairQueue& repairs_;
  std::unique_ptr<Timer> timer_;
  std::optional<StripeKey> cursor_;
  Duration last_scrub_time_;  // When the last symbol was due.
  bool is_reading_ = false;
  uint64_t known_corrupt_count_ = 0;
  uint64_t urgent_symbol_count_ = 0;  // So many further symbols are due at once.
};

}  // namespace batchstore
