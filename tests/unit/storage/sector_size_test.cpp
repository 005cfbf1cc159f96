#include "storage/sector_size.h"

#include <gtest/gtest.h>

#include <fstream>

#include "unit/io/loop_fixture.h"

namespace batchstore::storage {
namespace {

// Imitates sysfs, where a partition's directory is inside its disk's, and is reached through a link.
class SectorSizeTest : public testing::Test {
 protected:
  void create_disk(size_t physical_bytes) const {
    std::filesystem::create_directories(disk_ / "queue");
    std::filesystem::create_directories(disk_ / "sda1");
    std::ofstream(disk_ / "queue/physical_block_size") << physical_bytes << '\n';
    std::ofstream(disk_ / "sda1/partition") << "1\n";
    std::filesystem::create_directory_symlink(disk_ / "sda1", partition_);
  }

  ScratchDirectory scratch_;
  std::filesystem::path disk_ = scratch_ / "sda";
  std::filesystem::path partition_ = scratch_ / "8:1";
};

TEST_F(SectorSizeTest, ThePhysicalSectorOverridesASmallerLogicalOne) {
  create_disk(4096);
  EXPECT_EQ(choose_sector_bytes(512, disk_), 4096U);
  EXPECT_EQ(choose_sector_bytes(512, partition_), 4096U);
}

TEST_F(SectorSizeTest, ASmallPhysicalSectorIsUsedOnlyIfDirectIoAllowsIt) {
  create_disk(512);
  EXPECT_EQ(choose_sector_bytes(512, disk_), 512U);
  EXPECT_EQ(choose_sector_bytes(512, partition_), 512U);
  EXPECT_EQ(choose_sector_bytes(4096, disk_), 4096U);
  EXPECT_EQ(choose_sector_bytes(0, disk_), 4096U);
}

TEST_F(SectorSizeTest, AnUnknownDeviceGetsWholeBlocks) { EXPECT_EQ(choose_sector_bytes(512, disk_), 4096U); }

}  // namespace
}  // namespace batchstore::storage
