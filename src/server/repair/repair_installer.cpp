#include "server/repair/repair_installer.h"

namespace batchstore {
namespace {

constexpr size_t kMaxBufferedRepairBytes = size_t{16} << 20U;

}  // namespace

bool RepairInstaller::install_symbol(const TableEntry& table, StripeId stripe, Bytes symbol) {
  const uint64_t bucket = stripe / table.placement.get_bucket_stripes();
  const bool is_installed = snapshots_.install_symbol(table, stripe, symbol);
  const BucketKey key{table.spec.id, store_.get_page_stripes(table.spec.id, stripe).first};
  if (is_installed && !buckets_.contains(key)) return true;
  const PageEntries page = store_.get_page_entries(table.spec.id, bucket);
  BufferedBucket& buffered = buckets_[key];
  const bool has_page_changed = std::exchange(buffered.page_checksum, page.checksum) != page.checksum;
  if (is_installed) {
    // The write of a mapped symbol does not show that the page is readable again.
    buffered.symbols.erase(stripe);
    if (has_page_changed || std::ranges::binary_search(page.stripes, stripe)) buckets_.erase(key);
    return true;
  }
  if (has_page_changed) buffered.symbols.clear();
  buffered.repeated_symbol_count = buffered.symbols.contains(stripe) ? buffered.repeated_symbol_count + 1 : 0;
  buffered.symbols[stripe].assign(symbol.begin(), symbol.end());
  buffered.byte_count = buffered.symbols.size() * symbol.size();
  if (request_missing_symbols(table.spec.id, page, buffered)) {
    limit_memory(key);
    return false;
  }
  store_.lose_tags(table.spec.id, bucket);
  // The new index page is in the write buffer, so these writes read nothing.
  for (const auto& [buffered_stripe, buffered_symbol] : buffered.symbols)
    BATCHSTORE_CHECK(snapshots_.install_symbol(table, buffered_stripe, buffered_symbol));
  buckets_.erase(key);
  return true;
}

bool RepairInstaller::request_missing_symbols(TableId table, const PageEntries& page,
                                              const BufferedBucket& buffered) {
  bool has_missing_symbols = false;
  for (const StripeId stripe : page.stripes) {
    if (buffered.symbols.contains(stripe)) continue;
    repairs_.request_repair_unless_active({table, stripe});
    has_missing_symbols = true;
  }
  return has_missing_symbols;
}

// Buckets that fill concurrently would evict each other forever, so the largest is retained too, unless its
// missing symbols have failed to decode in two rotations of the repair queue.
void RepairInstaller::limit_memory(const BucketKey& retained_key) {
  size_t byte_count = 0;
  std::pair<size_t, BucketKey> largest{0, retained_key};
  for (const auto& [key, buffered] : buckets_) {
    byte_count += buffered.byte_count;
    if (buffered.repeated_symbol_count <= 2 * buffered.symbols.size())
      largest = std::max(largest, std::pair(buffered.byte_count, key));
  }
  if (byte_count <= kMaxBufferedRepairBytes) return;
  std::erase_if(buckets_, [&](const auto& entry) {
    return entry.first != retained_key && entry.first != largest.second;
  });
}

void RepairInstaller::discard_symbols(absl::FunctionRef<bool(TableId)> should_discard) {
  std::erase_if(buckets_, [&](const auto& entry) { return should_discard(entry.first.first); });
}

}  // namespace batchstore
