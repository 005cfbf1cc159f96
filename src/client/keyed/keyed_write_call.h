// Writes or deletes keys. Each key passes through subcalls that read its index pages, swap one of them, or
// write its data row, until it has a result. The keys that can take the same step share a subcall.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "client/keyed/keyed_call.h"

namespace batchstore::client {

class KeyedWriteCall final : public KeyedCall {
 public:
  KeyedWriteCall(ClientContext& context, IndexCache& cache, ClientCore& core,
                 std::shared_ptr<const TableContext> table, const KeyedWrite& write, bool uses_cached_pages,
                 Duration deadline, StatusCallback on_complete);

 private:
  struct Item {
    size_t index = 0;  // In the call.
    // The page version that the last write to the data row named, or 0. An item continues after that write
    // only if a deletion has succeeded, or another write has been refused.
    uint64_t page_row = 0;
    Version page_version = 0;
  };

  // The arguments and results of one subcall.
  struct Step {
    std::vector<Item> items;
    std::vector<int64_t> rows;
    Buffer buffer;
    std::vector<uint64_t> versions;
    std::vector<VersionedPage> pages;  // Of swaps: the new content, and the version that it replaces.
    GenerationRange generations;
    absl::flat_hash_map<uint64_t, size_t> row_indexes;  // Of reads and swaps.
  };

  // The end of a key's path through the index, as far as its pages are known.
  struct Location {
    uint32_t level = 0;
    KeyPosition position;
    const VersionedPage* page = nullptr;  // Null if it must be read.
    bool is_fresh = false;                // The page was current at some instant of this call.
    std::optional<uint32_t> entry;
  };

  void start() override;
  void stop() override;
  Status describe_timeout() const override;
  Status get_abort_status(Status cause) const override;

  uint64_t get_key(const Item& item) const { return static_cast<uint64_t>(write_.keys[item.index]); }
  Location locate_key(uint64_t key) const;
  void advance_items(std::span<const Item> items);
  void plan_write(const Item& item, const Location& location);
  void plan_insertion(const Item& item, const Location& location);
  void plan_deletion(const Item& item, const Location& location);
  void add_page_read(const Item& item, const Location& location);
  IndexPage& add_page_swap(const Item& item, const Location& location);
  void add_data_write(const Item& item, const Location& location, int64_t time);

  // `on_result` runs once, also if this call finishes first.
  void start_subcall(absl::FunctionRef<CallId(StatusCallback)> start, StatusCallback on_result);
  void start_page_reads(Step reads);
  void finish_page_reads(Step& step, Status status);
  void start_page_swaps(Step swaps);
  void start_data_writes(Step writes);
  void record_page(uint64_t page_row, VersionedPage page);
  void finish_step(std::span<const Item> items, Status status);

  ClientCore& core_;
  const std::shared_ptr<const TableContext> table_;
  const KeyLayout layout_;
  const uint64_t index_id_ = IndexCache::get_index_id(table_->spec);
  const KeyedWrite write_;
  const size_t value_bytes_;
  const bool uses_cached_pages_;
  size_t slice_end_ = 0;
  // The pages that subcalls of this slice have read or written, or with nullopt found to be outdated.
  absl::flat_hash_map<uint64_t, std::optional<VersionedPage>> pages_;
  Step reads_;  // These three are empty outside advance_items.
  Step swaps_;
  Step writes_;
  uint64_t next_subcall_number_ = 0;
  absl::btree_map<uint64_t, CallId> subcalls_;
  size_t data_subcall_count_ = 0;
  Status failure_;  // Lets no further subcall start.
  Status refusal_;  // Of a key. The others continue.
};

}  // namespace batchstore::client
