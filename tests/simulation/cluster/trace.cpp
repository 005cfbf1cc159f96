#include "simulation/cluster/trace.h"

#include <google/protobuf/text_format.h>
#include <google/protobuf/unknown_field_set.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "common/bit_set.h"
#include "protocol/copy_messages.h"
#include "protocol/digest_messages.h"
#include "protocol/gateway_messages.h"
#include "protocol/import_part_messages.h"
#include "protocol/leader_announcement.h"
#include "protocol/leader_messages.h"
#include "protocol/plan_messages.h"
#include "protocol/row_list_messages.h"
#include "protocol/transfer_messages.h"
#include "protocol/witness_messages.h"
#include "protocol/write_messages.h"

namespace batchstore::simulation {
namespace {

constexpr size_t kMaxPrintedElements = 16;

spdlog::level::level_enum trace_level = spdlog::level::off;

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const EventQueue& events) : events_(events) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:11.6f} {:13} {}\n", std::chrono::duration<double>(events_.get_time()).count(),
               events_.get_running_host(), message.payload);
    flush_();  // A failed invariant aborts the process.
  }
  void flush_() override { std::fflush(stdout); }

  const EventQueue& events_;
};

// Prints fields in declaration order and numbers in hexadecimal, which shows the epoch of a version.
template <typename T>
std::string format_field(const T& value) {
  std::vector<std::string> parts;
  if constexpr (wire::Protobuf<T>) {
    const Buffer encoded = encode_protobuf(value);
    google::protobuf::UnknownFieldSet fields;
    fields.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()));
    google::protobuf::TextFormat::Printer printer;
    printer.SetSingleLineMode(true);
    std::string text;
    printer.PrintUnknownFieldsToString(fields, &text);
    return "{" + text + "}";
  } else if constexpr (wire::Record<T>) {
    std::apply([&](const auto&... fields) { (parts.push_back(format_field(fields)), ...); },
               value.tie_fields());
  } else if constexpr (std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>) {
    return fmt::format("<{} bytes>", value.size());
  } else if constexpr (std::ranges::range<T> || std::is_same_v<T, PositionSet>) {
    for (const auto& element : value) parts.push_back(format_field(element));
    if (parts.size() > kMaxPrintedElements) return fmt::format("<{} elements>", parts.size());
  } else if constexpr (std::is_class_v<T>) {
    for (const uint32_t word : std::bit_cast<std::array<uint32_t, sizeof(T) / 4>>(value)) {
      parts.push_back(format_field(word));
    }
  } else {
    return fmt::format("{:x}", static_cast<uint64_t>(value));
  }
  return fmt::format("({})", fmt::join(parts, " "));
}

template <typename Message>
bool trace_if_type(const FrameInfo& info, std::string_view type_name) {
  return dispatch_message<Message>(info.frame, [&](const Message& message) {
    spdlog::trace("{} -> {} {}{}", info.source, info.destination, type_name, format_field(message));
  });
}

}  // namespace

TraceScope::TraceScope(const EventQueue& events) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("trace", std::make_shared<TraceSink>(events)));
  spdlog::set_level(trace_level);
}

TraceScope::~TraceScope() { spdlog::set_level(spdlog::level::off); }

void set_trace_level(spdlog::level::level_enum level) { trace_level = level; }

void trace_frame(const FrameInfo& info) {
  if (trace_level != spdlog::level::trace) return;
#define TRACE_TYPE(Message) \
  if (trace_if_type<Message>(info, #Message)) return
  TRACE_TYPE(PlanRequestBatch);
  TRACE_TYPE(PlanBatch);
  TRACE_TYPE(GatewayProbe);
  TRACE_TYPE(GatewayHealth);
  TRACE_TYPE(ReadRequest);
  TRACE_TYPE(SymbolReply);
  TRACE_TYPE(WriteRequest);
  TRACE_TYPE(WriteReply);
  TRACE_TYPE(ViewReply);
  TRACE_TYPE(CatalogRequest);
  TRACE_TYPE(CatalogReply);
  TRACE_TYPE(LeaderAnnouncement);
  TRACE_TYPE(ImportRequest);
  TRACE_TYPE(ImportPartRequest);
  TRACE_TYPE(ImportPartReply);
  TRACE_TYPE(ImportReply);
  TRACE_TYPE(Fence);
  TRACE_TYPE(FenceReply);
  TRACE_TYPE(Heartbeat);
  TRACE_TYPE(HeartbeatReply);
  TRACE_TYPE(LeaderProbe);
  TRACE_TYPE(LeaderProbeReply);
  TRACE_TYPE(Prepare);
  TRACE_TYPE(PrepareReply);
  TRACE_TYPE(CommitRequest);
  TRACE_TYPE(CommitReply);
  TRACE_TYPE(TermProbe);
  TRACE_TYPE(WitnessFence);
  TRACE_TYPE(WitnessFenceReply);
  TRACE_TYPE(DeltaRequest);
  TRACE_TYPE(DeltaReply);
  TRACE_TYPE(CopyLoad);
  TRACE_TYPE(CopyReport);
  TRACE_TYPE(GroupLoad);
  TRACE_TYPE(RowListRequest);
  TRACE_TYPE(RowListReply);
  TRACE_TYPE(DigestRequest);
  TRACE_TYPE(DigestReply);
  TRACE_TYPE(TransferRequest);
  TRACE_TYPE(TransferReply);
  TRACE_TYPE(HistoryRequest);
  TRACE_TYPE(HistoryReply);
#undef TRACE_TYPE
  spdlog::trace("{} -> {} type {}", info.source, info.destination, static_cast<int>(info.frame[0]));
}

}  // namespace batchstore::simulation
