#include "coordinator/log_stamp_file.h"

#include <gmock/gmock.h>

#include <fstream>

namespace batchstore {
namespace {

class LogStampFileTest : public testing::Test {
 protected:
  ~LogStampFileTest() override { std::filesystem::remove_all(path_.parent_path()); }

  const std::filesystem::path path_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("log-stamps-{}", getpid()) / "file";
};

TEST_F(LogStampFileTest, SharesStampsAndKeepsThemWhenServersAreAdded) {
  auto first = LogStampFile::open(path_, 2).value();
  first->get_table().raise_stamp(1, 0, make_stamp(3, 7));
  LogStampFile::open(path_, 2).value()->get_table().raise_stamp(1, 0, make_stamp(3, 6));
  EXPECT_EQ(first->get_table().get_stamp(1, 0), make_stamp(3, 7));
  first.reset();

  const auto grown = LogStampFile::open(path_, 1000).value();
  EXPECT_EQ(grown->get_table().get_stamp(1, 0), make_stamp(3, 7));
  EXPECT_EQ(grown->get_table().get_stamp(999, 0), 0);
}

TEST_F(LogStampFileTest, OrdersStampsByHistoryFirst) {
  const auto file = LogStampFile::open(path_, 2).value();
  const LogStampTable table = file->get_table();
  for (const ServerId server : {0, 1}) table.raise_stamp(server, 5, make_stamp(9, 0));
  table.raise_stamp(0, 6, make_stamp(2, 1));
  table.raise_stamp(0, 5, make_stamp(10, 0));
  EXPECT_EQ(table.get_stamp(0, 6), make_stamp(2, 1));
  EXPECT_EQ(table.get_stamp(1, 6), 0);
  EXPECT_THAT(table.find_latest_epoch(), testing::Pair(6, 2));
}

TEST_F(LogStampFileTest, RefusesAnotherFormat) {
  create_directories(path_.parent_path());
  std::ofstream(path_) << "some other content";
  EXPECT_THAT(LogStampFile::open(path_, 2).status().ToString(), testing::HasSubstr("move it aside"));
}

}  // namespace
}  // namespace batchstore
