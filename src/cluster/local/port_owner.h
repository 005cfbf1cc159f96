// Records the directory to which a local cluster's ports belong. A copy of the directory has the same cluster
// id and secrets, so only different ports keep it from the original's clients and nodes.
#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "config/cluster_config.h"

namespace batchstore {

inline constexpr const char* kPortOwnerFileName = "port-owner";

// kUnknown: the directory has no record, was renamed, or has replaced the owner at its path.
enum class PortOwner : uint8_t { kThisDirectory, kOtherDirectory, kUnknown };

absl::StatusOr<PortOwner> read_port_owner(const std::filesystem::path& directory);
absl::Status write_port_owner(const std::filesystem::path& directory);

// Returns whether a directory without a record, as version 0.5.0 left it, is a copy: the file of its etcd
// certificate was then created later than the certificate.
bool is_unrecorded_copy(const std::filesystem::path& directory, const EtcdConfig& etcd);

}  // namespace batchstore
