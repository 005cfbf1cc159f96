#include "coordinator/server_links.h"

namespace batchstore {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{1} << 20U;

}  // namespace

ServerLinks::ServerLinks(const CoordinatorEnvironment& environment, NetworkHandler& handler)
    : environment_(environment), handler_(handler) {
  const ClusterConfig& config = environment.config;
  const Duration now = environment.runtime.get_time();
  for (ServerId server = 0; server < config.servers.size(); ++server) {
    if (config.servers[server].group != config.coordinators[environment.index].group) continue;
    servers_.push_back(server);
    links_[server] = {.silent_since = now, .connect_time = now - config.timing.eviction_timeout};
  }
}

std::optional<ServerId> ServerLinks::find_server(ConnectionId connection) const {
  const auto entry = connections_.find(connection);
  return entry == connections_.end() ? std::nullopt : std::optional(entry->second);
}

bool ServerLinks::prepare_link(ServerId server) {
  const Timing& timing = environment_.config.timing;
  const Duration now = environment_.runtime.get_time();
  ServerLink& link = links_.at(server);
  // TCP's retransmission timer backs off during a partition, so a new connection recovers sooner. A working
  // connection is kept longer: replacing it takes a view change.
  const Duration timeout = (link.has_replied ? 20 : 8) * timing.eviction_timeout;
  if (link.connection != 0 && std::min(link.get_silence(now), now - link.connect_time) > timeout) {
    close_link(server);
  }
  if (link.connection == 0) {
    if (now - link.connect_time < timing.eviction_timeout / 4) return false;
    link.connection = environment_.network.connect(environment_.config.servers[server].address, handler_);
    link.connect_time = now;
    connections_[link.connection] = server;
  }
  return environment_.network.get_queued_bytes(link.connection) <= kMaxQueuedBytes;
}

void ServerLinks::record_reply(ServerId server) {
  ServerLink& link = links_.at(server);
  link.has_replied = true;
  link.silent_since.reset();
}

void ServerLinks::record_probe_reply(ServerId server, const LeaderProbeReply& reply) {
  record_reply(server);
  links_.at(server).probe_reply = reply;
  links_.at(server).probe_reply_time = environment_.runtime.get_time();
}

void ServerLinks::close_link(ServerId server) {
  ServerLink& link = links_.at(server);
  environment_.network.close(link.connection);
  connections_.erase(link.connection);
  link = {.silent_since = link.silent_since.value_or(environment_.runtime.get_time()),
          .connect_time = link.connect_time};
}

void ServerLinks::discount_pause(Duration pause) {
  const Duration now = environment_.runtime.get_time();
  for (auto& [server, link] : links_) {
    if (link.silent_since) link.silent_since = std::min(*link.silent_since + pause, now);
  }
}

}  // namespace batchstore
