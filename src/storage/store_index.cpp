#include "storage/store_index.h"

#include <ranges>

#include "common/errors.h"
#include "storage/log_format.h"

namespace batchstore::storage {
namespace {

constexpr uint32_t kMaxSymbolBytes = uint32_t{1} << 24U;

BucketEntry upgrade_bucket(const BucketEntryV1& old_entry) {
  StripeSet lost_tags;
  for (const uint8_t index : old_entry.lost_tags) lost_tags.insert(index);
  BucketEntry entry{old_entry.table, old_entry.bucket, old_entry.digest, old_entry.page_checksum,
                    kDensePageOffset};
  for (const StripeSet& stripes : {old_entry.present, StripeSet{}, lost_tags}) {
    encode_stripe_set(stripes, entry.stripe_sets);
  }
  return entry;
}

}  // namespace

absl::Status StoreIndex::apply_entry(const LogEntry& entry) {
  if (std::visit([&](const auto& change) { return this->apply_change(change); }, entry))
    return absl::OkStatus();
  return make_failed_precondition("an intact entry of type {} does not match the store's tables",
                                  entry.index());
}

std::optional<LogEntry> StoreIndex::upgrade_entry(const LogEntry& entry) const {
  if (const auto* bucket = std::get_if<BucketEntryV1>(&entry)) return upgrade_bucket(*bucket);
  const auto* write = std::get_if<WriteSymbolEntryV1>(&entry);
  const TableIndex* table = write == nullptr ? nullptr : find_table(write->table);
  if (table == nullptr) return std::nullopt;
  const auto page_index = static_cast<uint8_t>(table->get_index_in_bucket(write->stripe));
  return WriteSymbolEntry{.table = write->table,
                          .stripe = write->stripe,
                          .old_tag = write->old_tag,
                          .index_entry = {.tag = write->tag, .page_index = page_index},
                          .symbol = write->symbol,
                          .record = write->record};
}

const TableIndex* StoreIndex::find_table(TableId table) const {
  const auto found = tables_.find(table);
  return found == tables_.end() ? nullptr : &found->second;
}

TableIndex* StoreIndex::find_table(TableId table) {
  return const_cast<TableIndex*>(std::as_const(*this).find_table(table));
}

TableId StoreIndex::resolve_stripe(TableId table, StripeId stripe) const {
  const TableIndex* extension = find_table(table | kExtensionFlag);
  return extension != nullptr && stripe >= extension->get_shape().stripe_count ? table | kExtensionFlag
                                                                               : table;
}

std::optional<TableShape> StoreIndex::plan_extension(TableId table, StripeId stripe) const {
  const TableIndex* base = find_table(table);
  BATCHSTORE_CHECK(base != nullptr && table < kExtensionFlag);
  const TableShape& shape = base->get_shape();
  const uint32_t merged_count = kMaxBucketSymbols / shape.bucket_stripes;
  if (stripe < shape.stripe_count || merged_count == 1 || tables_.contains(table | kExtensionFlag))
    return std::nullopt;
  // An earlier release may have stored added stripes in the table itself. They stay there.
  const StripeId end_stripe = *std::ranges::partition_point(
      std::views::iota(shape.stripe_count, kMaxStripeCount + 1),
      [&](StripeId first) { return base->find_next_symbol(first).has_value(); });
  return TableShape{table | kExtensionFlag, shape.symbol_bytes, merged_count * shape.bucket_stripes,
                    round_up(end_stripe, shape.bucket_stripes)};
}

bool StoreIndex::apply_change(const DropTableEntry& entry) {
  if (!tables_.contains(entry.table)) return false;
  for (const TableId id : {entry.table, entry.table | kExtensionFlag}) {
    if (const auto node = tables_.extract(id)) replace_slot_map_size(node.mapped().get_slot_map_size(), {});
  }
  return true;
}

uint64_t StoreIndex::count_slot_bytes() const {
  uint64_t slot_bytes = 0;
  for (const auto& [id, table] : tables_)
    slot_bytes += table.get_symbol_count() * get_slot_bytes(table.get_shape());
  return slot_bytes;
}

bool StoreIndex::apply_change(const CreateTableEntry& entry) {
  const TableShape& shape = entry.shape;
  return shape.symbol_bytes > 0 && shape.symbol_bytes <= kMaxSymbolBytes && shape.bucket_stripes > 0 &&
         shape.bucket_stripes <= kMaxBucketSymbols && tables_.try_emplace(shape.id, entry).second;
}

}  // namespace batchstore::storage
