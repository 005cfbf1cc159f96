// Free loopback ports for a local cluster.
#pragma once

#include <absl/status/statusor.h>

#include <vector>

#include "io/file_descriptor.h"

namespace batchstore {

inline constexpr const char* kLoopbackHost = "127.0.0.1";

// A reserved port stays unbound, so that a node can listen on it, but no other PortReservation on this
// machine can reserve it until this one is destroyed.
class PortReservation {
 public:
  // Returns false if the port is in use or reserved.
  bool reserve_port(uint16_t port);

  // Reserves `count` consecutive ports below the ephemeral range and returns the first. Consecutive ports
  // keep a new cluster from taking the port of another cluster's stopped node.
  absl::StatusOr<uint16_t> reserve_port_range(size_t count);

 private:
  std::vector<FileDescriptor> locks_;
};

}  // namespace batchstore
