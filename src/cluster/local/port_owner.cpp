#include "cluster/local/port_owner.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "cluster/plan/cluster_creation.h"
#include "cluster/plan/etcd_certificates.h"
#include "config/text_file.h"

namespace batchstore {
namespace {

constexpr size_t kMaxRecordBytes = 8192;
// From signing a certificate to creating its file, with both times rounded down.
constexpr std::time_t kMaxCertificateDelaySeconds = 1;

// The inode number, a space and the canonical path.
absl::StatusOr<std::string> make_record(const std::filesystem::path& directory) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(directory, error);
  struct stat attributes {};
  if (error || stat(path.c_str(), &attributes) != 0)
    return absl::ErrnoToStatus(error ? error.value() : errno, "cannot resolve " + directory.string());
  return fmt::format("{} {}", attributes.st_ino, path.string());
}

std::pair<std::string, std::filesystem::path> split_record(const std::string& record) {
  const size_t separator = record.find(' ');
  return {record.substr(0, separator), record.substr(separator + 1)};
}

}  // namespace

absl::StatusOr<PortOwner> read_port_owner(const std::filesystem::path& directory) {
  const std::filesystem::path file = directory / kPortOwnerFileName;
  std::error_code error;
  if (!std::filesystem::exists(file, error) && !error) return PortOwner::kUnknown;
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string stored_record, read_text_file(file, kMaxRecordBytes));
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string record, make_record(directory));
  if (record == stored_record) return PortOwner::kThisDirectory;
  const auto [stored_inode, stored_path] = split_record(stored_record);
  const auto [inode, path] = split_record(record);
  const bool was_renamed =
      inode == stored_inode && !std::filesystem::exists(stored_path / kClusterFileName, error);
  return was_renamed || path == stored_path ? PortOwner::kUnknown : PortOwner::kOtherDirectory;
}

absl::Status write_port_owner(const std::filesystem::path& directory) {
  // A cluster must be able to restart on a full disk.
  BATCHSTORE_ASSIGN_OR_RETURN(const PortOwner owner, read_port_owner(directory));
  if (owner == PortOwner::kThisDirectory) return absl::OkStatus();
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string record, make_record(directory));
  return write_text_file(directory / kPortOwnerFileName, record);
}

bool is_unrecorded_copy(const std::filesystem::path& directory, const EtcdConfig& etcd) {
  std::error_code error;
  if (etcd.members.empty() || std::filesystem::exists(directory / kPortOwnerFileName, error)) return false;
  const absl::StatusOr<std::time_t> issue_time = read_certificate_time(etcd);
  struct statx attributes {};
  return issue_time.ok() &&
         statx(AT_FDCWD, etcd.certificate_file.c_str(), 0, STATX_BTIME, &attributes) == 0 &&
         (attributes.stx_mask & STATX_BTIME) != 0 &&
         attributes.stx_btime.tv_sec > *issue_time + kMaxCertificateDelaySeconds;
}

}  // namespace batchstore
