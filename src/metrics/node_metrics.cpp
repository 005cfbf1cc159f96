#include "metrics/node_metrics.h"

#include <cmath>
#include <limits>

#include "config/cluster_layout.h"
#include "protocol/topology.h"

namespace batchstore {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;

class MetricsBuilder {
 public:
  MetricsBuilder(const ClusterConfig& config, const NodeConfig& node, NodeRole role)
      : labels_{{"cluster", config.cluster_id}, {"node", node.name}} {
    if (!has_group(role)) return;
    labels_.insert(labels_.begin() + 1, {"group", std::to_string(node.group)});
    labels_.push_back({"pool", config.get_pool(config.get_pool_id(node.group)).pool_name});
  }

  void add_counter(const std::string& name, const char* help, uint64_t value) {
    add_sample(name + "_total", help, MetricType::Counter).counter.value = static_cast<double>(value);
  }

  ClientMetric& add_gauge(const std::string& name, const char* help, auto value) {
    ClientMetric& sample = add_sample(name, help, MetricType::Gauge);
    sample.gauge.value = static_cast<double>(value);
    return sample;
  }

  void add_histogram(const std::string& name, const char* help, const LatencyHistogram& histogram) {
    ClientMetric::Histogram& output = add_sample(name + "_seconds", help, MetricType::Histogram).histogram;
    output.sample_sum = static_cast<double>(histogram.total_nanoseconds) / 1e9;
    for (size_t index = 0; index < histogram.counts.size(); ++index) {
      output.sample_count += histogram.counts[index];
      output.bucket.push_back({output.sample_count, std::ldexp(1e-6, static_cast<int>(index))});
    }
    output.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  }

  MetricFamilies take_families() { return std::move(families_); }

 private:
  // Consecutive samples with one name form one family.
  ClientMetric& add_sample(const std::string& name, const char* help, MetricType type) {
    const std::string full_name = "batchstore_" + name;
    if (families_.empty() || families_.back().name != full_name)
      families_.push_back({full_name, help, type, {}});
    return families_.back().metric.emplace_back(ClientMetric{.label = labels_});
  }

  std::vector<ClientMetric::Label> labels_;
  MetricFamilies families_;
};

void add_group_metrics(MetricsBuilder& builder, const ClusterConfig& config,
                       const LayoutParameters& parameters, const CoordinatorStatus& status) {
  builder.add_gauge("group_epoch", "Epoch of the current view.", status.view.epoch);
  builder.add_gauge("group_accepts_reads", "1 if the leader plans reads.", status.accepts_reads);
  builder.add_gauge("group_accepts_writes", "1 if every row can be written.", status.accepts_all_writes());
  builder.add_gauge("group_batch_size", "Current t': t minus the positions that are down or slow.",
                    get_current_batch_size(parameters, (status.readable - status.slow).size()));
  builder.add_gauge("group_fault_limit", "f: the server losses that the code is designed for.",
                    parameters.fault_limit);
  for (const auto& [state, name] :
       {std::pair(MemberState::kInSync, "in_sync"), std::pair(MemberState::kCatchingUp, "catching_up"),
        std::pair(MemberState::kUnreachable, "unreachable"), std::pair(MemberState::kOut, "out")}) {
    builder.add_gauge("group_members", "Positions by state.", status.view.get_positions(state).size())
        .label.push_back({"state", name});
  }
  for (const auto& [count, name] : {std::pair<size_t, const char*>(status.valid_witness_count, "valid"),
                                    {config.witnesses.size() - status.valid_witness_count, "missing"}}) {
    builder.add_gauge("group_witnesses", "Witnesses by whether they confirm the term.", count)
        .label.push_back({"state", name});
  }
  builder.add_gauge("group_awaits_witnesses", "1 while a new leader serves nothing for lack of witnesses.",
                    status.awaits_witnesses);
  builder.add_gauge("group_closed", "1 while the group is being removed, and takes no new rows.",
                    status.group_use != GroupUse::kOpen);
  builder.add_gauge("group_remaining_tables", "Tables and optimizer states that a closed group still stores.",
                    status.remaining_table_count);
  builder.add_gauge("group_lagging_servers", "Servers in sync that have lost their primaries.",
                    status.view.get_lagging_positions().size());
  builder.add_gauge("group_token_use_ratio",
                    "Share of the tokens granted in the busiest of the last 10 seconds.",
                    status.token_use_percent / 100.0);
  builder.add_gauge("group_unstable_commits", "Commits that not all holders have logged.",
                    status.unstable_commits);
  const double round_seconds = std::chrono::duration<double>(config.get_round_duration()).count();
  uint32_t max_backlog = 0;
  double total_backlog = 0;
  for (const uint32_t rounds : status.backlog_rounds) {
    max_backlog = std::max(max_backlog, rounds);
    total_backlog += rounds;
  }
  builder.add_gauge("group_max_backlog_seconds", "Longest backlog of a server.", max_backlog * round_seconds);
  builder.add_gauge("group_mean_backlog_seconds", "Mean backlog of the servers.",
                    total_backlog * round_seconds / parameters.position_count);
}

}  // namespace

MetricFamilies make_server_metrics(const ClusterConfig& config, const NodeConfig& node,
                                   const ServerStatus& status) {
  MetricsBuilder builder(config, node, NodeRole::kServer);
  builder.add_gauge("server_serving", "1 if the server is in sync and serves reads.", status.is_serving);
  builder.add_gauge("server_read_budget", "Tokens per second; 0 means no limit.", status.read_budget);
  builder.add_counter("server_symbols_served", "Tokens spent on read requests.", status.symbols_served);
  builder.add_counter("server_maintenance_tokens", "Tokens spent on folds, scrubs and a primary's own reads.",
                      status.maintenance_tokens);
  builder.add_counter("server_busy_replies", "Requests refused with BUSY.", status.busy_replies);
  builder.add_gauge("server_queued_reads", "Reads that wait for their round.", status.queued_reads);
  builder.add_counter("server_writes_committed", "Writes committed as primary.", status.writes_committed);
  builder.add_counter("server_deltas_prepared", "Deltas logged as a holder.", status.deltas_prepared);
  builder.add_counter("server_deltas_fetched", "Deltas fetched after a commit skipped the server.",
                      status.deltas_fetched);
  builder.add_gauge("server_retained_delta_bytes", "Deltas not yet folded.", status.retained_delta_bytes);
  builder.add_gauge("server_stored_symbols", "Symbols in the store.", status.symbol_count);
  builder.add_counter("server_corrupt_symbols", "Symbols that failed their checksum.",
                      status.corrupt_symbols);
  builder.add_counter("server_symbols_repaired", "Symbols rebuilt from peers.", status.symbols_repaired);
  builder.add_counter("server_symbols_scrubbed", "Symbols verified by the scrubber.",
                      status.symbols_scrubbed);
  builder.add_gauge("server_disk_capacity_bytes", "Size of the data directory's file system.",
                    status.disk_capacity_bytes);
  builder.add_gauge("server_disk_writable_bytes", "Space that is left until the server refuses writes.",
                    status.disk_writable_bytes);
  builder.add_gauge("server_hot_copy_bytes", "Memory of hot copies.", status.hot_copy_bytes);
  builder.add_counter("server_failed_copy_loads", "Hot copies that could not be loaded.",
                      status.failed_copy_loads);
  builder.add_counter("server_failed_copy_reads", "Reads of a hot copy that was missing.",
                      status.failed_copy_reads);
  builder.add_gauge("server_pending_repairs", "Symbols that wait to be rebuilt.", status.pending_repairs);
  builder.add_gauge("server_unscanned_buckets", "Buckets that the catch-up has yet to compare with peers.",
                    status.unscanned_buckets);
  builder.add_histogram("server_read_latency", "Time from a read's arrival to its reply.",
                        status.read_latency);
  builder.add_histogram("server_write_latency", "Time from a write's arrival to its reply.",
                        status.write_latency);
  return builder.take_families();
}

MetricFamilies make_coordinator_metrics(const ClusterConfig& config, const NodeConfig& node,
                                        const LayoutParameters& parameters, const CoordinatorStatus& status) {
  MetricsBuilder builder(config, node, NodeRole::kCoordinator);
  builder.add_gauge("coordinator_leader", "1 on a leader and 0 on a standby.", status.is_leader);
  builder.add_gauge("coordinator_address_hash", "Hash of the nodes in its cluster.toml.",
                    static_cast<uint32_t>(hash_addresses(config)));
  builder.add_counter("coordinator_plan_requests", "Plan requests received.", status.plan_requests);
  builder.add_counter("coordinator_plan_messages", "Messages that carried the plan requests.",
                      status.plan_request_batches);
  builder.add_counter("coordinator_direct_reads", "Reads planned on one server.", status.direct_reads);
  builder.add_counter("coordinator_coded_reads", "Reads planned on several servers.", status.coded_reads);
  builder.add_counter("coordinator_copy_reads", "Reads planned on a hot copy.", status.copy_reads);
  builder.add_counter("coordinator_copy_loads", "Loads of hot copies planned.", status.copy_loads);
  builder.add_gauge("coordinator_hot_copies", "Hot copies of this group's rows.",
                    status.is_leader ? status.hot_copies : 0);
  builder.add_counter("coordinator_lent_rounds", "Tokens lent to other groups.", status.lent_rounds);
  builder.add_counter("coordinator_granted_tokens", "Tokens granted to planned reads.",
                      status.granted_tokens);
  builder.add_counter("coordinator_busy_replies", "Plan requests refused with BUSY.", status.busy_replies);
  builder.add_counter("coordinator_commits", "Row versions committed.", status.commits);
  builder.add_counter("coordinator_view_changes", "Views installed.", status.view_changes);
  builder.add_counter("coordinator_evictions", "Servers evicted.", status.evictions);
  builder.add_counter("coordinator_metadata_errors", "Failed etcd requests.", status.metadata_errors);
  builder.add_gauge("coordinator_etcd_failed_endpoints", "etcd endpoints that are down or have no quorum.",
                    status.etcd.failed_endpoints.size());
  builder.add_gauge("coordinator_etcd_alarms", "Kinds of alarm that etcd has raised.",
                    status.etcd.alarms.size());
  builder.add_gauge("coordinator_metadata_unusable", "1 if etcd's content keeps this standby from leading.",
                    !status.metadata_error.empty());
  builder.add_counter("coordinator_term_probes", "Messages sent to confirm the term.", status.term_probes);
  builder.add_histogram("coordinator_confirmation", "Time from a request to the confirmation of the term.",
                        status.confirmation_time);
  builder.add_histogram("coordinator_planning", "Time to plan one round's requests.", status.planning_time);
  if (status.is_leader) add_group_metrics(builder, config, parameters, status);
  return builder.take_families();
}

MetricFamilies make_gateway_metrics(const ClusterConfig& config, const NodeConfig& node,
                                    const GatewayStatus& status) {
  MetricsBuilder builder(config, node, NodeRole::kGateway);
  builder.add_gauge("gateway_clients", "Connected clients.", status.client_count);
  builder.add_gauge("gateway_unserved_groups", "Groups whose leader it does not reach.",
                    status.unserved_groups.size());
  builder.add_gauge("gateway_tick_seconds", "Interval of its messages to a leader.",
                    static_cast<double>(status.tick_nanoseconds) / 1e9);
  builder.add_gauge("gateway_queued_requests", "Plan requests that wait for a tick or a leader.",
                    status.queued_requests);
  builder.add_counter("gateway_plan_requests", "Plan requests received.", status.plan_requests);
  builder.add_counter("gateway_leader_messages", "Messages that carried them to the leaders.",
                      status.leader_messages);
  builder.add_counter("gateway_resent_requests", "Plan requests sent again, to a new leader.",
                      status.resent_requests);
  builder.add_counter("gateway_dropped_requests", "Plan requests dropped.", status.dropped_requests);
  builder.add_histogram("gateway_leader_latency", "Time from a message to its plans.", status.leader_latency);
  return builder.take_families();
}

MetricFamilies make_witness_metrics(const ClusterConfig& config, const NodeConfig& node,
                                    const WitnessStatus& status) {
  MetricsBuilder builder(config, node, NodeRole::kWitness);
  builder.add_gauge("witness_sessions", "Groups whose leader it confirms.", status.session_count);
  builder.add_counter("witness_probes", "Probes answered.", status.probe_count);
  return builder.take_families();
}

}  // namespace batchstore
