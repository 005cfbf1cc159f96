// Queued writes in programs that run to their exit. Only the forked children use a client or OpenSSL.
#include <dlfcn.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <openssl/sha.h>
#include <sys/wait.h>

#include <barrier>
#include <future>
#include <latch>
#include <thread>

#include "batchstore/client.h"
#include "client/api/callback_thread.h"
#include "pausing_page.h"

namespace {
std::function<void()> static_initializer;
std::function<void()>* last_destructor = nullptr;
bool is_leak_check_disabled = false;

// The priority makes it run after the library's destructor function.
[[gnu::destructor(101)]] void run_last_destructor() {
  if (last_destructor != nullptr) (*last_destructor)();
}
}  // namespace

// Called by INITIALIZER_MODULE.
extern "C" void run_static_initializer() { static_initializer(); }

// A forked child lacks the other threads, so LeakSanitizer would report the memory that only they refer to.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::visibility("default")]] int __lsan_is_turned_off() {
  return is_leak_check_disabled ? 1 : 0;
}

namespace batchstore {
namespace {

using namespace std::chrono_literals;
using testing::ExitedWithCode;

constexpr std::array<int64_t, 2> kIds = {0, 1};
constexpr std::array<float, 2> kOnes = {1, 1};

Result<Operation> enqueue_add(const Client& client, const Table& table, CallOptions options = {}) {
  const TableWrite write{table, WriteType::kAdd, kIds, std::as_bytes(std::span(kOnes))};
  return client.enqueue_writes({&write, 1}, std::move(options));
}

[[noreturn]] void exit_process(int status) { std::exit(status); }  // NOLINT(concurrency-mt-unsafe)

// Calls exit(3) inside a callback of the client of `table`.
[[noreturn]] void exit_in_callback(const Table& table) {
  table.put_async({}, {}, {.on_complete = [](const Status&) { exit_process(3); }});
  while (true) pause();
}

// Blocks the I/O thread of the client of `table` until the result is set or destroyed.
std::promise<void> pause_io_thread(const Table& table) {
  std::promise<void> resumption;
  const auto pause_start = std::make_shared<std::promise<void>>();
  const auto block_thread = [pause_start, resumed = resumption.get_future().share()](const Status&) {
    pause_start->set_value();
    resumed.wait();
  };
  table.put_async({}, {}, {.on_complete = client::InternalCallback{block_thread}});
  pause_start->get_future().wait();
  return resumption;
}

// Resumes a paused I/O thread in an exit handler, which follows the destructors of thread_local objects.
void resume_at_exit(std::promise<void> resumption) {
  static const std::promise<void> destroyed_at_exit = std::move(resumption);
}

// Returns once a callback of the client of `table` has started that never returns.
void block_callback_thread(const Table& table) {
  static std::promise<void> callback_start;
  const auto block_thread = [](const Status&) {
    callback_start.set_value();
    while (true) pause();
  };
  table.put_async({}, {}, {.on_complete = block_thread});
  callback_start.get_future().wait();
}

class ClientExit : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    directory = testing::TempDir() + "batchstore-exit-XXXXXX";
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    ASSERT_EQ(run_cluster_command("up --servers 3 --read-budget 0"), 0);
  }
  static void TearDownTestSuite() {
    EXPECT_EQ(run_cluster_command("down"), 0);
    std::filesystem::remove_all(directory);
  }

  static int run_cluster_command(std::string_view arguments) {
    // NOLINTNEXTLINE(bugprone-command-processor,concurrency-mt-unsafe)
    return std::system(
        fmt::format("'{}' cluster {} --dir '{}/cluster'", BATCHSTORE_PROGRAM, arguments, directory).c_str());
  }
  static Client connect_client() {
    return *Client::connect(directory + "/cluster/cluster.toml", {.timeout = 120s});
  }

  static int read_add_count(const std::string& name) {
    std::array<float, 2> rows{};
    const Status status =
        connect_client().open_table(name)->get(kIds, std::as_writable_bytes(std::span(rows)));
    return status.ok() ? static_cast<int>(rows[0]) : -1;
  }

  // Queues two adds, and leaves the client's last handle to the first one's callback. Returns the second.
  static Operation enqueue_with_captured_handle(const std::string& name, UnwrittenRows unwritten_rows) {
    std::promise<void> release;  // Its destruction follows that of the handles.
    const Client client = connect_client();
    const Table table =
        *client.create_table(name, {.row_count = 2, .dimension = 1, .unwritten_rows = unwritten_rows});
    const std::promise<void> resumption = pause_io_thread(table);
    std::ignore = enqueue_add(
        client, table, {.on_complete = [table, released = release.get_future().share()](const Status&) {
          released.wait();
        }});
    return *enqueue_add(client, table);
  }

  static inline std::string directory;
};

TEST_F(ClientExit, WaitsForWritesWhoseCallbackHoldsTheLastHandle) {
  const auto run_program = [] {
    enqueue_with_captured_handle("exit", UnwrittenRows::kZeros);
    exit_process(0);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(0), "");
  EXPECT_EXIT(exit_process(read_add_count("exit")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, ReportsTheErrorOfWritesWhoseCallbackHoldsTheLastHandle) {
  const auto run_program = [] {
    enqueue_with_captured_handle("error", UnwrittenRows::kError);
    exit_process(0);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(1), "was never written");
}

TEST_F(ClientExit, InsideACallbackWaitsForTheQueuedWrites) {
  const auto run_program = [](const std::string& name, UnwrittenRows unwritten_rows) {
    const Client client = connect_client();
    const Table table =
        *client.create_table(name, {.row_count = 2, .dimension = 1, .unwritten_rows = unwritten_rows});
    const auto enqueue_and_exit = [&](const Status&) {
      std::promise<void> resumption = pause_io_thread(table);
      for (int index = 0; index < 3; ++index) std::ignore = enqueue_add(client, table);
      resume_at_exit(std::move(resumption));
      exit_process(0);
    };
    table.put_async({}, {}, {.on_complete = enqueue_and_exit});
    std::this_thread::sleep_for(1h);
  };
  EXPECT_EXIT(run_program("callback", UnwrittenRows::kZeros), ExitedWithCode(0), "");
  EXPECT_EXIT(exit_process(read_add_count("callback")), ExitedWithCode(3), "");
  EXPECT_EXIT(run_program("callback_error", UnwrittenRows::kError), ExitedWithCode(1), "was never written");
}

TEST_F(ClientExit, InsideACallbackRunsNoFurtherCallbackOfItsClient) {
  const auto run_program = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("frozen", {2, 1});
    std::promise<void> resumption = pause_io_thread(table);
    std::ignore = enqueue_add(client, table, {.on_complete = [](const Status&) { exit_process(3); }});
    std::ignore = enqueue_add(client, table, {.on_complete = [](const Status&) { std::_Exit(4); }});
    resumption.set_value();
    std::this_thread::sleep_for(1h);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("frozen")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, InsideACallbackSendsNoDestroyedBuffer) {
  struct PoisonedBuffer {
    ~PoisonedBuffer() { values->fill(9); }
    std::array<float, 2>* values = new std::array(kOnes);
  };
  const auto run_program = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("destroyed_buffer", {2, 1});
    static std::vector<Operation> writes;
    std::ignore = std::atexit([] {
      for (const Operation& write : writes) std::ignore = write.wait();
    });
    const auto write_and_exit = [&](const Status&) {
      resume_at_exit(pause_io_thread(table));
      thread_local const PoisonedBuffer thread_buffer;
      static const PoisonedBuffer static_buffer;
      writes.push_back(table.add_async(kIds, std::as_bytes(std::span(*thread_buffer.values))));
      const TableWrite write{table, WriteType::kAdd, kIds, std::as_bytes(std::span(*static_buffer.values))};
      writes.push_back(client.write_many_async({&write, 1}));
      exit_process(3);
    };
    table.put_async({}, {}, {.on_complete = write_and_exit});
    std::this_thread::sleep_for(1h);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("destroyed_buffer")), ExitedWithCode(2), "");
}

// The I/O thread is paused, so only the caller's copy can access the page.
TEST_F(ClientExit, ABlockingWriteCopiesItsValuesIfACallbackCouldExit) {
  const auto run_program = [] {
    alarm(100);
    const Table table = *connect_client().create_table("blocking_copy", {2, 1});
    table.put_async({}, {}, {.on_complete = [](const Status&) {}});
    const PausingPage page(std::as_bytes(std::span(kOnes)));
    const std::jthread resumer([resumption = pause_io_thread(table)] {
      PausingPage::wait_for_access();
      PausingPage::resume_access();
    });
    return table.put(kIds, {static_cast<const std::byte*>(PausingPage::get_address()), sizeof(kOnes)}).ok();
  };
  EXPECT_EXIT(exit_process(run_program() ? read_add_count("blocking_copy") : -1), ExitedWithCode(1), "");
}

TEST_F(ClientExit, InsideACallbackFinishesTheWritesOfAClientWithABlockedCallback) {
  const auto run_program = [] {
    alarm(100);
    const Client writer = connect_client();
    const Table table = *writer.create_table("second_client", {2, 1});
    const Table other_table = *connect_client().open_table("second_client");
    block_callback_thread(table);
    std::promise<void> resumption = pause_io_thread(table);
    for (int index = 0; index < 2; ++index)
      std::ignore = enqueue_add(writer, table, {.on_complete = [](const Status&) { std::_Exit(4); }});
    resume_at_exit(std::move(resumption));
    exit_in_callback(other_table);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("second_client")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, ABlockedCallbackDelaysNoCallAndNoExit) {
  const auto run_program = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("blocked_client", {2, 1});
    block_callback_thread(table);
    const CallOptions options{.on_complete = [](const Status&) { std::_Exit(4); }};
    if (!table.add(kIds, std::as_bytes(std::span(kOnes)), options).ok()) std::_Exit(5);
    table.put_async({}, {}, options).cancel();
    for (int index = 0; index < 10; ++index) std::ignore = enqueue_add(client, table, options);
    if (!client.flush().ok()) std::_Exit(6);
    std::ignore = enqueue_add(client, table, options);
    exit_process(0);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(0), "");
  EXPECT_EXIT(exit_process(read_add_count("blocked_client")), ExitedWithCode(12), "");
}

TEST_F(ClientExit, InsideACallbackEndsTheCallsOfAStaticClientBeforeItsBuffersAreDestroyed) {
  const auto run_program = [] {
    alarm(100);
    static std::optional<Operation> lookup;
    static std::array<float, 2> rows{};
    // Runs after the destructor of `table`, like that of an earlier static buffer.
    std::ignore = std::atexit([] {
      if (!lookup->wait_for(0s)) std::_Exit(4);
    });
    static const Table table = *connect_client().create_table("static_buffers", {2, 1});
    const Table other_table = *connect_client().open_table("static_buffers");
    block_callback_thread(table);
    resume_at_exit(pause_io_thread(table));
    lookup = table.get_async(kIds, std::as_writable_bytes(std::span(rows)));
    exit_in_callback(other_table);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
}

TEST_F(ClientExit, InsideACallbackLetsAStaticDestructorJoinAThreadThatQueuesWrites) {
  const auto run_program = [] {
    alarm(100);
    static const Client writer = connect_client();
    static const Table table = *writer.create_table("joined_thread", {2, 1});
    static const std::jthread trainer([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) std::ignore = enqueue_add(writer, table);
      std::ignore = writer.flush();
    });
    while (read_add_count("joined_thread") == 0) std::this_thread::yield();
    exit_in_callback(*connect_client().open_table("joined_thread"));
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
}

// Returns once a callback has called exit(3), and the exit is running its handlers. Those take 300 ms.
void begin_exit_in_callback(const Table& table) {
  static std::atomic<bool> is_exiting = false;
  std::ignore = std::atexit([] {
    is_exiting = true;
    std::this_thread::sleep_for(300ms);
  });
  table.put_async({}, {}, {.on_complete = [](const Status&) { exit_process(3); }});
  while (!is_exiting) std::this_thread::sleep_for(1ms);
}

TEST_F(ClientExit, InsideACallbackLetsTheMainThreadQueueAndFlushWrites) {
  const auto run_program = [] {
    alarm(100);
    static std::atomic<bool> has_flushed = false;
    std::ignore = std::atexit([] {
      while (!has_flushed) std::this_thread::sleep_for(1ms);
    });
    const Client client = connect_client();
    const Table table = *client.create_table("main_flush", {2, 1});
    std::ignore = enqueue_add(client, table);
    begin_exit_in_callback(table);
    has_flushed = enqueue_add(client, table).ok() && client.flush().ok();
    pause();
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("main_flush")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, AWriteThatIsQueuedAfterTheFinalDrainIsNotLost) {
  const auto run_program = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("late_write", {2, 1});
    std::ignore = enqueue_add(client, table);
    last_destructor = new std::function<void()>([client, table] {
      if (!enqueue_add(client, table)->wait_for(0s)) std::_Exit(4);
    });
    exit_process(0);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(0), "");
  EXPECT_EXIT(exit_process(read_add_count("late_write")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, TheInitializerOfALoadedLibraryCanUseAClient) {
  static_initializer = [] {
    alarm(100);
    const Client client = connect_client();
    std::ignore = enqueue_add(client, *client.create_table("initializer", {2, 1}))->wait();
    _exit(read_add_count("initializer"));
  };
  EXPECT_EXIT(dlopen(INITIALIZER_MODULE, RTLD_NOW), ExitedWithCode(1), "");
}

TEST_F(ClientExit, TheInitializerOfALoadedLibraryCanAwaitACallback) {
  static_initializer = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("initializer_callback", {2, 1});
    std::promise<bool> has_succeeded;
    const auto on_complete = [&](const Status& status) { has_succeeded.set_value(status.ok()); };
    std::ignore = enqueue_add(client, table, {.on_complete = on_complete})->wait();
    _exit(has_succeeded.get_future().get() ? 0 : 1);
  };
  EXPECT_EXIT(dlopen(INITIALIZER_MODULE, RTLD_NOW), ExitedWithCode(0), "");
}

TEST_F(ClientExit, TheInitializerOfALoadedLibraryCanBlockBehindACallback) {
  static_initializer = [] {
    const Table table = *connect_client().create_table("initializer_blocking", {2, 1});
    alarm(2);
    table.put_async({}, {}, {.on_complete = [](const Status&) {}});
    std::ignore = table.put(kIds, std::as_bytes(std::span(kOnes)));
    _exit(0);
  };
  EXPECT_EXIT(dlopen(INITIALIZER_MODULE, RTLD_NOW), ExitedWithCode(0), "");
}

TEST_F(ClientExit, InsideACallbackLetsTheMainThreadQueueAWriteUnderAMutex) {
  const auto run_program = [] {
    alarm(100);
    static std::mutex mutex;
    std::ignore = std::atexit([] { const std::scoped_lock lock(mutex); });
    const Client writer = connect_client();
    const Table table = *writer.create_table("enqueue_mutex", {2, 1});
    std::ignore = enqueue_add(writer, table)->wait();
    const Table other_table = *connect_client().open_table("enqueue_mutex");
    std::unique_lock lock(mutex);
    begin_exit_in_callback(other_table);
    alarm(2);
    std::ignore = enqueue_add(writer, table);
    lock.unlock();
    pause();
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
}

TEST_F(ClientExit, InsideACallbackKeepsItsStatusIfTheMainThreadReturnsAfterATimedWait) {
  const auto run_program = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("main_timed_wait", {2, 1});
    const Operation write = *enqueue_add(client, table);
    begin_exit_in_callback(table);
    std::ignore = write.wait_for(1s);
  };
  EXPECT_EXIT((run_program(), _exit(6)), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("main_timed_wait")), ExitedWithCode(1), "");
}

TEST_F(ClientExit, InsideACallbackLetsAStaticDestructorJoinAThreadThatAwaitsCallbacks) {
  const auto run_program = [] {
    alarm(100);
    static const Client writer = connect_client();
    static const Table table = *writer.create_table("awaited_callback", {2, 1});
    std::ignore = enqueue_add(writer, table)->wait();
    static const std::jthread trainer([](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) std::this_thread::sleep_for(1ms);
      alarm(2);
      std::ignore = enqueue_add(writer, table, {.on_complete = [](const Status&) {}})->wait();
    });
    exit_in_callback(table);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
}

TEST_F(ClientExit, InsideACallbackIsNotDelayedByABlockedClient) {
  const auto run_program = [] {
    alarm(100);
    static const Client writer = connect_client();
    const Table table = *writer.create_table("delayed_exit", {2, 1});
    const Table read_table = *connect_client().open_table("delayed_exit");
    std::mutex mutex;
    std::promise<void> callback_start;
    const auto lock_mutex = [&](const Status&) {
      callback_start.set_value();
      const std::scoped_lock lock(mutex);
    };
    std::promise<void> lock_acquisition;
    const auto exit_with_mutex = [&](const Status&) {
      const std::scoped_lock lock(mutex);
      lock_acquisition.set_value();
      callback_start.get_future().wait();
      alarm(2);
      exit_process(3);
    };
    std::array<float, 2> rows{};
    read_table.get_async(kIds, std::as_writable_bytes(std::span(rows)), {.on_complete = exit_with_mutex});
    lock_acquisition.get_future().wait();
    std::ignore = enqueue_add(writer, table, {.on_complete = lock_mutex});
    std::this_thread::sleep_for(1h);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("delayed_exit")), ExitedWithCode(1), "");
}

TEST_F(ClientExit, ReleasingTheLastHandleInACallbackCancelsNoQueuedWrite) {
  EXPECT_EXIT(
      exit_process(enqueue_with_captured_handle("continue", UnwrittenRows::kZeros).wait().ok() ? 0 : 1),
      ExitedWithCode(0), "");
}

TEST_F(ClientExit, AnExitHandlerCanWriteAfterTheApplicationHasUsedOpenSsl) {
  const auto run_program = [] {
    static std::function<void()> write_rows;
    std::ignore = std::atexit([] { write_rows(); });
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(digest.data(), 1, digest.data());
    const Client client = connect_client();
    write_rows = [client, table = *client.create_table("openssl", {2, 1})] {
      std::ignore = enqueue_add(client, table);
    };
  };
  EXPECT_EXIT((run_program(), exit_process(0)), ExitedWithCode(0), "");
  EXPECT_EXIT(exit_process(read_add_count("openssl")), ExitedWithCode(1), "");
}

TEST_F(ClientExit, AChildThatReturnsFromItsForkingCallbackExitsWithoutFurtherCallbacks) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer crashes in the exit handlers that run after the last thread has ended";
#endif
  const auto run_program = [] {
    alarm(100);
    const Table table = *connect_client().create_table("forking_callback", {2, 1});
    std::latch later_call_end(1);
    std::promise<pid_t> child;
    const auto fork_process = [&](const Status&) {
      later_call_end.wait();
      const pid_t process_id = fork();
      is_leak_check_disabled = process_id == 0;
      if (process_id != 0) child.set_value(process_id);
    };
    const auto exit_in_child = [parent = getpid()](const Status&) {
      if (getpid() != parent) std::_Exit(4);
    };
    table.put_async({}, {}, {.on_complete = fork_process});
    table.put_async({}, {}, {.on_complete = exit_in_child});
    std::ignore = table.put({}, {});
    later_call_end.count_down();
    int status = -1;
    waitpid(child.get_future().get(), &status, 0);
    _exit(status == 0 ? 0 : 1);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(0), "");
}

TEST_F(ClientExit, ARefusedQueuedWriteCallsItsCallbackOnce) {
  const auto count_callbacks = [] {
    const Client client = connect_client();
    int callback_count = 0;
    const CallOptions options{.on_complete = [&](const Status&) { ++callback_count; }};
    return enqueue_add(client, *client.create_table("wide", {2, 8}), options).ok() ? -1 : callback_count;
  };
  EXPECT_EXIT(exit_process(count_callbacks()), ExitedWithCode(1), "");
}

TEST_F(ClientExit, ACallbackCanWaitForLaterQueuedWrites) {
  const auto run_program = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("timed_wait", {2, 1});
    std::promise<Operation> second_write;
    std::promise<bool> has_succeeded;
    const auto wait_for_second_write = [&](const Status&) {
      has_succeeded.set_value(second_write.get_future().get().wait_for(1h) &&
                              client.wait_for_queued_writes(0, 1h) && client.flush().ok());
    };
    std::ignore = enqueue_add(client, table, {.on_complete = wait_for_second_write});
    second_write.set_value(*enqueue_add(client, table));
    _exit(has_succeeded.get_future().get() ? 0 : 1);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(0), "");
}

TEST_F(ClientExit, CallbacksOfTwoClientsCancelEachOthersCalls) {
  const auto run_program = [](const std::string& name) {
    alarm(120);
    const std::array tables = {*connect_client().create_table(name, {.row_count = 2, .dimension = 1}),
                               *connect_client().open_table(name)};
    std::array<std::array<float, 2>, 2> rows{};
    const auto start_lookup = [&](size_t index, CallOptions options) {
      return tables[index].get_async(kIds, std::as_writable_bytes(std::span(rows[index])),
                                     std::move(options));
    };
    std::vector<Operation> completing_calls;
    std::array<std::optional<Operation>, 2> pending_calls;
    std::array<bool, 2> are_cancelled{};
    std::barrier barrier(3);
    std::latch callback_ends(2);
    for (const size_t index : {0, 1}) {
      const auto on_complete = [&, index](const Status&) {
        pending_calls[index] = start_lookup(index, {});
        barrier.arrive_and_wait();
        pending_calls[1 - index]->cancel();
        are_cancelled[index] = pending_calls[1 - index]->wait_for(0s).has_value();
        completing_calls[1 - index].cancel();
        callback_ends.count_down();
      };
      completing_calls.push_back(start_lookup(index, {.on_complete = on_complete}));
    }
    barrier.arrive_and_wait();
    callback_ends.wait();
    return are_cancelled[0] && are_cancelled[1];
  };
  EXPECT_EXIT(exit_process(run_program("hedged") ? 0 : 1), ExitedWithCode(0), "");
}

TEST_F(ClientExit, CallbacksOfTwoClientsReadTheResultsOfTheCallsThatTheyCancel) {
  const auto run_program = [] {
    alarm(100);
    const std::array tables = {*connect_client().create_table("results", {2, 1}),
                               *connect_client().open_table("results")};
    std::array<std::array<float, 2>, 2> rows{};
    std::vector<Operation> calls;
    std::array<bool, 2> have_succeeded{};
    std::barrier barrier(3);
    std::latch callback_ends(2);
    for (const size_t index : {0, 1}) {
      const auto on_complete = [&, index](const Status&) {
        barrier.arrive_and_wait();
        calls[1 - index].cancel();
        have_succeeded[index] = calls[1 - index].wait().ok();
        callback_ends.count_down();
      };
      calls.push_back(tables[index].get_async(kIds, std::as_writable_bytes(std::span(rows[index])),
                                              {.on_complete = on_complete}));
    }
    barrier.arrive_and_wait();
    callback_ends.wait();
    return have_succeeded[0] && have_succeeded[1];
  };
  EXPECT_EXIT(exit_process(run_program() ? 0 : 1), ExitedWithCode(0), "");
}

TEST_F(ClientExit, ARestoreFailsAWriteThatIsStillValidatingItsIds) {
  const auto run_program = [] {
    alarm(100);
    const Table table = *connect_client().create_table("validation", {2, 1});
    const Table other_handle = *connect_client().open_table("validation");
    std::ignore = table.create_snapshot("validation-empty");
    const PausingPage page(std::as_bytes(std::span(kIds)));
    const std::jthread restorer([&] {
      PausingPage::wait_for_access();
      if (!other_handle.restore_snapshot("validation-empty").ok()) std::_Exit(2);
      PausingPage::resume_access();
    });
    return table
        .add({static_cast<const int64_t*>(PausingPage::get_address()), kIds.size()},
             std::as_bytes(std::span(kOnes)))
        .code;
  };
  EXPECT_EXIT(exit_process(run_program() == ErrorCode::kStaleHandle ? 0 : 1), ExitedWithCode(0), "");
  EXPECT_EXIT(exit_process(read_add_count("validation")), ExitedWithCode(0), "");
}

TEST_F(ClientExit, AWriteToAnotherClientsTableReportsNoVersion) {
  const auto get_version = [] {
    std::array<uint64_t, 2> versions = {7, 7};
    const TableWrite write{*connect_client().create_table("foreign", {2, 1}), WriteType::kPut, kIds,
                           std::as_bytes(std::span(kOnes)), versions};
    return connect_client().write_many({&write, 1}).ok() ? -1 : static_cast<int>(versions[0]);
  };
  EXPECT_EXIT(exit_process(get_version()), ExitedWithCode(0), "");
}

}  // namespace
}  // namespace batchstore
