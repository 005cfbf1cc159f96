#include "cluster/startup/etcd_member.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <regex>
#include <thread>

#include "cluster/node.h"
#include "cluster/process.h"
#include "cluster/startup/etcd_rendezvous.h"
#include "cluster/startup/listen_address.h"
#include "common/errors.h"
#include "etcd/etcd_maintenance.h"
#include "io/socket.h"

namespace batchstore {
namespace {

constexpr Duration kJoinRetryInterval = std::chrono::milliseconds(100);
// Members that start together see each other's tokens within this time.
constexpr Duration kAgreementPeriod = std::chrono::milliseconds(300);

// etcd 3.7 removed the flags with the prefix "experimental".
absl::StatusOr<bool> has_experimental_flags(const std::filesystem::path& executable) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, read_command_output({executable, "--version"}));
  return std::regex_search(text, std::regex(R"(etcd Version: 3\.[0-6]\.)"));
}

absl::StatusOr<Command> make_etcd_command(const ClusterConfig& config, const NodeConfig& member,
                                          const std::string& token_suffix) {
  BATCHSTORE_ASSIGN_OR_RETURN(const std::filesystem::path executable, find_etcd_executable());
  BATCHSTORE_ASSIGN_OR_RETURN(const auto client_addresses,
                              list_bind_addresses(config, member, member.address));
  BATCHSTORE_ASSIGN_OR_RETURN(const auto peer_addresses,
                              list_bind_addresses(config, member, member.peer_address));
  const EtcdConfig& etcd = config.etcd;
  std::vector<std::string> peers;
  for (const NodeConfig& peer : etcd.members)
    peers.push_back(peer.name + (peer.name == member.name ? "" : token_suffix) + "=https://" +
                    peer.peer_address);
  Command command = {executable, "--name=" + member.name, "--data-dir=" + member.data_directory.string(),
                     fmt::format("--listen-client-urls=https://{}", fmt::join(client_addresses, ",https://")),
                     "--advertise-client-urls=https://" + member.address,
                     fmt::format("--listen-peer-urls=https://{}", fmt::join(peer_addresses, ",https://")),
                     "--initial-advertise-peer-urls=https://" + member.peer_address,
                     fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                     "--initial-cluster-token=" + config.cluster_id + token_suffix,
                     // Every view is a new revision, and only the latest is ever read.
                     "--auto-compaction-mode=revision", "--auto-compaction-retention=1000",
                     "--snapshot-count=10000", "--pre-vote=true",
                     // A full catalog has 16 KiB per group. This is the most that etcd recommends.
                     "--max-request-bytes=10485760",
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
  if (etcd.members.size() == 1) return command;
  // A dual-stack or multi-homed peer connects from an address that the host list, and so its certificate,
  // does not name. The certificate must still come from this cluster's own authority.
  BATCHSTORE_ASSIGN_OR_RETURN(const bool is_experimental, has_experimental_flags(executable));
  command.push_back(
      fmt::format("--{}peer-skip-client-san-verification=true", is_experimental ? "experimental-" : ""));
  return command;
}

// etcd would send the traffic between its members through a proxy. It also reads each flag from an ETCD_
// variable, and exits if one is invalid or conflicts with the command line.
void remove_etcd_variables() {
  std::vector<std::string> names = {"HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "http_proxy"};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    if (name.starts_with("ETCD_") && name != "ETCD_QUOTA_BACKEND_BYTES" && name != "ETCD_UNSUPPORTED_ARCH")
      names.push_back(name);
  }
  for (const std::string& name : names)
    unsetenv(name.c_str());  // NOLINT(concurrency-mt-unsafe): no other thread runs yet.
}

bool has_data(const NodeConfig& member) {
  std::error_code error;
  return std::filesystem::exists(member.data_directory / "member" / "wal", error) || error;
}

// A member that moves back to a repaired machine finds the data of an identity that etcd has removed.
bool has_removed_identity(const ClusterConfig& config, const NodeConfig& member) {
  return config.address_revision != 0 && is_etcd_member_unregistered(config.etcd, member);
}

absl::Status rename_obsolete_data(const ClusterConfig& config, const NodeConfig& member) {
  BATCHSTORE_RETURN_IF_ERROR(EtcdRendezvous::start(config, member).status());  // Fails if the member runs.
  const std::string source = member.data_directory / "member";
  const std::string target = fmt::format("{}.obsolete-{}", source, std::time(nullptr));
  if (std::rename(source.c_str(), target.c_str()) != 0)
    return absl::ErrnoToStatus(errno, "cannot rename " + source);
  fmt::print(stderr, "{} has moved since it wrote its data, which is now in {}\n", member.name, target);
  return absl::OkStatus();
}

// Members on loopback addresses share this machine, so their directories show whether any has run.
bool is_new_loopback_cluster(const EtcdConfig& etcd) {
  return std::ranges::all_of(etcd.members, [](const NodeConfig& member) {
    const std::optional<IpAddress> address = parse_ip_address(get_host(member));
    return address && is_loopback(*address) && !has_data(member);
  });
}

// Adopts the lowest token of the waiting members, and returns whether a majority proposes it.
bool has_waiting_majority(const EtcdConfig& etcd, const NodeConfig& member, EtcdRendezvous& rendezvous) {
  std::vector<uint64_t> tokens = {rendezvous.get_token()};
  for (const NodeConfig& peer : etcd.members) {
    if (peer.name == member.name) continue;
    if (const std::optional<uint64_t> token = read_proposed_token(peer)) tokens.push_back(*token);
  }
  rendezvous.set_token(std::ranges::min(tokens));
  return 2 * std::ranges::count(tokens, rendezvous.get_token()) > std::ssize(etcd.members);
}

absl::StatusOr<EtcdStart> wait_for_start_mode(const ClusterConfig& config, const NodeConfig& member) {
  BATCHSTORE_ASSIGN_OR_RETURN(EtcdRendezvous rendezvous, EtcdRendezvous::start(config, member));
  std::optional<std::chrono::steady_clock::time_point> agreement_time;
  for (absl::StatusCode logged_code = absl::StatusCode::kOk;;
       std::this_thread::sleep_for(kJoinRetryInterval)) {
    absl::StatusOr<EtcdStart> mode = register_etcd_member(config.etcd, member);
    if (mode.ok()) return mode;
    const uint64_t token = rendezvous.get_token();
    const bool is_agreed = absl::IsNotFound(mode.status()) &&
                           has_waiting_majority(config.etcd, member, rendezvous) &&
                           rendezvous.get_token() == token;
    const auto now = std::chrono::steady_clock::now();
    agreement_time = is_agreed ? std::optional(agreement_time.value_or(now)) : std::nullopt;
    if (agreement_time && now - *agreement_time >= kAgreementPeriod)
      return EtcdStart{EtcdStartMode::kNewCluster, fmt::format("{}{:x}", kTokenSeparator, token)};
    if (std::exchange(logged_code, mode.status().code()) == mode.status().code()) continue;
    fmt::print(stderr, "{} has no data, and waits for the other members: {}\n", member.name,
               std::string(mode.status().message()));
  }
}

}  // namespace

absl::Status execute_etcd_member(const ClusterConfig& config, const NodeConfig& member) {
  remove_etcd_variables();
  BATCHSTORE_ASSIGN_OR_RETURN(Command command, make_etcd_command(config, member, ""));
  if (config.etcd.members.size() == 1) return execute_command(command);
  if (has_data(member) && has_removed_identity(config, member))
    BATCHSTORE_RETURN_IF_ERROR(rename_obsolete_data(config, member));
  if (!has_data(member) && !is_new_loopback_cluster(config.etcd)) {
    BATCHSTORE_ASSIGN_OR_RETURN(const EtcdStart start, wait_for_start_mode(config, member));
    BATCHSTORE_ASSIGN_OR_RETURN(command, make_etcd_command(config, member, start.token_suffix));
    if (start.mode == EtcdStartMode::kExistingCluster)
      command.emplace_back("--initial-cluster-state=existing");
  }
  return execute_command(command);
}

}  // namespace batchstore
