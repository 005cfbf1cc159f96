#include "etcd/etcd_maintenance.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <future>

#include "common/errors.h"
#include "etcd/gateway_client.h"
#include "etcd/gateway_json.h"

namespace batchstore {
namespace {

constexpr Duration kMonitorInterval = std::chrono::seconds(1);
constexpr Duration kMembershipChangeTimeout = std::chrono::seconds(10);
constexpr Duration kCompactionTimeout = std::chrono::minutes(5);

EtcdConfig select_endpoints(EtcdConfig config, std::vector<std::string> endpoints) {
  config.endpoints = std::move(endpoints);
  return config;
}

// Uses the members' key, because a host without a coordinator may have no other.
EtcdConfig select_other_members(const EtcdConfig& config, const NodeConfig& member,
                                std::string NodeConfig::*address) {
  EtcdConfig peers{.ca_file = config.ca_file,
                   .certificate_file = config.member_certificate_file,
                   .key_file = config.member_key_file};
  for (const NodeConfig& peer : config.members) {
    if (peer.name != member.name) peers.endpoints.push_back("https://" + peer.*address);
  }
  return peers;
}

// A member publishes its client URLs when it first runs.
bool has_run(const GatewayJson& member) { return !find_member(member, "/clientURLs").is_null(); }

bool has_peer_address(const GatewayJson& entry, const NodeConfig& member) {
  return find_member(entry, "/peerURLs/0") == "https://" + member.peer_address;
}

bool is_listed(const GatewayJson& list, const NodeConfig& member) {
  const GatewayJson& entries = find_member(list, "/members");
  return std::any_of(entries.begin(), entries.end(),
                     [&](const GatewayJson& entry) { return has_peer_address(entry, member); });
}

// Returns the configured name and the token suffix, either of which may be empty.
std::pair<std::string, std::string> split_member_name(const GatewayJson& member) {
  const GatewayJson& field = find_member(member, "/name");
  const std::string name = field.is_string() ? field.get<std::string>() : "";
  const size_t size = std::min(name.find(kTokenSeparator), name.size());
  return {name.substr(0, size), name.substr(size)};
}

// A request without `timeout` must be idempotent. A null `body` makes it a GET request.
absl::StatusOr<GatewayJson> call_gateway(const EtcdConfig& config, const char* path,
                                         const GatewayJson& body = GatewayJson::object(),
                                         std::optional<Duration> timeout = std::nullopt) {
  std::promise<absl::StatusOr<std::string>> promise;
  std::future<absl::StatusOr<std::string>> response = promise.get_future();
  GatewayClient client(config, /*requires_leader=*/true);
  client.send_request(
      {.path = path,
       .body = body.is_null() ? "" : body.dump(),
       .is_idempotent = !timeout,
       .on_response = [&](absl::StatusOr<std::string> result) { promise.set_value(std::move(result)); },
       .attempt_timeout = timeout});
  BATCHSTORE_ASSIGN_OR_RETURN(const std::string text, response.get());
  return GatewayJson::parse(text, nullptr, /*allow_exceptions=*/false);
}

GatewayJson make_key_request(const std::string& key) { return {{"key", absl::Base64Escape(key)}}; }

// Runs `call` concurrently, with a configuration for each single endpoint. Returns the successful responses.
std::vector<GatewayJson> call_each_endpoint(
    const EtcdConfig& config, const std::function<absl::StatusOr<GatewayJson>(const EtcdConfig&)>& call) {
  std::vector<std::future<absl::StatusOr<GatewayJson>>> futures;
  for (const std::string& endpoint : config.endpoints)
    futures.push_back(std::async(std::launch::async, call, select_endpoints(config, {endpoint})));
  std::vector<GatewayJson> responses;
  for (auto& future : futures) {
    if (absl::StatusOr<GatewayJson> response = future.get(); response.ok())
      responses.push_back(*std::move(response));
  }
  return responses;
}

// etcd 3.4 lists the members from its applied state, which is old while its disk stalls. A linearizable read
// on the same endpoint first waits until that state is current.
absl::StatusOr<GatewayJson> read_member_list(const EtcdConfig& config) {
  const std::vector<GatewayJson> lists = call_each_endpoint(config, [](const EtcdConfig& endpoint) {
    const absl::StatusOr<GatewayJson> read = call_gateway(endpoint, "/v3/kv/range", make_key_request("/"));
    return read.ok() ? call_gateway(endpoint, "/v3/cluster/member/list") : read;
  });
  if (lists.empty()) return absl::UnavailableError("no other etcd member serves a linearizable read");
  return lists.front();
}

EtcdHealth parse_status_response(const std::string& url, const absl::StatusOr<std::string>& body) {
  const GatewayJson response = GatewayJson::parse(body.value_or(""), nullptr, /*allow_exceptions=*/false);
  EtcdHealth health;
  if (find_member(response, "/leader").is_null()) health.failed_endpoints.push_back(url);
  for (const char* alarm : {"NOSPACE", "CORRUPT"}) {
    if (find_member(response, "/errors").dump().find(alarm) != std::string::npos)
      health.alarms.emplace_back(alarm);
  }
  return health;
}

}  // namespace

struct EtcdMonitor::Endpoint {
  Endpoint(const EtcdConfig& config, const std::string& endpoint)
      : url(endpoint), client(select_endpoints(config, {endpoint}), /*requires_leader=*/false) {}

  std::string url;
  bool is_polling = false;
  EtcdHealth health;
  GatewayClient client;
};

EtcdMonitor::EtcdMonitor(EventLoop& loop, const EtcdConfig& config)
    : loop_(loop), timer_(loop.create_timer([this] { poll_endpoints(); })) {
  for (const std::string& url : config.endpoints)
    endpoints_.push_back(std::make_shared<Endpoint>(config, url));
  poll_endpoints();
}

EtcdMonitor::~EtcdMonitor() = default;

void EtcdMonitor::poll_endpoints() {
  timer_->set_deadline(loop_.get_time() + kMonitorInterval);
  for (const std::shared_ptr<Endpoint>& endpoint : endpoints_) {
    if (std::exchange(endpoint->is_polling, true)) continue;
    // Runs on the client's thread.
    auto on_response = [&loop = loop_, url = endpoint->url,
                        weak_endpoint = std::weak_ptr(endpoint)](const absl::StatusOr<std::string>& body) {
      loop.post([weak_endpoint, health = parse_status_response(url, body)] {
        if (const std::shared_ptr<Endpoint> polled = weak_endpoint.lock()) {
          polled->is_polling = false;
          polled->health = health;
        }
      });
    };
    endpoint->client.send_request({.path = "/v3/maintenance/status",
                                   .body = "{}",
                                   .is_idempotent = true,
                                   .on_response = std::move(on_response)});
  }
}

EtcdHealth EtcdMonitor::get_health() const {
  EtcdHealth health{.endpoint_count = static_cast<uint32_t>(endpoints_.size())};
  for (const std::shared_ptr<Endpoint>& endpoint : endpoints_) health.add_problems(endpoint->health);
  return health;
}

absl::StatusOr<EtcdStart> register_etcd_member(const EtcdConfig& config, const NodeConfig& member) {
  const EtcdConfig peers = select_other_members(config, member, &NodeConfig::address);
  const absl::StatusOr<GatewayJson> list = read_member_list(peers);
  if (!list.ok()) {
    // The peer port answers without a quorum, which a new cluster may lack until this member starts.
    const absl::StatusOr<GatewayJson> members =
        call_gateway(select_other_members(config, member, &NodeConfig::peer_address), "/members", nullptr);
    if (!members.ok()) return absl::NotFoundError(members.status().message());
    for (const GatewayJson& entry : *members) {
      const auto [name, token_suffix] = split_member_name(entry);
      if (name == member.name && has_peer_address(entry, member) && !has_run(entry))
        return EtcdStart{EtcdStartMode::kNewCluster, token_suffix};
    }
    return list.status();
  }
  const GatewayJson peer_urls = GatewayJson::array({"https://" + member.peer_address});
  for (const GatewayJson& entry : find_member(*list, "/members")) {
    const auto [name, token_suffix] = split_member_name(entry);
    const bool has_same_address = find_member(entry, "/peerURLs") == peer_urls;
    const auto is_configured = [&](const NodeConfig& node) { return has_peer_address(entry, node); };
    // A member that was added has no name until it runs, and its host may have been replaced meanwhile.
    const bool is_abandoned = name.empty() && std::ranges::none_of(config.members, is_configured);
    if (name != member.name && !has_same_address && !is_abandoned) continue;
    if (has_same_address && !has_run(entry))
      return EtcdStart{name.empty() ? EtcdStartMode::kExistingCluster : EtcdStartMode::kNewCluster,
                       token_suffix};
    BATCHSTORE_RETURN_IF_ERROR(call_gateway(peers, "/v3/cluster/member/remove",
                                            {{"ID", find_member(entry, "/ID")}}, kMembershipChangeTimeout)
                                   .status());
  }
  BATCHSTORE_RETURN_IF_ERROR(
      call_gateway(peers, "/v3/cluster/member/add", {{"peerURLs", peer_urls}}, kMembershipChangeTimeout)
          .status());
  return EtcdStart{EtcdStartMode::kExistingCluster};
}

bool is_etcd_member_unregistered(const EtcdConfig& config, const NodeConfig& member) {
  const absl::StatusOr<GatewayJson> list =
      read_member_list(select_other_members(config, member, &NodeConfig::address));
  return list.ok() && std::ranges::all_of(config.members, [&](const NodeConfig& node) {
           return is_listed(*list, node) == (node.name != member.name);
         });
}

absl::Status compact_etcd(const EtcdConfig& config) {
  BATCHSTORE_ASSIGN_OR_RETURN(const GatewayJson status, call_gateway(config, "/v3/maintenance/status"));
  const auto warn_not_defragmented = [](const std::string& endpoint, const absl::Status& cause) {
    fmt::print(stderr, "batchstore: warning: cannot defragment {}; repeat the command when it runs: {}\n",
               endpoint, std::string(cause.message()));
  };
  // A silent member would use up kCompactionTimeout in each request.
  EtcdConfig responsive = select_endpoints(config, {});
  for (const std::string& endpoint : config.endpoints) {
    const absl::Status result =
        call_gateway(select_endpoints(config, {endpoint}), "/v3/maintenance/status").status();
    result.ok() ? responsive.endpoints.push_back(endpoint) : warn_not_defragmented(endpoint, result);
  }
  if (responsive.endpoints.empty()) return absl::UnavailableError("no etcd member answers a status request");
  absl::Status compaction =
      call_gateway(responsive, "/v3/kv/compaction",
                   {{"revision", find_member(status, "/header/revision")}, {"physical", true}},
                   kCompactionTimeout)
          .status();
  if (!compaction.ok() && compaction.message().find("has been compacted") == std::string::npos)
    return compaction;
  for (const std::string& endpoint : responsive.endpoints) {
    const absl::Status result =
        call_gateway(select_endpoints(config, {endpoint}), "/v3/maintenance/defragment",
                     GatewayJson::object(), kCompactionTimeout)
            .status();
    if (!result.ok()) warn_not_defragmented(endpoint, result);
  }
  BATCHSTORE_ASSIGN_OR_RETURN(const GatewayJson alarms, call_gateway(config, "/v3/maintenance/alarm"));
  for (GatewayJson alarm : find_member(alarms, "/alarms")) {
    if (find_member(alarm, "/alarm") != "NOSPACE") continue;
    alarm["action"] = "DEACTIVATE";
    BATCHSTORE_RETURN_IF_ERROR(call_gateway(config, "/v3/maintenance/alarm", alarm).status());
  }
  return absl::OkStatus();
}

}  // namespace batchstore
