#include "client/links/coordinator_locator.h"

#include "protocol/metadata_messages.h"

namespace batchstore::client {
namespace {

// Longer than a takeover with the default timing, which needs no search.
constexpr Duration kRequestInterval = std::chrono::seconds(1);

}  // namespace

void CoordinatorLocator::continue_search() {
  const Duration now = context_.runtime.get_time();
  if (next_request_time_ > now || !std::exchange(next_request_time_, now + kRequestInterval)) return;
  context_.topology.request_topologies();
  const std::vector<NodeConfig>& servers = context_.config.servers;
  uint64_t cursor =
      server_cursor_ ? *server_cursor_ + 1 : context_.runtime.generate_random() % servers.size();
  while (servers[cursor % servers.size()].group != group_) ++cursor;
  server_cursor_ = cursor;
  PeerLink& link =
      link_.emplace(context_.links, servers[cursor % servers.size()], 0, static_cast<Observer&>(*this));
  if (link.open()) link.send(ViewRequest{.group = group_});
}

void CoordinatorLocator::end_search() {
  link_.reset();
  next_request_time_.reset();
}

bool CoordinatorLocator::on_peer_frame(PeerLink& /*peer*/, Bytes frame) {
  return dispatch_message<Topology>(
      frame, [&](const Topology& topology) { context_.topology.merge_coordinator_addresses(topology); });
}

}  // namespace batchstore::client
