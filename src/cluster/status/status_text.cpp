#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>

#include "cluster/plan/cluster_creation.h"
#include "cluster/status/status_format.h"

namespace batchstore {
namespace {

constexpr size_t kMaxListedProblems = 20;
constexpr size_t kLoadMapWidth = 75;

using Table = std::vector<std::vector<std::string>>;

std::string format_table(const Table& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t column = 0; column < row.size(); ++column)
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

std::string format_optional(const auto& value) { return value ? fmt::to_string(*value) : "-"; }

const char* describe_service(const GroupStatus& group) {
  if (group.unreadable_table) return "unavailable";
  if (group.accepts_all_writes()) return "read-write";
  return group.leader_status.accepts_reads ? "read-only" : "unavailable";
}

std::string format_group_table(const ClusterConfig& config, const ClusterStatus& status) {
  std::map<std::pair<GroupId, NodeState>, size_t> counts;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.role == NodeRole::kServer && !node.node.config->is_removed)
      ++counts[{node.node.config->group, node.state}];
  }
  Table rows = {
      {"GROUP", "SERVICE", "LEADER", "EPOCH", "IN SYNC", "CATCHING UP", "DOWN", "SPARE", "CURRENT T'"}};
  for (const GroupId id : list_remaining_groups(config)) {
    const GroupStatus& group = status.groups[id];
    rows.push_back(
        {fmt::to_string(id), describe_service(group), group.leader ? group.leader->get_name() : "-",
         fmt::to_string(group.leader_status.view.epoch),
         fmt::format("{}/{}", group.in_sync_count, group.members.size()),
         fmt::to_string(counts[{id, NodeState::kCatchingUp}]), fmt::to_string(counts[{id, NodeState::kDown}]),
         fmt::to_string(counts[{id, NodeState::kSpare}]), fmt::to_string(group.current_batch_size)});
    if (config.count_pools() > 1) rows.back().push_back(config.get_pool(config.get_pool_id(id)).pool_name);
  }
  if (config.count_pools() > 1) rows.front().emplace_back("POOL");
  return format_table(rows);
}

std::string describe_catch_up(const ServerStatus& server) {
  std::string text = fmt::format("{}% done, {} symbols repaired, {} pending", server.catch_up_percent,
                                 server.symbols_repaired, server.pending_repairs);
  const uint64_t seconds = server.max_catch_up_seconds;
  if (seconds == 0) return text;
  return fmt::format("{}; its guaranteed tokens finish it within {}:{:02}:{:02}", text, seconds / 3600,
                     seconds / 60 % 60, seconds % 60);
}

std::string describe_node(const NodeStatus& node) {
  if (!node.reply.ok()) return std::string(node.reply.status().message());
  if (node.has_other_file)
    return "its cluster.toml differs from its leader's; run `cluster deploy`, or update and restart it";
  if (const GatewayStatus* gateway = node.get_gateway_status()) {
    if (!gateway->unserved_groups.empty())
      return fmt::format("reaches no leader of group {}", fmt::join(gateway->unserved_groups, ", "));
    return fmt::format("{} clients, {} plan requests", gateway->client_count, gateway->plan_requests);
  }
  const ServerStatus* server = node.get_server_status();
  if (server == nullptr) return "";
  if (server->disk_state == DiskState::kFull) return "its disk is full";
  if (server->disk_state == DiskState::kLow)
    return fmt::format("its disk is low, with {} MiB left to write", server->disk_writable_bytes >> 20U);
  if (node.state != NodeState::kCatchingUp) return fmt::format("{} symbols served", server->symbols_served);
  return describe_catch_up(*server);
}

std::string format_node_table(const ClusterStatus& status, bool lists_all_nodes) {
  Table rows = {{"NODE", "STATE", "GROUP", "POSITION", "ADDRESS", "PID", "DETAIL"}};
  size_t omitted_count = 0;
  for (const NodeStatus& node : status.nodes) {
    if (node.node.config->is_removed) continue;
    const ServerStatus* server = node.get_server_status();
    const bool lacks_space = server != nullptr && server->disk_state != DiskState::kNormal;
    if (!lists_all_nodes && check_node_ready(node).ok() && !node.is_drained && !lacks_space &&
        !node.has_other_file && !is_at_client_limit(node.reply))
      continue;
    if (!lists_all_nodes && rows.size() > kMaxListedProblems && node.node.role == NodeRole::kServer) {
      ++omitted_count;
      continue;
    }
    rows.push_back({node.node.get_name(),
                    fmt::format("{}{}", get_state_name(node.state), node.is_drained ? ", drained" : ""),
                    has_group(node.node.role) ? fmt::to_string(node.node.config->group) : "-",
                    format_optional(node.position), node.node.config->address, format_optional(node.pid),
                    describe_node(node)});
  }
  if (rows.size() == 1) return "no node is down, catching up or drained\n";
  if (omitted_count == 0) return format_table(rows);
  return fmt::format("{}and {} more servers; --all lists every node\n", format_table(rows), omitted_count);
}

std::string format_etcd_problems(const EtcdConfig& config, const EtcdHealth& etcd) {
  std::string text;
  for (const std::string& endpoint : etcd.failed_endpoints)
    text += fmt::format("etcd endpoint {} is down or has no quorum\n", endpoint);
  if (config.members.empty() && !etcd.failed_endpoints.empty())
    text += "an existing etcd also counts as down without its JSON gateway; check enable-grpc-gateway\n";
  for (const std::string& alarm : etcd.alarms) text += fmt::format("etcd has the alarm {}\n", alarm);
  return text;
}

// A server that restarted between the snapshots has smaller counters, and counts from zero.
uint64_t count_spent_tokens(const NodeStatus& previous, const NodeStatus& current) {
  const auto get_total = [](const ServerStatus* server) {
    return server->symbols_served + server->maintenance_tokens;
  };
  if (previous.get_server_status() == nullptr || current.get_server_status() == nullptr) return 0;
  const uint64_t previous_total = get_total(previous.get_server_status());
  const uint64_t current_total = get_total(current.get_server_status());
  return current_total >= previous_total ? current_total - previous_total : current_total;
}

char get_load_symbol(NodeState state, double rate, double full_rate) {
  if (state != NodeState::kInSync) return state == NodeState::kDown ? 'X' : '+';
  if (rate == 0) return '.';
  return static_cast<char>('0' + std::min(9, static_cast<int>(10 * rate / full_rate)));
}

}  // namespace

std::string format_tolerance_table(const std::map<GroupId, GroupTolerance>& groups) {
  Table rows = {{"GROUP", "DOMAIN", "LOSSES SURVIVED", "WITHIN F", "WITH WRITES", "WITH A COORDINATOR",
                 "WITHOUT DATA LOSS"}};
  for (const auto& [id, tolerance] : groups) {
    const auto add_row = [&, id = id](const char* domain, const LossTolerance& losses) {
      rows.push_back({fmt::to_string(id), domain, fmt::to_string(losses.get_survived_count()),
                      fmt::to_string(losses.servers), fmt::to_string(losses.writes),
                      fmt::to_string(losses.coordinators), fmt::to_string(losses.data)});
    };
    add_row("host", tolerance.hosts);
    if (const auto& racks = tolerance.racks) add_row("rack", *racks);
    if (const auto& zones = tolerance.zones) add_row("zone", *zones);
  }
  return format_table(rows);
}

std::string format_zone_loss_table(const std::vector<std::vector<ZoneLoss>>& groups) {
  Table rows = {{"GROUP", "LOST ZONE", "POSITIONS", "SERVICE", "DISTANCE", "F", "PROVEN T'", "SAMPLED T'"}};
  for (GroupId id = 0; id < groups.size(); ++id) {
    for (const ZoneLoss& loss : groups[id]) {
      rows.push_back({fmt::to_string(id), loss.zone, fmt::to_string(loss.position_count),
                      get_service_name(loss.service), fmt::to_string(loss.residual_distance),
                      fmt::to_string(loss.fault_limit), fmt::to_string(loss.proven_batch_size),
                      fmt::to_string(loss.sampled_batch_size)});
    }
  }
  return rows.size() == 1 ? "" : "\n" + format_table(rows);
}

std::string format_status_text(const ClusterConfig& config, const PoolLayouts& layouts,
                               const ClusterStatus& status, bool lists_all_nodes) {
  std::map<GroupId, GroupTolerance> tolerances;
  std::string warnings = format_etcd_problems(config.etcd, status.etcd);
  for (const GroupId id : list_remaining_groups(config)) {
    tolerances[id] = status.groups[id].tolerance;
    const CoordinatorStatus& leader = status.groups[id].leader_status;
    if (leader.group_use == GroupUse::kOpen) continue;
    warnings += fmt::format(
        "group {0} is closed, and still stores {1} tables; `cluster remove-group {0}` completes its "
        "removal\n",
        id, leader.remaining_table_count);
  }
  if (config.witnesses.empty())
    warnings += "without witnesses, lookups are slower; run `cluster add-witnesses`\n";
  for (const std::string& warning : list_token_warnings(config, status)) warnings += warning + "\n";
  return fmt::format("{}\n{}\n{}\n{}{}", describe_pools(config, layouts), format_group_table(config, status),
                     format_tolerance_table(tolerances), format_node_table(status, lists_all_nodes),
                     warnings);
}

std::string format_load_map(const ClusterConfig& config, const ClusterStatus& previous,
                            const ClusterStatus& current, Duration interval) {
  std::vector<double> rates;
  for (ServerId id = 0; id < config.servers.size(); ++id) {
    rates.push_back(static_cast<double>(count_spent_tokens(previous.nodes[id], current.nodes[id])) /
                    std::chrono::duration<double>(interval).count());
  }
  std::string text;
  std::optional<PoolId> previous_pool;
  for (const GroupId id : list_remaining_groups(config)) {
    const PoolId pool = config.get_pool_id(id);
    const double full_rate =
        config.get_read_budget(pool) == 0 ? std::ranges::max(rates) : config.get_read_budget(pool);
    if (std::exchange(previous_pool, pool) != pool) {
      text += fmt::format("load by position: 0-9 tenths of {:.0f} tokens/s, . idle, + catching up, X down\n",
                          full_rate);
    }
    std::string map;
    double total_rate = 0;
    double max_rate = 0;
    const std::vector<ServerId>& members = current.groups[id].members;
    for (size_t position = 0; position < members.size(); ++position) {
      const ServerId server = members[position];
      if (position % kLoadMapWidth == 0) map += fmt::format("\n{:3} ", position);
      map += get_load_symbol(current.nodes[server].state, rates[server], full_rate);
      total_rate += rates[server];
      max_rate = std::max(max_rate, rates[server]);
    }
    text +=
        fmt::format("group {}: {:.0f} tokens/s, busiest server {:.0f}{}\n", id, total_rate, max_rate, map);
  }
  return text;
}

}  // namespace batchstore
