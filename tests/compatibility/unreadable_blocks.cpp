// A library for LD_PRELOAD, with which make_fixture.py makes a server defer its writes. In the files whose
// paths start with $UNREADABLE_PREFIX, reads of a whole block and writes of a partial one fail with EIO.
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

bool is_faulty_file(int descriptor) {
  static const char* const kPrefix = secure_getenv("UNREADABLE_PREFIX");
  std::error_code error;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  return kPrefix != nullptr && path.native().starts_with(kPrefix);
}

bool is_whole_block(size_t size, off_t offset) { return size == 4096 && offset % 4096 == 0; }

ssize_t report_io_error() {
  errno = EIO;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (is_whole_block(size, offset) && is_faulty_file(descriptor)) return report_io_error();
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

extern "C" ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  if (!is_whole_block(size, offset) && is_faulty_file(descriptor)) return report_io_error();
  return syscall(SYS_pwrite64, descriptor, buffer, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
