// Views and administration, from a client to a leader.
#pragma once

#include "protocol/catalog.h"
#include "protocol/group_view.h"
#include "protocol/message.h"

namespace batchstore {

// The first two fields of every reply that a leader sends to a client's request.
struct ReplyHeader {
  uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kOk;
};
BATCHSTORE_DECLARE_PROTOBUF(ReplyHeader);

[[nodiscard]] inline bool decode_reply_header(Bytes frame, ReplyHeader& header) {
  Bytes body = frame.subspan(1);
  const MessageType type = get_message_type(frame);
  if (type == MessageType::kCatalogReply || type == MessageType::kImportPartReply)
    return wire::consume_value(body, header);
  return wire::consume_value(body, header.request_id) && wire::consume_value(body, header.code);
}

// A client that waits this long for a leader tells the standbys, at least once per interval while that
// recurs.
inline constexpr Duration kLateLeaderDelay = std::chrono::milliseconds(50);
inline constexpr Duration kLateLeaderReportInterval = std::chrono::seconds(1);

struct ViewRequest {
  static constexpr MessageType kType = MessageType::kViewRequest;
  uint64_t request_id = 0;
  uint64_t topology_hash = 0;  // Of the last Topology that the sender has for the group.
  GroupId group = 0;
  bool is_leader_late = false;  // A standby then checks the leader.
};
BATCHSTORE_DECLARE_PROTOBUF(ViewRequest);

struct ViewReply {
  static constexpr MessageType kType = MessageType::kViewReply;
  uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kOk;  // kOk, kRetry or kNotLeader.
  GroupView view;
  CommitIndex commit_index = 0;
  uint64_t catalog_generation = 0;  // This leader and all later ones serve that catalog or a newer one.
  GroupId group = 0;                // Set by a gateway.
  PositionSet backlogged;           // Their retained deltas pause the group's writes.
};
BATCHSTORE_DECLARE_PROTOBUF(ViewReply);

// Asks a server for the view and catalog in its log, from which etcd's content can be rebuilt.
struct MetadataRequest {
  static constexpr MessageType kType = MessageType::kMetadataRequest;
  BATCHSTORE_FIELDS()
};

struct MetadataReply {
  static constexpr MessageType kType = MessageType::kMetadataReply;
  GroupView view;
  Catalog catalog;
  CommitIndex complete_index = 0;  // This and `stable_index` are as in FenceReply.
  CommitIndex stable_index = 0;
  LogStamp log_stamp = 0;
  CommitIndex applied_index = 0;  // Above `complete_index` while the bytes of a commit are missing.
};
BATCHSTORE_DECLARE_PROTOBUF(MetadataReply);

// Marks a server as drained or returns it to service. The leader evicts a drained server as soon as the
// group is durable and has a majority without it, and gives its position to a spare if one is available.
struct DrainRequest {
  static constexpr MessageType kType = MessageType::kDrainRequest;
  ServerId server = 0;
  bool is_drained = true;
  // Unless 0, it must equal CoordinatorStatus::drain_sequence, so that a delayed request cannot follow a
  // later one.
  uint64_t drain_sequence = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(DrainRequest);

// kOk means that the mark is stored, and that no view with another one is being written. Repeat the request
// after kRetry.
struct DrainReply {
  static constexpr MessageType kType = MessageType::kDrainReply;
  ReplyCode code = ReplyCode::kOk;
};
BATCHSTORE_DECLARE_PROTOBUF(DrainReply);

}  // namespace batchstore
