// Between a leader and a witness. The leader opens the connection, sends one WitnessFence, and then
// TermProbes. See docs/protocol.md.
#pragma once

#include "protocol/leader_messages.h"

namespace batchstore {

// Begins the group's session on this connection and closes that of the previous one, unless its term is
// later.
struct WitnessFence {
  static constexpr MessageType kType = MessageType::kWitnessFence;
  GroupId group = 0;
  Epoch term = 0;
  BATCHSTORE_FIELDS(group, term)
};

struct WitnessFenceReply {
  static constexpr MessageType kType = MessageType::kWitnessFenceReply;
  bool has_session = false;
  BATCHSTORE_FIELDS(has_session)
};

}  // namespace batchstore
