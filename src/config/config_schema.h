// The keys of cluster.toml and their ranges. The parser and the writer are both visitors of this schema.
#pragma once

#include "config/cluster_config.h"

namespace batchstore {

inline constexpr uint32_t kConfigFormatVersion = 1;
inline constexpr uint32_t kMaxServerCount = 65536;
inline constexpr uint32_t kMaxPoolCount = 64;
inline constexpr uint32_t kMaxGatewayCount = 1024;
inline constexpr uint32_t kMaxReadBudget = 10'000'000;
inline constexpr uint32_t kMaxTokenBurst = 32'000;  // ReadBudget::token_burst at kMaxReadBudget.

enum class Presence : uint8_t { kOptional, kRequired, kOmittedIfZero, kOmittedIfDefaultPool };

struct ValueRange {
  int64_t minimum = 0;
  int64_t maximum = 0;
};

void visit_layout_keys(auto& visitor, auto& pool) {
  visitor.visit_value("code", pool.code, Presence::kRequired);
  visitor.visit_number("read_budget", pool.read_budget, {0, kMaxReadBudget}, Presence::kRequired);
  visitor.visit_number("layout_server_count", pool.layout_server_count, {1, kMaxServerCount},
                       Presence::kRequired);
}

// An entry of [[pools]], which lists the pools after the first.
void visit_pool_keys(auto& visitor, auto& pool) {
  visitor.visit_value("name", pool.pool_name, Presence::kRequired);
  visit_layout_keys(visitor, pool);
}

void visit_cluster_keys(auto& visitor, auto& config) {
  visitor.visit_value("cluster_id", config.cluster_id, Presence::kRequired);
  visitor.visit_value("pool_name", config.pool_name, Presence::kOmittedIfDefaultPool);
  visit_layout_keys(visitor, config);
  visitor.visit_number("group_count", config.group_count, {1, kMaxGroupCount}, Presence::kRequired);
  visitor.visit_number("initial_group_count", config.initial_group_count, {0, kMaxGroupCount},
                       Presence::kOmittedIfZero);
  visitor.visit_value("group_pools", config.group_pools, Presence::kOmittedIfZero);
  visitor.visit_value("removed_groups", config.removed_groups, Presence::kOmittedIfZero);
  visitor.visit_number("address_revision", config.address_revision, {0, UINT32_MAX});
  visitor.visit_value("node_secret_file", config.node_secret_file, Presence::kRequired);
  visitor.visit_value("client_secret_file", config.client_secret_file, Presence::kRequired);
  visitor.visit_value("encryption", config.encryption, Presence::kOptional);
  visitor.visit_value("audit_log", config.audit_log, Presence::kOptional);
}

void visit_etcd_keys(auto& visitor, auto& etcd) {
  visitor.visit_value("endpoints", etcd.endpoints, Presence::kRequired);
  visitor.visit_value("ca_file", etcd.ca_file, Presence::kOptional);
  visitor.visit_value("certificate_file", etcd.certificate_file, Presence::kOptional);
  visitor.visit_value("key_file", etcd.key_file, Presence::kOptional);
  visitor.visit_value("member_certificate_file", etcd.member_certificate_file, Presence::kOptional);
  visitor.visit_value("member_key_file", etcd.member_key_file, Presence::kOptional);
}

// Durations are whole milliseconds.
void visit_timing_keys(auto& visitor, auto& timing) {
  constexpr int64_t kMinute = 60'000;
  constexpr int64_t kYear = kMinute * 60 * 24 * 365;
  visitor.visit_number("heartbeat_interval_ms", timing.heartbeat_interval, {1, kMinute});
  visitor.visit_number("lag_timeout_ms", timing.lag_timeout, {1, 10 * kMinute});
  visitor.visit_number("eviction_timeout_ms", timing.eviction_timeout, {2, 60 * kMinute});
  visitor.visit_number("lease_duration_ms", timing.lease_duration, {2, 10 * kMinute});
  visitor.visit_number("delta_retention_ms", timing.delta_retention, {1, 10 * kMinute});
  visitor.visit_number("replacement_delay_ms", timing.replacement_delay, {0, kYear});
  visitor.visit_number("scrub_period_ms", timing.scrub_period, {1, kYear});
}

void visit_limit_keys(auto& visitor, auto& limits) {
  constexpr ValueRange kCountRange{1, 1 << 24};
  constexpr ValueRange kByteRange{1 << 16, int64_t{1} << 36};
  visitor.visit_number("token_burst", limits.token_burst, {1, kMaxTokenBurst});
  visitor.visit_number("queued_reads", limits.queued_reads, kCountRange);
  visitor.visit_number("queued_write_bytes", limits.queued_write_bytes, kByteRange);
  visitor.visit_number("retained_delta_bytes", limits.retained_delta_bytes, kByteRange);
  visitor.visit_number("remembered_writes", limits.deduplication_capacity, kCountRange);
  // A takeover's report, or a heartbeat, lists all of them in one frame.
  visitor.visit_number("unstable_commits", limits.unstable_commits, {1, 1 << 18});
  visitor.visit_number("remembered_changes", limits.remembered_changes, kCountRange);
  visitor.visit_number("skipped_holder_percent", limits.skipped_holder_percent, {0, 100});
  visitor.visit_number("checkpoint_log_bytes", limits.checkpoint_log_bytes, kByteRange);
  visitor.visit_number("symbol_cache_bytes", limits.symbol_cache_bytes, kByteRange);
  visitor.visit_number("slot_map_bytes", limits.slot_map_bytes, {0, kByteRange.maximum});
  visitor.visit_number("hot_copy_bytes", limits.hot_copy_bytes, {0, kByteRange.maximum});
  visitor.visit_number("datagram_bytes", limits.datagram_bytes, {0, 65535});
}

void visit_node_keys(auto& visitor, auto& node, NodeRole role) {
  visitor.visit_value("name", node.name, Presence::kRequired);
  visitor.visit_value("address", node.address, Presence::kRequired);
  visitor.visit_value("listen_address", node.listen_address, Presence::kOptional);
  if (has_group(role)) visitor.visit_number("group", node.group, {0, kMaxServerCount}, Presence::kRequired);
  if (role == NodeRole::kEtcd) {
    visitor.visit_value("peer_address", node.peer_address, Presence::kRequired);
  } else {
    visitor.visit_value("metrics_address", node.metrics_address, Presence::kOptional);
  }
  if (has_data_directory(role)) {
    visitor.visit_value("data_directory", node.data_directory, Presence::kRequired);
  }
  visitor.visit_value("rack", node.rack, Presence::kOptional);
  visitor.visit_value("zone", node.zone, Presence::kOptional);
  if (has_group(role)) visitor.visit_value("removed", node.is_removed, Presence::kOptional);
  if (!confirms_terms(role)) return;
  visitor.visit_number("replacement_revision", node.replacement_revision, {0, UINT32_MAX},
                       Presence::kOmittedIfZero);
  visitor.visit_value("unconfirmed_hosts", node.unconfirmed_hosts, Presence::kOmittedIfZero);
}

}  // namespace batchstore
