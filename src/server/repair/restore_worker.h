// Copies a restored snapshot's symbols back into its table, on spare tokens, so that the table no longer
// needs it.
#pragma once

#include "server/read/round_gate.h"
#include "server/state/replica.h"
#include "server/state/symbol_loader.h"

namespace batchstore {

class RestoreWorker {
 public:
  RestoreWorker(const ServerContext& context, Replica& replica, RoundGate& gate, SymbolLoader& symbols,
                Repairer& repairer)
      : context_(context),
        replica_(replica),
        gate_(gate),
        symbols_(symbols),
        repairer_(repairer),
        timer_(context.environment.runtime.create_timer([this] { start_copies(); })) {}

  // Continues the oldest unfinished restore, if there is one.
  void start_copies();

 private:
  void copy_symbol_back(StripeKey stripe);

  const ServerContext& context_;
  Replica& replica_;
  RoundGate& gate_;
  SymbolLoader& symbols_;
  Repairer& repairer_;
  std::unique_ptr<Timer> timer_;
  RestoreCut restore_;  // The one that next_stripe_ belongs to.
  StripeId next_stripe_ = 0;
  size_t active_count_ = 0;
  Buffer symbol_;
};

}  // namespace batchstore
