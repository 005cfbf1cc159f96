// Folds stable deltas into the stored symbols, all deltas of one symbol for one token.
#pragma once

#include "server/repairer.h"

namespace batchstore {

class FoldWorker {
 public:
  FoldWorker(const ServerContext& context, Repairer& repairer) : context_(context), repairer_(repairer) {}

  // Every active member has synced the stable index `index`. Only the deltas that it covers may be folded,
  // since a recovery needs either the delta or that index to recognize an old disk.
  void confirm_stable_index(CommitIndex index);
  void start_folds();
  // Returns how many folds should no longer wait for spare tokens.
  size_t count_overdue_folds() const;

 private:
  void fold_symbol(const TableEntry& table, StripeKey stripe, Bytes stored);
  Duration get_fold_horizon(Duration delay = {}) const;
  bool is_short_of_memory() const;
  // Returns how much longer than the retention a stripe waits for its fold.
  Duration get_congestion_delay() const;

  const ServerContext& context_;
  Repairer& repairer_;
  size_t active_count_ = 0;
  // This server's stable index at awaited_time_. Once it is confirmed, that time becomes confirmed_time_.
  CommitIndex awaited_index_ = 0;
  Duration awaited_time_ = Duration::min();
  Duration confirmed_time_ = Duration::min();
  Buffer symbol_;
};

}  // namespace batchstore
