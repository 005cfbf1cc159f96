#include "client/write/relay_selector.h"

#include "protocol/probe_padding.h"
#include "protocol/status_messages.h"
#include "protocol/write_messages.h"

namespace batchstore::client {
namespace {

// A leader replaces a primary that has failed sooner.
constexpr Duration kMinOutageDuration = std::chrono::seconds(1);
constexpr Duration kStreamSilenceTimeout = std::chrono::seconds(3);
// If the client's own link is saturated, all streams are late, and a relay only adds a copy of each write.
constexpr Duration kMaxRelayProbeDelay = std::chrono::seconds(1);

// An empty write precedes the request, so that a link which loses only large packets brings no reply.
void send_probe(PeerLink& link, ServerId primary) {
  Buffer extension = wire::encode(primary);
  extension.resize(kProbePaddingBytes);
  link.send(RelayedWriteRequest{.extension = extension});
  link.send(StatusRequest{});
  link.report_silence();
}

}  // namespace

void RelaySelector::record_failure(ServerId server, Duration now) {
  const PeerLink& link = servers_.get_server_link(server);
  Outage& outage = outages_[server];
  outage.last_failure_time = now;
  if (link.get_failure_count() > 1) return;
  outage.first_failure_time = now;
  const auto wait = stream_wait_times_.find(server);
  if (wait != stream_wait_times_.end() && wait->second <= shared_silence_time_) {
    stream_wait_times_.erase(wait);  // The next connection gets the whole timeout.
  } else if (absl::IsDeadlineExceeded(link.get_last_error())) {
    outage.first_failure_time -= kMinOutageDuration;  // A silent link fails only after seconds.
  }
}

bool RelaySelector::is_stream_silent(ServerId server, Duration now) const {
  const auto entry = stream_wait_times_.find(server);
  return entry != stream_wait_times_.end() &&
         now - std::max(entry->second, shared_silence_time_) >= kStreamSilenceTimeout;
}

ServerId RelaySelector::choose_server(ServerId primary, uint32_t retry_count, Duration now) {
  PeerLink& link = servers_.get_server_link(primary);
  const bool is_silent = is_stream_silent(primary, now);
  if (!is_silent && link.get_failure_count() == 0) return primary;
  Outage& outage = outages_[primary];
  if (!is_silent && outage.last_failure_time - outage.first_failure_time < kMinOutageDuration) return primary;
  std::vector<ServerId> relays;
  for (const Member& member : leader_.get_view().members) {
    const auto wait = stream_wait_times_.find(member.server);
    const bool is_late = wait != stream_wait_times_.end() && now - wait->second >= kMaxRelayProbeDelay;
    if (member.state == MemberState::kInSync && !member.is_lagging &&
        servers_.get_server_link(member.server).get_failure_count() == 0 && !is_late)
      relays.push_back(member.server);
  }
  if (relays.empty()) {
    shared_silence_time_ = now;
    return primary;
  }
  if (link.open() && std::exchange(outage.probed_connection, link.get_connection()) != link.get_connection())
    send_probe(link, primary);
  return relays[(primary + retry_count) % relays.size()];
}

}  // namespace batchstore::client
