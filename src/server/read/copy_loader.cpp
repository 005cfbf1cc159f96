#include "server/read/copy_loader.h"

#include "protocol/row_record.h"

namespace batchstore {
namespace {

constexpr size_t kMaxCopyLoads = 256;
constexpr int kLoadTimeoutRounds = 128;  // Twice the latest grant of a source.
constexpr Duration kIdleLinkTimeout = std::chrono::seconds(30);

}  // namespace

CopyLoader::CopyLoader(const ServerEnvironment& environment)
    : environment_(environment),
      links_(environment.network, environment.config.servers,
             {[this](ServerId server, Bytes frame) {
                return dispatch_message<SymbolReply>(
                    frame, [&](const auto& reply) { return handle_symbol(server, reply); });
              },
              [this](ServerId server) {
                fail_loads([&](const Load& load) {
                  return std::ranges::count(load.message.sources, server, &CopySource::server) != 0;
                });
              }}),
      timeout_timer_(environment.runtime.create_timer([this] { check_timeouts(); })),
      idle_timer_(environment.runtime.create_timer([this] {
        links_.close_idle_links();
        if (!links_.is_empty()) idle_timer_->set_deadline(environment_.runtime.get_time() + kIdleLinkTimeout);
      })) {}

Duration CopyLoader::get_timeout() const {
  const ClusterConfig& config = environment_.config;
  return kLoadTimeoutRounds * config.get_round_duration() + config.timing.get_blocking_timeout();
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
                        .snapshot = message.snapshot};
    if (source.is_copy) {
      request.copy_items = {{tag, source.round, message.copy, message.min_version}};
    } else {
      request.items = {{tag, message.key.stripe, source.round}};
      request.pins = message.pins;
    }
    links_.send(source.server, request);
  }
  const Duration now = environment_.runtime.get_time();
  loads_.emplace(tag, Load{std::move(message), now + get_timeout(), std::move(on_record)});
  if (!timeout_timer_->is_set()) timeout_timer_->set_deadline(now + get_timeout());
  if (!idle_timer_->is_set()) idle_timer_->set_deadline(now + kIdleLinkTimeout);
}

bool CopyLoader::handle_symbol(ServerId server, const SymbolReply& reply) {
  const auto entry = loads_.find(reply.tag);
  if (entry == loads_.end()) return true;
  CopyLoad& message = entry->second.message;
  Buffer& record = entry->second.record;
  if (std::erase_if(message.sources, [&](const CopySource& source) { return source.server == server; }) == 0)
    return false;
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
  fail_loads([&](const Load& load) { return now >= load.deadline; });
  if (!loads_.empty()) timeout_timer_->set_deadline(loads_.begin()->second.deadline);
}

}  // namespace batchstore
