// Gives a running cluster's gateways and leaders the plan requests of many workers, in an open loop, and
// reads no symbol. The lookups use the first table. plan_cost.py and leader_capacity.py run it.
#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <map>
#include <thread>

#include "bench/histogram.h"
#include "bench/random.h"
#include "config/cluster_layout.h"
#include "config/config_file.h"
#include "endpoint.h"
#include "placement/placement.h"
#include "protocol/catalog_messages.h"
#include "protocol/plan_messages.h"

namespace batchstore {
namespace {

constexpr size_t kPreparedIdCount = size_t{1} << 21U;
constexpr Duration kWarmupDuration = std::chrono::seconds(1);

struct Options {
  std::string cluster_file;
  uint32_t thread_count = 6;
  uint32_t worker_count = 300;
  uint32_t workers_per_host = 3;
  uint32_t batch_size = 64;
  double lookup_rate = 140'000;
  double zipf_exponent = 1.1;
  uint64_t cached_row_count = 0;
  uint64_t seed = 1;
  uint32_t seconds = 5;
  bool has_distinct_ids = false;
};

// After the warm-up.
struct Totals {
  std::atomic<uint64_t> sent_count = 0;
  std::atomic<uint64_t> planned_count = 0;
  std::atomic<uint64_t> busy_count = 0;
  SharedHistogram latency;
};

using Lookup = std::vector<PlanRequest>;  // By group.

// An event loop and its connections. The loss of one ends the process.
class Endpoint : protected NetworkHandler {
 protected:
  explicit Endpoint(const ClusterConfig& config)
      : loop_(get_value_or_exit(EventLoop::create())),
        network_(create_network(*loop_, config, Role::kReader)) {}

  EventLoop& get_loop() { return *loop_; }
  Network& get_network() { return *network_; }

 private:
  void on_disconnect(ConnectionId /*connection*/, const absl::Status& cause) override {
    get_value_or_exit<int>(cause);
  }

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<Network> network_;
};

class TableFinder : private Endpoint {
 public:
  explicit TableFinder(const ClusterConfig& config) : Endpoint(config) {
    for (const NodeConfig& node : config.coordinators) {
      send_message(get_network(), get_network().connect(node.address, *this), CatalogRequest{});
      ++pending_count_;
    }
  }

  absl::StatusOr<TableSpec> find_first_table() {
    get_loop().run();
    return table_;
  }

 private:
  void on_frame(ConnectionId /*connection*/, Role /*peer_role*/, Bytes frame) override {
    CatalogReply reply;
    if (!decode_message(frame, reply)) return;
    if (!reply.catalog.tables.empty()) table_ = reply.catalog.tables.front();
    if (--pending_count_ == 0) get_loop().stop();
  }

  size_t pending_count_ = 0;
  absl::StatusOr<TableSpec> table_ = absl::FailedPreconditionError("--cluster has no leader or no table");
};

std::vector<Lookup> prepare_lookups(const Options& options, const ClusterConfig& config) {
  const TableSpec table = get_value_or_exit(TableFinder(config).find_first_table());
  const std::shared_ptr<const Layout> layout = get_value_or_exit(make_cluster_layout(config));
  if (options.has_distinct_ids && table.options.row_count < options.batch_size)
    get_value_or_exit<int>(absl::InvalidArgumentError("--batch exceeds the table's row count"));
  const Placement placement(table, layout->get_parameters());
  const ZipfDistribution distribution(table.options.row_count, options.zipf_exponent);
  const RowPermutation rows(table.options.row_count, options.seed);
  RandomSource random(options.seed);
  std::vector<Lookup> lookups(kPreparedIdCount / options.batch_size,
                              Lookup(config.group_count, {.tables = {{table.id}}, .allows_copies = true}));
  for (Lookup& lookup : lookups) {
    absl::flat_hash_set<uint64_t> ids;
    for (size_t count = 0; (options.has_distinct_ids ? ids.size() : count) < options.batch_size; ++count) {
      const uint64_t id = rows.get_id(distribution.draw_rank(random));
      if (!ids.insert(id).second) continue;
      const RowLocation row = placement.locate_row(id);
      PlanRequest& request = lookup[row.group];
      (rows.get_rank(id) < options.cached_row_count ? request.cached_items : request.items)
          .push_back({row.stripe, static_cast<uint16_t>(row.pattern),
                      layout->get_plain_position(row.pattern, row.slot), row.slot});
    }
  }
  return lookups;
}

// One thread's share of the workers.
class PlanLoad : private Endpoint {
 public:
  PlanLoad(const Options& options, const ClusterConfig& config, std::span<const Lookup> lookups,
           Totals& totals)
      : Endpoint(config), options_(options), lookups_(lookups), totals_(totals) {
    const std::vector<NodeConfig>& nodes = config.gateways.empty() ? config.coordinators : config.gateways;
    const uint64_t first_node = get_loop().generate_random() % nodes.size();
    std::shared_ptr<Cache> cache;
    for (uint32_t index = 0; index * options.thread_count < options.worker_count; ++index) {
      if (index % options.workers_per_host == 0)
        cache = std::make_shared<Cache>(config.group_count, CacheState{get_loop().generate_random()});
      connections_.push_back(
          get_network().connect(nodes[(first_node + index) % nodes.size()].address, *this));
      workers_[connections_.back()].cache = cache;
    }
  }

  void run_load() {
    timer_->set_deadline(next_time_);
    get_loop().run();
  }

 private:
  struct CacheState {
    uint64_t id = 0;
    uint64_t change_log_id = 0;
    uint64_t cursor = 0;
  };
  using Cache = std::vector<CacheState>;  // By group.
  struct Worker {
    std::shared_ptr<Cache> cache;
    std::vector<Duration> send_times;  // By request id, from 1.
  };

  void send_due_lookups() {
    const Duration now = get_loop().get_time();
    if (now >= measurement_time_ + std::chrono::seconds(options_.seconds)) return get_loop().stop();
    const Duration interval(static_cast<int64_t>(1e9 * options_.thread_count / options_.lookup_rate));
    for (size_t count = 0; next_time_ <= now && count < workers_.size(); next_time_ += interval, ++count)
      send_lookup(connections_[get_loop().generate_random() % connections_.size()], next_time_);
    timer_->set_deadline(next_time_);
  }

  void send_lookup(ConnectionId connection, Duration due_time) {
    Worker& worker = workers_[connection];
    worker.send_times.push_back(due_time);
    batch_.first_request_id = worker.send_times.size();
    const Lookup& lookup = lookups_[get_loop().generate_random() % lookups_.size()];
    for (batch_.group = 0; batch_.group < lookup.size(); ++batch_.group) {
      const CacheState& cache = (*worker.cache)[batch_.group];
      request_ = lookup[batch_.group];
      request_.is_bulk = request_.items.size() + request_.cached_items.size() > kMaxSmallLookupRows;
      request_.cache_id = cache.id;
      request_.change_log_id = cache.change_log_id;
      request_.cache_cursor = cache.cursor;
      batch_.requests = {encode_plan_request(request_, encoded_request_)};
      send_message(get_network(), connection, batch_);
    }
    if (due_time >= measurement_time_) totals_.sent_count += lookup.size();
  }

  void on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) override {
    if (!decode_message(frame, reply_)) return;
    const Worker& worker = workers_[connection];
    if (reply_.change_log_id != 0 && options_.cached_row_count != 0) {
      CacheState& cache = worker.cache->at(reply_.group);
      cache = {cache.id, reply_.change_log_id, std::max(cache.cursor, reply_.cache_cursor)};
    }
    const Duration now = get_loop().get_time();
    for (const EncodedPlan& plan : reply_.plans) {
      const Duration send_time = worker.send_times.at(plan.request_id - 1);
      if (now < measurement_time_) continue;
      totals_.planned_count += plan.code == ReplyCode::kOk ? 1 : 0;
      totals_.busy_count += plan.code == ReplyCode::kOk ? 0 : 1;
      totals_.latency.add_sample(now - send_time);
    }
  }

  const Options& options_;
  std::span<const Lookup> lookups_;
  Totals& totals_;
  std::vector<ConnectionId> connections_;
  std::map<ConnectionId, Worker> workers_;
  Duration next_time_ = get_loop().get_time() + kWarmupDuration / 2;  // After the handshakes.
  Duration measurement_time_ = get_loop().get_time() + kWarmupDuration;
  std::unique_ptr<Timer> timer_ = get_loop().create_timer([this] { send_due_lookups(); });
  // Kept only for their capacity.
  PlanRequest request_;
  Buffer encoded_request_;
  PlanRequestBatch batch_;
  PlanBatch reply_;
};

int run_benchmark(int argc, char** argv) {
  Options options;
  CLI::App app("Sends the plan requests of many workers to a cluster's gateways, or to its only coordinator");
  app.option_defaults()->always_capture_default();
  app.add_option("--cluster", options.cluster_file)->required();
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--workers", options.worker_count)->check(CLI::PositiveNumber);
  app.add_option("--workers-per-host", options.workers_per_host)->check(CLI::PositiveNumber);
  app.add_option("--batch", options.batch_size, "Ids per lookup")
      ->check(CLI::Range(size_t{1}, kMaxPlanItems));
  app.add_flag("--distinct", options.has_distinct_ids, "Repeated ids do not count towards --batch");
  app.add_option("--rate", options.lookup_rate, "Lookups per second")->check(CLI::Range(1.0, 1e8));
  app.add_option("--zipf", options.zipf_exponent)->check(CLI::NonNegativeNumber);
  app.add_option("--cached-rows", options.cached_row_count, "This many of the hottest rows are cache hits");
  app.add_option("--seed", options.seed, "Selects the hot rows, as in `batchstore bench`");
  app.add_option("--seconds", options.seconds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const ClusterConfig config = get_value_or_exit(load_cluster_config(options.cluster_file));
  if (config.gateways.empty() && config.coordinators.size() != 1)
    return app.exit(CLI::ValidationError("--cluster", "it has no gateway, and more than one coordinator"));
  const std::vector<Lookup> lookups = prepare_lookups(options, config);
  Totals totals;
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { PlanLoad(options, config, lookups, totals).run_load(); });
  threads.clear();
  fmt::print("requests/s={} plans/s={} refusals/s={} p50_ms={:.2f} p99_ms={:.2f}\n",
             totals.sent_count / options.seconds, totals.planned_count / options.seconds,
             totals.busy_count / options.seconds, totals.latency.get_quantile_ms(0.5),
             totals.latency.get_quantile_ms(0.99));
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) {
  try {
    return batchstore::run_benchmark(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
