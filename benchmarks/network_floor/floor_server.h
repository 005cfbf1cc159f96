// A UDP server that answers each request at once with the number of bytes that it asks for.
#pragma once

#include <cstddef>
#include <cstdint>

#include "reference_harness/harness.h"

namespace batchstore::reference {

inline constexpr size_t kMaxDatagramBytes = 65507;

// The start of a request, which its reply repeats. All machines must have the same byte order.
struct FloorHeader {
  uint64_t request_id = 0;
  uint64_t reply_bytes = 0;
};

// Returns a UDP socket with the largest buffers that net.core.rmem_max and wmem_max allow.
int open_datagram_socket();

[[noreturn]] void serve_datagrams(const sockaddr_in& address);

}  // namespace batchstore::reference
