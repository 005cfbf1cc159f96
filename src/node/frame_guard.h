// The checks that every node applies to an incoming frame.
#pragma once

#include <absl/functional/function_ref.h>

#include "protocol/message.h"

namespace batchstore {

// Calls `dispatch`, which returns false for a malformed frame, if the peer's role may send this type of
// message. Returns false after sending a ProtocolError and closing the connection if either check fails.
bool dispatch_guarded(Network& network, ConnectionId connection, Role peer_role, Bytes frame,
                      absl::FunctionRef<bool()> dispatch);

}  // namespace batchstore
