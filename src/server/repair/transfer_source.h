// Sends this server's symbols in bulk to the peers that catch up, for one token each.
#pragma once

#include <deque>
#include <list>

#include "protocol/transfer_messages.h"
#include "server/repair/repairer.h"
#include "server/state/symbol_loader.h"

namespace batchstore {

// Returns those of `stripes` that have a retained delta.
StripeSet select_stripes_with_deltas(const ServerContext& context, const TableEntry& table,
                                     const BucketStripes& stripes);

class TransferSource {
 public:
  TransferSource(const ServerContext& context, SymbolStore& store, RoundGate& gate, SymbolLoader& loader,
                 const Repairer& repairer);

  // Returns false if the request is malformed.
  bool handle_request(ConnectionId connection, TransferRequest request);

 private:
  struct Transfer {
    ConnectionId connection = 0;
    TransferRequest request;
    Duration arrival_time{};
    Duration token_delay{};
    std::vector<TransferredStripes> buckets;
    std::vector<StripeId> stripes;  // Those of `symbols`.
    Buffer symbols;
    size_t unread_count = 0;
  };
  using TransferIterator = std::list<Transfer>::iterator;

  // Returns null unless this server can answer `request` now.
  const TableEntry* find_served_table(const TransferRequest& request) const;
  void start_next_transfer();
  void list_stripes(const TableEntry& table, Transfer& transfer) const;
  void start_reads(TransferIterator transfer);
  void read_range(TransferIterator transfer, size_t first_index, size_t count);
  void start_single_reads();
  // `table` is null if the symbol is unreadable.
  void add_symbol(Transfer& transfer, size_t index, const TableEntry* table, Bytes stored) const;
  void finish_reads(TransferIterator transfer, size_t count);

  const ServerContext& context_;
  SymbolStore& store_;
  RoundGate& gate_;
  SymbolLoader& loader_;
  const Repairer& repairer_;
  std::unique_ptr<Timer> timer_;
  std::list<Transfer> waiting_transfers_;
  std::list<Transfer> active_transfers_;
  bool awaits_tokens_ = false;                                    // For the last active transfer.
  std::deque<std::pair<TransferIterator, size_t>> single_reads_;  // With an index of Transfer::stripes.
  size_t active_single_read_count_ = 0;
};

}  // namespace batchstore
