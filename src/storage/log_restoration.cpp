#include "storage/log_restoration.h"

#include "storage/file_names.h"
#include "storage/file_restoration.h"

namespace batchstore::storage {

absl::Status restore_log_if_deleted(const StoreDirectory& directory, const std::string& name,
                                    std::shared_ptr<File>& file) {
  if (absl::Status status = file->check_name(); !absl::IsNotFound(status)) return status;
  return restore_file(directory, kNextLogName, name, file);
}

}  // namespace batchstore::storage
