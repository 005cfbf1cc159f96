// Reads every stored symbol once per scrub period, on spare tokens, so that corrupt ones get repaired.
#pragma once

#include "server/repairer.h"

namespace batchstore {

class Scrubber {
 public:
  Scrubber(const ServerContext& context, Repairer& repairer);

 private:
  std::optional<StripeKey> find_next_symbol() const;
  void scrub_next_symbol();
  void compare_tag(const TableEntry& table, StripeKey stripe, uint64_t tag);
  Duration get_due_time() const;
  void schedule_next_symbol();

  const ServerContext& context_;
  Repairer& repairer_;
  std::unique_ptr<Timer> timer_;
  std::optional<StripeKey> cursor_;
  Duration last_scrub_time_;  // When the last symbol was due.
};

}  // namespace batchstore
