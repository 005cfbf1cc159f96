// Views, the table catalog and administration, from a client to a leader.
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

struct ViewRequest {
  static constexpr MessageType kType = MessageType::kViewRequest;
  uint64_t request_id = 0;
  uint64_t topology_hash = 0;  // Of the last Topology from this coordinator.
};
BATCHSTORE_DECLARE_PROTOBUF(ViewRequest);

// How far a group has applied the catalog. Both are values of Catalog::generation, or 0 if not known now.
struct CatalogProgress {
  uint64_t served_generation = 0;  // This leader and all later ones serve that catalog or a newer one.
  // Its sealed and imported tables also have f + 1 copies in sync, and no eviction will leave fewer.
  uint64_t durable_generation = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(CatalogProgress);

struct ViewReply {
  static constexpr MessageType kType = MessageType::kViewReply;
  uint64_t request_id = 0;
  ReplyCode code = ReplyCode::kOk;  // kOk, kRetry or kNotLeader.
  GroupView view;
  CommitIndex commit_index = 0;
  CatalogProgress catalog_progress;
};
BATCHSTORE_DECLARE_PROTOBUF(ViewReply);

enum class CatalogAction : uint8_t {
  kList,
  // Uses name, state (kCreated or kImporting), options and creation_id. Replaces an unfinished import of
  // that name. ImportRegistry drops an unfinished import that no process runs.
  kCreate,
  kPublish,  // Uses id: kSealed becomes kImported.
  // Uses id. Succeeds if the table is gone. With state kImporting, spares a published table, except a
  // temporary snapshot whose entry still has the request's generation.
  kDrop,
  kSeal,  // Uses id: kImporting becomes kSealed.
  // Uses parent_id, optimizer and creation_id. Succeeds if that state table exists. kDrop of the parent drops
  // it.
  kCreateOptimizerState,
  kResize,     // Uses id and options.row_count, which must not decrease.
  kRename,     // Uses id, name and replaces_existing.
  kAddGroups,  // Raises Catalog::group_count to CatalogRequest::group_count.
  // These two use the table's id and the snapshot's name. kSeal and kPublish complete a new snapshot.
  kCreateSnapshot,
  kBeginRestore,
  kFinishRestore,  // Uses restore_generation.
  // Uses id. Raises a temporary snapshot's lease_states to the request's, and renews its lease if generation
  // is current.
  kUpdateLease,
};

// A late copy of these changes nothing: each only advances one table, which it names by identity, or the
// group count.
constexpr bool is_idempotent(CatalogAction action) {
  return action == CatalogAction::kList || action == CatalogAction::kSeal ||
         action == CatalogAction::kPublish || action == CatalogAction::kDrop ||
         action == CatalogAction::kAddGroups || action == CatalogAction::kFinishRestore ||
         action == CatalogAction::kUpdateLease;
}

// Any group's leader answers. All copies of a request together take effect at most once, however late they
// arrive.
struct CatalogRequest {
  static constexpr MessageType kType = MessageType::kCatalogRequest;
  uint64_t request_id = 0;
  CatalogAction action = CatalogAction::kList;
  TableSpec table;
  uint64_t change_id = 0;       // Random, and equal in all copies.
  CatalogVersion base_version;  // Unless idempotent: a catalog from before the first copy was sent.
  bool is_retry = false;        // An earlier copy may still be executed.
  uint32_t group_count = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(CatalogRequest);

struct CatalogReply {
  static constexpr MessageType kType = MessageType::kCatalogReply;
  uint64_t request_id = 0;
  // kOk, kNotLeader, kBusy, kRetry (etcd did not answer), kAlreadyExists, kUnknownTable, kInvalidArgument, or
  // kHistoryTooShort (Catalog::recent_changes does not reach back to base_version).
  ReplyCode code = ReplyCode::kOk;
  std::string cause;
  Catalog catalog;  // With kOk: the catalog after the action, unfinished imports included.
};
BATCHSTORE_DECLARE_PROTOBUF(CatalogReply);

// Asks a server for the view and catalog in its log, from which etcd's content can be rebuilt.
struct MetadataRequest {
  static constexpr MessageType kType = MessageType::kMetadataRequest;
  BATCHSTORE_FIELDS()
};

struct MetadataReply {
  static constexpr MessageType kType = MessageType::kMetadataReply;
  GroupView view;
  Catalog catalog;
};
BATCHSTORE_DECLARE_PROTOBUF(MetadataReply);

// Marks a server as drained or returns it to service. The leader evicts a drained server as soon as the
// group is durable without it, and gives its position to a spare if one is available.
struct DrainRequest {
  static constexpr MessageType kType = MessageType::kDrainRequest;
  ServerId server = 0;
  bool is_drained = true;
};
BATCHSTORE_DECLARE_PROTOBUF(DrainRequest);

// kOk means accepted; the change is durable once GroupView::drained shows it.
struct DrainReply {
  static constexpr MessageType kType = MessageType::kDrainReply;
  ReplyCode code = ReplyCode::kOk;
};
BATCHSTORE_DECLARE_PROTOBUF(DrainReply);

}  // namespace batchstore
