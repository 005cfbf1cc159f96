#include "storage/file_restoration.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "storage/log_format.h"

namespace batchstore::storage {
namespace {

absl::Status copy_file_durably(const StoreDirectory& directory, File& source, File& destination) {
  BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t size, source.get_size());
  BATCHSTORE_RETURN_IF_ERROR(destination.truncate(0));
  BATCHSTORE_RETURN_IF_ERROR(
      directory.get_reserve().run_with_reserve([&] { return destination.allocate(0, size); }));
  Buffer chunk;
  for (uint64_t offset = 0; offset < size; offset += chunk.size()) {
    chunk.resize(std::min(kFullBatchBytes, size - offset));
    BATCHSTORE_RETURN_IF_ERROR(source.read(offset, chunk));
    BATCHSTORE_RETURN_IF_ERROR(directory.write_file(destination, offset, chunk));
  }
  return destination.sync();
}

}  // namespace

absl::Status restore_file(const StoreDirectory& directory, const std::string& temporary_name,
                          const std::string& name, std::shared_ptr<File>& file) {
  while (true) {
    spdlog::error("the file {} was deleted; restoring it from its open descriptor",
                  directory.get_full_name(name));
    // Under `name`, an incomplete copy would pass for a shorter file.
    BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> copy,
                                directory.open_file(temporary_name, OpenMode::kCreate));
    BATCHSTORE_RETURN_IF_ERROR(copy_file_durably(directory, *file, *copy));
    const absl::Status status = directory.rename_file(temporary_name, name);
    // If the copy still has its name, the data directory was replaced, and every attempt would fail.
    if (absl::IsNotFound(status) && absl::IsNotFound(copy->check_name())) continue;
    BATCHSTORE_RETURN_IF_ERROR(status);
    BATCHSTORE_RETURN_IF_ERROR(directory.sync_directory());
    absl::StatusOr<std::shared_ptr<File>> renamed_copy = directory.open_file(name, OpenMode::kExisting);
    if (absl::IsNotFound(renamed_copy.status())) continue;
    BATCHSTORE_ASSIGN_OR_RETURN(file, std::move(renamed_copy));
    return absl::OkStatus();
  }
}

}  // namespace batchstore::storage
