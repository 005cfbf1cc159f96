// One server's durable state: fixed-size symbols, and a write-ahead log of the caller's records.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "io/runtime.h"

namespace batchstore {

class FileSystem;  // The data directory; see storage/file_system.h.

struct TableShape {
  TableId id = 0;
  uint32_t symbol_bytes = 0;
  uint32_t bucket_stripes = 0;  // At most 256.
  uint64_t stripe_count = 0;    // Up to 2^36; a server may store only a small part of them.
};

enum class SymbolState : uint8_t {
  kPresent,
  kAbsent,   // Certainly never written. A symbol that was written and then lost is kCorrupt.
  kCorrupt,  // Until write_symbol replaces it.
};

enum class ReadMode : uint8_t {
  kCached,       // Uses the symbol cache and adds the symbol to it.
  kBeforeWrite,  // Uses the symbol cache, but does not affect what it evicts.
  kFromDevice,   // Bypasses the symbol cache and the page cache, unless the symbol is not yet written out.
};

// The store calls these on the runtime's thread.
class StoreObserver {
 public:
  virtual ~StoreObserver() = default;
  // During open: the records of the last snapshot, then the later records, in order.
  virtual void replay_record(Bytes record) = 0;
  // Emits records that replace all records so far, so that the log can be truncated. Never called inside
  // a call to the store.
  virtual void write_snapshot(absl::FunctionRef<void(Bytes)> emit_record) = 0;
  // A write or sync failed, or the disk is full. The store accepts calls but completes no further sync.
  virtual void on_store_failure(const absl::Status& cause) = 0;
};

struct StoreOptions {
  // Log growth that triggers a checkpoint. The store raises it to twice the size of the last checkpoint,
  // and up to 16-fold while checkpoints would be less than 2 s apart. After 30 s, 1/16 of it suffices. After
  // open and sync_imports, the first threshold and those 30 s are scaled by a random factor from 0.5 to 1.5.
  uint64_t checkpoint_log_bytes = uint64_t{4} << 20U;
  size_t max_open_files = 512;  // Symbol files; a table has one for each TiB of its address space.
  uint64_t cache_bytes = uint64_t{32} << 20U;  // For verified symbols; allocated as it is used.
  // The number of reads over which the page cache hit rate is averaged; see storage/read_router.h.
  uint32_t hit_rate_window_reads = 512;
};

// Single-threaded. Changes are visible at once. After a crash the store holds a prefix of the changes that
// includes all those before a completed sync. No callback runs after the store is destroyed. Table ids and
// stripes in calls must be valid; a read of a table that is dropped meanwhile yields kCorrupt or an error.
class SymbolStore {
 public:
  // Creates the store if the directory is empty. Fails with DataLoss if the content is damaged beyond what
  // kCorrupt can express, and with FailedPrecondition if the format version is unknown. Blocks. After a
  // failure, discard the records that were replayed. The references must outlive the store.
  static absl::StatusOr<std::unique_ptr<SymbolStore>> open(FileSystem& files, Runtime& runtime,
                                                           StoreObserver& observer,
                                                           const StoreOptions& options);
  // Deletes the content of a store that is not open.
  static absl::Status erase(FileSystem& files);

  virtual ~SymbolStore() = default;

  // Takes constant time and space. Does nothing if the table exists.
  virtual void create_table(const TableShape& shape) = 0;
  virtual void drop_table(TableId table) = 0;
  virtual std::vector<TableId> list_tables() const = 0;

  virtual void append_record(Bytes record) = 0;
  // Calls `on_durable`, never inline, once all changes so far are durable. Callbacks run in call order.
  virtual void sync(Callback on_durable) = 0;

  // Yields the symbol as it is when `on_symbol` runs, checksum verified. That is inline unless the device
  // must be read. The bytes are empty unless kPresent, and valid until the next call to the store.
  virtual void read_symbol(TableId table, StripeId stripe, ReadMode mode,
                           absl::AnyInvocable<void(SymbolState, Bytes)> on_symbol) = 0;
  void read_symbol(TableId table, StripeId stripe, absl::AnyInvocable<void(SymbolState, Bytes)> on_symbol) {
    read_symbol(table, stripe, ReadMode::kCached, std::move(on_symbol));
  }
  // Returns what read_symbol would yield from the symbol cache, or else no bytes. Saves building a callback.
  // The bytes stay valid during further calls of this method.
  virtual Bytes find_cached_symbol(TableId table, StripeId stripe, ReadMode mode) = 0;
  // A hint that find_cached_symbol follows. Hints for several symbols let their memory accesses overlap.
  virtual void prefetch_cached_symbol(TableId table, StripeId stripe) const = 0;

  // Replaces a symbol and appends `record` unless it is empty, atomically. `tag` is a 64-bit digest of the
  // symbol. This needs the old tag: unless the symbol is absent, call it soon after reading the symbol or
  // its bucket's tags, or it may block for one device read.
  virtual void write_symbol(TableId table, StripeId stripe, uint64_t tag, Bytes symbol, Bytes record) = 0;

  // Stores consecutive symbols of one bucket without logging their content, and calls `on_written`, never
  // inline, when their memory is released. They are durable after a later sync_imports.
  // After a crash before that, each is absent, present or corrupt. The arguments are copied. A symbol that
  // is not absent is replaced as by write_symbol.
  virtual void import_symbols(TableId table, StripeId first_stripe, std::span<const uint64_t> tags,
                              Bytes symbols, Callback on_written) = 0;
  // Takes a checkpoint, which concurrent calls share, so call it once for many imports.
  virtual void sync_imports(TableId table, Callback on_durable) = 0;

  // Returns the XOR of the tags of a bucket's symbols, from memory. An absent symbol has tag 0, and so has
  // one whose tag the store has found damaged.
  virtual uint64_t get_bucket_digest(TableId table, uint64_t bucket) const = 0;
  // Returns whether the digest leaves out a damaged tag.
  virtual bool has_damaged_tags(TableId table, uint64_t bucket) const = 0;
  // Yields bucket_stripes tags as they are when `on_tags` runs, possibly inline, without reading symbols.
  // Yields an empty span if they are damaged; writing each symbol of the bucket restores them.
  // They are stored apart from the symbols, so a symbol that differs from its tag is an older image.
  virtual void read_bucket_tags(TableId table, uint64_t bucket,
                                absl::AnyInvocable<void(std::span<const uint64_t>)> on_tags) = 0;

  // Returns the lowest stripe at or after `stripe` whose symbol is not absent.
  virtual std::optional<StripeId> find_next_symbol(TableId table, StripeId stripe) const = 0;
  virtual uint64_t get_symbol_count() const = 0;
  virtual uint64_t get_table_symbol_count(TableId table) const = 0;
  // Returns the bytes accepted and not yet written out, for backpressure.
  virtual uint64_t get_buffered_bytes() const = 0;
};

}  // namespace batchstore
