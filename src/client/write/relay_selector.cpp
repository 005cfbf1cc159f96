#include "client/write/relay_selector.h"

#include "protocol/status_messages.h"

namespace batchstore::client {
namespace {

// A leader replaces a primary that has failed sooner.
constexpr Duration kMinOutageDuration = std::chrono::seconds(1);

}  // namespace

void RelaySelector::record_failure(ServerId server, Duration now) {
  const PeerLink& link = servers_.get_server_link(server);
  Outage& outage = outages_[server];
  // A silent link fails only after seconds.
  if (link.get_failure_count() <= 1)
    outage.first_failure_time =
        absl::IsDeadlineExceeded(link.get_last_error()) ? now - kMinOutageDuration : now;
  outage.last_failure_time = now;
  outage.is_probed = false;
}

ServerId RelaySelector::choose_server(ServerId primary, uint32_t retry_count) {
  PeerLink& link = servers_.get_server_link(primary);
  if (link.get_failure_count() == 0) return primary;
  Outage& outage = outages_[primary];
  if (outage.last_failure_time - outage.first_failure_time < kMinOutageDuration) return primary;
  std::vector<ServerId> relays;
  for (const Member& member : leader_.get_view().members) {
    if (member.state == MemberState::kInSync && !member.is_lagging &&
        servers_.get_server_link(member.server).get_failure_count() == 0)
      relays.push_back(member.server);
  }
  if (relays.empty()) return primary;
  if (link.open() && !std::exchange(outage.is_probed, true)) {
    link.send(StatusRequest{});
    link.report_silence();
  }
  return relays[(primary + retry_count) % relays.size()];
}

}  // namespace batchstore::client
