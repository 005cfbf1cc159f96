// One server's durable state: fixed-size symbols, and a write-ahead log of the caller's records.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/bit_set.h"
#include "common/memory_pin.h"
#include "io/runtime.h"

namespace batchstore {

class FileSystem;  // The data directory; see storage/file_system.h.

inline constexpr uint64_t kMaxStripeCount = uint64_t{1} << 40U;

// A crash of the process undoes the changes of the scrub positions of at most this long.
inline constexpr Duration kScrubPositionSaveInterval = std::chrono::seconds(1);

// The longest time for which write_staged_symbols waits for the disk.
inline constexpr Duration kStagedWriteTimeout = std::chrono::seconds(1);

struct TableShape {
  TableId id = 0;
  uint32_t symbol_bytes = 0;
  uint32_t bucket_stripes = 0;  // At most 256.
  uint64_t stripe_count = 0;    // At creation. The table may grow up to kMaxStripeCount.
  // Whether the store will hold all or no symbols of each bucket below stripe_count. New buckets then get a
  // slot for each stripe, at a computed offset. Otherwise slots are allocated as symbols are written. It is a
  // hint, and is not stored.
  bool is_dense = false;
  // Whether symbols are rarely rewritten, and so should take no memory in the slot map. Likewise a hint.
  bool is_write_once = false;
};

// The disk space that a symbol of a dense bucket takes beyond its content.
inline constexpr size_t kDenseSymbolOverheadBytes = 24;

enum class SymbolState : uint8_t {
  kPresent,
  kAbsent,  // Certainly never written. A symbol that was written and then lost is kCorrupt.
  // Damaged, not the image that was written last, or unreadable. Unless a read has failed, it lasts until
  // write_symbol replaces the symbol.
  kCorrupt,
};

enum class ReadMode : uint8_t {
  kCached,       // Uses the symbol cache and adds the symbol to it.
  kBeforeWrite,  // Uses the symbol cache, but does not affect what it evicts. Loads what the write needs.
  kFromDevice,   // Bypasses the symbol cache and the page cache, unless the symbol is not yet written out.
};

// Writes a record to the memory that it is given.
using RecordEncoder = absl::FunctionRef<void(std::byte*)>;
using RecordSink = absl::FunctionRef<void(Bytes)>;
// Passes records to the sink. May run repeatedly, on any thread, and owns or shares all that it reads.
using RecordSource = absl::AnyInvocable<void(RecordSink)>;

struct StagedSymbol {
  TableId table = 0;
  StripeId stripe = 0;
  uint64_t tag = 0;
  Bytes symbol;
  // False if the table has been dropped since stage_symbol, and possibly created again, or the stripe
  // written. A write that precedes stage_symbol may also count.
  bool is_current = false;
};
using StagedSymbolCallback = absl::AnyInvocable<void(const StagedSymbol&)>;

// The store calls these on the runtime's thread.
class StoreObserver {
 public:
  virtual ~StoreObserver() = default;
  // During open, for each store that it tries: discards the records that were replayed so far.
  virtual void begin_replay() {}
  // During open: the records of the last checkpoint, then the later records, in order.
  virtual void replay_record(Bytes record) = 0;
  // During open, after the last readable record. An error ends the open, and no record is changed.
  virtual absl::Status check_replayed_records() { return absl::OkStatus(); }
  // Returns the source of records that replace all records so far, so that the log can be truncated. It
  // should leave copying and encoding to the source. Never called inside a call to the store, except open.
  virtual RecordSource capture_records() = 0;
  // Returns the size of the records that the caller will turn into symbols. The store reserves space for
  // that.
  virtual uint64_t get_pending_bytes() const { return 0; }
  // A write or sync failed. The store accepts calls but completes no further sync. A write that only lacks
  // space does not fail: it waits, and so do the syncs that depend on it.
  virtual void on_store_failure(const absl::Status& cause) = 0;
};

struct StoreSpace {
  uint64_t capacity_bytes = 0;
  // What is left for new symbols, after a headroom. The disk is full if this is 0.
  uint64_t writable_bytes = 0;
  bool is_low = false;  // writable_bytes is at most a tenth of the capacity.
  // The further pending bytes that fit now. The log and the pending bytes reduce it until the store has freed
  // them.
  uint64_t burst_bytes = 0;
  bool is_overcommitted = false;  // The pending bytes alone reduce burst_bytes to 0.

  bool needs_pause() const { return burst_bytes == 0; }
};

// How long the device has been busy with one operation.
struct StoreStalls {
  Duration read_time{};
  Duration write_job_time{};  // One batch of symbols, a checkpoint, or the deletion of a table's files.
  Duration read_age{};  // Of the oldest read, with its wait behind others. Only as precise as the calls are
                        // frequent.
};

// The stripes whose tags share an index page.
struct PageStripes {
  StripeId first = 0;
  StripeId end = 0;
};

struct PageEntries {
  std::vector<StripeId> stripes;  // Sorted. Without the mapped symbols, and those whose tags are lost.
  uint64_t checksum = 0;          // Of their tags.
};

struct BucketContent {
  StripeSet present;             // Not kAbsent.
  StripeSet sequential;          // Those that read_symbol_range can yield, from adjacent slots.
  bool accepts_imports = false;  // import_symbols would log none of the absent symbols.
};

// Receives one element per stripe, valid until the next call to the store.
using SymbolRangeCallback = absl::AnyInvocable<void(std::span<const Bytes>)>;

struct StoreOptions {
  // Log growth that triggers a checkpoint. The store raises it to twice the size of the last checkpoint,
  // and up to 16-fold while checkpoints would be less than 2 s apart. After 30 s, 1/16 of it suffices. After
  // open and sync_imports, the first threshold and those 30 s are scaled by a random factor from 0.5 to 1.5.
  // The largest of three times this value, 48 MiB, and four times the slot map's share of a checkpoint always
  // triggers one.
  uint64_t checkpoint_log_bytes = uint64_t{4} << 20U;
  size_t max_open_files = 512;  // Symbol files; a table has one for each TiB of its address space.
  uint64_t cache_bytes = uint64_t{32} << 20U;        // For verified symbols; allocated as it is used.
  uint64_t index_cache_bytes = uint64_t{16} << 20U;  // Likewise, for verified index pages.
  // For the tags and slots of written symbols; allocated as it is used. Such a mapped symbol needs no index
  // page, and can be staged. Once this is exhausted, further symbols are written in place.
  uint64_t slot_map_bytes = 0;
  // The number of reads over which the page cache hit rate is averaged; see storage/read_router.h.
  uint32_t hit_rate_window_reads = 512;
  // Whether open creates an empty store beside a damaged one, instead of failing with DataLoss.
  bool replaces_damaged_store = false;
  // Whether small buckets beyond a table's initial stripe_count share index pages, and so the memory for
  // their summaries. get_bucket_digest, list_lost_tags and lose_tags then cover all of get_page_stripes.
  bool merges_added_buckets = false;
};

// Single-threaded. Changes are visible at once. After a crash the store holds a prefix of the changes that
// includes all those before a completed sync. No callback runs after the store is destroyed. Table ids and
// stripes in calls must be valid; a read of a table that is dropped meanwhile yields kCorrupt or an error.
class SymbolStore {
 public:
  // Opens the oldest intact store in the directory, or creates one if there is none. Fails with DataLoss if a
  // file is missing or damaged beyond what kCorrupt can express, and with FailedPrecondition if the format is
  // unknown. Neither prevents a later open, for example after that file is restored. Blocks. The references
  // must outlive the store. On a full disk an existing store opens for reads, and its syncs wait for space.
  static absl::StatusOr<std::unique_ptr<SymbolStore>> open(FileSystem& files, Runtime& runtime,
                                                           StoreObserver& observer,
                                                           const StoreOptions& options);

  virtual ~SymbolStore() = default;

  // Returns whether the directory also holds a damaged store, or an unfinished replacement of this one.
  virtual bool has_other_stores() const = 0;
  // Deletes those, once all changes so far are durable.
  virtual void erase_other_stores() = 0;
  // Returns whether open found an unfinished replacement of this store that had pending bytes.
  virtual bool had_pending_replacement() const = 0;

  // Takes constant time and space. If the table exists, it only updates is_dense.
  virtual void create_table(const TableShape& shape) = 0;
  virtual void drop_table(TableId table) = 0;
  // Like drop_table, but frees the space even if the log has none. If a crash undoes the drop, the table's
  // symbols may be kCorrupt.
  virtual void discard_table(TableId table) = 0;
  virtual std::vector<TableId> list_tables() const = 0;

  virtual void append_record(size_t record_bytes, RecordEncoder encode_record) = 0;
  void append_record(Bytes record) {
    append_record(record.size(), [&](std::byte* output) { std::ranges::copy(record, output); });
  }
  // Calls `on_durable`, never inline, once all changes so far are durable. Callbacks run in call order.
  virtual void sync(Callback on_durable) = 0;
  // Like sync, but also waits until the symbols so far are in their files, and not only in the log. Damage to
  // the log entries so far can then no longer pass for a torn write.
  virtual void flush(Callback on_written) = 0;

  // Yields the symbol as it is when `on_symbol` runs, checksum verified. That is inline unless the device
  // must be read. The bytes are empty unless kPresent, and valid until the next call to the store.
  virtual void read_symbol(TableId table, StripeId stripe, ReadMode mode,
                           absl::AnyInvocable<void(SymbolState, Bytes)> on_symbol) = 0;
  void read_symbol(TableId table, StripeId stripe, absl::AnyInvocable<void(SymbolState, Bytes)> on_symbol) {
    read_symbol(table, stripe, ReadMode::kCached, std::move(on_symbol));
  }
  // Reads the stripes from `first` to before `end` with one device read, which bypasses the caches. They must
  // be BucketContent::sequential. Yields, never inline, the symbols as read_symbol would at that time, but no
  // bytes for those that this read cannot verify, which may be intact.
  virtual void read_symbol_range(TableId table, StripeId first, StripeId end,
                                 SymbolRangeCallback on_symbols) = 0;
  // Returns what read_symbol would yield from the symbol cache, or else no bytes. Saves building a callback.
  // The bytes stay valid during further calls of this method.
  virtual Bytes find_cached_symbol(TableId table, StripeId stripe, ReadMode mode) = 0;
  // `symbol` is a result of find_cached_symbol that is still valid. It stays so while the pin exists.
  virtual MemoryPin pin_cached_symbol(Bytes symbol) = 0;
  // A hint that find_cached_symbol follows. Hints for several symbols let their memory accesses overlap.
  virtual void prefetch_cached_symbol(TableId table, StripeId stripe) const = 0;
  // If this count rises during a read_symbol that yields kCorrupt, the symbol may be intact.
  virtual uint64_t get_failed_read_count() const = 0;

  // Replaces a symbol and appends `record` unless it is empty, atomically. `tag` is a 64-bit digest of the
  // symbol, which tells it from the stripe's other images. Unless the symbol is absent or mapped, call it
  // soon after a kBeforeWrite read of the symbol or after reading its bucket's tags, or it may block for one
  // device read. Returns false, with no effect, if that read of the bucket's index page fails.
  virtual bool write_symbol(TableId table, StripeId stripe, uint64_t tag, Bytes symbol, Bytes record) = 0;
  // Returns whether write_symbol would need no device read now. Calls for several symbols before their writes
  // let the memory accesses overlap.
  virtual bool prepare_write(TableId table, StripeId stripe) = 0;
  // Copies a future argument of write_symbol to the open batch, and changes nothing that is visible. Returns
  // false, with no effect, if the slot map or the disk lacks space.
  virtual bool stage_symbol(TableId table, StripeId stripe, uint64_t tag, Bytes symbol) = 0;
  // Writes the open batch to unused slots and syncs it, without delaying the log. Then passes each symbol, in
  // order, to `on_symbol`, never inline, which must not destroy the store. A write_symbol of that symbol
  // during the call logs no copy of it, unless the batch has failed or has exceeded kStagedWriteTimeout.
  virtual void write_staged_symbols(StagedSymbolCallback on_symbol) = 0;
  // Starts the device read of one more block that the open batch overwrites in part and the page cache lacks.
  // Returns false if there is none. write_staged_symbols reads those that are left all at once.
  virtual bool start_neighbor_read() = 0;
  // Discards a bucket's index page, so that writes do not need it. The symbols of its entries become
  // kCorrupt.
  virtual void lose_tags(TableId table, uint64_t bucket) = 0;

  // Makes an absent symbol kCorrupt, with its tag lost.
  virtual void lose_symbol(TableId table, StripeId stripe) = 0;

  // Stores consecutive symbols of one bucket without logging their content, and calls `on_written`, never
  // inline, when their memory is released. They are durable after a later sync_imports.
  // After a crash before that, each is absent, present or corrupt. The arguments are copied. A symbol that
  // is not absent, or whose bucket is not dense, is stored as by write_symbol. If the disk has no space for
  // them, the tags of their bucket are lost when `on_written` runs, and the store does not fail.
  virtual void import_symbols(TableId table, StripeId first_stripe, std::span<const uint64_t> tags,
                              Bytes symbols, Callback on_written) = 0;
  // Takes a checkpoint, which concurrent calls share, so call it once for many imports.
  virtual void sync_imports(TableId table, Callback on_durable) = 0;

  virtual BucketContent get_bucket_content(TableId table, uint64_t bucket) const = 0;
  virtual PageStripes get_page_stripes(TableId table, StripeId stripe) const = 0;
  virtual PageEntries get_page_entries(TableId table, uint64_t bucket) const = 0;
  // Returns the XOR of the tags of a bucket's symbols, from memory. An absent symbol has tag 0, and so has
  // one whose tag is lost: a write found its bucket's index page damaged.
  virtual uint64_t get_bucket_digest(TableId table, uint64_t bucket) const = 0;
  // Returns the stripes of a bucket whose tags are lost. Writing their symbols restores them.
  virtual std::vector<StripeId> list_lost_tags(TableId table, uint64_t bucket) const = 0;
  // Likewise, for a whole table.
  virtual std::vector<StripeId> list_lost_symbols(TableId table) const = 0;
  // Yields bucket_stripes tags as they are when `on_tags` runs, possibly inline, without reading symbols.
  // Yields an empty span if they are damaged; writing each symbol of the bucket restores them.
  virtual void read_bucket_tags(TableId table, uint64_t bucket,
                                absl::AnyInvocable<void(std::span<const uint64_t>)> on_tags) = 0;

  // Returns the lowest stripe at or after `stripe` whose symbol is not absent.
  virtual std::optional<StripeId> find_next_symbol(TableId table, StripeId stripe) const = 0;
  // The stripe at which the table's scrub continues. It survives restarts.
  virtual std::optional<StripeId> find_scrub_position(TableId table) const = 0;
  virtual void set_scrub_position(TableId table, StripeId stripe) = 0;
  virtual uint64_t get_symbol_count() const = 0;
  virtual uint64_t get_table_symbol_count(TableId table) const = 0;
  // Returns the memory that is freed once the changes so far and the running checkpoint are written out, for
  // backpressure.
  virtual uint64_t get_buffered_bytes() const = 0;
  // Returns whether the caller should postpone changes until a checkpoint has truncated the log.
  virtual bool is_log_full() const = 0;
  // Returns an estimate, and refreshes it and the reserve in the background. Call it many times per second.
  virtual StoreSpace get_space() = 0;
  // Returns whether syncs wait because both the disk and the reserve are exhausted.
  virtual bool lacks_log_space() const = 0;
  // Call it many times per second.
  virtual StoreStalls measure_stalls() = 0;
};

}  // namespace batchstore
