#pragma once

#include <cstdint>
#include <string>

namespace batchstore {

struct HostAndPort {
  std::string host;  // Without the brackets of an IPv6 literal.
  uint16_t port = 0;
};

}  // namespace batchstore
