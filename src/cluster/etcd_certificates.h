// The TLS material of the etcd members that batchstore runs itself.
#pragma once

#include <absl/status/status.h>

#include "config/cluster_config.h"

namespace batchstore {

// Writes the five files that `etcd` names: a new certificate authority, a certificate for the hosts of
// etcd.members, and a client certificate. The authority's key is discarded, so nobody can issue another.
absl::Status write_etcd_certificates(const EtcdConfig& etcd);

}  // namespace batchstore
