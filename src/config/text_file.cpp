#include "config/text_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

namespace batchstore {
namespace {

bool sync_directory(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return false;
  const absl::Cleanup close_directory = [&] { close(descriptor); };
  return fsync(descriptor) == 0;
}

}  // namespace

bool write_fully(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = write(descriptor, text.data(), text.size());
    if (size < 0) return false;
    text.remove_prefix(static_cast<size_t>(size));
  }
  return true;
}

absl::StatusOr<std::string> read_text_file(const std::filesystem::path& path, size_t max_bytes) {
  const std::string context = "cannot read " + path.string();
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, context);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  struct stat attributes {};
  if (fstat(descriptor, &attributes) != 0) return absl::ErrnoToStatus(errno, context);
  const auto file_bytes = static_cast<size_t>(attributes.st_size);  // 0 for a pipe.
  std::string text;
  if (file_bytes <= max_bytes) text.reserve(file_bytes);
  std::array<char, 16384> chunk{};
  while (std::max(file_bytes, text.size()) <= max_bytes) {
    const ssize_t size = read(descriptor, chunk.data(), chunk.size());
    if (size < 0) return absl::ErrnoToStatus(errno, context);
    if (size == 0) return text;
    text.append(chunk.data(), static_cast<size_t>(size));
  }
  return make_invalid_argument("{}: it is larger than the limit of {} bytes", context, max_bytes);
}

absl::Status write_text_file(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  const std::string context = "cannot write " + path.string();
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return absl::ErrnoToStatus(errno, context);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  if (fchmod(descriptor, mode) == 0 && write_fully(descriptor, text) && fsync(descriptor) == 0 &&
      rename(temporary_path.c_str(), path.c_str()) == 0 && sync_directory(get_parent_directory(path))) {
    return absl::OkStatus();
  }
  absl::Status status = absl::ErrnoToStatus(errno, context);
  unlink(temporary_path.c_str());
  return status;
}

absl::Status create_directory_tree(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  return error ? absl::ErrnoToStatus(error.value(), "cannot create directory " + directory.string())
               : absl::OkStatus();
}

std::filesystem::path get_parent_directory(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::absolute(path, error).parent_path();
}

}  // namespace batchstore
