// Direct reads on real files, and the choice between them and the page cache.
#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <sys/uio.h>

#include "storage/direct_read_queue.h"
#include "storage/read_router.h"
#include "unit/io/loop_fixture.h"
#include "unit/storage/store_harness.h"

namespace batchstore::storage {
namespace {

class DirectReadQueueTest : public LoopTest {
 protected:
  void SetUp() override {
    descriptor_ = FileDescriptor(::open((scratch_ / "file").c_str(), O_RDWR | O_CREAT, 0600));
    ASSERT_EQ(::write(descriptor_.get(), content_.data(), content_.size()), std::ssize(content_));
    ASSERT_EQ(::fsync(descriptor_.get()), 0);
    char ignored = 0;
    const iovec vector{&ignored, 1};
    const bool lacks_nowait =
        ::preadv2(descriptor_.get(), &vector, 1, 0, RWF_NOWAIT) < 0 && errno == EOPNOTSUPP;
    if (lacks_nowait || ::fcntl(descriptor_.get(), F_SETFL, O_DIRECT) != 0) {
      GTEST_SKIP() << "the scratch directory's file system lacks direct I/O or RWF_NOWAIT";
    }
  }

  Buffer read_range(int descriptor, uint64_t offset, size_t size) {
    std::optional<Buffer> result;
    queue_->submit_read({nullptr, descriptor, offset, size,
                         [&](Bytes bytes) { result.emplace(bytes.begin(), bytes.end()); }});
    EXPECT_FALSE(result) << "the callback ran inline";
    BATCHSTORE_CHECK(run_until([&] { return result.has_value(); }));
    return *result;
  }

  // Retries, because the kernel refuses a read while the device's queue is full.
  void start_verified_read(uint64_t offset, size_t size) {
    queue_->submit_read({nullptr, descriptor_.get(), offset, size, [this, offset, size](Bytes bytes) {
                           if (bytes.empty()) return start_verified_read(offset, size);
                           EXPECT_TRUE(std::ranges::equal(bytes, Bytes(content_).subspan(offset, size)))
                               << offset;
                           ++verified_count_;
                         }});
  }

  size_t verified_count_ = 0;
  ScratchDirectory scratch_;
  const Buffer content_ = make_symbol(1, 100'000);
  FileDescriptor descriptor_;
  std::unique_ptr<DirectReadQueue> queue_ = DirectReadQueue::create(*loop_).value();
};

TEST_F(DirectReadQueueTest, QueuesUnalignedReadsBeyondTheActiveLimit) {
  constexpr size_t kReadCount = 4 * DirectReadQueue::kMaxActiveReads;
  for (size_t index = 0; index < kReadCount; ++index) {
    const size_t size = 1 + mix_bits(index) % 20'000;
    start_verified_read(content_.size() - size - index * 101, size);
  }
  EXPECT_TRUE(run_until([&] { return verified_count_ == kReadCount; }));
}

TEST_F(DirectReadQueueTest, AShortOrRefusedReadYieldsNoBytes) {
  EXPECT_TRUE(read_range(descriptor_.get(), content_.size() - 1, 2).empty());
  EXPECT_TRUE(read_range(-1, 0, 1).empty());
}

TEST_F(DirectReadQueueTest, ACallbackMayDestroyTheQueue) {
  size_t callback_count = 0;
  for (const int descriptor : {descriptor_.get(), descriptor_.get(), -1}) {
    queue_->submit_read({nullptr, descriptor, 0, 1, [&](Bytes) {
                           ++callback_count;
                           queue_.reset();
                         }});
  }
  EXPECT_TRUE(run_until([&] { return queue_ == nullptr; }));
  EXPECT_EQ(callback_count, 1U);
}

// Uniform reads through a model of a FIFO page cache.
class ReadRouterTest : public testing::Test {
 protected:
  static constexpr size_t kSymbolCount = 10'000;

  // Returns the share of kSymbolCount reads that use the page cache.
  double measure_page_cache_share(size_t cache_capacity) {
    size_t page_cache_read_count = 0;
    for (size_t count = 0; count < kSymbolCount; ++count) {
      if (!router_.choose_page_cache()) continue;
      ++page_cache_read_count;
      const uint64_t offset = random_.draw_index(kSymbolCount);
      const bool is_hit = !cached_offsets_.insert(offset).second;
      router_.record_page_cache_read({.offset = offset}, is_hit);
      if (!is_hit) eviction_order_.push_back(offset);
      if (eviction_order_.size() <= cache_capacity) continue;
      cached_offsets_.erase(eviction_order_.front());
      eviction_order_.pop_front();
    }
    return static_cast<double>(page_cache_read_count) / kSymbolCount;
  }

  simulation::Random random_{1};
  absl::flat_hash_set<uint64_t> cached_offsets_;
  std::deque<uint64_t> eviction_order_;
  ReadRouter router_{StoreOptions().hit_rate_window_reads, [this](const FileLocation& location) {
                       return cached_offsets_.contains(location.offset);
                     }};
};

TEST_F(ReadRouterTest, AllReadsFillAPageCacheThatEvictsNothing) {
  for (int pass = 0; pass < 3; ++pass) EXPECT_EQ(measure_page_cache_share(kSymbolCount), 1);
}

TEST_F(ReadRouterTest, BypassesAPageCacheWithATenthOfTheDataUntilItGrows) {
  measure_page_cache_share(1000);
  for (int pass = 0; pass < 10; ++pass) EXPECT_LT(measure_page_cache_share(1000), 0.05);
  for (int pass = 0; pass < 6; ++pass) measure_page_cache_share(kSymbolCount);
  EXPECT_EQ(measure_page_cache_share(kSymbolCount), 1);
}

TEST_F(ReadRouterTest, BypassesASmallPageCacheUntilItGrows) {
  EXPECT_LT(measure_page_cache_share(100), 0.3);
  EXPECT_LT(measure_page_cache_share(100), 0.05);
  for (int pass = 0; pass < 6; ++pass) measure_page_cache_share(kSymbolCount);
  EXPECT_EQ(measure_page_cache_share(kSymbolCount), 1);
}

}  // namespace
}  // namespace batchstore::storage
