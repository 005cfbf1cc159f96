// Queued writes in programs that run to their exit. Only the forked children use a client or OpenSSL.
#include <dlfcn.h>
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <openssl/sha.h>

#include <barrier>
#include <csignal>
#include <future>
#include <thread>

#include "batchstore/client.h"
#include "pausing_page.h"

namespace {
std::function<void()> static_initializer;
}  // namespace

// Called by INITIALIZER_MODULE.
extern "C" void run_static_initializer() { static_initializer(); }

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

// Calls exit(3) inside a callback of the client of `table`. Never returns.
void exit_in_callback(const Table& table) {
  std::array<float, 2> rows{};
  std::ignore = table.get(kIds, std::as_writable_bytes(std::span(rows)),
                          {.on_complete = [](const Status&) { exit_process(3); }});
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
    std::promise<void> submission;
    const auto exit_after_submission = [&](const Status&) {
      submission.get_future().wait();
      exit_process(0);
    };
    std::ignore = enqueue_add(client, table, {.on_complete = exit_after_submission});
    std::ignore = enqueue_add(client, table);
    std::ignore = enqueue_add(client, table);
    submission.set_value();
    std::this_thread::sleep_for(1h);
  };
  EXPECT_EXIT(run_program("callback", UnwrittenRows::kZeros), ExitedWithCode(0), "");
  EXPECT_EXIT(exit_process(read_add_count("callback")), ExitedWithCode(3), "");
  EXPECT_EXIT(run_program("callback_error", UnwrittenRows::kError), ExitedWithCode(1), "was never written");
}

TEST_F(ClientExit, InsideACallbackResumesNoOtherCodeOfTheApplication) {
  const auto run_program = [] {
    const Client client = connect_client();
    const Table table = *client.create_table("frozen", {2, 1});
    std::promise<void> submission;
    const auto exit_after_submission = [&](const Status&) {
      submission.get_future().wait();
      exit_process(3);
    };
    const Operation first = *enqueue_add(client, table, {.on_complete = exit_after_submission});
    std::ignore = enqueue_add(client, table, {.on_complete = [](const Status&) { std::_Exit(4); }});
    submission.set_value();
    std::ignore = first.wait();
    std::_Exit(5);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("frozen")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, InsideACallbackSendsNoDestroyedThreadLocalBuffer) {
  static std::array<float, 2> values = kOnes;
  struct BufferOwner {
    ~BufferOwner() { values.fill(9); }
  };
  const auto run_program = [] {
    alarm(100);
    const Client client = connect_client();
    const Table table = *client.create_table("thread_local", {2, 1});
    const Table queued_table = *client.create_table("thread_local_queue", {2, 1});
    std::ignore = table.put(kIds, std::as_bytes(std::span(values)));
    std::promise<void> submission;
    const auto put_and_exit = [&](const Status&) {
      thread_local const BufferOwner buffer_owner;
      submission.get_future().wait();
      table.put_async(kIds, std::as_bytes(std::span(values)));
      exit_process(3);
    };
    table.put_async({}, {}, {.on_complete = put_and_exit});
    for (int index = 0; index < 2; ++index) std::ignore = enqueue_add(client, queued_table);
    submission.set_value();
    std::this_thread::sleep_for(1h);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("thread_local")), ExitedWithCode(1), "");
  EXPECT_EXIT(exit_process(read_add_count("thread_local_queue")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, InsideACallbackFinishesTheWritesOfAnotherClient) {
  const auto run_program = [] {
    alarm(100);
    static const Client writer = connect_client();
    const Table table = *writer.create_table("second_client", {2, 1});
    const Table read_table = *connect_client().open_table("second_client");
    std::promise<void> submission;
    const auto exit_after_submission = [&](const Status&) {
      submission.get_future().wait();
      exit_process(3);
    };
    std::array<float, 2> rows{};
    const Operation lookup = read_table.get_async(kIds, std::as_writable_bytes(std::span(rows)),
                                                  {.on_complete = exit_after_submission});
    // The cancellation returns only after the exit has begun.
    std::promise<void> second_submission;
    const auto cancel_lookup = [&](const Status&) {
      second_submission.get_future().wait();
      submission.set_value();
      lookup.cancel();
    };
    std::ignore = enqueue_add(writer, table, {.on_complete = cancel_lookup});
    std::ignore = enqueue_add(writer, table, {.on_complete = [](const Status&) { std::_Exit(4); }});
    second_submission.set_value();
    std::ignore = writer.flush();
    std::_Exit(5);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
  EXPECT_EXIT(exit_process(read_add_count("second_client")), ExitedWithCode(2), "");
}

TEST_F(ClientExit, InsideACallbackReportsTheWritesOfABlockedClient) {
  const auto run_program = [] {
    alarm(100);
    static const Client writer = connect_client();
    const Table table = *writer.create_table("blocked_client", {2, 1});
    const Table read_table = *connect_client().open_table("blocked_client");
    std::promise<void> callback_start;
    const auto block_thread = [&](const Status&) {
      callback_start.set_value();
      std::this_thread::sleep_for(1h);
    };
    std::ignore = enqueue_add(writer, table, {.timeout = 100ms, .on_complete = block_thread});
    callback_start.get_future().wait();
    std::array<float, 2> rows{};
    std::ignore = read_table.get(kIds, std::as_writable_bytes(std::span(rows)),
                                 {.on_complete = [](const Status&) { exit_process(0); }});
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(1), "a blocked on_complete");
}

TEST_F(ClientExit, InsideACallbackCancelsTheCallsOfAStaticClientBeforeItsBuffersAreDestroyed) {
  const auto run_program = [] {
    alarm(100);
    static std::optional<Operation> put;
    // Runs after the destructor of `uploader`, like that of an earlier static buffer.
    std::ignore = std::atexit([] {
      if (!put->wait_for(0s) && put->wait_for(1s)) std::_Exit(4);
    });
    static const Table uploader = *connect_client().create_table("static_buffers", {2, 1});
    const Client client = connect_client();
    const Table table = *client.open_table("static_buffers");
    std::ignore = enqueue_add(client, table)->wait();
    std::promise<void> callback_start;
    const auto delay_thread = [&](const Status&) {
      callback_start.set_value();
      std::this_thread::sleep_for(200ms);
    };
    uploader.put_async(kIds, std::as_bytes(std::span(kOnes)), {.on_complete = delay_thread});
    callback_start.get_future().wait();
    put = uploader.put_async(kIds, std::as_bytes(std::span(kOnes)));
    exit_in_callback(table);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
}

TEST_F(ClientExit, InsideACallbackKeepsABlockedClientFromResumingAfterItsDestruction) {
  const auto run_program = [] {
    alarm(100);
    static std::promise<void> release;
    std::ignore = std::atexit([] {
      release.set_value();
      std::this_thread::sleep_for(300ms);
    });
    static const Table uploader = *connect_client().create_table("resumed_client", {2, 1});
    std::promise<void> callback_start;
    const auto block_thread = [&](const Status&) {
      callback_start.set_value();
      release.get_future().wait();
    };
    uploader.put_async(kIds, std::as_bytes(std::span(kOnes)), {.on_complete = block_thread});
    callback_start.get_future().wait();
    uploader.put_async(kIds, std::as_bytes(std::span(kOnes)),
                       {.on_complete = [](const Status&) { std::_Exit(4); }});
    exit_in_callback(*connect_client().open_table("resumed_client"));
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

TEST_F(ClientExit, InsideACallbackKeepsTheMainThreadInAFlushOfWritesWithoutCallbacks) {
  const auto run_program = [] {
    alarm(100);
    std::ignore = std::atexit([] { std::this_thread::sleep_for(300ms); });
    const Client writer = connect_client();
    const Table table = *writer.create_table("main_flush", {2, 1});
    const Table read_table = *connect_client().open_table("main_flush");
    std::promise<void> submission;
    const auto exit_after_submission = [&](const Status&) {
      submission.get_future().wait();
      exit_process(3);
    };
    std::array<float, 2> rows{};
    const Operation lookup = read_table.get_async(kIds, std::as_writable_bytes(std::span(rows)),
                                                  {.on_complete = exit_after_submission});
    std::promise<void> callback_start;
    const auto cancel_lookup = [&](const Status&) {
      callback_start.set_value();
      lookup.cancel();  // Returns only after the exit has begun.
    };
    table.put_async({}, {}, {.on_complete = cancel_lookup});
    callback_start.get_future().wait();
    std::ignore = enqueue_add(writer, table);
    submission.set_value();
    std::ignore = writer.flush();
    std::_Exit(5);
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

// The main thread would otherwise queue the memory of destroyed static objects, or return from main.
TEST_F(ClientExit, InsideACallbackKeepsTheMainThreadInItsNextCallOnQueuedWrites) {
  const auto run_program = [](const std::string& name, bool enqueues) {
    alarm(100);
    const Client writer = connect_client();
    const Table table = *writer.create_table(name, {2, 1});
    const Operation write = *enqueue_add(writer, table);
    const Table other_table = *connect_client().open_table(name);
    begin_exit_in_callback(other_table);
    enqueues ? static_cast<void>(enqueue_add(writer, table)) : static_cast<void>(write.wait());
    _exit(0);
  };
  EXPECT_EXIT(run_program("main_enqueue", true), ExitedWithCode(3), "");
  EXPECT_EXIT(run_program("main_wait", false), ExitedWithCode(3), "");
}

TEST_F(ClientExit, InsideACallbackLetsTheMainThreadFlushAnEmptyQueue) {
  const auto run_program = [] {
    alarm(100);
    static std::atomic<bool> has_flushed = false;
    std::ignore = std::atexit([] {
      while (!has_flushed) std::this_thread::sleep_for(1ms);
    });
    const Client writer = connect_client();
    const Table table = *writer.create_table("empty_flush", {2, 1});
    std::ignore = enqueue_add(writer, table);
    std::ignore = writer.flush();
    const Table other_table = *connect_client().open_table("empty_flush");
    begin_exit_in_callback(other_table);
    has_flushed = writer.flush().ok();
    pause();
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
}

TEST_F(ClientExit, InsideACallbackLetsAStaticClientRunManyShortCallbacks) {
  const auto run_program = [] {
    constexpr int kCallCount = 1500;
    alarm(100);
    static std::atomic<int> callback_count = 0;
    std::ignore = std::atexit([] { _exit(callback_count == kCallCount ? 3 : 4); });
    static const Table table = *connect_client().create_table("short_callbacks", {2, 1});
    const Table other_table = *connect_client().open_table("short_callbacks");
    const auto count_callback = [](const Status&) {
      std::this_thread::sleep_for(1ms);
      ++callback_count;
    };
    for (int index = 0; index < kCallCount; ++index) table.put_async({}, {}, {.on_complete = count_callback});
    exit_in_callback(other_table);
  };
  EXPECT_EXIT(run_program(), ExitedWithCode(3), "");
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

// Expected to fail: before its first callback, the I/O thread needs the loader's lock.
TEST_F(ClientExit, TheInitializerOfALoadedLibraryCanAwaitACallback) {
  static_initializer = [] {
    const Client client = connect_client();
    const Table table = *client.create_table("initializer_callback", {2, 1});
    alarm(2);
    std::ignore = enqueue_add(client, table, {.on_complete = [](const Status&) {}})->wait();
    _exit(0);
  };
  const auto expect_exit = [] { EXPECT_EXIT(dlopen(INITIALIZER_MODULE, RTLD_NOW), ExitedWithCode(0), ""); };
  EXPECT_NONFATAL_FAILURE(expect_exit(), fmt::format("Terminated by signal {}", SIGALRM));
}

// Expected to fail for the same reason, although the awaited call has no callback.
TEST_F(ClientExit, TheInitializerOfALoadedLibraryCanBlockBehindACallback) {
  static_initializer = [] {
    const Table table = *connect_client().create_table("initializer_blocking", {2, 1});
    alarm(2);
    table.put_async({}, {}, {.on_complete = [](const Status&) {}});
    std::ignore = table.put(kIds, std::as_bytes(std::span(kOnes)));
    _exit(0);
  };
  const auto expect_exit = [] { EXPECT_EXIT(dlopen(INITIALIZER_MODULE, RTLD_NOW), ExitedWithCode(0), ""); };
  EXPECT_NONFATAL_FAILURE(expect_exit(), fmt::format("Terminated by signal {}", SIGALRM));
}

// Expected to fail: the main thread is suspended while it holds the mutex.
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
  const auto expect_exit = [&] { EXPECT_EXIT(run_program(), ExitedWithCode(3), ""); };
  EXPECT_NONFATAL_FAILURE(expect_exit(), fmt::format("Terminated by signal {}", SIGALRM));
}

// Expected to fail: wait_for does not suspend the main thread.
TEST_F(ClientExit, InsideACallbackKeepsTheMainThreadInATimedWait) {
  const auto run_program = [] {
    alarm(100);
    std::ignore = std::atexit([] { std::this_thread::sleep_for(20s); });
    const Client writer = connect_client();
    const Operation write = *enqueue_add(writer, *writer.create_table("main_timed_wait", {2, 1}));
    const Table other_table = *connect_client().open_table("main_timed_wait");
    begin_exit_in_callback(other_table);
    std::ignore = write.wait_for(1s);
    _exit(6);
  };
  const auto expect_exit = [&] { EXPECT_EXIT(run_program(), ExitedWithCode(3), ""); };
  EXPECT_NONFATAL_FAILURE(expect_exit(), "Exited with exit status 6");
}

// Expected to fail: the exit skips the callback, so the thread's wait never ends.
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
    exit_in_callback(*connect_client().open_table("awaited_callback"));
  };
  const auto expect_exit = [&] { EXPECT_EXIT(run_program(), ExitedWithCode(3), ""); };
  EXPECT_NONFATAL_FAILURE(expect_exit(), fmt::format("Terminated by signal {}", SIGALRM));
}

// Expected to fail: the exit waits for the blocked client until the timeout of its write, which is 120 s.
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
    const Operation lookup =
        read_table.get_async(kIds, std::as_writable_bytes(std::span(rows)), {.on_complete = exit_with_mutex});
    lock_acquisition.get_future().wait();
    std::ignore = enqueue_add(writer, table, {.on_complete = lock_mutex});
    std::ignore = lookup.wait();
  };
  const auto expect_exit = [&] { EXPECT_EXIT(run_program(), ExitedWithCode(3), ""); };
  EXPECT_NONFATAL_FAILURE(expect_exit(), fmt::format("Terminated by signal {}", SIGALRM));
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

TEST_F(ClientExit, ARefusedQueuedWriteCallsItsCallbackOnce) {
  const auto count_callbacks = [] {
    const Client client = connect_client();
    int callback_count = 0;
    const CallOptions options{.on_complete = [&](const Status&) { ++callback_count; }};
    return enqueue_add(client, *client.create_table("wide", {2, 8}), options).ok() ? -1 : callback_count;
  };
  EXPECT_EXIT(exit_process(count_callbacks()), ExitedWithCode(1), "");
}

TEST_F(ClientExit, ATimedWaitInsideACallbackDoesNotBlockTheQueuedWrites) {
  const auto count_expired_waits = [] {
    const Client client = connect_client();
    const Table table = *client.create_table("timed_wait", {2, 1});
    std::promise<Operation> second_write;
    int expired_count = 0;
    const auto wait_for_second_write = [&](const Status&) {
      expired_count += second_write.get_future().get().wait_for(1h) ? 0 : 1;
      expired_count += client.wait_for_queued_writes(0, 1h) ? 0 : 1;
    };
    std::ignore = enqueue_add(client, table, {.on_complete = wait_for_second_write});
    second_write.set_value(*enqueue_add(client, table));
    if (!client.wait_for_queued_writes(0, 60s)) std::_Exit(EXIT_FAILURE);
    return expired_count;
  };
  EXPECT_EXIT(exit_process(count_expired_waits()), ExitedWithCode(2), "");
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
    for (const size_t index : {0, 1}) {
      const auto on_complete = [&, index](const Status&) {
        pending_calls[index] = start_lookup(index, {});
        barrier.arrive_and_wait();
        pending_calls[1 - index]->cancel();
        are_cancelled[index] = pending_calls[1 - index]->wait_for(0s).has_value();
        completing_calls[1 - index].cancel();
      };
      completing_calls.push_back(start_lookup(index, {.on_complete = on_complete}));
    }
    barrier.arrive_and_wait();
    for (const Operation& call : completing_calls) std::ignore = call.wait();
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
    for (const size_t index : {0, 1}) {
      const auto on_complete = [&, index](const Status&) {
        barrier.arrive_and_wait();
        calls[1 - index].cancel();
        have_succeeded[index] = calls[1 - index].wait().ok();
      };
      calls.push_back(tables[index].get_async(kIds, std::as_writable_bytes(std::span(rows[index])),
                                              {.on_complete = on_complete}));
    }
    barrier.arrive_and_wait();
    for (const Operation& call : calls) std::ignore = call.wait();
    return have_succeeded[0] && have_succeeded[1];
  };
  EXPECT_EXIT(exit_process(run_program() ? 0 : 1), ExitedWithCode(0), "");
}

TEST_F(ClientExit, ARestoreCancelsAWriteThatIsStillValidatingItsIds) {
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
  EXPECT_EXIT(exit_process(run_program() == ErrorCode::kCancelled ? 0 : 1), ExitedWithCode(0), "");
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
