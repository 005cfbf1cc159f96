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
  if (const Bytes symbol = find_cached_symbol(table_id, stripe, mode); !symbol.empty()) {
    return on_symbol(SymbolState::kPresent, symbol);
  }
  const TableIndex* table = index_.find_table(table_id);
  if (table == nullptr) return on_symbol(SymbolState::kCorrupt, {});
  if (!table->is_present(stripe)) return on_symbol(SymbolState::kAbsent, {});
  if (const SlotRun* run = buffer_.find_run(table->get_instance(), stripe)) {
    return deliver_slot(*table, stripe, mode, run->get_slot(stripe), on_symbol);
  }
  const FileLocation location = locate_slot(table->get_definition(), stripe);
  const size_t slot_bytes = get_slot_bytes(table->get_shape());
  if (slot_.size() < slot_bytes) slot_.resize(slot_bytes);
  const MutableBytes slot = MutableBytes(slot_).first(slot_bytes);
  const PageCache page_cache = mode == ReadMode::kFromDevice ? PageCache::kBypass : PageCache::kUse;
  if (page_cache == PageCache::kUse && symbol_files_.try_read(location, slot)) {
    return deliver_slot(*table, stripe, mode, slot, on_symbol);
  }
  read_from_device(*table, table->get_bucket(stripe), location, slot_bytes, page_cache,
                   [this, table, table_id, stripe, mode,
                    on_symbol = std::move(on_symbol)](std::optional<Bytes> bytes) mutable {
                     if (!bytes || buffer_.find_run(table->get_instance(), stripe) != nullptr) {
                       return read_symbol(table_id, stripe, mode, std::move(on_symbol));
                     }
                     deliver_slot(*table, stripe, mode, *bytes, on_symbol);
                   });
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
  read_from_device(*table, bucket, locate_bucket_tags(*table, bucket), tags_.size() * sizeof(uint64_t),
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

void SymbolReader::read_from_device(const TableIndex& table, uint64_t bucket, const FileLocation& location,
                                    size_t size, PageCache page_cache,
                                    absl::AnyInvocable<void(std::optional<Bytes>)> on_read) {
  const InstanceKey key(table.get_instance(), bucket);
  Buffer bytes(size);
  Job job = [this, location, page_cache, output = MutableBytes(bytes)] {
    return symbol_files_.read(location, output, page_cache);
  };
  files_.submit_job(
      JobQueue::kRead, std::move(job),
      [this, key, table_id = table.get_shape().id, version = buffer_.begin_read(key),
       bytes = std::move(bytes), on_read = std::move(on_read)](const absl::Status& status) mutable {
        const TableIndex* current = index_.find_table(table_id);
        if (!buffer_.end_read(key, version) || current == nullptr || current->get_instance() != key.first) {
          BATCHSTORE_PROBE("storage.read_raced_with_write");
          return on_read(std::nullopt);
        }
        zero_on_error(status, bytes);
        on_read(bytes);
      });
}

void SymbolReader::deliver_slot(const TableIndex& table, StripeId stripe, ReadMode mode, Bytes slot,
                                SymbolCallback& on_symbol) {
  const TableId table_id = table.get_shape().id;
  if (const std::optional<uint64_t> tag = verify_slot(table.get_instance(), stripe, slot)) {
    last_slot_ = {table_id, stripe, *tag};
    const Bytes symbol = slot.subspan(sizeof(SlotHeader));
    if (mode == ReadMode::kCached) cache_.insert_symbol(table_id, stripe, *tag, symbol);
    return on_symbol(SymbolState::kPresent, symbol);
  }
  BATCHSTORE_PROBE("storage.corrupt_symbol");
  cache_.erase_symbol(table_id, stripe);
  std::byte ignored{};  // Prefetches the old tag, which the repair will need.
  symbol_files_.try_read(locate_tag(table.get_definition(), stripe), {&ignored, 1});
  on_symbol(SymbolState::kCorrupt, {});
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
