#include "storage/clock_cache.h"

#include "unit/storage/store_harness.h"

namespace batchstore::storage {
namespace {

constexpr uint64_t kCapacityBytes = 64 << 10;

TEST(ClockCacheTest, UsedSymbolsSurviveAStreamOfInsertions) {
  ClockCache cache = ClockCache::create(kCapacityBytes).value();
  for (StripeId stripe = 0; stripe < 1000; ++stripe) {
    cache.insert_value(1, stripe, make_symbol(stripe, 1000));
    ASSERT_FALSE(cache.find_value(1, stripe % 20, true).empty()) << stripe;
    cache.find_value(1, 20, false);
  }
  EXPECT_TRUE(cache.find_value(1, 20, false).empty());
  EXPECT_FALSE(cache.find_value(1, 999, false).empty());
}

TEST(ClockCacheTest, DeclinesASymbolThatWouldEvictMostOthers) {
  ClockCache cache = ClockCache::create(kCapacityBytes).value();
  cache.insert_value(1, 0, make_symbol(1, kCapacityBytes / 2));
  EXPECT_TRUE(cache.find_value(1, 0, false).empty());
}

TEST(ClockCacheTest, RefusesACapacityBeyondTheAddressSpace) {
  EXPECT_TRUE(absl::IsFailedPrecondition(ClockCache::create(uint64_t{1} << 62U).status()));
}

TEST(ClockCacheTest, APinnedSymbolSurvivesItsReplacementEvictionsAndTheCache) {
  std::optional<ClockCache> cache = ClockCache::create(kCapacityBytes).value();
  std::vector<std::pair<Bytes, MemoryPin>> pinned_symbols;
  for (StripeId stripe = 1; stripe <= 3; ++stripe) {
    cache->insert_value(1, stripe, make_symbol(stripe, 1000));
    const Bytes symbol = cache->find_value(1, stripe, false);
    pinned_symbols.emplace_back(symbol, cache->pin_value(symbol));
  }
  cache->replace_value(1, 1, make_symbol(100, 1000));
  EXPECT_EQ(decode_symbol(SymbolState::kPresent, cache->find_value(1, 1, false)), 100);
  cache->erase_value(1, 2);
  for (StripeId stripe = 1000; stripe < 2000; ++stripe) {
    cache->insert_value(1, stripe, make_symbol(stripe, 300 + stripe % 7 * 300));
    ASSERT_FALSE(cache->find_value(1, stripe, false).empty());
  }
  cache.reset();
  for (size_t index = 0; index < pinned_symbols.size(); ++index)
    EXPECT_EQ(decode_symbol(SymbolState::kPresent, pinned_symbols[index].first), index + 1);
}

TEST(ClockCacheTest, ASymbolIsEvictedOnceItsPinsHaveEnded) {
  ClockCache cache = ClockCache::create(kCapacityBytes).value();
  const auto is_cached_after_insertions = [&](TableId table) {
    for (StripeId stripe = 0; stripe < 200; ++stripe) cache.insert_value(table, stripe, make_symbol(1, 1000));
    return !cache.find_value(1, 0, false).empty();
  };
  cache.insert_value(1, 0, make_symbol(1, 1000));
  MemoryPin pin = cache.pin_value(cache.find_value(1, 0, false));
  pin = cache.pin_value(cache.find_value(1, 0, false));
  EXPECT_TRUE(is_cached_after_insertions(2));
  pin = {};
  EXPECT_FALSE(is_cached_after_insertions(3));
}

TEST(ClockCacheTest, SymbolsOfMixedSizesStayIntactAndCurrent) {
  constexpr std::array<size_t, 4> kSymbolBytes = {8, 300, 4240, 15'000};  // Indexed by table.
  ClockCache cache = ClockCache::create(kCapacityBytes).value();
  std::array<std::array<uint64_t, 30>, kSymbolBytes.size()> expected_tags{};  // 0 must not be cached.
  std::array<size_t, kSymbolBytes.size()> hit_counts{};
  simulation::Random random(1);
  for (uint64_t tag = 1; tag <= 50'000; ++tag) {
    const auto table = static_cast<TableId>(random.draw_index(kSymbolBytes.size()));
    const StripeId stripe = random.draw_index(30);
    uint64_t& expected_tag = expected_tags[table][stripe];
    if (const MutableBytes cached = cache.find_value(table, stripe, true); !cached.empty()) {
      ++hit_counts[table];
      ASSERT_EQ(decode_symbol(SymbolState::kPresent, cached), expected_tag);
      std::ranges::copy(make_symbol(tag, kSymbolBytes[table]), cached.begin());
    } else {
      cache.insert_value(table, stripe, make_symbol(tag, kSymbolBytes[table]));
    }
    expected_tag = tag;
    if (tag % 1000 == 0) {
      cache.erase_table(table);
      expected_tags[table] = {};
    } else if (tag % 10 == 0) {
      cache.erase_value(table, stripe);
      expected_tag = 0;
    }
  }
  for (const size_t hit_count : hit_counts) EXPECT_GT(hit_count, 100U);
}

}  // namespace
}  // namespace batchstore::storage
