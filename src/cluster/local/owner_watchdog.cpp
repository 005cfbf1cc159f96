#include "cluster/local/owner_watchdog.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <csignal>
#include <thread>

#include "cluster/local/local_cluster.h"
#include "config/text_file.h"
#include "io/file_descriptor.h"

namespace batchstore {
namespace {

constexpr Duration kOwnerPollInterval = std::chrono::milliseconds(50);

// The descriptor stays bound to this process, even if its pid is reused.
FileDescriptor open_process_state(pid_t pid) {
  return FileDescriptor(open(fmt::format("/proc/{}/stat", pid).c_str(), O_RDONLY | O_CLOEXEC));
}

// The file starts with "PID (NAME) STATE".
bool is_process_running(const FileDescriptor& state_file) {
  std::array<char, 128> buffer{};
  const ssize_t size = pread(state_file.get(), buffer.data(), buffer.size(), 0);
  if (size < 0) return errno != ESRCH;
  const std::string_view text(buffer.data(), static_cast<size_t>(size));
  return !text.substr(text.rfind(')') + 1).starts_with(" Z");
}

bool is_unlinked(const FileDescriptor& file) {
  struct stat attributes {};
  return fstat(file.get(), &attributes) == 0 && attributes.st_nlink == 0;
}

// Signals to the owner's process group or terminal must not end the watchdog, and whoever reads the
// caller's output must get its end.
void detach_from_caller() {
  setsid();
  std::signal(SIGHUP, SIG_IGN);
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    dup2(null_device.get(), descriptor);
}

}  // namespace

absl::Status start_owner_watchdog(const std::filesystem::path& directory, pid_t owner_pid) {
  const std::array processes = {open_process_state(owner_pid), open_process_state(getpid())};
  if (!processes[0].is_open()) return make_invalid_argument("--owner-pid {} is not a process", owner_pid);
  BATCHSTORE_RETURN_IF_ERROR(create_directory_tree(directory));
  std::error_code error;
  if (!std::filesystem::is_empty(directory, error)) {
    return make_invalid_argument("--owner-pid deletes {} at the end, so it must be empty",
                                 directory.string());
  }
  const std::filesystem::path lock_path = directory / "watchdog.lock";
  const FileDescriptor lock(open(lock_path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, kPrivateFileMode));
  if (!lock.is_open() || flock(lock.get(), LOCK_EX) != 0) {
    return absl::ErrnoToStatus(errno, "cannot lock " + lock_path.string());
  }
  if (const pid_t pid = fork(); pid != 0)
    return pid > 0 ? absl::OkStatus() : absl::ErrnoToStatus(errno, "fork");

  detach_from_caller();
  while (!is_unlinked(lock) && std::ranges::any_of(processes, is_process_running)) {
    std::this_thread::sleep_for(kOwnerPollInterval);
  }
  if (is_unlinked(lock)) _exit(0);
  if (!std::filesystem::exists(directory / kClusterFileName, error) || stop_local_cluster(directory).ok()) {
    std::filesystem::remove_all(directory, error);
  }
  _exit(0);
}

}  // namespace batchstore
