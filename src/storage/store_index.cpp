#include "storage/store_index.h"

#include "common/errors.h"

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
