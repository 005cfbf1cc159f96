#include "coordinator/log_stamp_file.h"

#include <gmock/gmock.h>

#include <csignal>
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

TEST_F(LogStampFileTest, IsValidAfterATruncationWhileOpen) {
  constexpr ServerId kServerCount = 1000;
  for (const size_t byte_count : {0, 3, 20, 4096, 16'001}) {
    auto file = LogStampFile::open(path_, kServerCount).value();
    resize_file(path_, byte_count);
    file->get_table().raise_stamp(0, 5, make_stamp(3, 7));
    file.reset();
    ASSERT_EQ(file_size(path_), LogStampTable::count_words(kServerCount) * sizeof(uint64_t)) << byte_count;
    file = LogStampFile::open(path_, kServerCount).value();
    file->get_table().raise_stamp(kServerCount - 1, 5, make_stamp(4, 1));
    EXPECT_THAT(file->get_table().find_latest_epoch(), testing::Pair(5, 4)) << byte_count;
  }
}

TEST_F(LogStampFileTest, KeepsAStampWhoseStoreRaisedABusError) {
  auto file = LogStampFile::open(path_, 2).value();
  resize_file(path_, 0);
  file->get_table().raise_stamp(1, 5, make_stamp(3, 7));
  file.reset();
  EXPECT_EQ(LogStampFile::open(path_, 2).value()->get_table().get_stamp(1, 5), make_stamp(3, 7));
}

TEST_F(LogStampFileTest, AnotherBusErrorEndsTheProcess) {
  const auto raise_bus_error = [&] {
    const auto file = LogStampFile::open(path_, 2).value();
    std::ignore = std::raise(SIGBUS);
  };
  EXPECT_EXIT(raise_bus_error(), testing::KilledBySignal(SIGBUS), "");
}

}  // namespace
}  // namespace batchstore
