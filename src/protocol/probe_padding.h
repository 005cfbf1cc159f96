// Makes a probe fail on a link that loses only large packets.
#pragma once

#include "protocol/leader_messages.h"

namespace batchstore {

// Returns a message larger than a jumbo frame. It has no effect, since its epoch is 0.
inline CatalogNotice make_probe_padding() {
  constexpr size_t kPaddingBytes = 10'000;
  return {.catalog = {.tables = {{.name = std::string(kPaddingBytes, ' ')}}}};
}

}  // namespace batchstore
