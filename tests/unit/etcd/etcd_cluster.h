// Real etcd processes on loopback ports, and test certificates for them.
#pragma once

#include <deque>

#include "config/cluster_config.h"
#include "unit/io/loop_fixture.h"

namespace batchstore {

// Writes a new certificate authority, and a certificate for 127.0.0.1 that it signed, to `directory`.
// Returns their paths, with no endpoints.
EtcdConfig create_certificates(const ScratchDirectory& directory);

class EtcdCluster {
 public:
  // Returns before the members are ready. With `has_tls`, they require client certificates.
  EtcdCluster(size_t member_count, bool has_tls);
  ~EtcdCluster();

  const EtcdConfig& get_config() const { return config_; }
  // Sends SIGKILL or SIGSTOP, and waits until it has taken effect.
  void signal_member(size_t index, int signal_number) const;

 private:
  struct Member {
    ReservedPort client_port;
    ReservedPort peer_port;
    pid_t pid = 0;
  };

  ScratchDirectory directory_;
  EtcdConfig config_;
  std::deque<Member> members_;
};

}  // namespace batchstore
