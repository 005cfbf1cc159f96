// Finds the symbols that this server has missed, and has them transferred: for all tables after it rejoins,
// and for one table after an import that left it out. It lists the buckets that are not empty, compares their
// digests, and then the tags of those that differ, unless it has none. So the work beyond 16 bytes per such
// bucket grows with what was missed.
#pragma once

#include <deque>

#include "server/repair/digest_comparison.h"
#include "server/repair/peer_copy_check.h"
#include "server/repair/repairer.h"
#include "server/repair/transfer_queue.h"
#include "server/state/replica.h"
#include "server/write/import_receiver.h"

namespace batchstore {

class CatchUp {
 public:
  CatchUp(const ServerContext& context, Replica& replica, DigestComparison& comparison,
          TransferQueue& transfers, RepairQueue& repairs, Repairer& repairer, const ImportReceiver& imports,
          PeerReader& peer_reader);

  // Takes the next step, if there is one.
  void advance_scan();
  // Keeps the progress so far, unless the server has been out since the scan began.
  void start_epoch();

  // Returns the joined epoch of the last catch-up whose completion is durable, or 0 while the server may lack
  // a commit: a view change discards its pending deltas, and it must then repair those that committed.
  Epoch get_durable_epoch() const;
  // Returns whether a symbol awaits its repair, or the sync after it.
  bool has_unfinished_repairs() const;
  // Sets the pending repairs, and the progress of the scan.
  void fill_status(ServerStatus& status) const;

 private:
  struct Scan {
    Epoch joined_epoch = 0;
    bool covers_all_tables = false;
    std::vector<TableId> tables;
    size_t table_index = 0;
    uint64_t next_bucket = 0;  // The first that has not been listed.
    std::vector<uint64_t> listed_buckets;
    std::deque<std::pair<uint64_t, size_t>> differing_buckets;  // With a peer's symbol count.
    uint64_t compared_symbol_count = 0;  // The peers' symbols in the buckets whose digests were compared.
  };

  void begin_scan();
  bool is_ahead_of_rebuild(StripeKey stripe) const;
  // Leaves out snapshots, whose repairs keep growing until the scan has passed their tables.
  bool has_repair_backlog() const;
  // Returns whether the table has been compared. Otherwise it starts the next comparison, if one is due.
  bool advance_table(const TableEntry& table);
  void sync_imported_symbols();
  uint64_t count_unscanned_buckets() const;
  void list_buckets(const TableEntry& table);
  void compare_buckets(const TableEntry& table);
  void compare_stripes(const TableEntry& table);
  void handle_repair_progress();
  void retry_later();
  void finish_scan();
  void erase_replaced_stores();

  const ServerContext& context_;
  Replica& replica_;
  DigestComparison& comparison_;
  TransferQueue& transfers_;
  RepairQueue& repairs_;
  const ImportReceiver& imports_;
  std::unique_ptr<Timer> timer_;
  PeerCopyCheck peer_copies_;
  std::optional<Scan> scan_;
  Epoch durable_epoch_ = 0;
  size_t import_sync_count_ = 0;
  Duration import_sync_time_{};         // The last start of sync_imported_symbols, or of a scan.
  uint64_t synced_transfer_count_ = 0;  // TransferQueue::get_installed_count at the former.
  size_t unsynced_repair_count_ = 0;    // Batches outside a scan.
};

}  // namespace batchstore
