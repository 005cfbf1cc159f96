#include "storage/symbol_index.h"

#include <fmt/format.h>

namespace batchstore::storage {
namespace {

constexpr uint32_t kMaxSymbolBytes = uint32_t{1} << 24U;

uint64_t hash_tag(StripeId stripe, uint64_t tag) { return mix_bits(tag + mix_bits(~stripe)); }

// Adds a tag to a summary, or removes one that it contains.
void toggle_tag(BucketSummary& summary, StripeId stripe, uint64_t tag) {
  summary.digest ^= tag;
  summary.tag_checksum ^= hash_tag(stripe, tag);
}

}  // namespace

const BucketSummary& TableIndex::get_summary(uint64_t bucket) const {
  static constexpr BucketSummary kEmptySummary;
  const auto found = buckets_.find(bucket);
  return found == buckets_.end() ? kEmptySummary : found->second;
}

bool TableIndex::is_present(StripeId stripe) const {
  return get_summary(get_bucket(stripe)).present.contains(get_index_in_bucket(stripe));
}

StripeSet TableIndex::get_tagged_stripes(uint64_t bucket) const {
  const auto lost = lost_tags_.find(bucket);
  return get_summary(bucket).present - (lost == lost_tags_.end() ? StripeSet{} : lost->second);
}

bool TableIndex::has_tag(StripeId stripe) const {
  return get_tagged_stripes(get_bucket(stripe)).contains(get_index_in_bucket(stripe));
}

std::optional<StripeId> TableIndex::find_next_symbol(StripeId stripe) const {
  for (auto bucket = buckets_.lower_bound(get_bucket(stripe)); bucket != buckets_.end(); ++bucket) {
    const StripeId first_stripe = bucket->first * get_shape().bucket_stripes;
    const size_t index = bucket->second.present.find_next(std::max(stripe, first_stripe) - first_stripe);
    if (index < kMaxBucketSymbols) return first_stripe + index;
  }
  return std::nullopt;
}

bool TableIndex::verify_tags(uint64_t bucket, std::span<const uint64_t> tags) const {
  uint64_t checksum = 0;
  for (const size_t index : get_tagged_stripes(bucket)) {
    checksum ^= hash_tag(bucket * get_shape().bucket_stripes + index, tags[index]);
  }
  return checksum == get_summary(bucket).tag_checksum;
}

void TableIndex::replace_tag(StripeId stripe, uint64_t old_tag, uint64_t tag) {
  if (!is_present(stripe)) return add_symbols(stripe, {&tag, 1});
  BucketSummary& summary = buckets_[get_bucket(stripe)];
  toggle_tag(summary, stripe, tag);
  if (has_tag(stripe)) return toggle_tag(summary, stripe, old_tag);
  const auto lost = lost_tags_.find(get_bucket(stripe));
  lost->second.erase(get_index_in_bucket(stripe));
  if (lost->second.empty()) lost_tags_.erase(lost);
}

void TableIndex::add_symbols(StripeId first_stripe, std::span<const uint64_t> tags) {
  BucketSummary& summary = buckets_[get_bucket(first_stripe)];
  const size_t first_index = get_index_in_bucket(first_stripe);
  for (size_t i = 0; i < tags.size(); ++i) {
    summary.present.insert(first_index + i);
    toggle_tag(summary, first_stripe + i, tags[i]);
  }
  symbol_count_ += tags.size();
}

void TableIndex::lose_tags(uint64_t bucket) {
  const auto found = buckets_.find(bucket);
  if (found == buckets_.end()) return;
  found->second = {.present = found->second.present};
  lost_tags_[bucket] = found->second.present;
}

void TableIndex::emit_entries(absl::FunctionRef<void(const LogEntry&)> emit_entry) const {
  emit_entry(definition_);
  for (const auto& [bucket, summary] : buckets_) {
    BucketEntry entry{get_shape().id, bucket, summary};
    if (const auto lost = lost_tags_.find(bucket); lost != lost_tags_.end()) {
      for (const size_t index : lost->second) entry.lost_tags.push_back(static_cast<uint8_t>(index));
    }
    emit_entry(std::move(entry));
  }
}

void TableIndex::restore_bucket(const BucketEntry& entry) {
  buckets_.emplace_hint(buckets_.end(), entry.bucket, entry.summary);
  symbol_count_ += entry.summary.present.size();
  for (const uint8_t index : entry.lost_tags) lost_tags_[entry.bucket].insert(index);
}

absl::Status StoreIndex::apply_entry(const LogEntry& entry) {
  if (std::visit([&](const auto& change) { return this->apply_change(change); }, entry))
    return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("an entry of type {} does not match the store's tables", entry.index()));
}

const TableIndex* StoreIndex::find_table(TableId table) const {
  const auto found = tables_.find(table);
  return found == tables_.end() ? nullptr : &found->second;
}

TableIndex* StoreIndex::find_table(TableId table) {
  return const_cast<TableIndex*>(std::as_const(*this).find_table(table));
}

bool StoreIndex::apply_change(const CreateTableEntry& entry) {
  const TableShape& shape = entry.shape;
  return shape.symbol_bytes > 0 && shape.symbol_bytes <= kMaxSymbolBytes && shape.bucket_stripes > 0 &&
         shape.bucket_stripes <= kMaxBucketSymbols && tables_.try_emplace(shape.id, entry).second;
}

bool StoreIndex::apply_change(const DropTableEntry& entry) { return tables_.erase(entry.table) == 1; }

bool StoreIndex::apply_change(const WriteSymbolEntry& entry) {
  TableIndex* table = find_table(entry.table);
  if (table == nullptr || entry.stripe >= table->get_shape().stripe_count ||
      entry.symbol.size() != table->get_shape().symbol_bytes) {
    return false;
  }
  table->replace_tag(entry.stripe, entry.old_tag, entry.tag);
  return true;
}

bool StoreIndex::apply_change(const LoseTagsEntry& entry) {
  TableIndex* table = find_table(entry.table);
  if (table != nullptr) table->lose_tags(entry.bucket);
  return table != nullptr;
}

bool StoreIndex::apply_change(const BucketEntry& entry) {
  TableIndex* table = find_table(entry.table);
  if (table == nullptr || !table->get_summary(entry.bucket).present.empty() ||
      entry.summary.present.empty() ||
      entry.summary.present.find_next(table->get_shape().bucket_stripes) != kMaxBucketSymbols) {
    return false;
  }
  table->restore_bucket(entry);
  return true;
}

}  // namespace batchstore::storage
