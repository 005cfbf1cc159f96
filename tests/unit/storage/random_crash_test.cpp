// Runs random calls, crashes and damage against StoreModel.
#include <gtest/gtest-spi.h>

#include "unit/storage/store_model.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;
using enum StoreChange::Kind;

// Indexed by id - 1. The last table's stripes are spread over several files.
const std::vector<TableShape> kShapes = {
    {1, 28, 16, 60}, {2, 1300, 4, 1000}, {3, 4240, 256, uint64_t{1} << 36U, /*is_dense=*/true}};

enum class Faults : uint8_t { kCrashes, kCrashesAndDamage, kCrashesAndTransientFaults, kIgnoredSyncs };

class CrashScenario : public StoreHarness {
 public:
  CrashScenario(uint64_t seed, Faults faults) : StoreHarness(seed), faults_(faults), random_(~seed) {
    options = {.checkpoint_log_bytes = random_.draw_element<uint64_t>({1, 8192, 1 << 20}),
               .max_open_files = random_.draw_element<size_t>({1, 512}),
               .cache_bytes = random_.draw_element<uint64_t>({0, 1024, 6000, 20'000, 1 << 20}),
               .index_cache_bytes = random_.draw_element<uint64_t>({0, 1024, 1 << 20}),
               .slot_map_bytes = random_.draw_element<uint64_t>({0, 500, 1 << 20, 1 << 20}),
               .hit_rate_window_reads = random_.draw_element<uint32_t>({1, 4, 512})};
    disk.get_behavior().sector_bytes = random_.draw_element<size_t>({512, 4096});
    disk.get_behavior().is_memory_backed = random_.draw_boolean(0.25);
    observer.max_record_bytes = random_.draw_element({8, 700});
    disk.get_behavior().cache_miss_probability = random_.draw_element({0.0, 0.3, 1.0});
  }

  // Returns false if a recovered store is no prefix of the changes, or does not open.
  bool run() {
    for (int crash_count = 0; crash_count < 5; ++crash_count) {
      if (!recover_store()) return false;
      snapshots_.push_back(disk.take_snapshot());
      verify_metadata();
      if (is_damaged_ && random_.draw_boolean(0.5)) repair_store();
      disk.get_behavior().ignores_sync = faults_ == Faults::kIgnoredSyncs;
      disk.get_behavior().write_error_probability = random_.draw_element({0.0, 0.0, 0.02});
      for (size_t count = random_.draw_index(80); count > 0; --count) run_random_step();
      crash_randomly();
    }
    return recover_store();
  }

 private:
  bool may_read_corrupt_data() const { return is_damaged_ || has_had_unreadable_blocks_; }

  void crash_randomly() {
    if (random_.draw_boolean(0.5)) close_store();
    random_.draw_boolean(0.6) ? disk.lose_power() : disk.crash_process();
  }

  bool recover_store() {
    if (faults_ == Faults::kCrashesAndTransientFaults) {
      options.slot_map_bytes = random_.draw_element<uint64_t>({0, 500, 1 << 20, 1 << 20});
      disk.get_behavior().write_job_delay = {};
    }
    while (random_.draw_boolean(0.4)) {  // Crashes during the recovery, too.
      restart_process();
      disk.limit_operations(random_.draw_index(50));
      if (absl::IsDataLoss(open_store_on(*runtime))) return false;
      crash_randomly();
    }
    disk.get_behavior().write_error_probability = 0;
    // A store on the smaller disk has no spare space, and so reuses each slot.
    disk.get_behavior().capacity_bytes = uint64_t{1} << random_.draw_element({30U, 40U});
    if (!reopen_store().ok()) return false;
    make_blocks_readable();
    has_had_unreadable_blocks_ = false;
    StoreContent found;
    for (const TableId id : store->list_tables()) {
      auto& symbols = found[id];
      for (auto stripe = store->find_next_symbol(id, 0); stripe;
           stripe = store->find_next_symbol(id, *stripe + 1)) {
        symbols[*stripe] = read_symbol(kShapes[id - 1], *stripe);
        if (symbols[*stripe] != kCorruptTag) continue;
        if (!is_damaged_) return false;
        // Prefixes that differ only in a corrupt symbol are told apart by its tag, if that is intact.
        const uint32_t bucket_stripes = kShapes[id - 1].bucket_stripes;
        const std::vector<uint64_t> tags = read_bucket_tags(kShapes[id - 1], *stripe / bucket_stripes);
        if (!tags.empty()) symbols[*stripe] = tags[*stripe % bucket_stripes];
      }
    }
    const std::vector<StoreContent> prefixes = model_.find_prefixes(found, observer.record_ids);
    if (prefixes.empty()) return false;
    model_ = StoreModel(prefixes.front(), observer.record_ids);
    return overwrite_ambiguous_symbols(prefixes);
  }

  // Damage can hide whether an unsynced import has survived, and an older copy of the file can reveal it
  // later.
  bool overwrite_ambiguous_symbols(std::span<const StoreContent> prefixes) {
    for (const auto& [id, symbols] : prefixes.front()) {
      for (const auto& symbol : symbols) {
        const auto differs = [&, id = id](const StoreContent& other) {
          return other.at(id).at(symbol.first) != symbol.second;
        };
        if (std::ranges::any_of(prefixes, differs)) write_and_model(kShapes[id - 1], symbol.first);
      }
    }
    model_.synced_count = model_.get_change_count();
    return model_.synced_count == 0 || sync_store();
  }

  void run_random_step() {
    const TableShape& shape = kShapes[random_.draw_index(kShapes.size())];
    if (!model_.get_content().contains(shape.id)) {
      model_.add_change({kCreateTable, shape.id});
      return store->create_table(shape);
    }
    const StripeId stripe = random_.draw_index(2) * (shape.stripe_count - 10) + random_.draw_index(10);
    const size_t choice = random_.draw_index(100);
    if (choice < 12) return stage_random_symbols(shape, stripe);
    if (choice < 25) return write_and_model(shape, stripe);
    if (choice < 45) return start_symbol_read(shape, stripe);
    if (choice < 52) return start_tags_read(shape, stripe / shape.bucket_stripes);
    // An import that meets one of these faults loses its tags.
    if (choice < 60 && faults_ == Faults::kCrashesAndTransientFaults) return change_transient_faults();
    if (choice < 60) return start_random_import(shape, stripe);
    if (choice < 70) return start_sync();
    if (choice < 73) return start_import_sync(shape);
    if (choice < 92) return events.run_for(random_.draw_log_duration(10us, choice == 73 ? 12s : 3ms));
    if (choice < 96) {
      model_.add_change({.kind = kRecord, .tag = ++last_tag_});
      return store->append_record(observer.add_record(last_tag_));
    }
    if (choice < 97) {
      model_.add_change({kDropTable, shape.id});
      return store->drop_table(shape.id);
    }
    if (faults_ == Faults::kCrashesAndDamage) damage_symbol_file();
  }

  void write_and_model(const TableShape& shape, StripeId stripe) {
    write_and_model(shape, stripe, ++last_tag_);
  }

  void write_and_model(const TableShape& shape, StripeId stripe, uint64_t tag) {
    const Buffer symbol = make_symbol(tag, shape.symbol_bytes);
    if (store->write_symbol(shape.id, stripe, tag, symbol, observer.make_record(tag))) {
      model_.add_change({kWrite, shape.id, stripe, tag});
      observer.record_ids.push_back(tag);
    } else {
      EXPECT_TRUE(has_had_unreadable_blocks_);
    }
  }

  void change_transient_faults() {
    DiskBehavior& behavior = disk.get_behavior();
    const std::vector<std::string> names = disk.list_files("symbols-");
    const size_t choice = random_.draw_index(6);
    if (choice == 0) make_blocks_readable();
    if (choice == 1) behavior.write_job_delay = random_.draw_element<Duration>({0s, 0s, 2s});
    if (choice == 2) behavior.capacity_bytes = random_.draw_element<uint64_t>({0, 1 << 30, 1 << 30});
    if (choice == 3) events.run_for(random_.draw_log_duration(100ms, 15s));
    if (choice < 4 || names.empty()) return;
    disk.make_block_unreadable(names[random_.draw_index(names.size())], random_.draw_index(4));
    has_had_unreadable_blocks_ = true;
  }

  void make_blocks_readable() {
    for (const std::string& name : disk.list_files("symbols-")) disk.make_blocks_readable(name);
  }

  void stage_random_symbols(const TableShape& shape, StripeId first_stripe) {
    for (StripeId stripe = first_stripe; stripe < first_stripe + 3; stripe += random_.draw_integer(1, 2)) {
      ++last_tag_;
      if (store->stage_symbol(shape.id, stripe, last_tag_, make_symbol(last_tag_, shape.symbol_bytes)))
        replaced_tags_[last_tag_] = model_.get_tag(shape.id, stripe);
    }
    if (random_.draw_boolean(0.2)) return;
    store->write_staged_symbols([this](const StagedSymbol& staged) {
      EXPECT_EQ(decode_symbol(SymbolState::kPresent, staged.symbol), staged.tag);
      if (!staged.is_current || random_.draw_boolean(0.1)) return;
      EXPECT_EQ(model_.get_tag(staged.table, staged.stripe), replaced_tags_.at(staged.tag));
      write_and_model(kShapes[staged.table - 1], staged.stripe, staged.tag);
    });
  }

  void start_symbol_read(const TableShape& shape, StripeId stripe) {
    const ReadMode mode = random_.draw_element(
        {ReadMode::kCached, ReadMode::kCached, ReadMode::kBeforeWrite, ReadMode::kFromDevice});
    store->read_symbol(shape.id, stripe, mode, [=, this](SymbolState state, Bytes symbol) {
      if (!model_.get_content().contains(shape.id)) {
        EXPECT_EQ(state, SymbolState::kCorrupt);
        return;
      }
      const uint64_t tag = decode_symbol(state, symbol);
      const uint64_t expected_tag = model_.get_tag(shape.id, stripe);
      EXPECT_TRUE(tag == expected_tag ||
                  (may_read_corrupt_data() && tag == kCorruptTag && expected_tag != kAbsentTag));
      if (random_.draw_boolean(0.3)) write_and_model(shape, stripe);
    });
  }

  void start_tags_read(const TableShape& shape, uint64_t bucket) {
    store->read_bucket_tags(shape.id, bucket, [=, this](std::span<const uint64_t> tags) {
      if (model_.get_content().contains(shape.id)) verify_bucket(shape, bucket, tags);
    });
  }

  void start_random_import(const TableShape& shape, StripeId first_stripe) {
    const uint64_t max_count = std::min(shape.bucket_stripes - first_stripe % shape.bucket_stripes,
                                        shape.stripe_count - first_stripe);
    std::vector<uint64_t> tags(std::min(random_.draw_integer(1, 5), max_count));
    for (size_t i = 0; i < tags.size(); ++i)
      model_.add_change({kImport, shape.id, first_stripe + i, tags[i] = ++last_tag_});
    start_import(shape, first_stripe, tags,
                 [this, last_tag = last_tag_] { last_written_import_tag_ = last_tag; });
    last_import_tag_ = last_tag_;
  }

  void start_sync() {
    store->sync([this, count = model_.get_change_count()] {
      EXPECT_TRUE(observer.failure.ok());
      EXPECT_GE(count, std::exchange(model_.synced_count, count));
    });
  }

  void start_import_sync(const TableShape& shape) {
    if (last_written_import_tag_ != last_import_tag_) return;
    store->sync_imports(shape.id, [this, count = model_.get_change_count()] {
      model_.synced_import_count = std::max(model_.synced_import_count, count);
    });
  }

  void damage_symbol_file() {
    const DiskSnapshot snapshot = snapshots_[random_.draw_index(snapshots_.size())];
    snapshots_.push_back(disk.take_snapshot());
    is_damaged_ = true;
    if (random_.draw_boolean(0.5)) return disk.lose_writes(snapshot, "symbols-");
    const auto damage_file =
        random_.draw_element({&SimulatedDisk::flip_random_bit, &SimulatedDisk::zero_random_range,
                              &SimulatedDisk::truncate_random_file});
    (disk.*damage_file)("symbols-");
  }

  void verify_bucket(const TableShape& shape, uint64_t bucket, std::span<const uint64_t> tags) {
    if (tags.empty() && may_read_corrupt_data()) return;
    ASSERT_EQ(tags.size(), shape.bucket_stripes);
    uint64_t digest = 0;
    for (size_t i = 0; i < tags.size(); ++i) {
      ASSERT_EQ(tags[i], model_.get_tag(shape.id, bucket * shape.bucket_stripes + i));
      digest ^= tags[i];
    }
    EXPECT_EQ(store->get_bucket_digest(shape.id, bucket), digest);
  }

  void verify_metadata() {
    uint64_t symbol_count = 0;
    for (const auto& [id, symbols] : model_.get_content()) {
      const TableShape& shape = kShapes[id - 1];
      symbol_count += symbols.size();
      for (const auto& [stripe, tag] : symbols) {
        verify_bucket(shape, stripe / shape.bucket_stripes,
                      read_bucket_tags(shape, stripe / shape.bucket_stripes));
      }
    }
    EXPECT_EQ(store->get_symbol_count(), symbol_count);
  }

  void repair_store() {
    for (const auto& [id, symbols] : StoreContent(model_.get_content())) {
      for (const auto& [stripe, tag] : symbols) write_and_model(kShapes[id - 1], stripe);
      // A damaged page that was still cached loses its tags in the middle of that pass.
      for (const auto& [stripe, tag] : symbols) {
        for (const StripeId lost : store->list_lost_tags(id, stripe / kShapes[id - 1].bucket_stripes))
          write_and_model(kShapes[id - 1], lost);
      }
    }
    ASSERT_TRUE(sync_store());
    model_.synced_count = model_.get_change_count();
    is_damaged_ = false;
    verify_metadata();
  }

  Faults faults_;
  simulation::Random random_;
  StoreModel model_{{}, {}};
  std::vector<DiskSnapshot> snapshots_;
  uint64_t last_tag_ = 0;  // Consecutive tags often cancel in an XOR, which a weak tag checksum would miss.
  std::map<uint64_t, uint64_t> replaced_tags_;  // By the tag of a staged symbol.
  uint64_t last_import_tag_ = 0;
  uint64_t last_written_import_tag_ = 0;
  bool is_damaged_ = false;
  bool has_had_unreadable_blocks_ = false;  // Since the last recovery.
};

// --gtest_random_seed selects other seeds.
void run_seeds(Faults faults, std::initializer_list<const char*> required_probes) {
  constexpr uint64_t kSeedCount = 1000;
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kSeedCount;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedCount; ++seed) {
    ASSERT_TRUE(CrashScenario(seed, faults).run() && !testing::Test::HasFailure()) << "seed " << seed;
  }
  for (const char* probe : required_probes) EXPECT_GT(get_probe_counter(probe), 0U) << probe;
}

TEST(RandomCrashTest, RecoversAPrefixWithAllSyncedChanges) {
  run_seeds(Faults::kCrashes,
            {"storage.torn_log_batch", "storage.checkpoint", "storage.replayed_symbol",
             "storage.read_raced_with_write", "storage.blocking_page_read", "storage.store_failure",
             "storage.direct_read", "storage.staged_symbol_installed", "storage.slot_reused"});
}

TEST(RandomCrashTest, DamageNeverYieldsWrongBytesOrAbsence) {
  run_seeds(Faults::kCrashesAndDamage, {"storage.corrupt_symbol", "storage.lost_tags", "storage.stale_slot"});
}

// Unreadable blocks, a full or slow disk, and another slot_map_bytes at each start.
TEST(RandomCrashTest, TransientFaultsLoseNoSymbol) {
  run_seeds(Faults::kCrashesAndTransientFaults,
            {"storage.read_error", "storage.job_awaits_space", "storage.staged_write_timeout"});
}

TEST(RandomCrashTest, DetectsADiskThatIgnoresSyncs) {
  testing::TestPartResultArray expected_failures;
  size_t detection_count = 0;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&expected_failures);
    for (uint64_t seed = 0; seed < 20; ++seed)
      detection_count += CrashScenario(seed, Faults::kIgnoredSyncs).run() ? 0 : 1;
  }
  EXPECT_GE(detection_count, 10U);
}

}  // namespace
}  // namespace batchstore
