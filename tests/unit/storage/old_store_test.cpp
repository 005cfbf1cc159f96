#include "storage/old_store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

namespace batchstore::storage {
namespace {

class OldStore : public testing::Test {
 protected:
  ~OldStore() override { std::filesystem::remove_all(directory_); }

  void create_files(const std::vector<std::string>& names) const {
    for (const std::string& name : names) {
      create_directories((directory_ / name).parent_path());
      std::ofstream(directory_ / name) << name;
    }
  }

  std::vector<std::string> list_files() const {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_)) {
      if (entry.is_regular_file()) names.push_back(entry.path().lexically_relative(directory_));
    }
    return names;
  }

  const std::filesystem::path directory_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("old-store-test-{}", getpid());
};

TEST_F(OldStore, IsMovedBesideEarlierOnesWithoutOtherFiles) {
  create_files({"checkpoint", "log-0.store1", "reserve", "notes", "old-store-1/checkpoint"});
  ASSERT_TRUE(move_store_aside(directory_).ok());
  EXPECT_THAT(list_files(),
              testing::UnorderedElementsAre("reserve", "notes", "old-store-1/checkpoint",
                                            "old-store-2/checkpoint", "old-store-2/log-0.store1"));
}

TEST_F(OldStore, IsMovedAtAStartOnlyAfterAnInterruption) {
  create_files({"log-0"});
  ASSERT_TRUE(finish_store_move(directory_).ok());
  EXPECT_THAT(list_files(), testing::ElementsAre("log-0"));
  create_files({"old-store-partial/checkpoint"});
  ASSERT_TRUE(finish_store_move(directory_).ok());
  EXPECT_THAT(list_files(), testing::UnorderedElementsAre("old-store-1/checkpoint", "old-store-1/log-0"));
}

}  // namespace
}  // namespace batchstore::storage
