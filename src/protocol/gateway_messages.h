// How a client learns whether a gateway is alive, and for which groups it can be used.
#pragma once

#include "protocol/message.h"

namespace batchstore {

struct GatewayProbe {
  static constexpr MessageType kType = MessageType::kGatewayProbe;
  BATCHSTORE_FIELDS()
};

// Answers a GatewayProbe, and is sent to every client when it changes.
struct GatewayHealth {
  static constexpr MessageType kType = MessageType::kGatewayHealth;
  // Sorted. The gateway reaches their leaders, or holds their requests during a takeover.
  std::vector<GroupId> served_groups;
  BATCHSTORE_FIELDS(served_groups)
};

}  // namespace batchstore
