#include "tensor_file/output_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "client/api/cancellation_scope.h"

namespace batchstore {
namespace {

TEST(OutputFile, ACancelledCommitLeavesTheDestinationUnchanged) {
  const std::filesystem::path path = testing::TempDir() + "cancelled-commit-" + std::to_string(getpid());
  std::stop_source stop_source;
  const client::CancellationScope scope(stop_source.get_token());
  OutputFile file;
  ASSERT_TRUE(file.open_file(path).ok());
  stop_source.request_stop();
  EXPECT_TRUE(absl::IsCancelled(file.commit_file()));
  EXPECT_FALSE(std::filesystem::remove(path));
}

}  // namespace
}  // namespace batchstore
