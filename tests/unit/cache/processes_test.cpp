// Real processes that share a cache.
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <list>

#include "cache/host_cache.h"
#include "cache/shared_segment.h"

namespace batchstore::cache {
namespace {

class ChildProcess {
 public:
  explicit ChildProcess(const std::function<void()>& run_body) : id_(fork()) {
    if (id_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    run_body();
    _exit(0);
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    if (id_ > 0 && kill(id_, SIGKILL) == 0) waitpid(id_, nullptr, 0);
  }

  // Returns false if the child has ended instead.
  bool wait_until_stopped() {
    int status = 0;
    if (id_ > 0 && (waitpid(id_, &status, WUNTRACED) != id_ || !WIFSTOPPED(status))) id_ = -1;
    return id_ > 0;
  }
  bool run_one_instruction() {
    return ptrace(PTRACE_SINGLESTEP, id_, nullptr, nullptr) == 0 && wait_until_stopped();
  }

 private:
  pid_t id_;
};

// A client of a leader whose change number n, counted from 1, makes n the version of row n %
// kChangingRowCount.
class ModelClient {
 public:
  ModelClient(MutableBytes memory, SharedWord& leader_cursor, uint64_t seed)
      : cache_(memory, seed), leader_cursor_(leader_cursor), random_state_(mix_bits(seed)) {}

  // Returns false if the cache returned a wrong or stale row.
  bool look_up_row() {
    const uint64_t random = mix_bits(++random_state_);
    const RowKey key{random % (random % 3 == 0 ? 200 : 2 * kChangingRowCount)};
    const ChangeView view = cache_.changes.get_view(0);
    Buffer output = make_content(key, 0);
    StampRange stamps = cache_.changes.get_unchanged_stamps(view, key);
    stamps.first = std::max(stamps.first, view.gap_end);
    if (const auto hit = cache_.rows.read_row(key, stamps, output)) {
      ++hit_count;
      return hit->version >= get_version(key, view.get_cursor()) && output == make_content(key, hit->version);
    }
    PlanReply reply{.cache_cursor = leader_cursor_ += random >> 63U};
    reply.change_log_id = 1 + reply.cache_cursor / kChangesPerLeader;
    for (uint64_t number = view.get_cursor() + 1;
         reply.change_log_id == view.generation.change_log_id && number <= reply.cache_cursor; ++number) {
      reply.changes.push_back({number % kChangingRowCount});
    }
    if (reply.cache_cursor % kChangesPerGap == 0) reply.changes.clear();
    const Stamp stamp = cache_.changes.apply_reply(view, reply, 1);
    const Version version = get_version(key, reply.cache_cursor);
    if (stamp != 0) cache_.rows.store_row(key, stamp, version, make_content(key, version));
    return true;
  }

  size_t hit_count = 0;

 private:
  static constexpr uint64_t kChangingRowCount = 8;
  static constexpr uint64_t kChangesPerLeader = 500;
  static constexpr uint64_t kChangesPerGap = 97;

  static Version get_version(const RowKey& key, uint64_t cursor) {
    if (key.stripe >= kChangingRowCount || cursor < key.stripe) return 0;
    return cursor - (cursor - key.stripe) % kChangingRowCount;
  }
  static Buffer make_content(const RowKey& key, Version version) {
    return Buffer(40 + key.stripe % 4 * 64, static_cast<std::byte>(mix_bits(key.stripe << 32U | version)));
  }

  HostCache cache_;
  SharedWord& leader_cursor_;
  uint64_t random_state_;
};

class SharedProcesses : public ::testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::unique_ptr<SharedSegment> open_segment(std::string_view name = "cache", size_t size = 4096) const {
    return SharedSegment::open(name, size, directory_).value();
  }
  static SharedWord& get_word(const std::unique_ptr<SharedSegment>& segment) {
    return *reinterpret_cast<SharedWord*>(segment->get_memory().data());
  }
  void increment_and_stop() const {
    const auto segment = open_segment();
    ++get_word(segment);
    std::ignore = raise(SIGSTOP);
  }

  std::string directory_ = ::testing::TempDir() + "batchstore-XXXXXX";
};

TEST_F(SharedProcesses, ShareOnlyEqualNamesAndSizes) {
  const auto named = open_segment();
  const auto unnamed = open_segment("");
  get_word(named) = get_word(unnamed) = 1;
  EXPECT_EQ(get_word(open_segment()), 1);
  EXPECT_EQ(get_word(open_segment("other")), 0);
  EXPECT_EQ(get_word(open_segment("cache", 8192)), 0);
  EXPECT_EQ(get_word(open_segment("")), 0);
}

TEST_F(SharedProcesses, MemoryLastsExactlyUntilItsLastUserIsKilled) {
  std::list<ChildProcess> children;
  for (int index = 0; index < 8; ++index) children.emplace_back([&] { increment_and_stop(); });
  for (ChildProcess& child : children) ASSERT_TRUE(child.wait_until_stopped());
  ASSERT_TRUE(children.emplace_back([&] { increment_and_stop(); }).wait_until_stopped());
  for (; !children.empty(); children.pop_front()) EXPECT_EQ(get_word(open_segment()), 9);
  EXPECT_EQ(get_word(open_segment()), 0);
}

TEST_F(SharedProcesses, ForkedChildDoesNotKeepItsParentsSegment) {
  auto segment = open_segment();
  get_word(segment) = 1;
  ChildProcess child([] { std::ignore = raise(SIGSTOP); });
  ASSERT_TRUE(child.wait_until_stopped());
  segment.reset();
  EXPECT_EQ(get_word(open_segment()), 0);
}

TEST_F(SharedProcesses, FilesTakeNoSpaceInTheDirectoryAndAdmitOnlyTheirOwner) {
  namespace fs = std::filesystem;
  const auto segment = open_segment();
  get_word(segment) = 1;
  EXPECT_EQ(fs::directory_iterator(directory_)->file_size(), 0);
  size_t file_count = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
    const std::string target = fs::read_symlink(entry);
    if (!target.starts_with(directory_) && !target.starts_with("/memfd:batchstore")) continue;
    EXPECT_EQ(entry.status().permissions(), fs::perms::owner_read | fs::perms::owner_write);
    ++file_count;
  }
  EXPECT_EQ(file_count, 2);
}

TEST_F(SharedProcesses, MemoryIsPrivateWithoutATrustedLockFile) {
  const auto segment = open_segment();
  get_word(segment) = 1;
  std::filesystem::permissions(*std::filesystem::directory_iterator(directory_), std::filesystem::perms::all);
  EXPECT_EQ(get_word(open_segment()), 0);
  std::filesystem::remove_all(directory_);
  EXPECT_EQ(get_word(open_segment()), 0);
}

// During each pause, the other client reuses all the memory of the cache. A kill is a pause that never ends.
TEST_F(SharedProcesses, ClientThatPausesAtAnyInstructionNeitherBlocksNorCorruptsAnother) {
  constexpr size_t kPauseCount = 400;
  constexpr size_t kLookupsPerPause = 300;
  const size_t cache_bytes = HostCache::get_memory_bytes(12'000);
  const auto leader = open_segment("leader");
  const auto segment = open_segment("cache", cache_bytes);
  ModelClient client(segment->get_memory(), get_word(leader), 1);
  ChildProcess child([&] {
    const auto own_leader = open_segment("leader");
    const auto own_segment = open_segment("cache", cache_bytes);
    ModelClient paused_client(own_segment->get_memory(), get_word(own_leader), 2);
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    std::ignore = raise(SIGSTOP);
    while (paused_client.look_up_row()) {
    }
  });
  ASSERT_TRUE(child.wait_until_stopped());
  for (size_t pause = 0; pause < kPauseCount; ++pause) {
    for (uint64_t count = 1 + mix_bits(pause) % 200; count > 0; --count)
      ASSERT_TRUE(child.run_one_instruction());
    for (size_t count = 0; count < kLookupsPerPause; ++count) ASSERT_TRUE(client.look_up_row());
  }
  EXPECT_GT(client.hit_count, kPauseCount * kLookupsPerPause / 5);
}

}  // namespace
}  // namespace batchstore::cache
