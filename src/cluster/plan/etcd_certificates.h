// The TLS material of the etcd members that batchstore runs itself.
#pragma once

#include <absl/status/statusor.h>

#include <ctime>

#include "config/cluster_config.h"

namespace batchstore {

inline constexpr size_t kMaxPemBytes = size_t{1} << 20U;

// Writes the five files that `etcd` names: a new certificate authority, a certificate for the hosts of
// etcd.members, and a client certificate. The authority's key is discarded, so nobody can issue another.
absl::Status write_etcd_certificates(const EtcdConfig& etcd);

// Issues a certificate for the members' current hosts. No authority's key is kept, so a new authority signs
// it, and is appended to ca_file.
absl::Status renew_member_certificate(const EtcdConfig& etcd);

// Returns the time at which the client certificate was issued, which is never renewed.
absl::StatusOr<std::time_t> read_certificate_time(const EtcdConfig& etcd);

}  // namespace batchstore
