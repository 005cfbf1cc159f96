// Reads every stored symbol once per scrub period, so that corrupt ones get repaired. Damage
// is rarely isolated, so each corrupt symbol that any read finds makes it read further ones without delay.
#pragma once

#include "server/read/round_gate.h"
#include "server/repair/scrub_schedule.h"
#include "server/state/replica.h"
#include "server/state/symbol_loader.h"

namespace batchstore {

class Scrubber {
 public:
  Scrubber(const ServerContext& context, Replica& replica, RoundGate& gate, ServerStatus& status,
           SymbolLoader& symbols, RepairQueue& repairs);

  // Call at each heartbeat, since the next symbol's due time moves when the store grows or damage is found.
  void update_schedule();

 private:
  struct GrantedScrub {
    StripeKey stripe;
    bool is_urgent = false;
  };

  std::optional<StripeKey> find_next_symbol() const;
  void scrub_next_symbol();
  void scrub_urgent_symbol();
  void scrub_symbol(StripeKey stripe, bool is_urgent);
  void start_device_reads();
  bool is_urgent_symbol_due() const;
  void schedule_next_symbol();

  const ServerContext& context_;
  Replica& replica_;
  RoundGate& gate_;
  ServerStatus& status_;
  SymbolLoader& symbols_;
  RepairQueue& repairs_;
  std::unique_ptr<Timer> timer_;
  ScrubSchedule schedule_;
  Duration next_update_time_{};
  std::optional<StripeKey> cursor_;          // Of the urgent symbols.
  size_t active_count_ = 0;                  // The scrubs that wait for a token or for the device.
  bool is_reading_ = false;                  // One of them is of an urgent symbol.
  std::deque<GrantedScrub> granted_scrubs_;  // They have their tokens.
  size_t device_read_count_ = 0;
  uint64_t known_corrupt_count_ = 0;
  uint64_t urgent_symbol_count_ = 0;  // So many further symbols are due at once.
};

}  // namespace batchstore
