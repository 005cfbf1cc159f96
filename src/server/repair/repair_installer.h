// Installs decoded symbols, also into a bucket whose index page is unreadable. The read error may be
// transient, and this server may have the last copy of the bucket's other symbols. So the page is discarded
// only once all of them have been decoded too, and are in memory.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "server/state/snapshot_symbols.h"

namespace batchstore {

class RepairInstaller {
 public:
  RepairInstaller(SymbolStore& store, RepairQueue& repairs, SnapshotSymbols& snapshots)
      : store_(store), repairs_(repairs), snapshots_(snapshots) {}

  // Returns false if `symbol` was only buffered. Its repair must then stay pending.
  [[nodiscard]] bool install_symbol(const TableEntry& table, StripeId stripe, Bytes symbol);
  // Call whenever the decodes of a table are cancelled.
  void discard_symbols(absl::FunctionRef<bool(TableId)> should_discard);

 private:
  using BucketKey = std::pair<TableId, StripeId>;  // With the first stripe of the index page.
  struct BufferedBucket {
    uint64_t page_checksum = 0;  // If it changes, a buffered symbol may be older than the stored one.
    size_t byte_count = 0;
    size_t repeated_symbol_count = 0;  // Since `symbols` last grew.
    absl::btree_map<StripeId, Buffer> symbols;
  };

  // Returns whether `page` has a symbol that is not buffered.
  bool request_missing_symbols(TableId table, const PageEntries& page, const BufferedBucket& buffered);
  void limit_memory(const BucketKey& retained_key);

  SymbolStore& store_;
  RepairQueue& repairs_;
  SnapshotSymbols& snapshots_;
  std::map<BucketKey, BufferedBucket> buckets_;
};

}  // namespace batchstore
