#include "tensor_file/output_file.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <random>

#include "client/api/cancellation_scope.h"

namespace batchstore {
namespace {

constexpr const char* kAclAttribute = "system.posix_acl_access";

// Also removes an ACL that the file inherited from its directory. Returns false, with errno set, on failure.
bool copy_acl(const std::filesystem::path& source, int descriptor) {
  std::vector<char> acl(XATTR_SIZE_MAX);
  const ssize_t acl_bytes = getxattr(source.c_str(), kAclAttribute, acl.data(), acl.size());
  const int result =
      acl_bytes < 0 ? fremovexattr(descriptor, kAclAttribute)
                    : fsetxattr(descriptor, kAclAttribute, acl.data(), static_cast<size_t>(acl_bytes), 0);
  return result == 0 || errno == ENODATA || errno == ENOTSUP;
}

// Only root can keep another user as the owner. If the group cannot be kept either, only the owner has
// access.
bool copy_permissions(const std::filesystem::path& source, const struct stat& attributes, int descriptor) {
  if (fchown(descriptor, attributes.st_uid, attributes.st_gid) != 0 &&
      fchown(descriptor, static_cast<uid_t>(-1), attributes.st_gid) != 0) {
    return true;
  }
  return copy_acl(source, descriptor) && fchmod(descriptor, attributes.st_mode & ACCESSPERMS) == 0;
}

}  // namespace

OutputFile::~OutputFile() {
  if (file_) unlink(temporary_path_.c_str());
}

absl::Status OutputFile::open_file(const std::filesystem::path& path) {
  std::error_code error;
  path_ = std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  if (error) return make_invalid_argument("{}: {}", path.string(), error.message());
  struct stat attributes {};
  const bool exists = stat(path_.c_str(), &attributes) == 0;
  if (exists && !S_ISREG(attributes.st_mode))
    return make_invalid_argument("{}: not a regular file", path.string());
  if (exists && access(path_.c_str(), W_OK) != 0) return make_file_error(path, "cannot replace");
  temporary_path_ = path_.parent_path() / fmt::format("batchstore-{:08x}.partial", std::random_device()());
  const int descriptor =
      open(temporary_path_.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, exists ? 0600 : 0666);
  file_ = open_unbuffered_stream(descriptor);
  if (!file_) return make_file_error(path, "cannot create");
  if (!exists || copy_permissions(path_, attributes, descriptor)) return absl::OkStatus();
  return make_file_error(path, "cannot keep the permissions");
}

absl::Status OutputFile::check_free_space(uint64_t required_bytes) const {
  struct statvfs file_system {};
  if (fstatvfs(fileno(file_.get()), &file_system) != 0)
    return make_file_error(path_, "cannot query the free space");
  const uint64_t available_bytes = file_system.f_bavail * file_system.f_frsize;
  // A file system without a fixed size reports no blocks.
  if (file_system.f_blocks == 0 || required_bytes <= available_bytes) return absl::OkStatus();
  return make_invalid_argument("{}: not enough disk space: the file needs {} bytes, but {} are free",
                               path_.string(), required_bytes, available_bytes);
}

absl::Status OutputFile::append_bytes(Bytes data) {
  const size_t written_bytes = std::fwrite(data.data(), 1, data.size(), file_.get());
  if (written_bytes != data.size()) return make_file_error(path_, "cannot write");
  // Starts the writeback of dirty pages, and frees those already written, so the file neither fills the page
  // cache nor leaves the device idle until commit_file. The fsync there reports a failed writeback.
  posix_fadvise(fileno(file_.get()), 0, 0, POSIX_FADV_DONTNEED);
  return absl::OkStatus();
}

absl::Status OutputFile::append_file(OutputFile& other) {
  std::FILE* input = other.file_.get();
  if (std::fseek(input, 0, SEEK_SET) != 0) return make_file_error(other.path_, "cannot write");
  Buffer block(size_t{1} << 20U);
  while (std::feof(input) == 0) {
    const size_t read_bytes = std::fread(block.data(), 1, block.size(), input);
    if (std::ferror(input) != 0) return make_file_error(other.temporary_path_, "cannot read");
    BATCHSTORE_RETURN_IF_ERROR(append_bytes(Bytes(block).first(read_bytes)));
  }
  return absl::OkStatus();
}

absl::Status OutputFile::overwrite_start(Bytes data) {
  if (std::fseek(file_.get(), 0, SEEK_SET) != 0) return make_file_error(path_, "cannot write");
  return append_bytes(data);
}

absl::Status OutputFile::commit_file() {
  if (std::fflush(file_.get()) != 0 || fsync(fileno(file_.get())) != 0) {
    return make_file_error(path_, "cannot write");
  }
  // The caller may have stopped waiting during the fsync, and written a newer file since.
  if (client::CancellationScope::get_token().stop_requested())
    return absl::CancelledError(fmt::format("{}: the call was cancelled", path_.string()));
  if (std::rename(temporary_path_.c_str(), path_.c_str()) != 0)
    return make_file_error(path_, "cannot rename");
  file_.reset();
  const FileHandle directory(std::fopen(path_.parent_path().c_str(), "re"));
  if (directory && fsync(fileno(directory.get())) == 0) return absl::OkStatus();
  return make_file_error(path_.parent_path(), "cannot sync");
}

}  // namespace batchstore
