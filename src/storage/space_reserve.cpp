#include "storage/space_reserve.h"

#include "common/check.h"
#include "common/errors.h"
#include "storage/file_names.h"

namespace batchstore::storage {
namespace {

// Small, because another program may take whatever the operation leaves free.
constexpr uint64_t kFirstReleaseBytes = uint64_t{16} << 10U;

}  // namespace

absl::Status SpaceReserve::run_with_reserve(absl::FunctionRef<absl::Status()> operation) {
  absl::Status status = operation();
  if (!absl::IsResourceExhausted(status)) return status;
  const std::scoped_lock lock(mutex_);
  uint64_t size = open_and_get_size(OpenMode::kExisting).value_or(0);
  for (uint64_t release_bytes = kFirstReleaseBytes; size > 0 && absl::IsResourceExhausted(status);
       release_bytes *= 2) {
    BATCHSTORE_PROBE("storage.reserve_released");
    was_released_ = true;
    size -= std::min(size, release_bytes);
    BATCHSTORE_RETURN_IF_ERROR(file_->truncate(size));
    status = operation();
  }
  return status;
}

absl::StatusOr<DiskSpace> SpaceReserve::resize_reserve(uint64_t min_bytes, uint64_t max_bytes) {
  const std::scoped_lock lock(mutex_);
  was_released_ = false;
  BATCHSTORE_ASSIGN_OR_RETURN(DiskSpace space, files_.get_disk_space());
  const absl::StatusOr<uint64_t> size = open_and_get_size(OpenMode::kCreate);
  if (absl::IsResourceExhausted(size.status())) return space;
  BATCHSTORE_RETURN_IF_ERROR(size.status());
  space.available_bytes += *size;
  const uint64_t new_size =
      std::min((min_bytes + max_bytes) / 2, space.available_bytes) / kBlockBytes * kBlockBytes;
  if (*size > max_bytes) {
    BATCHSTORE_RETURN_IF_ERROR(file_->truncate(new_size));
  } else if (*size < std::min(min_bytes, new_size)) {
    absl::Status status = file_->allocate(0, new_size);
    if (!status.ok() && !absl::IsResourceExhausted(status)) return status;
  }
  return space;
}

absl::StatusOr<uint64_t> SpaceReserve::open_and_get_size(OpenMode mode) {
  if (file_ != nullptr) return file_->get_size();
  BATCHSTORE_ASSIGN_OR_RETURN(file_, files_.open_file(kReserveName, mode));
  BATCHSTORE_ASSIGN_OR_RETURN(const uint64_t size, file_->get_size());
  // A copy of the data directory may have made the file sparse. If the disk is full, it stays so.
  if (size > 0) file_->allocate(0, size).IgnoreError();
  return size;
}

}  // namespace batchstore::storage
