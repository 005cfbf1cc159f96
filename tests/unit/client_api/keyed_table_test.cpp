// Keyed tables through the public API, against a local cluster with a replicated and a coded pool.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <future>
#include <map>
#include <numeric>

#include "batchstore/client.h"
#include "common/types.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

class KeyedTable : public ::testing::TestWithParam<std::string> {
 protected:
  using Keys = std::vector<int64_t>;
  using Values = std::vector<float>;
  using Content = std::map<int64_t, float>;

  static void SetUpTestSuite() {
    directory = ::testing::TempDir() + "batchstore-keyed-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    ASSERT_TRUE(run_cluster_command("up --servers 3 --read-budget 0 --pool coded=7:simplex7"));
  }
  static void TearDownTestSuite() {
    EXPECT_TRUE(run_cluster_command("down"));
    std::filesystem::remove_all(directory);
  }
  static bool run_cluster_command(std::string_view arguments) {
    const std::string command =
        fmt::format("'{}' cluster {} --dir '{}/cluster'", BATCHSTORE_PROGRAM, arguments, directory);
    return std::system(command.c_str()) == 0;  // NOLINT(bugprone-command-processor,concurrency-mt-unsafe)
  }
  static Client connect(const ClientOptions& options = {}) {
    return *Client::connect(directory + "/cluster/cluster.toml", options);
  }
  static std::string get_name() { return ::testing::UnitTest::GetInstance()->current_test_info()->name(); }

  static Keys make_keys(size_t count, uint64_t first_number = 0) {
    Keys keys(count);
    for (int64_t& key : keys) key = static_cast<int64_t>(mix_bits(first_number++));
    return keys;
  }
  static Values make_values(size_t count, float first_value = 1) {
    Values values(count);
    std::iota(values.begin(), values.end(), first_value);
    return values;
  }
  static Bytes view_bytes(const Values& values) { return std::as_bytes(std::span(values)); }
  static void expect_ok(const Status& status) { EXPECT_TRUE(status.ok()) << status.message; }
  static void expect_error(const Status& status, ErrorCode code, const std::string& text) {
    EXPECT_EQ(status.code, code) << status.message;
    EXPECT_THAT(status.message, HasSubstr(text));
  }

  Table create_table(uint64_t key_count, UnwrittenRows unwritten_rows = UnwrittenRows::kZeros) const {
    return *client_.create_table(get_name(),
                                 {.row_count = key_count,
                                  .dimension = 1,
                                  .unwritten_rows = unwritten_rows,
                                  .key_type = KeyType::kUint64},
                                 GetParam());
  }
  Result<Table> import_table(const Keys& keys, std::span<const int64_t> write_times = {}) const {
    const auto read_row = [](uint64_t index, MutableBytes row) {
      const auto value = static_cast<float>(index + 1);
      std::memcpy(row.data(), &value, sizeof value);
      return Status{};
    };
    return client_.import_table(
        get_name(), {.dimension = 1, .key_type = KeyType::kUint64},
        {.read_row = read_row, .may_change = true, .keys = keys, .write_times = write_times}, {},
        IfExists::kFail, GetParam());
  }
  static Values read_values(const Table& table, const Keys& keys) {
    Values values(keys.size(), -1);
    expect_ok(table.get(keys, std::as_writable_bytes(std::span(values))));
    return values;
  }
  static Content scan_table(const Table& table, const ScanOptions& options = {.max_bytes = 10000},
                            Keys* deleted_keys = nullptr) {
    Content content;
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      const Result<ScanBatch> batch = table.scan(*cursor, options);
      expect_ok(batch.get_status());
      if (!batch.ok()) break;
      for (size_t index = 0; index < batch->keys.size(); ++index) {
        float value = 0;
        std::memcpy(&value, &batch->rows[index * sizeof value], sizeof value);
        EXPECT_TRUE(content.emplace(batch->keys[index], value).second);
      }
      if (deleted_keys != nullptr) std::ranges::copy(batch->deleted_keys, std::back_inserter(*deleted_keys));
      cursor = batch->next_cursor;
    }
    return content;
  }
  Status apply_adagrad(const Table& table, const Keys& keys, const Values& gradients) const {
    const TableWrite write{.table = table,
                           .type = WriteType::kGradient,
                           .ids = keys,
                           .values = view_bytes(gradients),
                           .step = {.kind = OptimizerKind::kAdagrad, .learning_rate = 1, .epsilon = 0},
                           .optimizer_state = *table.open_optimizer_state(OptimizerKind::kAdagrad)};
    return client_.write_many({&write, 1});
  }

  static inline std::string directory;
  Client client_ = connect();
};

INSTANTIATE_TEST_SUITE_P(Pools, KeyedTable, ::testing::Values("default", "coded"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(KeyedTable, StoresEveryKeyAndDeletesIt) {
  const Table table = create_table(100);
  EXPECT_EQ(table.get_info().options.row_count, 100);
  const Keys keys = {0, -1, INT64_MIN, INT64_MAX, int64_t{1} << 36U};
  EXPECT_THAT(read_values(table, keys), Each(0));
  EXPECT_EQ(*table.count_rows(), 0);
  expect_ok(table.put(keys, view_bytes(make_values(5))));
  expect_ok(table.add(Keys{-1, 7, -1, 7}, view_bytes({10, 20, 30, 40})));
  expect_ok(table.put(Keys{8, 8}, view_bytes({1, 2})));
  expect_ok(table.delete_rows(Keys{0, 99, 0}));
  EXPECT_THAT(read_values(table, {0, -1, 7, 8, -1}), ElementsAre(0, 42, 60, 2, 42));
  EXPECT_EQ(scan_table(table),
            (Content{{-1, 42}, {INT64_MIN, 3}, {INT64_MAX, 4}, {int64_t{1} << 36U, 5}, {7, 60}, {8, 2}}));
}

TEST_P(KeyedTable, AMissingKeyIsAnErrorIfTheTableSaysSo) {
  const Table table = create_table(100, UnwrittenRows::kError);
  expect_ok(table.put(Keys{1}, view_bytes({5})));
  Values values(2);
  expect_error(table.get(Keys{-2, 1}, std::as_writable_bytes(std::span(values))), ErrorCode::kUnwrittenRow,
               "key 18446744073709551614");
  EXPECT_EQ(values[1], 5);
  expect_error(table.add(Keys{2}, view_bytes({1})), ErrorCode::kUnwrittenRow, "key 2");
  EXPECT_EQ(*table.count_rows(), 1);
}

TEST_P(KeyedTable, ARandomRowDependsOnlyOnTheKey) {
  const Table table = create_table(10, UnwrittenRows::kRandom);
  const Table dense =
      *client_.create_table(get_name() + ".dense", {1000, 1, DataType::kFloat32, UnwrittenRows::kRandom});
  const Values initial = read_values(dense, {5, 999});
  EXPECT_EQ(read_values(table, {5, 999}), initial);
  expect_ok(table.add(Keys{999}, view_bytes({1})));
  EXPECT_THAT(read_values(table, {999}), ElementsAre(initial[1] + 1));
  expect_ok(table.delete_rows(Keys{999}));
  EXPECT_EQ(read_values(table, {5, 999}), initial);
}

TEST_P(KeyedTable, RacingClientsCreateEachKeyOnce) {
  const Table table = create_table(1000);
  const Keys keys = make_keys(2000);
  std::vector<std::future<void>> trainers;
  for (int trainer = 0; trainer < 4; ++trainer) {
    trainers.push_back(std::async(std::launch::async, [&, trainer] {
      const Table handle =
          *connect({.index_cache_bytes = trainer == 0 ? 0U : 1U << 20U}).open_table(get_name());
      for (size_t batch = 0; batch < 10; ++batch)
        expect_ok(handle.add(std::span(keys).subspan((batch + trainer / 2) % 10 * 200, 200),
                             view_bytes(Values(200, 1))));
    }));
  }
  trainers.clear();
  EXPECT_THAT(read_values(table, keys), Each(4));
  EXPECT_EQ(*table.count_rows(), keys.size());
}

TEST_P(KeyedTable, AnOutdatedCacheNeitherRevivesAKeyNorReachesItsSuccessor) {
  const Table table = create_table(1);
  const Table reader = *connect().open_table(get_name());
  const Table writer = *connect().open_table(get_name());
  expect_ok(apply_adagrad(table, {1}, {3}));
  EXPECT_THAT(read_values(reader, {1}), ElementsAre(-1));
  EXPECT_THAT(read_values(writer, {1}), ElementsAre(-1));
  const Table state = *table.open_optimizer_state(OptimizerKind::kAdagrad);
  EXPECT_THAT(read_values(state, {1, 2}), ElementsAre(9, 0));
  expect_ok(table.delete_rows(Keys{1}));
  expect_ok(table.put(Keys{2}, view_bytes({7})));  // The table has one first page, so it takes the same row.
  EXPECT_THAT(read_values(reader, {1}), ElementsAre(0));
  EXPECT_THAT(read_values(state, {1, 2}), ElementsAre(0, 0));
  expect_ok(writer.add(Keys{1}, view_bytes({5})));
  expect_ok(apply_adagrad(table, {2}, {2}));
  EXPECT_THAT(read_values(table, {1, 2}), ElementsAre(5, 6));
  EXPECT_THAT(read_values(state, {1, 2}), ElementsAre(0, 4));
  expect_ok(state.put(Keys{1}, view_bytes({8})));
  EXPECT_THAT(read_values(state, {1}), ElementsAre(8));
}

TEST_P(KeyedTable, CompareAndSetTakesVersionZeroForAMissingKey) {
  const Table table = create_table(10);
  uint64_t version = 0;
  expect_error(table.compare_and_set(1, 5, view_bytes({1})), ErrorCode::kVersionMismatch, "key 1");
  expect_ok(table.compare_and_set(1, 0, view_bytes({2}), {.versions = {&version, 1}}));
  expect_error(table.compare_and_set(1, 0, view_bytes({3})), ErrorCode::kVersionMismatch, "key 1");
  expect_ok(table.compare_and_set(1, version, view_bytes({4})));
  EXPECT_THAT(read_values(table, {1}), ElementsAre(4));
  expect_ok(table.delete_rows(Keys{1}));
  expect_ok(table.compare_and_set(1, 0, view_bytes({5})));
}

TEST_P(KeyedTable, ABackupWithoutASnapshotRestoresTheKeysThatItRepeats) {
  const Table table = create_table(200);
  const Keys keys = make_keys(600);
  const Values values = make_values(keys.size());
  expect_ok(apply_adagrad(table, keys, values));
  expect_ok(table.put(keys, view_bytes(values)));
  uint64_t exported_row_count = 0;
  // The keys of closed classes move to a level that the scan has yet to read.
  const auto recreate_keys = [&](uint64_t row_count, uint64_t) {
    if (std::exchange(exported_row_count, row_count) != 0 || row_count == 0) return true;
    expect_ok(table.delete_rows(keys));
    expect_ok(apply_adagrad(table, keys, values));
    expect_ok(table.put(keys, view_bytes(values)));
    return true;
  };
  const std::filesystem::path path = directory + "/backup.safetensors";
  expect_ok(export_table(table, path,
                         {.on_progress = recreate_keys, .is_written_only = true, .uses_snapshot = false}));
  EXPECT_GT(exported_row_count, 2 * keys.size());
  const Result<Table> copy = import_files(client_, get_name() + ".copy", {&path, 1});
  ASSERT_TRUE(copy.ok()) << copy.get_status().message;
  EXPECT_EQ(scan_table(*copy), scan_table(table));
  EXPECT_EQ(read_values(*copy->open_optimizer_state(OptimizerKind::kAdagrad), keys),
            read_values(*table.open_optimizer_state(OptimizerKind::kAdagrad), keys));
}

TEST_P(KeyedTable, AFullTableRefusesKeysUntilItIsResized) {
  const Table table = create_table(20);
  const Table other = *connect().open_table(get_name());
  const Table state = *other.open_optimizer_state(OptimizerKind::kAdagrad);
  const Keys keys = make_keys(1000);
  std::vector<uint64_t> versions(keys.size());
  expect_error(table.put(keys, view_bytes(Values(1000, 1)), {.versions = versions}), ErrorCode::kTableFull,
               "resize");
  EXPECT_EQ(*table.count_rows(), keys.size() - std::ranges::count(versions, 0));
  expect_ok(connect().open_table(get_name())->resize(1000));
  expect_ok(table.put(keys, view_bytes(make_values(1000))));
  EXPECT_EQ(table.get_info().options.row_count, 1000);
  EXPECT_THAT(read_values(state, keys), Each(0));
  EXPECT_EQ(scan_table(other).size(), 1000);
  EXPECT_EQ(read_values(other, keys), make_values(1000));
}

TEST_P(KeyedTable, DeletedKeysMakeRoomForOthers) {
  const Table table = create_table(200);
  for (uint64_t day = 0; day < 20; ++day) {
    const Keys keys = make_keys(200, 200 * day);
    expect_ok(table.put(keys, view_bytes(make_values(200))));
    EXPECT_EQ(read_values(table, keys), make_values(200));
    expect_ok(table.delete_rows(keys));
  }
  EXPECT_EQ(*table.count_rows(), 0);
}

TEST_P(KeyedTable, DeletesTheRowsThatWereNotWrittenRecently) {
  const Keys keys = make_keys(300);
  const int64_t now = Duration(std::chrono::system_clock::now().time_since_epoch()).count();
  std::vector<int64_t> times(keys.size(), now - Duration(std::chrono::hours(48)).count());
  times[0] = now;
  const Table table = *import_table(keys, times);
  expect_ok(table.add(Keys{keys[1]}, view_bytes({10})));
  expect_ok(table.open_optimizer_state(OptimizerKind::kAdagrad)->put(Keys{keys[2]}, view_bytes({1})));
  EXPECT_EQ(*table.delete_stale_rows(std::chrono::hours(49)), 0);
  EXPECT_EQ(*table.delete_stale_rows(std::chrono::hours(24)), 298);
  EXPECT_EQ(scan_table(table), (Content{{keys[0], 1}, {keys[1], 12}}));
}

TEST_P(KeyedTable, AnImportedTableGrowsAndMigrates) {
  const Keys keys = make_keys(5000);
  const Table table = *import_table(keys);
  const Table other = *connect().open_table(get_name());
  EXPECT_EQ(read_values(other, keys), make_values(5000));
  const Keys new_keys = make_keys(3000, 5000);
  expect_ok(apply_adagrad(table, new_keys, Values(3000, 2)));
  expect_ok(table.delete_rows(std::span(keys).first(100)));
  const Content content = scan_table(table);
  EXPECT_EQ(content.size(), 7900);
  expect_ok(table.migrate(GetParam() == "coded" ? "default" : "coded"));
  expect_ok(other.add(Keys{keys[0], keys[100]}, view_bytes({1, 1})));
  EXPECT_THAT(read_values(table, {keys[0], keys[100]}), ElementsAre(1, 102));
  expect_ok(other.delete_rows(Keys{keys[0]}));
  expect_ok(other.add(Keys{keys[100]}, view_bytes({-1})));
  EXPECT_EQ(scan_table(table), content);
  EXPECT_THAT(read_values(*table.open_optimizer_state(OptimizerKind::kAdagrad), new_keys), Each(4));
}

TEST_P(KeyedTable, AnImportRefusesARepeatedKeyAndAcceptsNone) {
  expect_error(import_table({5, 6, 7, 6}).get_status(), ErrorCode::kInvalidArgument,
               "key 6 is repeated, at indexes 1 and 3");
  const Result<Table> table = import_table({});
  ASSERT_TRUE(table.ok()) << table.get_status().message;
  expect_ok(table->put(Keys{1}, view_bytes({2})));
  EXPECT_EQ(scan_table(*table), (Content{{1, 2}}));
}

TEST_P(KeyedTable, ARestoreUndoesInsertionsAndDeletions) {
  const Table table = create_table(1);
  expect_ok(table.put(Keys{1, 2, 3}, view_bytes({1, 2, 3})));
  const Table snapshot = *table.create_snapshot(get_name() + ".snapshot");
  const Table other = *connect().open_table(get_name());
  expect_ok(other.delete_rows(Keys{1}));
  expect_ok(other.put(Keys{4, 5, 2}, view_bytes({4, 5, 20})));
  Keys deleted_keys;
  EXPECT_EQ(scan_table(table, {.max_bytes = 1, .base = snapshot}, &deleted_keys),
            (Content{{2, 20}, {4, 4}, {5, 5}}));
  EXPECT_THAT(deleted_keys, UnorderedElementsAre(1));
  EXPECT_THAT(read_values(snapshot, {1, 2, 4}), ElementsAre(1, 2, 0));
  expect_ok(table.restore_snapshot(get_name() + ".snapshot"));
  expect_error(other.put(Keys{5}, view_bytes({1})), ErrorCode::kStaleHandle, "restored");
  expect_error(other.delete_rows(Keys{6}), ErrorCode::kStaleHandle, "restored");
  expect_ok(other.refresh_info());
  expect_ok(other.add(Keys{4, 5}, view_bytes({40, 50})));  // Its cached page has entries for both.
  EXPECT_EQ(scan_table(table), (Content{{1, 1}, {2, 2}, {3, 3}, {4, 40}, {5, 50}}));
}

TEST_P(KeyedTable, OneCallMixesKeyedAndOtherTablesInSeveralSlices) {
  const Keys keys = make_keys(70000);
  const Table table = *import_table(keys);
  const Table dense = *client_.create_table(get_name() + ".dense", {10, 1}, GetParam());
  const Keys ids = {3};
  const Values value = {9};
  expect_ok(client_
                .enqueue_writes(std::array{TableWrite{dense, WriteType::kPut, ids, view_bytes(value)},
                                           TableWrite{table, WriteType::kDelete, std::span(keys).last(1)}})
                .get_status());
  Values values(keys.size());
  Values dense_values(1);
  expect_ok(
      client_.get_many(std::array{TableLookup{table, keys, std::as_writable_bytes(std::span(values))},
                                  TableLookup{dense, ids, std::as_writable_bytes(std::span(dense_values))}}));
  Values expected = make_values(keys.size());
  expected.back() = 0;
  EXPECT_TRUE(values == expected);
  EXPECT_EQ(dense_values, value);
}

// A round of this size always runs on the lookup threads, whose cancellation is asynchronous.
TEST_P(KeyedTable, AHugeLookupCanBeCancelledAndRepeated) {
  const Keys keys = make_keys(50000);
  const Table table = *import_table(keys);
  std::vector<Values> outputs(3, Values(keys.size()));
  std::vector<TableLookup> lookups;
  for (Values& output : outputs) lookups.push_back({table, keys, std::as_writable_bytes(std::span(output))});
  for (const int delay : {0, 20, 100}) {
    const Operation operation = client_.get_many_async(lookups);
    std::ignore = operation.wait_for(std::chrono::milliseconds(delay));
    operation.cancel();
    EXPECT_THAT(operation.wait().code, ::testing::AnyOf(ErrorCode::kOk, ErrorCode::kCancelled));
  }
  expect_ok(client_.get_many(lookups));
  EXPECT_EQ(std::ranges::count(outputs, make_values(keys.size())), 3);
}

TEST_P(KeyedTable, RefusesWhatATableCannotDo) {
  const Table dense = *client_.create_table(get_name() + ".dense", {10, 1}, GetParam());
  expect_error(dense.delete_rows(Keys{1}), ErrorCode::kInvalidArgument, "key type uint64");
  expect_error(dense.count_rows().get_status(), ErrorCode::kInvalidArgument, "key type uint64");
  expect_error(
      client_.create_table("wide", {.row_count = 1, .dimension = 16384, .key_type = KeyType::kUint64})
          .get_status(),
      ErrorCode::kInvalidArgument, "65504");
  const Table table = create_table(10);
  expect_error(table.resize(kMaxKeyCount + 1), ErrorCode::kInvalidArgument, "8589934592");
  expect_error(table.scan(12345).get_status(), ErrorCode::kInvalidArgument, "cursor 12345");
  expect_error(table.put(Keys{1}, view_bytes({1, 2})), ErrorCode::kInvalidArgument, "expected 4");
}

}  // namespace
}  // namespace batchstore
