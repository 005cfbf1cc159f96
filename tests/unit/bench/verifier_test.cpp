#include "bench/verifier.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <numeric>

#include "bench/row_content.h"
#include "common/bytes.h"

namespace batchstore {
namespace {

constexpr size_t kRowBytes = 256;
constexpr int64_t kId = 7;
constexpr uint64_t kOldVersion = make_stamp(1, 5);
constexpr uint64_t kNewVersion = make_stamp(2, 1);
constexpr uint64_t kOldTag = 100;
constexpr uint64_t kNewTag = 200;

Buffer make_row(uint64_t tag, uint64_t id = kId) {
  Buffer row(kRowBytes);
  fill_row(id, tag, row);
  return row;
}

// One call on row kId, which starts when it is constructed.
class TestCall {
 public:
  explicit TestCall(const Verifier& verifier) : verifier_(verifier) {
    verifier.get_minimum_versions({&kId, 1}, {&minimum_version_, 1});
  }

  std::string finish_read(uint64_t version, Buffer row) {
    return describe_verdict(verifier_.check_read(make_record(version), row));
  }
  std::string finish_write(uint64_t version, uint64_t tag) {
    return describe_verdict(verifier_.check_write(make_record(version), tag));
  }

 private:
  CallRecord make_record(const uint64_t& version) const {
    return {{&kId, 1}, {&minimum_version_, 1}, {&version, 1}, 1024, 2000};
  }
  static std::string describe_verdict(const Verdict& verdict) {
    if (verdict.wrong_rows != 0) return "wrong";
    return verdict.stale_rows != 0 ? "stale" : "correct";
  }

  const Verifier& verifier_;
  uint64_t minimum_version_ = 0;
};

class VerifierTest : public testing::Test {
 protected:
  Verifier verifier_{{.row_count = 100, .observed_row_count = RowPermutation(100, 0).get_rank(kId) + 1}};
};

TEST_F(VerifierTest, DetectsEveryFlippedBit) {
  EXPECT_EQ(TestCall(verifier_).finish_read(kOldVersion, make_row(kOldTag)), "correct");
  for (size_t bit = 0; bit < kRowBytes * 8; ++bit) {
    Buffer row = make_row(kOldTag);
    row[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_EQ(TestCall(verifier_).finish_read(kOldVersion + 1 + bit, row), "wrong") << bit;
  }
}

TEST_F(VerifierTest, DetectsOtherTornAndMisdecodedRows) {
  EXPECT_EQ(TestCall(verifier_).finish_read(kImportedVersion, make_row(kImportedTag, kId + 1)), "wrong");
  EXPECT_EQ(TestCall(verifier_).finish_read(0, Buffer(kRowBytes)), "wrong");
  Buffer torn = make_row(kOldTag);
  std::copy_n(make_row(kNewTag).begin(), kRowBytes / 2, torn.begin());
  EXPECT_EQ(TestCall(verifier_).finish_read(kNewVersion, torn), "wrong");
  Buffer misdecoded = make_row(kNewTag);  // A neighbour that was cancelled at another version.
  xor_bytes(misdecoded, make_row(kOldTag, kId + 1));
  xor_bytes(misdecoded, make_row(kImportedTag, kId + 1));
  EXPECT_EQ(TestCall(verifier_).finish_read(kNewVersion, misdecoded), "wrong");
}

TEST_F(VerifierTest, DetectsABufferThatWasNotFilledAgain) {
  Buffer row = make_row(kImportedTag);
  const uint64_t version = kImportedVersion;
  const CallRecord record{{&kId, 1}, {&version, 1}, {&version, 1}};
  EXPECT_EQ(verifier_.check_read(record, row).wrong_rows, 0);
  EXPECT_EQ(verifier_.check_read(record, row).wrong_rows, 1);
}

TEST_F(VerifierTest, DetectsOldContentUnderANewVersion) {
  EXPECT_EQ(TestCall(verifier_).finish_read(kOldVersion, make_row(kImportedTag)), "wrong");
  EXPECT_EQ(TestCall(verifier_).finish_write(kNewVersion, kNewTag), "correct");
  EXPECT_EQ(TestCall(verifier_).finish_read(kNewVersion, make_row(kOldTag)), "wrong");
}

TEST_F(VerifierTest, DetectsAReadOlderThanAWriteAcknowledgedInAnotherProcess) {
  TestCall concurrent_read(verifier_);
  const pid_t writer = fork();
  if (writer == 0) _exit(TestCall(verifier_).finish_write(kNewVersion, kNewTag) == "correct" ? 0 : 1);
  int exit_status = -1;
  waitpid(writer, &exit_status, 0);
  ASSERT_EQ(exit_status, 0);
  EXPECT_EQ(concurrent_read.finish_read(kImportedVersion, make_row(kImportedTag)), "correct");
  EXPECT_EQ(TestCall(verifier_).finish_read(kImportedVersion, make_row(kImportedTag)), "stale");
  EXPECT_EQ(TestCall(verifier_).finish_read(kNewVersion, make_row(kNewTag)), "correct");
}

TEST_F(VerifierTest, DetectsAReadOlderThanAnEarlierReadOfAReusedTable) {
  EXPECT_EQ(TestCall(verifier_).finish_read(kOldVersion, make_row(kOldTag)), "correct");
  EXPECT_EQ(TestCall(verifier_).finish_read(kNewVersion, make_row(kNewTag)), "correct");
  EXPECT_EQ(TestCall(verifier_).finish_read(kOldVersion, make_row(kOldTag)), "stale");
}

TEST_F(VerifierTest, AcceptsConcurrentWritesInEitherOrder) {
  TestCall first_write(verifier_);
  EXPECT_EQ(TestCall(verifier_).finish_write(kNewVersion, kNewTag), "correct");
  EXPECT_EQ(first_write.finish_write(kOldVersion, kOldTag), "correct");
  EXPECT_EQ(TestCall(verifier_).finish_read(kOldVersion, make_row(kOldTag)), "stale");
  EXPECT_EQ(TestCall(verifier_).finish_write(kOldVersion + 1, 300), "stale");
  EXPECT_EQ(TestCall(verifier_).finish_write(0, 400), "correct");
}

TEST_F(VerifierTest, DetectsTwoWritesWithOneVersion) {
  TestCall first_write(verifier_);
  EXPECT_EQ(TestCall(verifier_).finish_write(kNewVersion, kNewTag), "correct");
  EXPECT_EQ(first_write.finish_write(kNewVersion, kOldTag), "wrong");
}

TEST_F(VerifierTest, RecordsObservations) {
  TestCall(verifier_).finish_read(kOldVersion, make_row(kOldTag));
  const std::vector<VersionRecord> records = verifier_.list_observations();
  ASSERT_EQ(records.size(), 1);
  const VersionRecord& record = records.front();
  EXPECT_EQ(std::tuple(record.id, record.version, record.tag), std::tuple(kId, kOldVersion, kOldTag));
  EXPECT_EQ(std::tuple(record.last_read_start_time, ~record.inverted_first_end_time), std::tuple(1024, 2000));
}

// Unlike kId in VerifierTest, no row is observed, so reads take the shortcut of NewestVersion.
TEST(BatchVerifier, ChecksEachRowOfABatchedWriteWithRepeatedIds) {
  const Verifier verifier({.row_count = 100});
  const std::vector<int64_t> ids = {3, kId, 9, kId};
  std::vector<uint64_t> minimum_versions(ids.size());
  const auto write_batch = [&](const std::vector<uint64_t>& versions, uint64_t tag) {
    verifier.get_minimum_versions(ids, minimum_versions);
    const Verdict verdict = verifier.check_write({ids, minimum_versions, versions}, tag);
    return verdict.wrong_rows + verdict.stale_rows;
  };
  EXPECT_EQ(write_batch({kOldVersion + 1, kOldVersion, kOldVersion + 2, kOldVersion}, kOldTag), 0);
  EXPECT_EQ(TestCall(verifier).finish_read(kOldVersion, make_row(kOldTag)), "correct");
  EXPECT_EQ(write_batch({kNewVersion + 1, kNewVersion, kOldVersion, kNewVersion}, kNewTag), 1);
  EXPECT_EQ(TestCall(verifier).finish_read(kNewVersion, make_row(kNewTag)), "correct");
  EXPECT_EQ(TestCall(verifier).finish_read(kNewVersion, make_row(kOldTag)), "wrong");
  EXPECT_EQ(TestCall(verifier).finish_read(kNewVersion, make_row(kNewTag, 9)), "wrong");
  EXPECT_EQ(TestCall(verifier).finish_read(kOldVersion, make_row(kOldTag)), "stale");
  EXPECT_EQ(TestCall(verifier).finish_read(kOldVersion, make_row(kNewTag)), "wrong");
}

TEST(BatchVerifier, TracksEveryRowOfALargeTable) {
  constexpr int64_t kRowCount = 1'000'000;
  const Verifier verifier({.row_count = kRowCount});
  std::vector<int64_t> ids(kRowCount);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<uint64_t> minimum_versions(kRowCount);
  std::vector<uint64_t> versions(kRowCount);
  std::iota(versions.begin(), versions.end(), kOldVersion);
  verifier.get_minimum_versions(ids, minimum_versions);
  EXPECT_EQ(verifier.check_write({ids, minimum_versions, versions}, kOldTag).untracked_rows, 0);
  verifier.get_minimum_versions(ids, minimum_versions);
  EXPECT_TRUE(minimum_versions == versions);
}

TEST(RowContent, DetectsAChangeOfEachWordAtEverySize) {
  for (size_t row_bytes = kMinBenchRowBytes; row_bytes <= 200; row_bytes += 8) {
    Buffer row(row_bytes);
    fill_row(kId, kOldTag, row);
    ASSERT_EQ(decode_row_tag(kId, row), kOldTag) << row_bytes;
    for (size_t offset = 0; offset < row_bytes; offset += 8) {
      Buffer changed_row = row;
      changed_row[offset] ^= std::byte{1};
      ASSERT_EQ(decode_row_tag(kId, changed_row), std::nullopt) << row_bytes << " " << offset;
    }
  }
}

TEST(SparseVerifier, AcceptsZerosOnlyBeforeTheFirstWrite) {
  const Verifier verifier({.row_count = 2'000'000'000, .is_sparse = true});
  EXPECT_EQ(TestCall(verifier).finish_read(0, Buffer(kRowBytes)), "correct");
  EXPECT_EQ(TestCall(verifier).finish_read(0, make_row(kOldTag)), "wrong");
  EXPECT_EQ(TestCall(verifier).finish_write(kOldVersion, kOldTag), "correct");
  EXPECT_EQ(TestCall(verifier).finish_read(0, Buffer(kRowBytes)), "stale");
}

}  // namespace
}  // namespace batchstore
