// How clients learn of a takeover without polling.
#pragma once

#include "protocol/message.h"

namespace batchstore {

// Sent by a coordinator that has won an election, on each connection that has sent it a ViewRequest. It is a
// hint: the sender's replies decide whether it still leads.
struct LeaderAnnouncement {
  static constexpr MessageType kType = MessageType::kLeaderAnnouncement;
  Epoch term = 0;
  BATCHSTORE_FIELDS(term)
};

}  // namespace batchstore
