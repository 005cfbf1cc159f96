// Divides a node's limit on open file descriptors, so that clients cannot take those of its files and peers.
#pragma once

#include "cluster/node.h"

namespace batchstore {

struct DescriptorBudget {
  uint32_t symbol_file_count = 0;
  size_t accepted_connection_count = 0;
  size_t client_connection_count = 0;  // Among the accepted ones.
};

// Fails if `descriptor_limit` leaves too little room for clients.
absl::StatusOr<DescriptorBudget> divide_descriptor_limit(const ClusterConfig& config, const Node& node,
                                                         uint32_t io_thread_count, uint64_t descriptor_limit);

}  // namespace batchstore
