#include "cluster/etcd_member.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/listen_address.h"
#include "cluster/polling.h"
#include "common/errors.h"
#include "etcd/etcd_maintenance.h"

namespace batchstore {

absl::StatusOr<Command> make_etcd_command(const ClusterConfig& config, const NodeConfig& member) {
  BATCHSTORE_ASSIGN_OR_RETURN(const auto client_addresses,
                              list_bind_addresses(config, member, member.address));
  BATCHSTORE_ASSIGN_OR_RETURN(const auto peer_addresses,
                              list_bind_addresses(config, member, member.peer_address));
  const EtcdConfig& etcd = config.etcd;
  std::vector<std::string> peers;
  for (const NodeConfig& peer : etcd.members) peers.push_back(peer.name + "=https://" + peer.peer_address);
  Command command = {"etcd", "--name=" + member.name, "--data-dir=" + member.data_directory.string(),
                     fmt::format("--listen-client-urls=https://{}", fmt::join(client_addresses, ",https://")),
                     "--advertise-client-urls=https://" + member.address,
                     fmt::format("--listen-peer-urls=https://{}", fmt::join(peer_addresses, ",https://")),
                     "--initial-advertise-peer-urls=https://" + member.peer_address,
                     fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                     "--initial-cluster-token=" + config.cluster_id,
                     // Every view is a new revision, and only the latest is ever read.
                     "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
                     "--snapshot-count=10000", "--pre-vote=true",
                     "--logger=zap",  // At the level warn, etcd 3.4 logs a line for every gateway request.
                     "--log-level=error"};
  // A takeover waits for the election if etcd's leader failed together with the group's. A single member has
  // no peer to hear from, so its timeout only delays the start.
  const int64_t election_milliseconds =
      std::clamp<int64_t>(config.timing.lease_duration * 5 / 8 / std::chrono::milliseconds(1), 100,
                          etcd.members.size() == 1 ? 100 : 5000);
  command.push_back(fmt::format("--election-timeout={}", election_milliseconds));
  command.push_back(fmt::format("--heartbeat-interval={}", election_milliseconds / 10));
  for (const std::string prefix : {"--", "--peer-"}) {
    command.push_back(prefix + "client-cert-auth=true");
    command.push_back(prefix + "trusted-ca-file=" + etcd.ca_file.string());
    command.push_back(prefix + "cert-file=" + etcd.member_certificate_file.string());
    command.push_back(prefix + "key-file=" + etcd.member_key_file.string());
  }
  // A dual-stack or multi-homed peer connects from an address that the host list, and so its certificate,
  // does not name. The certificate must still come from this cluster's own authority.
  if (etcd.members.size() > 1) command.emplace_back("--experimental-peer-skip-client-san-verification=true");
  return command;
}

absl::Status rejoin_if_empty(const EtcdConfig& etcd, const NodeConfig& member, Command& command) {
  std::error_code error;
  if (std::filesystem::exists(member.data_directory / "member" / "wal", error) || error)
    return absl::OkStatus();
  // etcd refuses membership changes until its members have been connected for 5 s.
  const absl::Status status = wait_until(std::chrono::seconds(30), [&] {
    const absl::StatusOr<bool> is_joining = reregister_etcd_member(etcd, member);
    if (is_joining.value_or(false)) command.emplace_back("--initial-cluster-state=existing");
    return is_joining.status();
  });
  return add_error_context(member.name + " has no data and cannot rejoin the other members", status);
}

}  // namespace batchstore
