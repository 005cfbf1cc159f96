#include "storage/sector_size.h"

#include <fstream>

namespace batchstore::storage {

size_t choose_sector_bytes(size_t direct_io_alignment, const std::filesystem::path& device_directory) {
  std::error_code error;
  const bool is_partition = std::filesystem::exists(device_directory / "partition", error);
  size_t physical_bytes = 0;
  std::ifstream(device_directory / (is_partition ? ".." : ".") / "queue/physical_block_size") >>
      physical_bytes;
  return direct_io_alignment == kMinSectorBytes && physical_bytes == kMinSectorBytes ? kMinSectorBytes
                                                                                     : kBlockBytes;
}

}  // namespace batchstore::storage
