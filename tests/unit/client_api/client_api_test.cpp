// The public API against a local cluster of real processes.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <atomic>
#include <fstream>
#include <future>
#include <numeric>
#include <set>
#include <thread>

#include "batchstore/client.h"
#include "client/api/callback_thread.h"
#include "client/api/handle_states.h"

namespace batchstore {
namespace {

using namespace std::chrono_literals;
using Ids = std::vector<int64_t>;
using Rows = std::vector<float>;

MATCHER(is_ok, "") { return arg.ok(); }
MATCHER_P2(is_error, code, text, "") {
  *result_listener << arg.message;
  return arg.code == code && arg.message.find(text) != std::string::npos;
}

std::span<std::byte> get_bytes(Rows& rows) { return std::as_writable_bytes(std::span(rows)); }
std::span<const std::byte> get_bytes(const Rows& rows) { return std::as_bytes(std::span(rows)); }

class ClientApi : public ::testing::Test {
 protected:
  static void SetUpTestSuite() {
    directory = ::testing::TempDir() + "batchstore-client-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    ASSERT_TRUE(run_command("'{}' cluster up --dir '{}/cluster' --servers 7 --read-budget 0",
                            BATCHSTORE_PROGRAM, directory));
  }
  static void TearDownTestSuite() {
    EXPECT_TRUE(run_command("'{}' cluster down --dir '{}/cluster'", BATCHSTORE_PROGRAM, directory));
    std::filesystem::remove_all(directory);
  }

  template <typename... Arguments>
  static bool run_command(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    // NOLINTNEXTLINE(bugprone-command-processor,concurrency-mt-unsafe)
    return std::system(fmt::format(format, std::forward<Arguments>(arguments)...).c_str()) == 0;
  }
  static std::string get_cluster_file() { return directory + "/cluster/cluster.toml"; }
  static std::string get_test_name() {
    return ::testing::UnitTest::GetInstance()->current_test_info()->name();
  }

  Table create_table(uint64_t row_count = 1000) const {
    return *client_.create_table(get_test_name(), {row_count, 1});
  }
  static Rows read_rows(const Table& table, const Ids& ids) {
    Rows rows(ids.size(), -1);
    EXPECT_THAT(table.get(ids, get_bytes(rows)), is_ok());
    return rows;
  }

  static inline std::string directory;
  Client client_ = *Client::connect(get_cluster_file());
};

TEST_F(ClientApi, OneCallServesSeveralTables) {
  const Table first = create_table();
  const Table second = *client_.create_table(get_test_name() + "2", {10, 1});
  const Ids ids = {1, 2};
  const Rows values = {2, 4};
  std::vector<TableWrite> writes = {
      {first, WriteType::kPut, ids, get_bytes(values)},
      {second, WriteType::kGradient, ids, get_bytes(values), {}, {.learning_rate = 0.5}}};
  ASSERT_THAT(client_.write_many(writes), is_ok());
  writes.push_back({second, WriteType::kAdd, ids, {}});
  EXPECT_THAT(client_.write_many(writes), is_error(ErrorCode::kInvalidArgument, "0 bytes"));

  std::vector<Rows> rows(2, Rows(2));
  const std::vector<TableLookup> lookups = {{first, ids, get_bytes(rows[0])},
                                            {second, ids, get_bytes(rows[1])}};
  client_.get_many_async(lookups).cancel();
  ASSERT_THAT(client_.get_many(lookups), is_ok());
  EXPECT_EQ(rows, (std::vector<Rows>{{2, 4}, {-1, -2}}));
}

// Runs a dispatcher's event loop on the test's thread, and chooses the splits itself.
class SplitLookups : public ClientApi {
 protected:
  static constexpr int64_t kRowCount = 3000;
  static constexpr client::LookupSplit kSplit{.thread_count = 3, .share_count = 3, .awaits_threads = true};

  struct Lookup {
    Ids ids;
    Rows rows = Rows(ids.size(), -1);
    std::vector<uint64_t> versions = std::vector<uint64_t>(ids.size());
    std::optional<Status> result;
  };

  // Each row holds its id. Each id occurs twice in ids_.
  void SetUp() override {
    std::iota(ids_.begin(), ids_.end(), 0);
    const Table table =
        *client_.create_table(get_test_name(), {kRowCount + 1, 1, DataType::kFloat32, UnwrittenRows::kError});
    ASSERT_THAT(table.put(ids_, get_bytes(Rows(ids_.begin(), ids_.end()))), is_ok());
    for (int64_t id = kRowCount; id-- != 0;) ids_.push_back(id);
    spec_ = table.get_state().binding->get_spec();
    engine_->core->submit_command(ListTables{}, get_deadline(),
                                  [this](const auto&) { engine_->loop->stop(); });
    engine_->loop->run();
  }
  void TearDown() override { dispatcher_.stop(); }

  Duration get_deadline() const { return engine_->loop->get_time() + 60s; }
  CallId start_lookup(Lookup& lookup, bool uses_cache = false) {
    const TableRows rows{spec_.get(), lookup.ids, get_bytes(lookup.rows), lookup.versions};
    return dispatcher_.get_rows({&rows, 1}, {.uses_cache = uses_cache}, kSplit, get_deadline(),
                                [this, &lookup](Status status) {
                                  EXPECT_FALSE(std::exchange(lookup.result, std::move(status)));
                                  engine_->loop->stop();
                                });
  }
  Status wait_for_lookup(const Lookup& lookup) {
    while (!lookup.result) engine_->loop->run();
    return *lookup.result;
  }
  // Repeats a lookup until all its shares run on lookup threads, which a timeout of 0 reports.
  void connect_threads() {
    for (std::string message; message.find("3 threads") == std::string::npos;) {
      Lookup lookup{ids_};
      const TableRows rows{spec_.get(), lookup.ids, get_bytes(lookup.rows)};
      dispatcher_.get_rows({&rows, 1}, {.uses_cache = false}, kSplit, engine_->loop->get_time(),
                           [&](Status status) {
                             lookup.result = std::move(status);
                             engine_->loop->stop();
                           });
      message = wait_for_lookup(lookup).message;
    }
  }

  Ids ids_ = Ids(kRowCount);
  std::shared_ptr<const TableSpec> spec_;
  std::unique_ptr<client::ClientEngine> engine_ = std::move(
      *client::ClientEngine::create(client_.get_state().access, {.cache_bytes = 4 << 20, .cache_name = ""}));
  client::LookupDispatcher dispatcher_{*engine_};
};

TEST_F(SplitLookups, ThreadsFillTheOutputAndShareTheCache) {
  connect_threads();
  const ClientStatistics initial = dispatcher_.get_statistics();
  const uint64_t initial_core_rows = engine_->core->get_statistics().requested_rows;
  for (int round = 0; round < 3; ++round) {
    Lookup lookup{ids_};
    start_lookup(lookup, /*uses_cache=*/true);
    ASSERT_THAT(wait_for_lookup(lookup), is_ok());
    EXPECT_EQ(lookup.rows, Rows(ids_.begin(), ids_.end()));
    EXPECT_THAT(lookup.versions, ::testing::Each(::testing::Gt(0)));
  }
  const ClientStatistics statistics = dispatcher_.get_statistics();
  EXPECT_EQ(statistics.requested_rows - initial.requested_rows, 3 * ids_.size());
  EXPECT_EQ(engine_->core->get_statistics().requested_rows, initial_core_rows);
  // A repeated id counts once, so it was in one share.
  EXPECT_THAT(statistics.cache_hits,
              ::testing::AllOf(::testing::Gt(kRowCount), ::testing::Le(2 * kRowCount)));
}

TEST_F(SplitLookups, ErrorOfOneShareFailsTheLookup) {
  connect_threads();
  ids_.push_back(kRowCount);
  Lookup lookup{ids_};
  start_lookup(lookup);
  EXPECT_THAT(wait_for_lookup(lookup), is_error(ErrorCode::kUnwrittenRow, "row 3000"));
  EXPECT_TRUE(std::equal(ids_.begin(), ids_.end() - 1, lookup.rows.begin()));
  ids_.back() = -1;
  Lookup invalid_lookup{ids_};
  start_lookup(invalid_lookup);
  EXPECT_THAT(wait_for_lookup(invalid_lookup), is_error(ErrorCode::kInvalidArgument, "index 6000"));
}

// The sanitizers detect a thread that uses a buffer after the callback.
TEST_F(SplitLookups, CancellationAndStopEndEachLookupOnce) {
  for (int round = 0; round < 40; ++round) {
    if (round == 3) connect_threads();  // The first rounds cancel lookups that wait for their threads.
    Lookup lookup{ids_};
    const CallId call = start_lookup(lookup);
    std::this_thread::sleep_for(round * 50us);
    round == 39 ? dispatcher_.stop() : dispatcher_.cancel_call(call);
    ASSERT_TRUE(round != 39 || lookup.result);
    if (const Status status = wait_for_lookup(lookup); status.code != ErrorCode::kCancelled) {
      EXPECT_THAT(status, is_ok());
      EXPECT_EQ(lookup.rows, Rows(ids_.begin(), ids_.end()));
    }
  }
}

TEST(MergeStatus, UnwrittenRowHidesNoIncompleteOutput) {
  Status total{ErrorCode::kUnwrittenRow, ""};
  client::merge_status(total, {});
  EXPECT_EQ(total.code, ErrorCode::kUnwrittenRow);
  client::merge_status(total, {ErrorCode::kTimeout, ""});
  client::merge_status(total, {ErrorCode::kUnwrittenRow, ""});
  EXPECT_EQ(total.code, ErrorCode::kTimeout);
}

TEST_F(ClientApi, HugeLookupIsCancelledAndOutlivesNoClient) {
  const Table observed_table = create_table(200'000);
  ASSERT_THAT(observed_table.put(Ids{199'999}, get_bytes(Rows{7})), is_ok());
  Ids ids(200'000);
  std::iota(ids.begin(), ids.end(), 0);
  Rows rows(ids.size(), -1);
  std::optional<Operation> operation;
  {
    const Client client = *Client::connect(get_cluster_file());
    const Table table = *client.open_table(get_test_name());
    table.get_async(ids, get_bytes(rows)).cancel();
    ASSERT_THAT(table.get(ids, get_bytes(rows)), is_ok());
    EXPECT_EQ(std::accumulate(rows.begin(), rows.end(), 0.0), 7);
    operation = table.get_async(ids, get_bytes(rows));
  }
  EXPECT_TRUE(operation->wait_for(0s));
}

TEST_F(ClientApi, ThreadsReadTheirQueuedWritesAndDestructionFlushes) {
  const Table observed_table = create_table();
  {
    const Client client = *Client::connect(get_cluster_file(), {.max_queued_writes = 3});
    const Table table = *client.open_table(get_test_name());
    const auto add_to_row = [&](int64_t id) {
      const Rows one = {1};
      const TableWrite write{table, WriteType::kAdd, {&id, 1}, get_bytes(one)};
      for (int count = 0; count < 20; ++count) {
        EXPECT_EQ(read_rows(table, {id}), Rows{static_cast<float>(count)});
        EXPECT_THAT(client.enqueue_writes({&write, 1}), is_ok());
      }
    };
    std::array<std::jthread, 4> threads;
    for (size_t index = 0; index < threads.size(); ++index) threads[index] = std::jthread(add_to_row, index);
  }
  EXPECT_EQ(read_rows(observed_table, {0, 1, 2, 3}), Rows(4, 20));
}

TEST_F(ClientApi, WritesAndReadsTheExtremeIdsOfHugeTables) {
  for (const int64_t row_count : {int64_t{2'000'000'000}, int64_t{kMaxRowCount}}) {
    const Table table =
        *client_.create_table(std::to_string(row_count), {static_cast<uint64_t>(row_count), 1});
    const Ids ids = {0, std::min(int64_t{1} << 31U, row_count - 2), row_count - 1};
    ASSERT_THAT(table.put(ids, get_bytes(Rows{1, 2, 3})), is_ok());
    EXPECT_EQ(read_rows(table, {ids[2], 1, ids[1], 0, ids[2]}), (Rows{3, 0, 2, 1, 3}));
  }
}

TEST_F(ClientApi, NamesTheCauseOfBadInput) {
  const Table table = create_table();
  Rows rows(2);
  std::vector<uint64_t> versions(3);
  const auto invalid = ErrorCode::kInvalidArgument;
  EXPECT_THAT(table.get(Ids{0, 1000}, get_bytes(rows)), is_error(invalid, "id 1000"));
  EXPECT_THAT(table.put(Ids{0, -1}, get_bytes(Rows{1, 1})), is_error(invalid, "id -1"));
  EXPECT_THAT(table.get(Ids{0}, get_bytes(rows)), is_error(invalid, "has 8 bytes; expected 4"));
  EXPECT_THAT(table.get(Ids{0, 1}, get_bytes(rows), {.versions = versions}), is_error(invalid, "versions"));
  EXPECT_THAT(client_.create_table("empty", {0, 1}).get_status(), is_error(invalid, "row_count"));
  EXPECT_THAT(client_.create_table(get_test_name(), {1, 1}).get_status(),
              is_error(ErrorCode::kAlreadyExists, get_test_name()));
  EXPECT_THAT(client_.open_table("missing").get_status(), is_error(ErrorCode::kNotFound, "'missing'"));
  EXPECT_THAT(Client::connect(directory + "/missing.toml").get_status(), is_error(invalid, "missing.toml"));
  EXPECT_THAT(table.get({}, {}), is_ok());
  EXPECT_EQ(read_rows(table, {0}), Rows{0});
}

TEST_F(ClientApi, HandleOfADroppedTableFailsOnceTheLeadersKnow) {
  const Table table = create_table();
  ASSERT_THAT(client_.drop_table(get_test_name()), is_ok());
  EXPECT_FALSE(client_.open_table(get_test_name()).ok());
  Rows rows(1);
  Status status;
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (status.ok() && std::chrono::steady_clock::now() < deadline)
    status = table.get(Ids{0}, get_bytes(rows));
  EXPECT_THAT(status, is_error(ErrorCode::kNotFound, "dropped"));
}

TEST_F(ClientApi, RejectsAWrongSecret) {
  std::filesystem::create_directories(directory + "/other/secrets");
  std::ofstream(directory + "/other/secrets/client.secret") << std::string(64, '1') << '\n';
  std::filesystem::copy(get_cluster_file(), directory + "/other");
  const Client client = *Client::connect(directory + "/other/cluster.toml");
  EXPECT_THAT(client.list_tables().get_status(), is_error(ErrorCode::kPermissionDenied, "coordinator"));
}

TEST_F(ClientApi, ThreadsAddExactlyOnceAndReadTheirOwnWrites) {
  const Table table = create_table();
  std::vector<std::jthread> threads;
  for (int64_t id = 1; id <= 8; ++id) {
    threads.emplace_back([&table, id] {
      for (int step = 1; step <= 5; ++step) {
        EXPECT_THAT(table.add(Ids{0, id, 0}, get_bytes(Rows{1, 1, 1})), is_ok());
        EXPECT_EQ(read_rows(table, {id}), Rows{static_cast<float>(step)});
      }
    });
  }
  threads.clear();
  EXPECT_EQ(read_rows(table, {0}), Rows{80});
}

TEST_F(ClientApi, CacheSeesAnotherClientsCompareAndSet) {
  const Table table = create_table();
  const Table other = *Client::connect(get_cluster_file())->open_table(get_test_name());
  EXPECT_EQ(read_rows(table, {7}), read_rows(table, {7}));
  EXPECT_EQ(client_.get_statistics().cache_hits, 1);
  ASSERT_THAT(other.compare_and_set(7, 0, get_bytes(Rows{4})), is_ok());
  EXPECT_THAT(other.compare_and_set(7, 0, get_bytes(Rows{5})),
              is_error(ErrorCode::kVersionMismatch, "row 7"));
  EXPECT_EQ(read_rows(table, {7}), Rows{4});
}

TEST_F(ClientApi, AnImportOfASlowSourceKeepsItsEventLoopRunning) {
  constexpr uint64_t kRowCount = 2000;
  uint64_t read_count = 0;
  const RowSource source{.read_row =
                             [&](uint64_t, std::span<std::byte>) {
                               ++read_count;
                               std::this_thread::sleep_for(2ms);
                               return Status{};
                             },
                         .on_progress = [&](uint64_t) { return read_count == 0; }};
  EXPECT_THAT(client_.import_table(get_test_name(), {kRowCount, 1}, source).get_status(),
              is_error(ErrorCode::kCancelled, "cancelled"));
  EXPECT_LT(read_count, kRowCount / 10);
}

TEST_F(ClientApi, ImportIsAtomicAndDoesNotBlockLookups) {
  const Table other = create_table();
  const TableOptions options{100'000, 1};
  RowSource source{[&](uint64_t id, std::span<std::byte> row) {
    if (id == 500) return Status{ErrorCode::kInvalidArgument, "truncated file"};
    std::ranges::fill(row, std::byte{0});
    return Status{};
  }};
  EXPECT_THAT(client_.import_table("imported", options, source).get_status(),
              is_error(ErrorCode::kInvalidArgument, "truncated file"));
  EXPECT_FALSE(client_.open_table("imported").ok());

  source.read_row = [&](uint64_t id, std::span<std::byte> row) {
    if (id == 500) {
      EXPECT_EQ(read_rows(other, {0}), Rows{0});
    }
    std::ranges::copy(get_bytes(Rows{static_cast<float>(id)}), row.begin());
    return Status{};
  };
  const Result<Table> table = client_.import_table("imported", options, source);
  ASSERT_THAT(table.get_status(), is_ok());
  Ids ids(options.row_count);
  std::iota(ids.begin(), ids.end(), 0);
  EXPECT_EQ(read_rows(*table, ids), Rows(ids.begin(), ids.end()));
}

TEST_F(ClientApi, TimeoutAndCancellationReleaseTheBuffer) {
  const Table table = create_table(1'000'000);
  Ids ids(1'000'000);
  std::iota(ids.begin(), ids.end(), 0);
  Rows rows(ids.size());
  EXPECT_THAT(table.get(ids, get_bytes(rows), {.timeout = 1ms}), is_error(ErrorCode::kTimeout, "timed out"));
  const auto callback_status = std::make_shared<std::promise<Status>>();  // A second call would throw.
  const Operation operation =
      table.get_async(ids, get_bytes(rows),
                      {.on_complete = [=](const Status& status) { callback_status->set_value(status); }});
  operation.cancel();
  std::ranges::fill(rows, 1);
  EXPECT_THAT(operation.wait(), is_error(ErrorCode::kCancelled, "cancelled"));
  EXPECT_EQ(read_rows(table, {1, 2, 3}), Rows(3));
  EXPECT_EQ(rows, Rows(ids.size(), 1));
  EXPECT_THAT(callback_status->get_future().get(), is_error(ErrorCode::kCancelled, "cancelled"));
}

TEST_F(ClientApi, DestroyingTheLastHandleCancelsCalls) {
  create_table(1'000'000);
  Ids ids(1'000'000);
  std::iota(ids.begin(), ids.end(), 0);
  Rows rows(ids.size());
  const Operation operation =
      Client::connect(get_cluster_file())->open_table(get_test_name())->get_async(ids, get_bytes(rows));
  EXPECT_THAT(operation.wait(), is_error(ErrorCode::kCancelled, "cancelled"));
  operation.cancel();
}

TEST_F(ClientApi, CallbackMayBlockAndDestroyTheClient) {
  create_table();
  auto table = std::make_shared<Table>(*Client::connect(get_cluster_file())->open_table(get_test_name()));
  std::promise<void> submission;
  const auto later_callback = std::make_shared<std::promise<void>>();
  const auto on_complete = [&](const Status&) {
    submission.get_future().wait();
    EXPECT_THAT(table->put(Ids{1}, get_bytes(Rows{5})), is_ok());
    table->put_async({}, {},
                     {.on_complete = [later_callback](const Status&) { later_callback->set_value(); }});
    table.reset();
  };
  EXPECT_THAT(table->put({}, {}, {.on_complete = on_complete}), is_ok());
  submission.set_value();
  later_callback->get_future().wait();
  EXPECT_EQ(read_rows(*client_.open_table(get_test_name()), {1}), Rows{5});
}

TEST_F(ClientApi, DestroyingTheLastHandleWaitsForCallbacksWhichRunInOrder) {
  std::vector<int> indexes;
  {
    const Client client = *Client::connect(get_cluster_file());
    for (const int index : {0, 1, 2}) {
      const auto record_index = [&indexes, index](const Status&) {
        std::this_thread::sleep_for(20ms);
        indexes.push_back(index);
      };
      client.get_many_async({}, {.on_complete = record_index});
    }
  }
  EXPECT_THAT(indexes, testing::ElementsAre(0, 1, 2));
}

TEST_F(ClientApi, OnlyACallbackOfTheApplicationStartsAThread) {
  const auto list_threads = [] {
    std::set<std::filesystem::path> threads;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) threads.insert(entry);
    return threads;
  };
  const std::set<std::filesystem::path> initial_threads = list_threads();
  const auto count_new_threads = [&](const std::function<void(const Status&)>& on_complete) {
    EXPECT_THAT(client_.get_many({}, {.on_complete = on_complete}), is_ok());
    return std::ranges::count_if(list_threads(),
                                 [&](const auto& path) { return !initial_threads.contains(path); });
  };
  EXPECT_EQ(count_new_threads(nullptr), 0);
  EXPECT_EQ(count_new_threads(client::InternalCallback{[](const Status&) {}}), 0);
  EXPECT_EQ(count_new_threads([](const Status&) {}), 1);
  EXPECT_EQ(count_new_threads([](const Status&) {}), 1);
}

TEST_F(ClientApi, OpenTableOfALateClientDoesNotBlameTheCluster) {
  create_table();
  const Client client = *Client::connect(get_cluster_file(), {.timeout = 100ms});
  const auto stall_thread = [](const Status&) { std::this_thread::sleep_for(2s); };
  client.get_many_async({}, {.on_complete = client::InternalCallback{stall_thread}});
  EXPECT_THAT(client.open_table(get_test_name()).get_status(),
              is_error(ErrorCode::kTimeout, "the client's I/O thread was late"));
}

TEST_F(ClientApi, ForkedChildGetsAnErrorInsteadOfHanging) {
  const Table table = create_table();
  Rows rows(1);
  const pid_t child = fork();
  if (child == 0) _exit(static_cast<int>(table.get(Ids{0}, get_bytes(rows)).code));
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(WEXITSTATUS(status), static_cast<int>(ErrorCode::kInvalidArgument));
  EXPECT_EQ(read_rows(table, {0}), Rows{0});
}

TEST_F(ClientApi, ExampleBuildsAndRunsAgainstTheInstalledPackage) {
  ASSERT_TRUE(run_command("'{}' --install '{}' --component library --prefix '{}/prefix'", CMAKE_PROGRAM,
                          BUILD_DIRECTORY, directory));
  ASSERT_TRUE(run_command(
      "'{0}' -S '{1}' -B '{2}/example' -G Ninja -DCMAKE_PREFIX_PATH='{2}/prefix' -DCMAKE_CXX_FLAGS='{3}'",
      CMAKE_PROGRAM, EXAMPLE_DIRECTORY, directory, COMPILER_FLAGS));
  ASSERT_TRUE(run_command("'{}' --build '{}/example'", CMAKE_PROGRAM, directory));
  EXPECT_TRUE(
      run_command("'{}/example/lookup' '{}' | grep -x 'row 7: 1.5 2.5'", directory, get_cluster_file()));
}

}  // namespace
}  // namespace batchstore
