#include "server/write/write_relay.h"

#include "io/backoff.h"
#include "protocol/status_messages.h"

namespace batchstore {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
constexpr size_t kMaxAttemptsPerPrimary = 65536;

}  // namespace

bool WriteRelay::relay_request(ConnectionId connection, const WriteRequest& request, ServerId primary) {
  const std::vector<NodeConfig>& servers = environment_.config.servers;
  if (primary >= servers.size() || servers[primary].group != servers[environment_.id].group) return false;
  PeerLink& link = links_.get_link(primary);
  Attempts& attempts = attempts_[primary];
  const bool is_open = link.open();
  if (!is_open || attempts.size() >= kMaxAttemptsPerPrimary ||
      is_backlogged(environment_.network, link.get_connection())) {
    WriteReply reply{.retry_delay = kRetryBackoff.first_delay};
    for (const RowWrite& write : request.writes)
      reply.results.push_back({write.request_id, is_open ? ReplyCode::kBusy : ReplyCode::kUnavailable});
    send_message(environment_.network, connection, reply);
    return true;
  }
  const Duration now = environment_.runtime.get_time();
  const Duration deadline = now + std::clamp(request.remaining_time, Duration{}, Duration::max() / 2);
  for (const RowWrite& write : request.writes)
    attempts.emplace(write.request_id, Attempt{connection, deadline});
  link.send(request);
  if (!check_timer_->is_set()) check_timer_->set_deadline(now + kCheckInterval);
  return true;
}

// Each result is passed on once, so a client counts no more settled attempts than the primary has settled.
bool WriteRelay::handle_primary_frame(ServerId primary, Bytes frame) {
  if (get_message_type(frame) == MessageType::kServerStatus) return true;
  return dispatch_message<WriteReply>(frame, [&](const WriteReply& reply) {
    Attempts& attempts = attempts_[primary];
    absl::btree_map<ConnectionId, std::vector<WriteResult>> client_results;
    for (const WriteResult& result : reply.results) {
      const auto attempt = attempts.lower_bound(result.request_id);
      if (attempt == attempts.end() || attempt->first != result.request_id) continue;
      client_results[attempt->second.connection].push_back(result);
      attempts.erase(attempt);
    }
    for (auto& [connection, results] : client_results)
      send_message(environment_.network, connection,
                   WriteReply{reply.commit_index, reply.retry_delay, std::move(results)});
  });
}

void WriteRelay::handle_primary_failure(ServerId primary) {
  for (const auto& [request_id, attempt] : std::exchange(attempts_[primary], {})) {
    send_message(
        environment_.network, attempt.connection,
        WriteReply{
            .results = {{.request_id = request_id, .code = ReplyCode::kUnavailable, .is_in_doubt = true}}});
  }
}

void WriteRelay::check_attempts() {
  const Duration now = environment_.runtime.get_time();
  for (auto& [primary, attempts] : attempts_) {
    absl::erase_if(attempts, [&](const auto& entry) { return entry.second.deadline < now; });
    if (attempts.empty()) continue;
    links_.send(primary, StatusRequest{});
    links_.get_link(primary).report_silence();
    check_timer_->set_deadline(now + kCheckInterval);
  }
}

}  // namespace batchstore
