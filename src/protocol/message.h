// Message types, reply codes and framing. A frame is one MessageType byte and the message's encoding.
#pragma once

#include "common/wire.h"
#include "io/network.h"

namespace batchstore {

enum class MessageType : uint8_t {
  // Accepted from the clients that required_role.h names.
  kPlanRequestBatch = 1,
  kPlanBatch,
  kReadRequest,
  kSymbolReply,
  kWriteRequest,
  kWriteReply,
  kViewRequest,
  kViewReply,
  kCatalogRequest,
  kCatalogReply,
  kImportRequest,
  kImportReply,
  kStatusRequest,
  kServerStatus,
  kCoordinatorStatus,
  kProtocolError,
  kImportPartRequest,
  kImportPartReply,
  kLeaderAnnouncement,
  kGatewayProbe,
  kGatewayHealth,
  kGatewayStatus,
  kRowListRequest,
  kRowListReply,
  kWitnessStatus,
  // Accepted only from Role::kNode.
  kFence = 64,
  kFenceReply,
  kHeartbeat,
  kHeartbeatReply,
  kLeaderProbe,
  kLeaderProbeReply,
  kPrepare,
  kPrepareReply,
  kCommitRequest,
  kCommitReply,
  kDigestRequest,
  kDigestReply,
  kDrainRequest,
  kDrainReply,
  kMetadataRequest,
  kMetadataReply,
  kTopology,
  kHistoryRequest,
  kHistoryReply,
  kTermProbe,
  kDeltaRequest,
  kDeltaReply,
  kCopyLoad,
  kCopyReport,
  kGroupLoad,
  kProgressRequest,
  kProgressReply,
  kCatalogNotice,
  kWitnessFence,
  kWitnessFenceReply,
  kTransferRequest,
  kTransferReply,
};

constexpr bool requires_node_role(MessageType type) { return type >= MessageType::kFence; }

enum class ReplyCode : uint8_t {
  kOk,
  kBusy,          // Overload. Nothing was done.
  kRetry,         // A transient state such as a view change. Retry after a short delay.
  kNotLeader,     // Try the group's other coordinators.
  kNotPrimary,    // Refresh the view.
  kUnavailable,   // This server cannot serve it, or a holder of the row is unreachable.
  kUnknownTable,  // The table was dropped or never existed.
  kAlreadyExists,
  kInvalidArgument,
  kVersionMismatch,
  kUnwrittenRow,
  kHistoryTooShort,  // The primary does not remember all writes after WriteRequest::since.
  kNonFinite,        // An update would store an infinity or a NaN.
  kDiskFull,
  kEarlierIncarnation,  // The write names an incarnation of its table that has ended.
  kLaterIncarnation,    // It names one that the primary does not have yet, or that a cold copy has undone.
  kTableMoved,          // The table has migrated, and no attempt of the write was applied before that.
  kFullDiskAwaitsEviction,  // Like kDiskFull, but a retry succeeds once the leader can store a view.
  kPreconditionFailed,      // Of a write to a keyed table. No attempt of it has had or will have an effect.
};

// Sent before a node closes a connection on which it received a malformed or forbidden frame.
struct ProtocolError {
  static constexpr MessageType kType = MessageType::kProtocolError;
  std::string cause;
  BATCHSTORE_FIELDS(cause)
};

inline MessageType get_message_type(Bytes frame) { return static_cast<MessageType>(frame[0]); }

template <typename Message>
void send_message(Network& network, ConnectionId connection, const Message& message) {
  const auto append_frame = [&](const auto& body) {
    const size_t size = wire::get_encoded_size(Message::kType, body);
    wire::encode_into(network.append_frame(connection, size), Message::kType, body);
  };
  if constexpr (wire::Protobuf<Message>) {
    append_frame(encode_protobuf(message));  // The same bytes as for `message`, but serialized only once.
  } else {
    append_frame(message);
  }
}

// Bytes members of `message` alias `frame`. A later release may append one byte string with added fields,
// which is ignored.
template <typename Message>
[[nodiscard]] bool decode_message(Bytes frame, Message& message) {
  Bytes fields = frame.subspan(1);
  if (get_message_type(frame) != Message::kType || !wire::consume_value(fields, message)) return false;
  Bytes extension;
  return fields.empty() || wire::decode(fields, extension);
}

// Passes the decoded frame to `handler`. Returns false if the frame is malformed or `handler` returns false.
template <typename Message, typename Handler>
[[nodiscard]] bool dispatch_message(Bytes frame, Handler&& handler) {
  Message message;
  if (!decode_message(frame, message)) return false;
  if constexpr (std::is_void_v<decltype(handler(message))>) {
    handler(message);
    return true;
  } else {
    return handler(message);
  }
}

}  // namespace batchstore
