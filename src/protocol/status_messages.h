// What a node reports to `cluster status` and to Prometheus. Counters start at 0 with the process.
#pragma once

#include <algorithm>
#include <bit>

#include "protocol/catalog.h"
#include "protocol/disk_state.h"
#include "protocol/group_view.h"
#include "protocol/message.h"

namespace batchstore {

// counts[i] is the number of samples in [2^(i-1), 2^i) microseconds; the last bucket has no upper bound.
struct LatencyHistogram {
  std::vector<uint64_t> counts = std::vector<uint64_t>(26);
  uint64_t total_nanoseconds = 0;

  void add_sample(Duration latency) { add_samples(latency, 1); }
  void add_samples(Duration latency, uint64_t count) {
    const auto nanoseconds = static_cast<uint64_t>(std::max(latency, Duration{}).count());
    counts[std::min<size_t>(std::bit_width(nanoseconds / 1000), counts.size() - 1)] += count;
    total_nanoseconds += nanoseconds * count;
  }
};
BATCHSTORE_DECLARE_PROTOBUF(LatencyHistogram);

// Each node answers with the status message of its role.
struct StatusRequest {
  static constexpr MessageType kType = MessageType::kStatusRequest;
  BATCHSTORE_FIELDS()
};

// A symbol whose repair is pending.
struct MissingSymbol {
  std::string table_name;
  StripeId stripe = 0;
  Pattern pattern = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(MissingSymbol);

struct ServerStatus {
  static constexpr MessageType kType = MessageType::kServerStatus;
  Epoch epoch = 0;
  bool is_serving = false;
  uint64_t symbols_served = 0;      // Tokens spent on ReadRequests.
  uint64_t maintenance_tokens = 0;  // Tokens spent on folds, scrubs and a primary's own reads.
  uint64_t busy_replies = 0;
  uint64_t queued_reads = 0;
  uint64_t writes_committed = 0;  // As primary.
  uint64_t deltas_prepared = 0;
  uint64_t deltas_fetched = 0;  // After a commit has skipped this server.
  uint64_t retained_delta_bytes = 0;
  uint64_t symbol_count = 0;
  uint64_t disk_capacity_bytes = 0;
  uint64_t disk_writable_bytes = 0;  // What is left until DiskState::kFull.
  DiskState disk_state = DiskState::kNormal;
  uint64_t corrupt_symbols = 0;
  uint64_t symbols_repaired = 0;
  uint64_t symbols_scrubbed = 0;
  uint64_t pending_repairs = 0;
  uint64_t unscanned_buckets = 0;  // Not yet compared with peers in the current catch-up.
  uint32_t catch_up_percent = 0;   // The share of a peer's symbol count that it has compared or rebuilt.
  // What the rest takes with only the guaranteed tokens, if all of it differs. 0 without a read budget.
  uint64_t max_catch_up_seconds = 0;
  LatencyHistogram read_latency;  // From arrival to reply.
  LatencyHistogram write_latency;
  uint32_t read_budget = 0;  // That of its leader.
  uint64_t hot_copy_bytes = 0;
  uint64_t failed_copy_loads = 0;
  uint64_t failed_copy_reads = 0;
  uint32_t server_count = 0;     // In its configuration.
  uint64_t assignment_hash = 0;  // See hash_group_assignment.
  // The first ones by table id and stripe, so that the servers that lack a stripe's symbols list the same
  // one.
  std::vector<MissingSymbol> missing_symbols;
};
BATCHSTORE_DECLARE_PROTOBUF(ServerStatus);

struct EtcdHealth {
  uint32_t endpoint_count = 0;
  std::vector<std::string> failed_endpoints;  // They do not answer, or have no quorum.
  std::vector<std::string> alarms;            // etcd refuses writes while it has one.

  void add_problems(const EtcdHealth& other) {
    for (const auto list : {&EtcdHealth::failed_endpoints, &EtcdHealth::alarms}) {
      for (const std::string& text : other.*list) {
        if (std::ranges::count(this->*list, text) == 0) (this->*list).push_back(text);
      }
    }
  }
};
BATCHSTORE_DECLARE_PROTOBUF(EtcdHealth);

struct CoordinatorStatus {
  static constexpr MessageType kType = MessageType::kCoordinatorStatus;
  GroupId group = 0;  // In the coordinator's own file.
  GroupUse group_use = GroupUse::kOpen;
  uint32_t remaining_table_count =
      0;  // Unless the group is open: the catalog's entries that have rows in it.
  bool is_leader = false;
  bool accepts_reads = false;  // The term is open, and a majority answers.
  bool accepts_writes = false;
  GroupView view;                // The fields from here to `backlog_rounds` are set on a leader only.
  PositionSet readable;          // The positions that plans may name.
  PositionSet slow;              // Those of `readable` that plans avoid.
  PositionSet full_disks;        // Their rows take no writes.
  PositionSet backlogged;        // Their retained deltas pause the group's writes.
  bool has_closed_rows = false;  // Some rows await more holders after a takeover.
  uint64_t unstable_commits = 0;
  std::vector<uint32_t> backlog_rounds;  // By position.
  uint64_t plan_requests = 0;
  uint64_t plan_request_batches = 0;   // The messages that carried them.
  uint64_t plan_batches = 0;           // The messages with plans or watermarks.
  uint64_t term_probes = 0;            // One per witness or server.
  uint32_t valid_witness_count = 0;    // Of a leader: the witnesses whose replies confirm its term.
  bool awaits_witnesses = false;       // A new leader serves nothing until more of them have answered.
  LatencyHistogram confirmation_time;  // From a request to the confirmation of the term, or its failure.
  uint64_t direct_reads = 0;
  uint64_t coded_reads = 0;
  uint64_t granted_tokens = 0;
  uint32_t token_use_percent = 0;  // See TokenMeter::get_peak_percent. Set on a leader only.
  uint64_t busy_replies = 0;
  uint64_t commits = 0;
  uint64_t view_changes = 0;
  uint64_t evictions = 0;
  uint64_t metadata_errors = 0;
  LatencyHistogram planning_time;  // Of one round's requests together.
  std::string metadata_error;      // Set while etcd's content keeps this standby from leading.
  EtcdHealth etcd;
  uint64_t topology_hash = 0;
  bool awaits_silent_holders = false;  // Some rows have more of them than a commit may skip.
  uint64_t hot_copies = 0;
  uint64_t copy_reads = 0;
  uint64_t copy_loads = 0;
  uint64_t lent_rounds = 0;
  uint32_t server_count = 0;               // In its cluster file.
  std::vector<std::string> paused_tables;  // Their writes wait for a snapshot or a restore.
  std::vector<ServerId> diverged_servers;  // Their disks are from another history.
  uint64_t drain_sequence = 0;  // Random for each term, and incremented by each accepted DrainRequest.

  // Disregards full disks and paused tables. A row waits for an unreachable holder, and for the view that
  // replaces its primary.
  bool can_commit_every_row() const {
    const PositionSet primaries = view.get_positions(MemberState::kInSync) - view.get_lagging_positions();
    return accepts_reads && accepts_writes && !has_closed_rows && !awaits_silent_holders &&
           view.get_positions(MemberState::kUnreachable).empty() && (primaries - readable).empty();
  }
  bool accepts_all_writes() const {
    return can_commit_every_row() && full_disks.empty() && paused_tables.empty();
  }
};
BATCHSTORE_DECLARE_PROTOBUF(CoordinatorStatus);

struct GatewayStatus {
  static constexpr MessageType kType = MessageType::kGatewayStatus;
  uint64_t client_count = 0;             // Including those that keep it as their second choice.
  std::vector<GroupId> unserved_groups;  // It reaches no leader of these, so clients bypass it for them.
  uint64_t tick_nanoseconds = 0;
  uint64_t queued_requests = 0;  // They wait for a tick or for a leader.
  uint64_t plan_requests = 0;
  uint64_t leader_messages = 0;     // The messages that carried them to the leaders.
  uint64_t resent_requests = 0;     // To a new leader.
  uint64_t dropped_requests = 0;    // They were too old, or could be neither queued nor confirmed.
  LatencyHistogram leader_latency;  // From a message to its plans.
  uint32_t server_count = 0;        // In its configuration.
  uint64_t assignment_hash = 0;     // See hash_group_assignment.
};
BATCHSTORE_DECLARE_PROTOBUF(GatewayStatus);

struct WitnessStatus {
  static constexpr MessageType kType = MessageType::kWitnessStatus;
  uint64_t session_count = 0;  // At most one per group.
  uint64_t probe_count = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(WitnessStatus);

}  // namespace batchstore
