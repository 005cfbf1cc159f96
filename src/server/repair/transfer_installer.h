// Decodes this server's symbols of one bucket from those of a recovery set, verifies them, and stores them:
// without the log if they are absent, and otherwise like a repair.
#pragma once

#include "protocol/transfer_messages.h"
#include "server/state/snapshot_symbols.h"

namespace batchstore {

// What one source has sent of a bucket.
struct SourceBucket {
  Position position = 0;
  TransferredStripes stripes;
  Bytes symbols;
};

class TransferInstaller {
 public:
  // Calls `on_written`, never inline, whenever imported symbols have left the write buffer.
  TransferInstaller(const ServerContext& context, SymbolStore& store, RepairQueue& repairs,
                    SnapshotSymbols& snapshots, std::function<void()> on_written)
      : context_(context),
        store_(store),
        repairs_(repairs),
        snapshots_(snapshots),
        on_written_(std::move(on_written)) {}

  // Requests the repair of each symbol that it cannot install. Returns how many it has installed. A bucket
  // that `is_sparse` gets no dense slots.
  size_t install_bucket(const TableEntry& table, const BucketStripes& requested, bool is_sparse,
                        std::span<const SourceBucket> sources);

 private:
  // The symbols of the bucket that is being installed.
  struct DecodedBucket {
    StripeId first_stripe = 0;  // Of the bucket.
    StripeSet stripes;
    Bytes symbols;
    StripeSet failed;
  };

  void decode_symbols(const TableEntry& table, std::span<const SourceBucket> sources, DecodedBucket& bucket);
  // Adds the stripes that fail to DecodedBucket::failed, and returns those whose symbols are zero.
  StripeSet verify_symbols(const TableEntry& table, DecodedBucket& bucket) const;
  void import_symbols(const TableEntry& table, const DecodedBucket& bucket, const StripeSet& stripes);
  void write_symbols(const TableEntry& table, DecodedBucket& bucket, const StripeSet& stripes);
  void request_lost_tags(TableId table, uint64_t bucket);

  const ServerContext& context_;
  SymbolStore& store_;
  RepairQueue& repairs_;
  SnapshotSymbols& snapshots_;
  std::function<void()> on_written_;
  Buffer symbols_;
  std::vector<uint64_t> tags_;
};

}  // namespace batchstore
