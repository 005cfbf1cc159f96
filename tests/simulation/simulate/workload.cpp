#include "simulation/simulate/workload.h"

#include <spdlog/spdlog.h>

#include <numeric>
#include <ranges>

#include "config/cluster_layout.h"
#include "placement/placement.h"
#include "protocol/read_messages.h"
#include "simulation/cluster/final_checks.h"
#include "simulation/simulate/random_options.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

namespace {

constexpr uint32_t kMaxBulkIdCount = 3000;
// A bulk lookup draws from this many rows, since the final checks read every symbol of every row that was
// used.
constexpr uint64_t kMaxBulkRowCount = 700;
// Per server, so that all lookups in progress fit their timeouts although the smallest group has a fault.
constexpr uint32_t kBulkLookupsPerSecond = 2;
// The most rows of a bulk write, times the layout's write_fan_out.
constexpr uint64_t kMaxBulkDeltaCount = 1200;

// The smallest limits admit only a few rows per heartbeat.
bool has_bulk_write_capacity(const Limits& limits) {
  return limits.queued_write_bytes == Limits{}.queued_write_bytes &&
         limits.retained_delta_bytes == Limits{}.retained_delta_bytes &&
         limits.unstable_commits == Limits{}.unstable_commits;
}

bool is_due_to_shortened_history(const Status& status, const Limits& limits) {
  return status.code == ErrorCode::kOutcomeUnknown &&
         status.message.ends_with("no longer has the request id") &&
         limits.deduplication_capacity < Limits{}.deduplication_capacity;
}

// A known issue: see Migration.AWriteToAnExpiredSourceSurvivesALostAttempt.
bool is_due_to_expired_source(const Status& status, const SimulatedCluster& cluster, TableId entry_id) {
  return status.code == ErrorCode::kOutcomeUnknown && status.message.ends_with("was dropped") &&
         cluster.get_catalog().find_table(entry_id) == nullptr;
}

// Returns whether a write may end with `status` although its group is available.
bool is_permitted_write_result(const Status& status, const RecordedTable& table, const Limits& limits) {
  const bool refuses_unwritten_rows = table.spec.options.unwritten_rows == UnwrittenRows::kError;
  switch (status.code) {
    case ErrorCode::kOk:
    case ErrorCode::kVersionMismatch:
      return true;
    case ErrorCode::kNotFound:
      return table.may_be_dropped;
    case ErrorCode::kUnwrittenRow:
      return refuses_unwritten_rows;
    case ErrorCode::kOutcomeUnknown:  // The retry of an unanswered attempt was refused.
      return table.may_be_dropped ||
             (refuses_unwritten_rows && status.message.ends_with("was never written")) ||
             is_due_to_shortened_history(status, limits);
    default:
      return false;
  }
}

}  // namespace

Workload::Workload(SimulatedCluster& cluster, bool uses_optimizer_state, bool uses_keys)
    : cluster_(cluster), random_(cluster.world.events.get_random()) {
  // A write costs one log record per holder, so large codes get fewer writes.
  const double fan_out = cluster.layout->get_parameters().write_fan_out;
  const double max_write_probability = std::min(1.0, 16 / fan_out);
  const Duration max_think_time = random_.draw_log_duration(10ms, 200ms);
  for (uint64_t count = random_.draw_integer(2, 4); count > 0; --count) {
    ClientNode& client = !cluster.clients.empty() && random_.draw_boolean(0.5)
                             ? cluster.add_client_beside(cluster.clients.back())
                             : cluster.add_client(draw_client_options(random_));
    for (uint64_t worker_count = random_.draw_integer(1, 3); worker_count > 0; --worker_count) {
      const double write_probability = random_.draw_element({0.0, 0.3, 0.6, 1.0}) * max_write_probability;
      workers_.push_back({&client, false, write_probability, max_think_time});
    }
  }
  // Only new tables and added rows use an added group.
  const bool has_added_group = get_active_group_count(cluster.config, cluster.layout->get_parameters(), 0) <
                               cluster.config.group_count;
  if (has_added_group || cluster.config.count_pools() > 1 || random_.draw_boolean(0.5))
    workers_.push_back({&cluster.clients.front(), true, 0, 1s});
  // Only several groups can lend rounds to each other, and few seeds have them.
  if (cluster.config.read_budget != 0 && random_.draw_boolean(cluster.config.group_count > 1 ? 0.6 : 0.2)) {
    const Duration think_time = cluster.config.read_budget > 1000 ? 100ms : 40ms;
    workers_.push_back({.client = &cluster.add_client({.cache_bytes = 0}),
                        .max_think_time = think_time,
                        .reads_hot_rows = true});
  }
  for (int count = random_.draw_element({0, 0, 0, 1, 1, 2}); count > 0; --count) {
    ClientNode& client = random_.draw_boolean(0.5) ? cluster.clients.front()
                                                   : cluster.add_client(draw_client_options(random_));
    workers_.push_back({.client = &client, .max_think_time = 3s, .reads_in_bulk = true});
  }
  if (!has_added_group && cluster.config.group_count > 1 && random_.draw_boolean(0.15)) {
    removal_.emplace(cluster);
    workers_.push_back({.client = &cluster.clients[1], .max_think_time = 1s, .removes_group = true});
  } else if (random_.draw_boolean(0.4)) {  // A snapshot would prevent the removal.
    workers_.push_back({.client = &cluster.clients[1], .max_think_time = 1s, .manages_snapshots = true});
  }
  has_migrations_ = (has_added_group || cluster.config.count_pools() > 1) && random_.draw_boolean(0.7);
  if (has_migrations_) {
    workers_.push_back(
        {.client = &cluster.clients[random_.draw_index(2)], .max_think_time = 1s, .migrates_tables = true});
  }
  has_migrations_ |= removal_.has_value();
  if (random_.draw_boolean(cluster.config.group_count > 1 ? 0.4 : 0.05)) {
    workers_.push_back({.client = &cluster.clients.front(), .max_think_time = 1s, .publishes_names = true});
    for (int count = 0; count < 2; ++count)
      workers_.push_back({.client = &cluster.clients[1], .max_think_time = 100ms, .follows_names = true});
  }
  if (uses_keys) {
    keys_.emplace(cluster, has_migrations_);
    ClientNode& small_cache_client = cluster.add_client({.cache_bytes = 0, .index_cache_bytes = 300});
    for (ClientNode* client :
         {&cluster.clients[0], &cluster.clients[0], &cluster.clients[1], &small_cache_client})
      workers_.push_back({.client = client,
                          .max_think_time = max_think_time * static_cast<int>(1 + fan_out / 16),
                          .uses_keys = true});
  }
  if (!uses_optimizer_state) return;
  state_.emplace(cluster, has_migrations_);
  for (ClientNode& client : cluster.clients | std::views::take(3)) {
    workers_.push_back({.client = &client, .max_think_time = max_think_time, .uses_optimizer_state = true});
  }
}

void Workload::add_target(const TableSpec& spec) {
  spdlog::info("table {} is {}, with {} rows of dimension {}", spec.id, spec.name, spec.options.row_count,
               spec.options.dimension);
  Target& target = targets_.emplace_back(Target{&cluster_.add_table(spec)});
  target.table->may_migrate = has_migrations_;
  const LayoutParameters& parameters = cluster_.layouts[spec.pool]->get_parameters();
  const Placement placement(spec, parameters);
  const auto draw_row = [&] { return static_cast<int64_t>(random_.draw_index(spec.options.row_count)); };
  for (uint64_t count = random_.draw_integer(1, 3); count > 0; --count) {
    const StripeId stripe = placement.locate_row(target.hot_rows.emplace_back(draw_row())).stripe;
    for (uint64_t neighbor_count = random_.draw_index(4); neighbor_count > 0; --neighbor_count) {
      const auto slot = static_cast<Slot>(random_.draw_index(parameters.slot_count));
      if (const auto row = placement.find_row(stripe, slot))
        target.hot_rows.push_back(static_cast<int64_t>(*row));
    }
  }
  std::generate_n(std::back_inserter(target.cold_rows), random_.draw_integer(1, 40), draw_row);
}

void Workload::start_workers(const WorkloadOptions& options) {
  options_ = options;
  is_running_ = true;
  for (Worker& worker : workers_) schedule_call(worker);
}

void Workload::schedule_call(Worker& worker) {
  worker.call = 0;
  worker.tables.clear();
  worker.is_active = is_running_;
  if (!is_running_) return;
  // Mostly short think times, which make requests to one row race, and some long ones.
  const Duration think_time = random_.draw_log_duration(worker.max_think_time / 100, worker.max_think_time);
  worker.client->get_process()->get_runtime().schedule_after(think_time, [this, &worker] {
    const Duration timeout = random_.draw_log_duration(options_.min_timeout, options_.max_timeout);
    Target& target = targets_[random_.draw_index(targets_.size())];
    if (worker.migrates_tables) return start_migration(worker, target);
    if (worker.removes_group) {
      return removal_->start_step(
          *worker.client, timeout, [this] { return is_running_; },
          [this, &worker](const Status&) { schedule_call(worker); });
    }
    if (worker.manages_tables) return start_table_change(worker, timeout);
    if (worker.publishes_names || worker.follows_names) {
      auto on_complete = [this, &worker](const Status&) { schedule_call(worker); };
      return worker.publishes_names ? names_.start_publisher_step(*worker.client, timeout, on_complete)
                                    : names_.start_reader_step(*worker.client, timeout, on_complete);
    }
    if (worker.uses_optimizer_state) {
      worker.call = state_->start_call(*worker.client, timeout,
                                       [this, &worker](const Status&) { schedule_call(worker); });
      return;
    }
    if (worker.uses_keys) {
      worker.call = keys_->start_call(*worker.client, timeout, options_.must_reads_succeed,
                                      [this, &worker](const Status&) { schedule_call(worker); });
      return;
    }
    if (worker.manages_snapshots) {
      std::vector<RecordedTable*> tables = {target.table};
      for (Target& other : targets_) {
        if (&other != &target && !other.table->may_be_dropped && tables.size() < 3 &&
            random_.draw_boolean(0.5))
          tables.push_back(other.table);
      }
      return snapshots_.start_step(*worker.client, tables, timeout,
                                   [this, &worker](const Status&) { schedule_call(worker); });
    }
    const bool is_write = random_.draw_boolean(worker.write_probability);
    if (!snapshots_.allows_call(*target.table, is_write) ||
        (is_dropped(*target.table) && random_.draw_boolean(0.9)))
      return schedule_call(worker);
    worker.tables = {target.table};
    is_write ? start_write(worker, target, timeout) : start_read(worker, target, timeout);
  });
}

std::vector<int64_t> Workload::draw_ids(const Target& target, size_t count) {
  std::vector<int64_t> ids(count);
  for (int64_t& id : ids)
    id = random_.draw_element(random_.draw_boolean(0.7) ? target.hot_rows : target.cold_rows);
  return ids;
}

std::vector<int64_t> Workload::draw_bulk_ids(const Target& target, uint32_t read_budget) {
  const uint32_t max_count = read_budget == 0 ? kMaxBulkIdCount : read_budget / kBulkLookupsPerSecond;
  std::vector<int64_t> ids = draw_ids(
      target, random_.draw_integer(kMaxSmallLookupRows + 1,
                                   std::clamp<size_t>(max_count, kMaxSmallLookupRows + 1, kMaxBulkIdCount)));
  const uint64_t row_count = std::min(target.table->spec.options.row_count, kMaxBulkRowCount);
  const double hot_probability = random_.draw_element({0.0, 0.1, 0.1, 0.9});
  for (int64_t& id : ids) {
    if (!random_.draw_boolean(hot_probability)) id = static_cast<int64_t>(random_.draw_index(row_count));
  }
  return ids;
}

std::vector<std::vector<int64_t>> Workload::draw_lookups(const Worker& worker, const Target& target) {
  const uint32_t read_budget = cluster_.config.get_read_budget(target.table->spec.pool);
  if (worker.reads_in_bulk) {
    std::vector<std::vector<int64_t>> lookups(random_.draw_element({1, 1, 2}));
    std::ranges::generate(lookups, [&] { return draw_bulk_ids(target, read_budget); });
    return lookups;
  }
  // A burst overloads a small group, so that its leader answers BUSY.
  const bool is_burst = read_budget != 0 && random_.draw_boolean(0.0005);
  std::vector<std::vector<int64_t>> lookups(is_burst || worker.reads_hot_rows ? 24 : 1);
  const size_t count = is_burst || (!worker.reads_hot_rows && random_.draw_boolean(0.03))
                           ? random_.draw_integer(9, 100)
                           : random_.draw_integer(1, 4);
  std::ranges::generate(lookups, [&] { return draw_ids(target, count); });
  return lookups;
}

void Workload::start_read(Worker& worker, Target& target, Duration timeout) {
  std::vector<std::vector<int64_t>> lookups = draw_lookups(worker, target);
  bool has_dropped_table = is_dropped(*target.table);
  // Some lookups also read other tables of the pool, or the same table again.
  std::vector<const Target*> other_targets;
  while (random_.draw_boolean(0.3)) {
    const Target& other = targets_[random_.draw_index(targets_.size())];
    if (other.table->spec.pool != target.table->spec.pool ||
        !snapshots_.allows_call(*other.table, /*is_write=*/false) ||
        (other.table->may_be_dropped && random_.draw_boolean(0.7)))
      continue;
    other_targets.push_back(&other);
    worker.tables.push_back(other.table);
    has_dropped_table |= is_dropped(*other.table);
  }
  const auto on_complete = [this, &worker, has_dropped_table,
                            open_count = std::make_shared<size_t>(lookups.size())](const Status& status) {
    if (status.ok() && has_dropped_table) cluster_.monitor.report_violation("a dropped table was read");
    const bool is_permitted = status.code == ErrorCode::kNotFound
                                  ? std::ranges::any_of(worker.tables, &RecordedTable::may_be_dropped)
                                  : !options_.must_reads_succeed;
    if (!status.ok() && !is_permitted) cluster_.monitor.report_violation("a read failed: " + status.message);
    if (--*open_count == 0) schedule_call(worker);
  };
  for (std::vector<int64_t>& ids : lookups) {
    std::vector<std::pair<RecordedTable*, std::vector<int64_t>>> parts = {{target.table, std::move(ids)}};
    for (const Target* other : other_targets)
      parts.emplace(parts.begin() + random_.draw_integer(0, 1), other->table,
                    draw_ids(*other, random_.draw_integer(1, 6)));
    worker.call = worker.client->start_reads(std::move(parts), timeout, on_complete);
  }
}

// A range of rows, which fills units and the entries of the write history.
std::vector<int64_t> Workload::draw_bulk_write_ids(const Target& target) {
  const TableSpec& spec = target.table->spec;
  const uint64_t row_count = std::min(spec.options.row_count, kMaxBulkRowCount);
  const uint64_t max_count = kMaxBulkDeltaCount / cluster_.layouts[spec.pool]->get_parameters().write_fan_out;
  std::vector<int64_t> ids(random_.draw_integer(1, std::min(row_count, max_count)));
  std::iota(ids.begin(), ids.end(), random_.draw_integer(0, row_count - ids.size()));
  return ids;
}

void Workload::start_write(Worker& worker, Target& target, Duration timeout) {
  WriteKind kind = random_.draw_element(
      {WriteKind::kPut, WriteKind::kAdd, WriteKind::kAdd, WriteKind::kAdd, WriteKind::kCompareAndSet});
  const bool is_single = kind == WriteKind::kCompareAndSet || random_.draw_boolean(0.7);
  const bool is_bulk = !is_single && random_.draw_boolean(0.03) &&
                       (!options_.must_writes_finish || has_bulk_write_capacity(cluster_.config.limits));
  std::vector<int64_t> ids =
      is_bulk ? draw_bulk_write_ids(target) : draw_ids(target, is_single ? 1 : random_.draw_integer(2, 6));
  const size_t max_repeat_count = is_bulk ? 1 : ids.size();
  for (const int64_t id : ids) {
    const RecordedRow& row = target.table->get_row(id);
    if (kind == WriteKind::kAdd && row.add_count + max_repeat_count > row.codec.get_add_limit())
      kind = WriteKind::kPut;
  }
  if (kind == WriteKind::kPut) {
    std::ranges::sort(ids);
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  }
  const Duration deadline = worker.client->get_process()->get_runtime().get_time() + timeout;
  worker.call = worker.client->start_write(
      *target.table, kind, std::move(ids), timeout,
      [this, &worker, &target, deadline, entry_id = target.table->spec.id](const Status& status) {
        const bool is_late = worker.client->get_process()->get_runtime().get_time() >= deadline;
        const bool has_failed =
            is_late || (!is_permitted_write_result(status, *target.table, cluster_.config.limits) &&
                        !is_due_to_expired_source(status, cluster_, entry_id));
        if ((has_failed && options_.must_writes_finish) || status.code == ErrorCode::kInvalidArgument ||
            status.code == ErrorCode::kStaleHandle ||
            (status.code == ErrorCode::kNotFound && !target.table->may_be_dropped)) {
          cluster_.monitor.report_violation("a write failed: " + status.message);
        }
        schedule_call(worker);
      });
}

bool Workload::stop_workers() {
  is_running_ = false;
  const auto find_active_worker = [&]() -> std::optional<std::string> {
    const auto worker = std::ranges::find_if(workers_, &Worker::is_active);
    if (worker == workers_.end()) return std::nullopt;
    return "a call of " + worker->client->get_name() + " has not completed";
  };
  if (cluster_.wait_until_clear(find_active_worker, kRecoveryTimeout)) reconcile_catalog();
  return !cluster_.monitor.get_violation();
}

bool Workload::check_writes_succeed() {
  for (Target& target : targets_) {
    if (target.table->may_be_dropped) continue;
    ClientNode& client = cluster_.clients[random_.draw_index(cluster_.clients.size())];
    const int64_t id = random_.draw_element(target.hot_rows);
    const auto start_put = [&](StatusCallback on_complete) {
      client.start_write(*target.table, WriteKind::kPut, {id}, kRecoveryTimeout, std::move(on_complete));
    };
    auto status = cluster_.run_call<Status>(start_put, 2 * kRecoveryTimeout);
    // A connection that a power loss left half open puts the first attempt in doubt, and a shortened history
    // may not reach back to the client's commit index. The reply updates both, so a second write must
    // succeed.
    if (is_due_to_shortened_history(status, cluster_.config.limits)) {
      status = cluster_.run_call<Status>(start_put, 2 * kRecoveryTimeout);
    }
    if (status.code == ErrorCode::kDiskFull) {
      cluster_.world.events.run_for(
          std::chrono::seconds(2));  // Servers measure their free space once per second.
      status = cluster_.run_call<Status>(start_put, 2 * kRecoveryTimeout);
    }
    if (!status.ok()) cluster_.monitor.report_violation("a write failed without faults: " + status.message);
  }
  return !cluster_.monitor.get_violation();
}

std::pair<GroupId, PositionSet> Workload::draw_hot_row_holders() {
  const Target& target = targets_.front();
  const Layout& layout = *cluster_.layouts[target.table->spec.pool];
  const Placement placement(target.table->spec, layout.get_parameters());
  const RowLocation row = placement.locate_row(random_.draw_element(target.hot_rows));
  return {row.group, layout.get_holders(row.pattern, row.slot)};
}

void Workload::restart_client(ClientNode& client) {
  client.crash();
  client.start();
  for (Worker& worker : workers_) {
    if (worker.client == &client) schedule_call(worker);
  }
}

void Workload::cancel_random_call() {
  Worker& worker = workers_[random_.draw_index(workers_.size())];
  worker.client->get_process()->get_runtime().try_run(
      [&] { worker.client->get_core().cancel_call(worker.call); });
}

}  // namespace batchstore::simulation
