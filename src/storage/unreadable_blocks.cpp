#include "storage/unreadable_blocks.h"

#include <spdlog/spdlog.h>

#include "common/errors.h"
#include "storage/file_names.h"

namespace batchstore::storage {
namespace {

// Independent read errors of any probability pass for a defect with a probability of at most 4^-kProbeCount.
constexpr int kProbeCount = 16;

// Returns whether all reads of the block at `offset` fail, and all interleaved reads of `control_file`
// succeed.
bool fails_while_control_succeeds(File& file, uint64_t offset, File& control_file) {
  Buffer block(kBlockBytes);
  for (int count = 0; count < kProbeCount; ++count) {
    if (file.read(offset, block).ok() || !control_file.read_directly(0, block).ok()) return false;
  }
  return true;
}

absl::Status confirm_read_error(const StoreDirectory& directory, File& file, uint64_t block_offset,
                                const absl::Status& error) {
  if (!absl::IsDataLoss(error)) return error;
  for (const std::string& name : {std::string(kCheckpointName), get_log_name(0), get_log_name(1)}) {
    const absl::StatusOr<std::shared_ptr<File>> control_file = directory.open_file(name, OpenMode::kExisting);
    if (control_file.ok() && fails_while_control_succeeds(file, block_offset, **control_file)) return error;
  }
  return absl::UnavailableError(error.message());
}

}  // namespace

absl::Status read_and_confirm_errors(const StoreDirectory& directory, File& file, uint64_t offset,
                                     MutableBytes output) {
  if (absl::Status status = file.read(offset, output); !absl::IsDataLoss(status)) return status;
  while (!output.empty()) {
    const size_t size = std::min(output.size(), kBlockBytes - offset % kBlockBytes);
    if (const absl::Status status = file.read(offset, output.first(size)); !status.ok())
      return confirm_read_error(directory, file, offset - offset % kBlockBytes, status);
    offset += size;
    output = output.subspan(size);
  }
  return absl::OkStatus();
}

}  // namespace batchstore::storage
