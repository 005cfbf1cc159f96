#include "cluster/etcd_member.h"

#include <fmt/format.h>

#include "config/config_validation.h"

namespace batchstore {
namespace {

// etcd binds to IP addresses only, so a member with a DNS name listens on all interfaces.
std::string get_listen_url(const std::string& address) {
  const HostAndPort parsed = parse_node_address(address).value();
  if (is_ip_literal(parsed.host) || parsed.host == "localhost") return "https://" + address;
  return "https://" + format_node_address("0.0.0.0", parsed.port);
}

}  // namespace

Command make_etcd_command(const ClusterConfig& config, const NodeConfig& member) {
  const EtcdConfig& etcd = config.etcd;
  std::vector<std::string> peers;
  for (const NodeConfig& peer : etcd.members) peers.push_back(peer.name + "=https://" + peer.peer_address);
  Command command = {"etcd", "--name=" + member.name, "--data-dir=" + member.data_directory.string(),
                     "--listen-client-urls=" + get_listen_url(member.address),
                     "--advertise-client-urls=https://" + member.address,
                     "--listen-peer-urls=" + get_listen_url(member.peer_address),
                     "--initial-advertise-peer-urls=https://" + member.peer_address,
                     fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                     "--initial-cluster-token=" + config.cluster_id,
                     // Every view is a new revision, and only the latest is ever read.
                     "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
                     "--snapshot-count=10000", "--pre-vote=true",
                     "--logger=zap",  // At the level warn, etcd 3.4 logs a line for every gateway request.
                     "--log-level=error"};
  // A single member has no peer to hear from, so its election timeout only delays the start.
  if (etcd.members.size() == 1)
    command.insert(command.end(), {"--heartbeat-interval=20", "--election-timeout=100"});
  for (const std::string prefix : {"--", "--peer-"}) {
    command.push_back(prefix + "client-cert-auth=true");
    command.push_back(prefix + "trusted-ca-file=" + etcd.ca_file.string());
    command.push_back(prefix + "cert-file=" + etcd.member_certificate_file.string());
    command.push_back(prefix + "key-file=" + etcd.member_key_file.string());
  }
  return command;
}

}  // namespace batchstore
