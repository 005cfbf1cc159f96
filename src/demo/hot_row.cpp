#include "demo/hot_row.h"

#include <fstream>
#include <set>
#include <thread>

#include "bench/bench_options.h"
#include "bench/row_content.h"
#include "cluster/audit/audit_checker.h"
#include "cluster/audit/audit_log.h"
#include "config/config_file.h"
#include "demo/demo_cluster.h"
#include "io/event_loop.h"
#include "tensor_file/table_transfer.h"

namespace batchstore {
namespace {

constexpr Duration kAuditFlushWait = std::chrono::seconds(1);
constexpr int kIdleRounds = 5;

absl::StatusOr<std::vector<Table>> connect_workers(const std::filesystem::path& cluster_file,
                                                   uint32_t worker_count) {
  std::vector<Table> tables;
  while (tables.size() < worker_count) {
    const Result<Client> client = Client::connect(cluster_file, {.cache_bytes = 0});
    const Result<Table> table = client.ok() ? client->open_table(kDemoTableName) : client.get_status();
    BATCHSTORE_RETURN_IF_ERROR(convert_client_status(table.get_status()));
    tables.push_back(*table);
  }
  return tables;
}

// Lets each worker read row `id` and verifies it. Returns the time until the last one has finished.
absl::StatusOr<Duration> read_concurrently(const std::vector<Table>& tables, int64_t id) {
  std::vector<Buffer> rows(tables.size(), Buffer(get_row_bytes(tables.front().get_info().options)));
  std::vector<Operation> reads;
  const Duration start_time = get_steady_time();
  for (const Table& table : tables) reads.push_back(table.get_async({&id, 1}, rows[reads.size()]));
  absl::Status status;
  for (const Operation& read : reads) status.Update(convert_client_status(read.wait()));
  const Duration latency = get_steady_time() - start_time;
  BATCHSTORE_RETURN_IF_ERROR(status);
  for (const Buffer& row : rows) {
    if (decode_row_tag(id, row) != kImportedTag)
      return absl::DataLossError(fmt::format("row {} is wrong", id));
  }
  return latency;
}

HotRowResult count_logged_reads(const ClusterConfig& config, Duration start_time) {
  HotRowResult result;
  std::set<Round> rounds;
  for (const NodeConfig& server : config.servers) {
    uint32_t& symbol_count = result.symbol_counts.emplace_back();
    std::ifstream log(get_audit_log_path(server));
    for (std::string line; std::getline(log, line);) {
      const std::optional<AuditEntry> entry = parse_audit_entry(line);
      if (!entry || entry->is_maintenance || entry->time < start_time) continue;
      ++symbol_count;
      rounds.insert(entry->round);
    }
  }
  if (!rounds.empty()) result.round_count = *rounds.rbegin() - *rounds.begin() + 1;
  return result;
}

}  // namespace

absl::StatusOr<HotRowResult> read_hot_row(const std::filesystem::path& cluster_file, uint32_t worker_count,
                                          int64_t id) {
  BATCHSTORE_ASSIGN_OR_RETURN(const ClusterConfig config, load_cluster_config(cluster_file));
  BATCHSTORE_ASSIGN_OR_RETURN(const std::vector<Table> tables, connect_workers(cluster_file, worker_count));
  // Reading another row first connects each worker to the coordinator.
  BATCHSTORE_RETURN_IF_ERROR(read_concurrently(tables, id + 1).status());

  BATCHSTORE_ASSIGN_OR_RETURN(const std::unique_ptr<EventLoop> clock, EventLoop::create());
  // All event loops of a machine read the same clock. Starting just after a round begins lets all requests
  // arrive within that round.
  const Duration round = config.get_round_duration();
  const Duration start_time = (clock->get_time() / round + kIdleRounds) * round + round / 10;
  std::this_thread::sleep_for(start_time - clock->get_time());
  BATCHSTORE_ASSIGN_OR_RETURN(const Duration latency, read_concurrently(tables, id));
  std::this_thread::sleep_for(kAuditFlushWait);
  HotRowResult result = count_logged_reads(config, start_time);
  result.slowest_latency = latency;
  if (result.round_count == 0) return make_failed_precondition("the audit logs show no read of row {}", id);
  return result;
}

}  // namespace batchstore
