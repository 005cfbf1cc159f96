#include "node/frame_guard.h"

#include <spdlog/spdlog.h>

#include "protocol/required_role.h"

namespace batchstore {

bool dispatch_guarded(Network& network, ConnectionId connection, Role peer_role, Bytes frame,
                      absl::FunctionRef<bool()> dispatch) {
  const MessageType type = get_message_type(frame);
  const Role required_role = get_required_role(frame);
  const bool is_permitted = peer_role >= required_role;
  if (is_permitted && dispatch()) return true;
  const ProtocolError error{is_permitted
                                ? fmt::format("malformed or unexpected frame of type {} and {} bytes",
                                              static_cast<int>(type), frame.size())
                                : fmt::format("message type {} requires the {} secret",
                                              static_cast<int>(type), get_role_name(required_role))};
  spdlog::warn("closing a connection: {}", error.cause);
  send_message(network, connection, error);
  network.close(connection);
  return false;
}

}  // namespace batchstore
