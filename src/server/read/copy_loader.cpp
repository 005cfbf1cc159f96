#include "server/read/copy_loader.h"

#include "config/read_budget.h"
#include "protocol/row_record.h"

namespace batchstore {
namespace {

constexpr size_t kMaxCopyLoads = 256;
constexpr int kLoadTimeoutQuanta = 128;  // Twice the latest grant of a source.

}  // namespace

CopyLoader::CopyLoader(const ServerEnvironment& environment)
    : environment_(environment),
      links_({environment.runtime, environment.network}, environment.config.servers,
             {[this](ServerId server, Bytes frame) {
                return dispatch_message<SymbolReply>(
                    frame, [&](const auto& reply) { return handle_symbol(server, reply); });
              },
              [this](ServerId server) {
                fail_loads([&](const Load& load) {
                  return std::ranges::count(load.message.sources, server, &CopySource::server) != 0;
                });
              }},
             PeerLink::Kind::kLazy),
      timeout_timer_(environment.runtime.create_timer([this] { check_timeouts(); })) {}

Duration CopyLoader::get_timeout() const {
  const ClusterConfig& config = environment_.config;
  return kLoadTimeoutQuanta * ReadBudget(config).get_quantum() + config.timing.get_blocking_timeout();
}

void CopyLoader::start_load(CopyLoad message, RecordCallback on_record) {
  const auto is_unknown = [&](const CopySource& source) {
    return source.server >= environment_.config.servers.size();
  };
  if (loads_.size() == kMaxCopyLoads || std::ranges::any_of(message.sources, is_unknown))
    return on_record({});
  const uint64_t tag = ++last_tag_;
  for (const CopySource& source : message.sources) {
    ReadRequest request{.table = message.key.table,
                        .position = source.position,
                        .term = source.term,
                        .read_index = message.read_index};
    if (source.is_copy) {
      request.copy_items = {{tag, source.round, message.copy, message.min_version}};
    } else {
      request.items = {{tag, message.key.stripe, source.round}};
      request.pins = message.pins;
    }
    send_request(source.server, request, message.record_bytes);
  }
  const Duration now = environment_.runtime.get_time();
  loads_.emplace(tag, Load{std::move(message), now + get_timeout(), std::move(on_record)});
  if (!timeout_timer_->is_set()) timeout_timer_->set_deadline(now + get_timeout());
}

void CopyLoader::send_request(ServerId server, ReadRequest& request, size_t record_bytes) {
  constexpr size_t kReplyOverheadBytes = kFrameOverheadBytes + kSymbolReplyHeadBytes;
  const size_t reply_bytes = kReplyOverheadBytes + record_bytes;
  size_t outstanding_bytes = reply_bytes;
  for (const auto& [tag, load] : loads_) {
    outstanding_bytes += std::ranges::count(load.message.sources, server, &CopySource::server) *
                         (kReplyOverheadBytes + load.record.size());
  }
  Network& network = environment_.network;
  const ConnectionId connection = links_.open_connection(server);
  request.is_datagram = true;
  const Buffer encoding = wire::encode(ReadRequest::kType, request);
  const SplitFrame frame{encoding};
  request.is_datagram = outstanding_bytes <= environment_.config.limits.datagram_bytes &&
                        network.has_room_for_reply(connection, reply_bytes, outstanding_bytes) &&
                        network.try_send_datagram(connection, {&frame, 1}, Urgency::kImmediate);
  if (!request.is_datagram) links_.send(server, request);
}

bool CopyLoader::handle_symbol(ServerId server, const SymbolReply& reply) {
  const auto entry = loads_.find(reply.tag);
  if (entry == loads_.end()) return true;
  CopyLoad& message = entry->second.message;
  Buffer& record = entry->second.record;
  if (std::erase_if(message.sources, [&](const CopySource& source) { return source.server == server; }) == 0)
    return true;  // A duplicated datagram.
  if (reply.code != ReplyCode::kOk || reply.symbol.size() != record.size()) {
    finish_load(reply.tag, /*is_verified=*/false);
    return true;
  }
  xor_bytes(record, reply.symbol);
  if (!message.sources.empty()) return true;
  const RowTrailer trailer = read_trailer(record);
  const Bytes content = Bytes(record).first(record.size() - sizeof trailer);
  finish_load(reply.tag, trailer.version >= message.min_version &&
                             verify_row(message.hash_id, message.row, content, trailer));
  return true;
}

void CopyLoader::finish_load(uint64_t tag, bool is_verified) {
  Load load = std::move(loads_.extract(tag).mapped());
  load.on_record(is_verified ? std::move(load.record) : Buffer());
}

void CopyLoader::fail_loads(absl::FunctionRef<bool(const Load&)> has_failed) {
  std::vector<uint64_t> tags;
  for (const auto& [tag, load] : loads_) {
    if (has_failed(load)) tags.push_back(tag);
  }
  for (const uint64_t tag : tags) finish_load(tag, /*is_verified=*/false);
}

void CopyLoader::check_timeouts() {
  const Duration now = environment_.runtime.get_time();
  for (const auto& [tag, load] : loads_) {
    if (now < load.deadline) break;
    for (const CopySource& source : load.message.sources) {
      environment_.network.suspend_datagrams(links_.find_connection(source.server), 1);
      links_.get_link(source.server).report_silence();
    }
  }
  fail_loads([&](const Load& load) { return now >= load.deadline; });
  if (!loads_.empty()) timeout_timer_->set_deadline(loads_.begin()->second.deadline);
}

}  // namespace batchstore
