#include "storage/log_restoration.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "storage/file_names.h"
#include "storage/log_format.h"

namespace batchstore::storage {

absl::Status restore_log_if_deleted(const StoreDirectory& directory, const std::string& name,
                                    std::shared_ptr<File>& file) {
  if (absl::Status status = file->check_name(); !absl::IsNotFound(status)) return status;
  spdlog::error("the file {} was deleted; restoring it from its open descriptor",
                directory.get_full_name(name));
  // Under `name`, an incomplete copy would pass for a shorter log.
  BATCHSTORE_ASSIGN_OR_RETURN(const std::shared_ptr<File> copy,
                              directory.open_file(kNextLogName, OpenMode::kCreate));
  BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t size, file->get_size());
  BATCHSTORE_RETURN_IF_ERROR(copy->truncate(0));
  BATCHSTORE_RETURN_IF_ERROR(
      directory.get_reserve().run_with_reserve([&] { return copy->allocate(0, size); }));
  Buffer chunk;
  for (uint64_t offset = 0; offset < size; offset += chunk.size()) {
    chunk.resize(std::min(kFullBatchBytes, size - offset));
    BATCHSTORE_RETURN_IF_ERROR(file->read(offset, chunk));
    BATCHSTORE_RETURN_IF_ERROR(directory.write_file(*copy, offset, chunk));
  }
  BATCHSTORE_RETURN_IF_ERROR(copy->sync());
  BATCHSTORE_RETURN_IF_ERROR(directory.rename_file(kNextLogName, name));
  BATCHSTORE_RETURN_IF_ERROR(directory.sync_directory());
  BATCHSTORE_ASSIGN_OR_RETURN(file, directory.open_file(name, OpenMode::kExisting));
  return absl::OkStatus();
}

}  // namespace batchstore::storage
