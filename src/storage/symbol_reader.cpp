#include "storage/symbol_reader.h"

#include <spdlog/spdlog.h>

#include "common/check.h"

namespace batchstore::storage {
namespace {

FileLocation locate_bucket_tags(const TableIndex& table, uint64_t bucket) {
  return locate_tag(table.get_definition(), bucket * table.get_shape().bucket_stripes);
}

// A read error is handled like any other damage: the zeros fail their checksum.
void zero_on_error(const absl::Status& status, MutableBytes output) {
  if (status.ok()) return;
  BATCHSTORE_PROBE("storage.read_error");
  spdlog::warn("treating unreadable symbol data as corrupt: {}", status.ToString());
  std::ranges::fill(output, std::byte{0});
}

}  // namespace

Bytes SymbolReader::find_cached_symbol(TableId table_id, StripeId stripe, ReadMode mode) {
  if (mode == ReadMode::kFromDevice) return {};
  const std::optional<CachedSymbol> cached = cache_.find_symbol(table_id, stripe, mode == ReadMode::kCached);
  if (!cached) return {};
  last_slot_ = {table_id, stripe, cached->tag};
  return cached->symbol;
}

void SymbolReader::read_symbol(TableId table_id, StripeId stripe, ReadMode mode, SymbolCallback on_symbol) {
  start_read({table_id, stripe, mode, std::move(on_symbol)}, mode == ReadMode::kCached);
}

void SymbolReader::start_read(SymbolRead read, bool is_routed) {
  if (const Bytes symbol = find_cached_symbol(read.table, read.stripe, read.mode); !symbol.empty()) {
    return read.on_symbol(SymbolState::kPresent, symbol);
  }
  const TableIndex* table = index_.find_table(read.table);
  if (table == nullptr) return read.on_symbol(SymbolState::kCorrupt, {});
  if (!table->is_present(read.stripe)) return read.on_symbol(SymbolState::kAbsent, {});
  if (const SlotRun* run = buffer_.find_run(table->get_instance(), read.stripe)) {
    return deliver_slot(*table, read, run->get_slot(read.stripe));
  }
  const FileLocation location = locate_slot(table->get_definition(), read.stripe);
  if (read.mode == ReadMode::kFromDevice)
    return read_slot_on_thread(*table, location, PageCache::kBypass, std::move(read));
  std::shared_ptr<File> file = symbol_files_.find_open_file(location.segment);
  if (file == nullptr) return read_slot_on_thread(*table, location, PageCache::kUse, std::move(read));
  if (is_routed && !router_.choose_page_cache() && files_.supports_direct_reads(*file)) {
    return read_slot_directly(*table, std::move(file), location.offset, std::move(read));
  }
  const size_t slot_bytes = get_slot_bytes(table->get_shape());
  if (slot_.size() < slot_bytes) slot_.resize(slot_bytes);
  const MutableBytes slot = MutableBytes(slot_).first(slot_bytes);
  const bool is_hit = file->try_read(location.offset, slot);
  if (is_routed) router_.record_page_cache_read(location, is_hit);
  is_hit ? deliver_slot(*table, read, slot)
         : read_slot_on_thread(*table, location, PageCache::kUse, std::move(read));
}

void SymbolReader::read_slot_directly(const TableIndex& table, std::shared_ptr<File> file, uint64_t offset,
                                      SymbolRead read) {
  BATCHSTORE_PROBE("storage.direct_read");
  const BucketVersion version = begin_read(table, table.get_bucket(read.stripe));
  files_.submit_direct_read(std::move(file), offset, get_slot_bytes(table.get_shape()),
                            [this, version, read = std::move(read)](Bytes slot) mutable {
                              finish_slot_read(std::move(read), end_read(version) && !slot.empty()
                                                                    ? std::optional(slot)
                                                                    : std::nullopt);
                            });
}

void SymbolReader::read_slot_on_thread(const TableIndex& table, const FileLocation& location,
                                       PageCache page_cache, SymbolRead read) {
  const uint64_t bucket = table.get_bucket(read.stripe);
  read_on_thread(table, bucket, location, get_slot_bytes(table.get_shape()), page_cache,
                 [this, read = std::move(read)](std::optional<Bytes> slot) mutable {
                   finish_slot_read(std::move(read), slot);
                 });
}

void SymbolReader::finish_slot_read(SymbolRead read, std::optional<Bytes> slot) {
  const TableIndex* table = index_.find_table(read.table);
  if (!slot || buffer_.find_run(table->get_instance(), read.stripe) != nullptr)
    return start_read(std::move(read), false);
  deliver_slot(*table, read, *slot);
}

void SymbolReader::read_bucket_tags(TableId table_id, uint64_t bucket, TagsCallback on_tags) {
  TableIndex* table = index_.find_table(table_id);
  if (table == nullptr) return on_tags({});
  if (try_load_tags(*table, bucket)) return deliver_tags(*table, bucket, on_tags);
  auto on_read = [this, table, table_id, bucket,
                  on_tags = std::move(on_tags)](std::optional<Bytes> bytes) mutable {
    if (!bytes) return read_bucket_tags(table_id, bucket, std::move(on_tags));
    tags_.resize(table->get_shape().bucket_stripes);
    std::memcpy(tags_.data(), bytes->data(), bytes->size());
    verify_loaded_tags(*table, bucket);
    deliver_tags(*table, bucket, on_tags);
  };
  read_on_thread(*table, bucket, locate_bucket_tags(*table, bucket), tags_.size() * sizeof(uint64_t),
                 PageCache::kUse, std::move(on_read));
}

uint64_t SymbolReader::take_old_tag(TableIndex& table, StripeId stripe) {
  const std::optional<VerifiedSlot> last_slot = std::exchange(last_slot_, std::nullopt);
  if (!table.has_tag(stripe)) return 0;
  if (const SlotRun* run = buffer_.find_run(table.get_instance(), stripe))
    return run->tags[stripe - run->first_stripe];
  const uint64_t bucket = table.get_bucket(stripe);
  // The bucket's tags come first, because the slot may be an older image. A miss also prefetches the page
  // that the flush will modify.
  if (!try_load_tags(table, bucket)) {
    if (last_slot && last_slot->table == table.get_shape().id && last_slot->stripe == stripe) {
      return last_slot->tag;
    }
    BATCHSTORE_PROBE("storage.blocking_tag_read");
    const MutableBytes output = std::as_writable_bytes(std::span(tags_));
    zero_on_error(symbol_files_.read(locate_bucket_tags(table, bucket), output, PageCache::kUse), output);
    verify_loaded_tags(table, bucket);
  }
  return tags_[table.get_index_in_bucket(stripe)];
}

SymbolReader::BucketVersion SymbolReader::begin_read(const TableIndex& table, uint64_t bucket) {
  const InstanceKey key(table.get_instance(), bucket);
  return {table.get_shape().id, key, buffer_.begin_read(key)};
}

bool SymbolReader::end_read(const BucketVersion& begin) {
  const TableIndex* table = index_.find_table(begin.table);
  if (buffer_.end_read(begin.bucket, begin.version) && table != nullptr &&
      table->get_instance() == begin.bucket.first) {
    return true;
  }
  BATCHSTORE_PROBE("storage.read_raced_with_write");
  return false;
}

void SymbolReader::read_on_thread(const TableIndex& table, uint64_t bucket, const FileLocation& location,
                                  size_t size, PageCache page_cache,
                                  absl::AnyInvocable<void(std::optional<Bytes>)> on_read) {
  Buffer bytes(size);
  Job job = [this, location, page_cache, output = MutableBytes(bytes)] {
    return symbol_files_.read(location, output, page_cache);
  };
  files_.submit_job(JobQueue::kRead, std::move(job),
                    [this, version = begin_read(table, bucket), bytes = std::move(bytes),
                     on_read = std::move(on_read)](const absl::Status& status) mutable {
                      if (!end_read(version)) return on_read(std::nullopt);
                      zero_on_error(status, bytes);
                      on_read(bytes);
                    });
}

void SymbolReader::deliver_slot(const TableIndex& table, SymbolRead& read, Bytes slot) {
  if (const std::optional<uint64_t> tag = verify_slot(table.get_instance(), read.stripe, slot)) {
    last_slot_ = {read.table, read.stripe, *tag};
    const Bytes symbol = slot.subspan(sizeof(SlotHeader));
    if (read.mode == ReadMode::kCached) cache_.insert_symbol(read.table, read.stripe, *tag, symbol);
    return read.on_symbol(SymbolState::kPresent, symbol);
  }
  BATCHSTORE_PROBE("storage.corrupt_symbol");
  cache_.erase_symbol(read.table, read.stripe);
  symbol_files_.prefetch_page(locate_tag(table.get_definition(), read.stripe));  // The repair needs the tag.
  read.on_symbol(SymbolState::kCorrupt, {});
}

void SymbolReader::deliver_tags(const TableIndex& table, uint64_t bucket, TagsCallback& on_tags) const {
  const bool is_complete = table.get_tagged_stripes(bucket) == table.get_summary(bucket).present;
  on_tags(is_complete ? tags_ : std::span<const uint64_t>());
}

bool SymbolReader::try_load_tags(TableIndex& table, uint64_t bucket) {
  tags_.assign(table.get_shape().bucket_stripes, 0);
  if (table.get_tagged_stripes(bucket).empty()) return true;
  if (!symbol_files_.try_read(locate_bucket_tags(table, bucket), std::as_writable_bytes(std::span(tags_))))
    return false;
  verify_loaded_tags(table, bucket);
  return true;
}

void SymbolReader::verify_loaded_tags(TableIndex& table, uint64_t bucket) {
  buffer_.overlay_tags(table.get_instance(), bucket * tags_.size(), tags_);
  if (!table.verify_tags(bucket, tags_)) {
    BATCHSTORE_PROBE("storage.lost_tags");
    table.lose_tags(bucket);
    log_.append_entry(LoseTagsEntry{table.get_shape().id, bucket});
  }
  // An import that a crash interrupted may have left tags for absent symbols.
  const StripeSet tagged_stripes = table.get_tagged_stripes(bucket);
  for (size_t index = 0; index < tags_.size(); ++index) {
    if (!tagged_stripes.contains(index)) tags_[index] = 0;
  }
}

}  // namespace batchstore::storage
