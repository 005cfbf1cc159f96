#include "storage/symbol_cache.h"

#include "unit/storage/store_harness.h"

namespace batchstore::storage {
namespace {

constexpr uint64_t kCapacityBytes = 64 << 10;

TEST(SymbolCacheTest, UsedSymbolsSurviveAStreamOfInsertions) {
  SymbolCache cache = SymbolCache::create(kCapacityBytes).value();
  for (StripeId stripe = 0; stripe < 1000; ++stripe) {
    cache.insert_symbol(1, stripe, stripe, make_symbol(stripe, 1000));
    ASSERT_TRUE(cache.find_symbol(1, stripe % 20, true)) << stripe;
    cache.find_symbol(1, 20, false);
  }
  EXPECT_FALSE(cache.find_symbol(1, 20, false));
  EXPECT_TRUE(cache.find_symbol(1, 999, false));
}

TEST(SymbolCacheTest, DeclinesASymbolThatWouldEvictMostOthers) {
  SymbolCache cache = SymbolCache::create(kCapacityBytes).value();
  cache.insert_symbol(1, 0, 1, make_symbol(1, kCapacityBytes / 2));
  EXPECT_FALSE(cache.find_symbol(1, 0, false));
}

TEST(SymbolCacheTest, RefusesACapacityBeyondTheAddressSpace) {
  EXPECT_TRUE(absl::IsFailedPrecondition(SymbolCache::create(uint64_t{1} << 62U).status()));
}

TEST(SymbolCacheTest, SymbolsOfMixedSizesStayIntactAndCurrent) {
  constexpr std::array<size_t, 4> kSymbolBytes = {8, 300, 4240, 15'000};  // Indexed by table.
  SymbolCache cache = SymbolCache::create(kCapacityBytes).value();
  std::array<std::array<uint64_t, 30>, kSymbolBytes.size()> expected_tags{};  // 0 must not be cached.
  std::array<size_t, kSymbolBytes.size()> hit_counts{};
  simulation::Random random(1);
  for (uint64_t tag = 1; tag <= 50'000; ++tag) {
    const auto table = static_cast<TableId>(random.draw_index(kSymbolBytes.size()));
    const StripeId stripe = random.draw_index(30);
    uint64_t& expected_tag = expected_tags[table][stripe];
    if (const std::optional<CachedSymbol> cached = cache.find_symbol(table, stripe, true)) {
      ++hit_counts[table];
      ASSERT_EQ(cached->tag, expected_tag);
      ASSERT_EQ(decode_symbol(SymbolState::kPresent, cached->symbol), expected_tag);
      cache.update_symbol(table, stripe, expected_tag = tag, make_symbol(tag, kSymbolBytes[table]));
    } else {
      cache.insert_symbol(table, stripe, expected_tag = tag, make_symbol(tag, kSymbolBytes[table]));
    }
    if (tag % 1000 == 0) {
      cache.erase_table(table);
      expected_tags[table] = {};
    } else if (tag % 10 == 0) {
      cache.erase_symbol(table, stripe);
      expected_tag = 0;
    }
  }
  for (const size_t hit_count : hit_counts) EXPECT_GT(hit_count, 100U);
}

}  // namespace
}  // namespace batchstore::storage
