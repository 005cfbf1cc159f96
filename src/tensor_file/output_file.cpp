#include "tensor_file/output_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <random>

namespace batchstore {

OutputFile::~OutputFile() {
  if (file_) unlink(temporary_path_.c_str());
}

absl::Status OutputFile::open_file(const std::filesystem::path& path) {
  std::error_code error;
  path_ = std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  if (error) return make_invalid_argument("{}: {}", path.string(), error.message());
  if (std::filesystem::exists(path_, error) && !std::filesystem::is_regular_file(path_, error)) {
    return make_invalid_argument("{}: not a regular file", path.string());
  }
  temporary_path_ = path_.parent_path() / fmt::format("batchstore-{:08x}.partial", std::random_device()());
  file_.reset(std::fopen(temporary_path_.c_str(), "wbxe"));
  return file_ ? absl::OkStatus() : make_file_error(path, "cannot create");
}

absl::Status OutputFile::append_bytes(Bytes data) {
  const size_t written_bytes = std::fwrite(data.data(), 1, data.size(), file_.get());
  if (written_bytes != data.size()) return make_file_error(path_, "cannot write");
  // Starts the writeback of dirty pages, and frees those already written, so the file neither fills the page
  // cache nor leaves the device idle until commit_file. The fsync there reports a failed writeback.
  posix_fadvise(fileno(file_.get()), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

absl::Status OutputFile::commit_file() {
  if (std::fflush(file_.get()) != 0 || fsync(fileno(file_.get())) != 0) {
    return make_file_error(path_, "cannot write");
  }
  if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0)
    return make_file_error(path_, "cannot rename");
  file_.reset();
  const FileHandle directory(std::fopen(path_.parent_path().c_str(), "re"));
  if (directory && fsync(fileno(directory.get())) == 0) return absl::OkStatus();
  return make_file_error(path_.parent_path(), "cannot sync");
}

}  // namespace batchstore
