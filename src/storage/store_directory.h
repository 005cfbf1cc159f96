// The files of one store in a data directory. A damaged store stays in the directory while its replacement is
// built, so each store has a number, which is a suffix of its file names unless it is 0.
#pragma once

#include <optional>

#include "storage/space_reserve.h"

namespace batchstore::storage {

// Returns the number of the store that owns the file `full_name`, if any does.
std::optional<uint32_t> parse_store_number(const std::string& full_name);

// Thread-safe. Every call blocks. Names are those of file_names.h. Calls that need space may use the reserve.
class StoreDirectory {
 public:
  StoreDirectory(FileSystem& files, SpaceReserve& reserve, uint32_t store_number)
      : files_(&files), reserve_(&reserve), store_number_(store_number) {}

  // Returns the numbers of all stores that have a file in the data directory, in increasing order.
  static absl::StatusOr<std::vector<uint32_t>> list_store_numbers(FileSystem& files);

  uint32_t get_store_number() const { return store_number_; }
  // Returns the file's name in the data directory.
  std::string get_full_name(const std::string& name) const;

  absl::StatusOr<std::shared_ptr<File>> open_file(const std::string& name, OpenMode mode) const;
  absl::StatusOr<std::vector<std::string>> list_files() const;
  absl::Status rename_file(const std::string& old_name, const std::string& new_name) const;
  // Succeeds if the file does not exist.
  absl::Status remove_file(const std::string& name) const;
  absl::Status sync_directory() const { return files_->sync_directory(); }
  absl::Status write_file(File& file, uint64_t offset, Bytes data) const;
  // Does not wait for the device.
  absl::StatusOr<DiskSpace> get_disk_space() const { return files_->get_disk_space(); }
  SpaceReserve& get_reserve() const { return *reserve_; }

  // Returns false if the store has no files, or was being created or erased.
  absl::StatusOr<bool> has_content() const;
  // Leaves only the file kIncompleteName. After a crash, the store is intact or has no content.
  absl::Status remove_content() const;
  // Removes the files of all other stores.
  absl::Status erase_other_stores() const;

 private:
  FileSystem* files_;
  SpaceReserve* reserve_;
  uint32_t store_number_;
};

}  // namespace batchstore::storage
