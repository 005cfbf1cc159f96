#include "simulation/simulate/random_options.h"

#include <fmt/core.h>

#include "common/bytes.h"

namespace batchstore::simulation {
namespace {

using namespace std::chrono_literals;

// Clock rates then differ by up to 5%.
constexpr int64_t kMaxDriftPpm = 24'390;
constexpr uint32_t kMaxSmallGroupSize = 15;

Timing draw_timing(Random& random) {
  Timing timing;
  if (random.draw_boolean(0.75)) {
    timing.heartbeat_interval = random.draw_element({20ms, 50ms});
    timing.lag_timeout = timing.heartbeat_interval * random.draw_integer(1, 4);
    timing.eviction_timeout = timing.heartbeat_interval * random.draw_element({2, 5, 8, 20, 40});
    timing.lease_duration = timing.heartbeat_interval * random.draw_integer(2, 12);
    timing.delta_retention = random.draw_log_duration(5ms, 1s);
  }
  timing.replacement_delay = random.draw_element<Duration>({100ms, 1s, 60s});
  if (random.draw_boolean(0.5)) timing.scrub_period = random.draw_log_duration(500ms, 10s);
  return timing;
}

Limits draw_limits(Random& random) {
  Limits limits;
  const double probability = random.draw_element({0.0, 0.2, 0.5});
  const auto reduce_limit = [&]<typename T>(T& limit, std::initializer_list<int> values) {
    if (random.draw_boolean(probability)) limit = static_cast<T>(random.draw_element(values));
  };
  reduce_limit(limits.token_burst, {1, 2, 5});
  reduce_limit(limits.queued_reads, {4, 32});
  reduce_limit(limits.queued_write_bytes, {1, 4096, 64 << 10});
  reduce_limit(limits.retained_delta_bytes, {4096, 65536});
  reduce_limit(limits.deduplication_capacity, {1, 8, 64});
  reduce_limit(limits.unstable_commits, {2, 32});
  reduce_limit(limits.hot_copy_bytes, {0, 300, 2048});
  reduce_limit(limits.remembered_changes, {1, 16});
  limits.skipped_holder_percent = random.draw_element({50, 100, 100});
  if (random.draw_boolean(0.7)) limits.checkpoint_log_bytes = random.draw_element({4096, 32768, 262144});
  if (random.draw_boolean(0.7)) limits.symbol_cache_bytes = random.draw_element({0, 1024, 16384});
  if (random.draw_boolean(0.4)) limits.slot_map_bytes = random.draw_element({1, 1024, 8192});
  if (random.draw_boolean(0.8)) limits.min_staging_bytes = random.draw_element({0, 0, 2048});
  return limits;
}

// Has its own random numbers, so a seed's other options do not depend on them.
void draw_later_pools(Random random, ClusterOptions& options) {
  if (!random.draw_boolean(0.3)) return;
  for (int count = random.draw_element({1, 1, 1, 2}); count > 0; --count) {
    PoolOptions& pool = options.later_pools.emplace_back();
    pool.code = random.draw_element({"replica3", "replica3", "replica5", "simplex7", "parity3,parity3"});
    const LayoutParameters& parameters = get_layout({.code = pool.code})->get_parameters();
    pool.layout_server_count = parameters.is_replicated
                                   ? parameters.position_count + random.draw_element({0, 2})
                                   : parameters.position_count * random.draw_element({1, 1, 2});
    pool.read_budget = random.draw_element({0, 500, 5000});
  }
  options.added_group_pool = random.draw_index(options.later_pools.size() + 1);
  if (options.added_group_count == 0) options.later_pools.back().is_added = random.draw_boolean(0.2);
}

std::string describe_later_pools(const ClusterOptions& options) {
  std::string text;
  for (const PoolOptions& pool : options.later_pools) {
    text += fmt::format("; {} pool of {} on {} servers, read_budget {}", pool.is_added ? "added" : "further",
                        pool.code, pool.layout_server_count, pool.read_budget);
  }
  return text;
}

}  // namespace

ClusterOptions draw_cluster_options(uint64_t seed, const std::string& layout) {
  Random random(~seed);
  ClusterOptions options;
  options.code = layout.empty()
                     ? random.draw_element({"simplex7", "simplex7", "simplex7", "simplex15", "simplex15",
                                            "parity3,parity3", "simplex3,simplex3", "parity3,simplex7",
                                            "replica3", "replica3", "replica5"})
                     : layout;
  const LayoutParameters& parameters = get_layout(options)->get_parameters();
  if (parameters.is_replicated) {
    options.layout_server_count = parameters.position_count + random.draw_element({0, 1, 4, 9});
  } else if (parameters.position_count <= kMaxSmallGroupSize) {
    options.layout_server_count = parameters.position_count * random.draw_element({1, 1, 1, 2, 2, 3});
  }
  options.spares_per_group = random.draw_element({0, 1, 2});
  options.coordinators_per_group = random.draw_element({1, 2, 2, 3});
  options.read_budget =
      random.draw_element({0, 0, 0, 0, 500, 500, 500, 5000, 5000, 20'000, 100'000, 10'000'000});
  options.max_drift_ppm = random.draw_element<int64_t>({0, 100, kMaxDriftPpm});
  options.timing = draw_timing(random);
  // A large group scrubs about as many symbols per second as a small one.
  options.timing.scrub_period *= std::max(1U, parameters.position_count / kMaxSmallGroupSize);
  options.limits = draw_limits(random);
  if (parameters.position_count <= kMaxSmallGroupSize && random.draw_boolean(0.15))
    options.added_group_count = 1;
  options.gateway_count = static_cast<uint32_t>(random.draw_integer(0, 3));
  options.witness_count = random.draw_element({0, 1, 1, 2, 3, 3, 3, 5});
  options.zone_count = random.draw_element({0, 0, 3, 3, 5});
  options.planners = {.thread_count = random.draw_element({0U, 1U, 2U, 2U, 4U}),
                      .drafts_all_requests = random.draw_boolean(0.6),
                      .max_delay = random.draw_element<Duration>({100us, 3ms, 30ms})};
  if (Random forwarding(mix_bits(~seed)); forwarding.draw_boolean(0.6)) {
    options.limits.min_forwarded_holders = 0;
    options.limits.min_forwarded_delta_rate = forwarding.draw_element({0U, 0U, 20U});
  }
  if (layout.empty()) draw_later_pools(Random(mix_bits(seed)), options);
  return options;
}

std::string describe_options(const ClusterOptions& options) {
  const ClusterConfig config = make_config(options);
  const Timing& timing = options.timing;
  const Limits& limits = options.limits;
  return fmt::format(
             "code {}, {} groups ({} added), {} servers, {} coordinators, {} gateways, {} witnesses, {} "
             "zones, "
             "read_budget "
             "{}, "
             "max_drift_ppm {}; in "
             "ms: "
             "heartbeat_interval {}, lag_timeout {}, eviction_timeout {}, lease_duration {}, delta_retention "
             "{}, "
             "replacement_delay "
             "{}; "
             "token_burst {}, queued_reads {}, queued_write_bytes {}, retained_delta_bytes {}, "
             "remembered_writes "
             "{}, "
             "unstable_commits {}, remembered_changes {}, checkpoint_log_bytes {}, symbol_cache_bytes {}, "
             "slot_map_bytes {}, min_staging_bytes {}, min_forwarded_holders {}, skipped_holder_percent {}",
             options.code, config.group_count, options.added_group_count, config.servers.size(),
             config.coordinators.size(), config.gateways.size(), config.witnesses.size(), options.zone_count,
             options.read_budget, options.max_drift_ppm, timing.heartbeat_interval / 1ms,
             timing.lag_timeout / 1ms, timing.eviction_timeout / 1ms, timing.lease_duration / 1ms,
             timing.delta_retention / 1ms, timing.replacement_delay / 1ms, limits.token_burst,
             limits.queued_reads, limits.queued_write_bytes, limits.retained_delta_bytes,
             limits.deduplication_capacity, limits.unstable_commits, limits.remembered_changes,
             limits.checkpoint_log_bytes, limits.symbol_cache_bytes, limits.slot_map_bytes,
             limits.min_staging_bytes, limits.min_forwarded_holders, limits.skipped_holder_percent) +
         fmt::format("; {} planner threads for {} requests, with delays up to {} us",
                     options.planners.thread_count, options.planners.drafts_all_requests ? "all" : "large",
                     options.planners.max_delay / 1us) +
         describe_later_pools(options);
}

void draw_environment(SimulatedCluster& cluster) {
  Random& random = cluster.world.events.get_random();
  NetworkOptions& network = cluster.world.links.get_options();
  network.max_delay = random.draw_log_duration(50us, 3ms);
  network.reset_probability = random.draw_element({0.0, 0.3, 1.0});
  network.datagram_capacity = random.draw_element({0, 1444, 8944, 65479});
  network.stall_timeout = random.draw_element({1s, 10s});
  network.socket_buffer_bytes = random.draw_element({4096, 262144});
  cluster.world.metadata.max_processing_delay = random.draw_log_duration(100us, 20ms);
  const Duration max_disk_delay = random.draw_log_duration(50us, 5ms);
  const double cache_miss_probability = random.draw_element({0.0, 0.2, 1.0});
  for (ServerNode& server : cluster.servers) {
    server.get_disk().get_behavior().max_delay = max_disk_delay;
    server.get_disk().get_behavior().cache_miss_probability = cache_miss_probability;
    server.get_disk().get_behavior().sector_bytes = random.draw_element<size_t>({512, kBlockBytes});
  }
}

ClientOptions draw_client_options(Random& random) {
  return {.cache_bytes = random.draw_element<size_t>({0, 8192, size_t{1} << 20U}),
          .deduplicate = random.draw_boolean(0.7),
          .timeout = random.draw_element({1s, 5s})};
}

TableOptions draw_table_options(Random& random, const LayoutParameters& layout, bool is_imported) {
  TableOptions options;
  options.dimension = random.draw_element({2, 16, 16, 64, 64, 300});
  options.row_count = random.draw_integer(1, uint64_t{layout.slot_count} * random.draw_element({3, 30}));
  if (is_imported) return options;
  if (random.draw_boolean(0.5)) options.row_count = random.draw_element({1000, 100'000});
  if (random.draw_boolean(0.1)) options.unwritten_rows = UnwrittenRows::kError;
  return options;
}

}  // namespace batchstore::simulation
