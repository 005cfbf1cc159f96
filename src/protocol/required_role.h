// The least role that may send each message. See docs/security.md.
#pragma once

#include "protocol/catalog_messages.h"

namespace batchstore {

constexpr Role get_required_role(const CatalogCommand& command) {
  if (is_any_of<ListTables>(command)) return Role::kReader;
  return is_any_of<CreateOptimizerState, AwaitChange>(command) ? Role::kWriter : Role::kAdministrator;
}

// A client's message that is not listed here is reserved for administrators.
inline Role get_required_role(Bytes frame) {
  switch (const MessageType type = get_message_type(frame)) {
    case MessageType::kPlanRequestBatch:
    case MessageType::kGatewayProbe:
    case MessageType::kReadRequest:
    case MessageType::kRowListRequest:
    case MessageType::kViewRequest:
    case MessageType::kStatusRequest:
      return Role::kReader;
    case MessageType::kWriteRequest:
      return Role::kWriter;
    case MessageType::kCatalogRequest: {
      CatalogRequest request;
      return decode_message(frame, request) ? get_required_role(request.command) : Role::kAdministrator;
    }
    default:
      return requires_node_role(type) ? Role::kNode : Role::kAdministrator;
  }
}

}  // namespace batchstore
