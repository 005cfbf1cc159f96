// Whatever decodes as a message must encode to a prefix of the same frame again. Protocol Buffers have
// several encodings of one value, so for them this holds from the second round trip on.
#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "protocol/copy_messages.h"
#include "protocol/digest_messages.h"
#include "protocol/gateway_messages.h"
#include "protocol/import_part_messages.h"
#include "protocol/leader_announcement.h"
#include "protocol/leader_messages.h"
#include "protocol/metadata_messages.h"
#include "protocol/plan_messages.h"
#include "protocol/replication_messages.h"
#include "protocol/row_list_messages.h"
#include "protocol/status_messages.h"
#include "protocol/topology.h"
#include "protocol/transfer_messages.h"
#include "protocol/witness_messages.h"
#include "protocol/write_messages.h"

namespace batchstore {
namespace {

template <typename Message>
void check_round_trip(Bytes frame) {
  Message message;
  if (!decode_message(frame, message)) return;
  const Buffer encoded = wire::encode(Message::kType, message);
  Message decoded;
  BATCHSTORE_CHECK(decode_message(encoded, decoded) && wire::encode(Message::kType, decoded) == encoded);
  if constexpr (!wire::Protobuf<Message>) {
    // Trailing bytes are the fields of a later release.
    BATCHSTORE_CHECK(std::ranges::mismatch(encoded, frame).in1 == encoded.end());
  }
}

}  // namespace

#define BATCHSTORE_MESSAGE_CASE(Message) \
  case MessageType::k##Message:          \
    return check_round_trip<Message>(input);

void check_input(Bytes input) {
  if (input.empty()) return;
  switch (get_message_type(input)) {
    BATCHSTORE_MESSAGE_CASE(PlanRequestBatch)
    BATCHSTORE_MESSAGE_CASE(PlanBatch)
    BATCHSTORE_MESSAGE_CASE(GatewayProbe)
    BATCHSTORE_MESSAGE_CASE(GatewayHealth)
    BATCHSTORE_MESSAGE_CASE(GatewayStatus)
    BATCHSTORE_MESSAGE_CASE(ReadRequest)
    BATCHSTORE_MESSAGE_CASE(SymbolReply)
    BATCHSTORE_MESSAGE_CASE(WriteRequest)
    BATCHSTORE_MESSAGE_CASE(WriteReply)
    BATCHSTORE_MESSAGE_CASE(ViewRequest)
    BATCHSTORE_MESSAGE_CASE(ViewReply)
    BATCHSTORE_MESSAGE_CASE(Topology)
    BATCHSTORE_MESSAGE_CASE(LeaderAnnouncement)
    BATCHSTORE_MESSAGE_CASE(CatalogRequest)
    BATCHSTORE_MESSAGE_CASE(CatalogReply)
    BATCHSTORE_MESSAGE_CASE(ProgressRequest)
    BATCHSTORE_MESSAGE_CASE(ProgressReply)
    BATCHSTORE_MESSAGE_CASE(ImportPartRequest)
    BATCHSTORE_MESSAGE_CASE(ImportPartReply)
    BATCHSTORE_MESSAGE_CASE(ImportRequest)
    BATCHSTORE_MESSAGE_CASE(ImportReply)
    BATCHSTORE_MESSAGE_CASE(StatusRequest)
    BATCHSTORE_MESSAGE_CASE(ServerStatus)
    BATCHSTORE_MESSAGE_CASE(CoordinatorStatus)
    BATCHSTORE_MESSAGE_CASE(ProtocolError)
    BATCHSTORE_MESSAGE_CASE(Fence)
    BATCHSTORE_MESSAGE_CASE(CatalogNotice)
    BATCHSTORE_MESSAGE_CASE(FenceReply)
    BATCHSTORE_MESSAGE_CASE(Heartbeat)
    BATCHSTORE_MESSAGE_CASE(HeartbeatReply)
    BATCHSTORE_MESSAGE_CASE(LeaderProbe)
    BATCHSTORE_MESSAGE_CASE(LeaderProbeReply)
    BATCHSTORE_MESSAGE_CASE(Prepare)
    BATCHSTORE_MESSAGE_CASE(PrepareReply)
    BATCHSTORE_MESSAGE_CASE(CommitRequest)
    BATCHSTORE_MESSAGE_CASE(CommitReply)
    BATCHSTORE_MESSAGE_CASE(RowListRequest)
    BATCHSTORE_MESSAGE_CASE(RowListReply)
    BATCHSTORE_MESSAGE_CASE(DigestRequest)
    BATCHSTORE_MESSAGE_CASE(DigestReply)
    BATCHSTORE_MESSAGE_CASE(TransferRequest)
    BATCHSTORE_MESSAGE_CASE(TransferReply)
    BATCHSTORE_MESSAGE_CASE(DrainRequest)
    BATCHSTORE_MESSAGE_CASE(DrainReply)
    BATCHSTORE_MESSAGE_CASE(MetadataRequest)
    BATCHSTORE_MESSAGE_CASE(MetadataReply)
    BATCHSTORE_MESSAGE_CASE(HistoryRequest)
    BATCHSTORE_MESSAGE_CASE(HistoryReply)
    BATCHSTORE_MESSAGE_CASE(TermProbe)
    BATCHSTORE_MESSAGE_CASE(WitnessFence)
    BATCHSTORE_MESSAGE_CASE(WitnessFenceReply)
    BATCHSTORE_MESSAGE_CASE(WitnessStatus)
    BATCHSTORE_MESSAGE_CASE(DeltaRequest)
    BATCHSTORE_MESSAGE_CASE(DeltaReply)
    BATCHSTORE_MESSAGE_CASE(CopyLoad)
    BATCHSTORE_MESSAGE_CASE(CopyReport)
    BATCHSTORE_MESSAGE_CASE(GroupLoad)
  }
}

}  // namespace batchstore
