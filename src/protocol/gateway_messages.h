// How a client learns whether a gateway is alive, for which groups it can be used, and how many prefer it.
#pragma once

#include "protocol/message.h"

namespace batchstore {

struct GatewayProbe {
  static constexpr MessageType kType = MessageType::kGatewayProbe;
  // The sender ranks this gateway first if fewer other clients than this do. The gateway evaluates that, so
  // that simultaneous probes see each other.
  uint32_t client_count_limit = 0;
  BATCHSTORE_FIELDS(client_count_limit)
};

// Answers a GatewayProbe, and is sent to every client when served_groups changes.
struct GatewayHealth {
  static constexpr MessageType kType = MessageType::kGatewayHealth;
  // Sorted. The gateway reaches their leaders, or holds their requests during a takeover.
  std::vector<GroupId> served_groups;
  uint32_t other_client_count = 0;  // Those that rank this gateway first.
  BATCHSTORE_FIELDS(served_groups, other_client_count)
};

}  // namespace batchstore
