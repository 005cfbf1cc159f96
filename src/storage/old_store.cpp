#include "storage/old_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "io/file_descriptor.h"
#include "storage/store_directory.h"

namespace batchstore::storage {
namespace {

using std::filesystem::path;

constexpr const char* kPartialName = "old-store-partial";

// Throws std::filesystem::filesystem_error, like the calls around it.
void sync_directory(const path& directory) {
  if (fsync(FileDescriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)).get()) != 0)
    throw std::filesystem::filesystem_error("cannot sync", directory, {errno, std::generic_category()});
}

absl::Status move_store_files(const path& data_directory, bool begins_move) try {
  const path partial_directory = data_directory / kPartialName;
  if (begins_move) create_directory(partial_directory);
  if (!exists(partial_directory)) return absl::OkStatus();
  sync_directory(data_directory);
  const std::vector<path> files(std::filesystem::directory_iterator(data_directory), {});
  for (const path& file : files) {
    if (parse_store_number(file.filename())) rename(file, partial_directory / file.filename());
  }
  sync_directory(partial_directory);
  sync_directory(data_directory);
  path target;
  for (uint32_t number = 1; target.empty() || exists(target); ++number)
    target = data_directory / fmt::format("old-store-{}", number);
  rename(partial_directory, target);
  sync_directory(data_directory);
  spdlog::warn("moved the old store to {}; delete that directory unless you need its data", target.string());
  return absl::OkStatus();
} catch (const std::filesystem::filesystem_error& error) {
  return absl::FailedPreconditionError(fmt::format("cannot move the old store aside: {}", error.what()));
}

}  // namespace

absl::Status move_store_aside(const path& data_directory) {
  return move_store_files(data_directory, /*begins_move=*/true);
}

absl::Status finish_store_move(const path& data_directory) {
  return move_store_files(data_directory, /*begins_move=*/false);
}

}  // namespace batchstore::storage
