// Makes a probe fail on a link that loses only large packets.
#pragma once

#include "protocol/leader_messages.h"

namespace batchstore {

inline constexpr size_t kProbePaddingBytes = 10'000;  // More than a jumbo frame.

// Returns a message of that size. It has no effect, since its epoch is 0.
inline CatalogNotice make_probe_padding() {
  return {.catalog = {.tables = {{.name = std::string(kProbePaddingBytes, ' ')}}}};
}

}  // namespace batchstore
