#include "cluster/startup/etcd_history.h"

#include <poll.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <random>

#include "config/text_file.h"
#include "etcd/etcd_maintenance.h"
#include "io/file_descriptor.h"

namespace batchstore {
namespace {

constexpr std::chrono::milliseconds kHistoryCheckInterval(200);
// On a full disk, each attempt leaves an unused marker in etcd.
constexpr std::chrono::milliseconds kMaxRenewalInterval = std::chrono::hours(1);
constexpr size_t kMaxMarkerFileBytes = 256;

// Contains etcd's cluster id, a space and the marker.
std::filesystem::path get_marker_file(const NodeConfig& member) {
  return member.data_directory / "member" / "history-marker";
}

std::string get_marker_key(const std::string& marker) { return "/batchstore-history/" + marker; }

// Returns whether the last writer of `pipe` has closed it within `timeout`.
bool wait_for_closure(const FileDescriptor& pipe, std::chrono::milliseconds timeout) {
  pollfd entry{.fd = pipe.get(), .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout.count())) == 1;
}

void monitor_history(const ClusterConfig& config, const NodeConfig& member, pid_t member_pid,
                     const FileDescriptor& pipe) {
  for (auto interval = kHistoryCheckInterval; !wait_for_closure(pipe, interval);) {
    const EtcdHistory history = check_etcd_history(config, member);
    if (wait_for_closure(pipe, {})) return;
    if (history == EtcdHistory::kDiscarded) {
      kill(member_pid, SIGKILL);
      fmt::print(stderr, "stopped {}, whose data is from a discarded history; it rejoins at its next start\n",
                 member.name);
      return;
    }
    if (history != EtcdHistory::kCurrent) continue;
    const bool is_registered =
        config.address_revision == 0 || update_etcd_peer_address(config.etcd, member).ok();
    if (is_registered && renew_history_marker(config, member).ok()) return;
    interval = std::min(2 * interval, kMaxRenewalInterval);
  }
}

}  // namespace

EtcdHistory check_etcd_history(const ClusterConfig& config, const NodeConfig& member) {
  const std::string record = read_text_file(get_marker_file(member), kMaxMarkerFileBytes).value_or("");
  const size_t separator = record.find(' ');
  const std::vector<EtcdKeyState> states =
      read_key_from_peers(config.etcd, member, get_marker_key(record.substr(separator + 1)));
  // etcd itself separates members with different cluster ids, and the other cluster may be an empty one.
  const size_t lacking_count = std::ranges::count_if(states, [&](const EtcdKeyState& state) {
    return !state.exists && state.cluster_id == record.substr(0, separator);
  });
  const size_t majority = config.etcd.members.size() / 2 + 1;
  if (lacking_count >= majority) return EtcdHistory::kDiscarded;
  if (states.size() - lacking_count + 1 >= majority) return EtcdHistory::kCurrent;
  return lacking_count == 0 ? EtcdHistory::kUnknown : EtcdHistory::kDisputed;
}

absl::Status renew_history_marker(const ClusterConfig& config, const NodeConfig& member) {
  std::random_device random;
  const std::string marker = fmt::format("{:08x}{:08x}", random(), random());
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string cluster_id,
                              create_key_through_peers(config.etcd, member, get_marker_key(marker)));
  return write_text_file(get_marker_file(member), cluster_id + " " + marker);
}

absl::Status start_history_monitor(const ClusterConfig& config, const NodeConfig& member) {
  std::array<int, 2> descriptors{};  // The write end stays open in the caller, across exec.
  if (pipe(descriptors.data()) != 0) return absl::ErrnoToStatus(errno, "pipe");
  const FileDescriptor read_end(descriptors[0]);
  const pid_t member_pid = getpid();
  const pid_t child_pid = fork();
  if (child_pid < 0) return absl::ErrnoToStatus(errno, "fork");
  if (child_pid == 0) {
    // etcd reaps no child, so the monitor is a grandchild.
    if (const pid_t monitor_pid = fork(); monitor_pid != 0) _exit(monitor_pid < 0 ? errno : 0);
    close(descriptors[1]);
    monitor_history(config, member, member_pid, read_end);
    _exit(0);
  }
  int status = 0;
  waitpid(child_pid, &status, 0);
  return absl::ErrnoToStatus(WEXITSTATUS(status), "fork");
}

}  // namespace batchstore
