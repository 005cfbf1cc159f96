#include "coordinator/server_links.h"

#include <spdlog/spdlog.h>

#include "protocol/peer_link.h"

namespace batchstore {

ServerLinks::ServerLinks(const CoordinatorEnvironment& environment, NetworkHandler& handler)
    : environment_(environment), handler_(handler) {
  const ClusterConfig& config = environment.config;
  const Duration now = environment.runtime.get_time();
  for (ServerId server = 0; server < config.servers.size(); ++server) {
    if (config.servers[server].group != config.coordinators[environment.index].group) continue;
    servers_.push_back(server);
    links_[server] = {.requests = {{Duration::min(), now}},
                      .connect_time = now - config.timing.heartbeat_interval};
  }
}

std::optional<ServerId> ServerLinks::find_server(ConnectionId connection) const {
  const auto entry = connections_.find(connection);
  return entry == connections_.end() ? std::nullopt : std::optional(entry->second);
}

void ServerLinks::update_topology() {
  topology_ = TopologyFrame(make_topology(environment_.config, topology_.get_sender_group()));
  for (const ServerId server : servers_) {
    if (links_.at(server).connection != 0) close_link(server);
  }
}

bool ServerLinks::prepare_link(ServerId server, Duration min_timeout) {
  const Timing& timing = environment_.config.timing;
  const Duration now = environment_.runtime.get_time();
  ServerLink& link = links_.at(server);
  // TCP's retransmission timer backs off during a partition, so a new connection recovers sooner. A working
  // connection is kept longer: replacing it takes a view change.
  const Duration timeout =
      2 * timing.get_settle_timeout() + (link.has_replied ? timing.eviction_timeout : Duration{});
  if (link.connection != 0 &&
      std::min(link.get_silence(now), now - link.connect_time) > std::max(timeout, min_timeout)) {
    close_link(server);
  }
  if (link.connection == 0) {
    if (now - link.connect_time < timing.heartbeat_interval || environment_.config.servers[server].is_removed)
      return false;
    link.connection = environment_.network.connect(environment_.config.servers[server].address, handler_);
    environment_.network.prioritize_connection(link.connection);
    link.connect_time = now;
    connections_[link.connection] = server;
    topology_.send_to(environment_.network, link.connection);
  }
  return !is_backlogged(environment_.network, link.connection);
}

ConnectionId ServerLinks::record_request(ServerId server, Duration send_time) {
  ServerLink& link = links_.at(server);
  link.requests.emplace_back(send_time, send_time);
  return link.connection;
}

void ServerLinks::send_probe(ServerId server, const LeaderProbe& probe) {
  send_message(environment_.network, record_request(server, probe.stamp.send_time), probe);
}

void ServerLinks::send_heartbeat(ServerId server, Heartbeat& heartbeat) {
  const ConnectionId connection = record_request(server, heartbeat.stamp.send_time);
  if (heartbeat.is_datagram && try_send_control_datagram(environment_.network, connection, heartbeat)) return;
  heartbeat.is_datagram = false;
  send_message(environment_.network, connection, heartbeat);
}

void ServerLinks::record_reply(ServerId server, Duration request_time) {
  ServerLink& link = links_.at(server);
  link.has_replied = true;
  while (!link.requests.empty() && link.requests.front().first <= request_time) link.requests.pop_front();
}

void ServerLinks::record_probe_reply(ServerId server, const LeaderProbeReply& reply) {
  ServerLink& link = links_.at(server);
  if (reply.lineage.epoch != 0) link.lineage = reply.lineage;
  const bool had_diverged = std::exchange(link.has_diverged, have_diverged(link.lineage, lineage_));
  if (link.has_diverged && !had_diverged) {
    spdlog::error("ignoring {}, whose history has diverged from the group's; {}",
                  environment_.config.servers[server].name, kDivergenceAdvice);
  }
  if (link.has_diverged) return;
  record_reply(server, reply.request_time);
  if (reply.durable_stamp != 0)
    environment_.log_stamps.raise_stamp(server, reply.history_id, reply.durable_stamp);
  link.probe_reply_time = environment_.runtime.get_time();
  link.probe_reply = reply;
}

void ServerLinks::set_lineage(Lineage lineage) {
  lineage_ = std::move(lineage);
  for (const ServerId server : servers_) {
    if (have_diverged(links_.at(server).lineage, lineage_)) close_link(server);
  }
}

void ServerLinks::close_link(ServerId server) {
  ServerLink& link = links_.at(server);
  environment_.network.close(link.connection);
  connections_.erase(link.connection);
  const Duration now = environment_.runtime.get_time();
  link = {.requests = {{Duration::min(), now - link.get_silence(now)}},
          .connect_time = link.connect_time,
          .has_diverged = link.has_diverged};
}

void ServerLinks::discount_pause(Duration pause) {
  const Duration now = environment_.runtime.get_time();
  for (auto& [server, link] : links_) {
    for (auto& [send_time, start_time] : link.requests) start_time = std::min(start_time + pause, now);
  }
}

}  // namespace batchstore
