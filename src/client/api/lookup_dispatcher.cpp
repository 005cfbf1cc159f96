#include "client/api/lookup_dispatcher.h"

#include <fmt/core.h>
#include <sched.h>

#include <numeric>

namespace batchstore::client {
namespace {

// A lookup waits for its threads to connect for at most this long, and this fraction of its timeout.
constexpr Duration kMaxConnectionWait = std::chrono::milliseconds(50);
constexpr int kConnectionWaitDivisor = 16;
// Each further attempt to use threads beyond a connection limit may repeat the lookups in progress.
constexpr Duration kSuspensionDuration = std::chrono::minutes(1);

uint32_t count_usable_cores() {
  cpu_set_t cores{};
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

size_t count_ids(std::span<const TableRows> lookups) {
  size_t id_count = 0;
  for (const TableRows& lookup : lookups) id_count += lookup.ids.size();
  return id_count;
}

LookupSize measure_lookup(const ClusterConfig& config, std::span<const TableRows> lookups) {
  LookupSize size{.id_count = count_ids(lookups), .table_count = lookups.size()};
  for (const TableRows& lookup : lookups) size.output_bytes += lookup.rows.size();
  const PoolId pool = lookups[0].table->pool;
  size.server_count = std::ranges::count_if(
      config.servers, [&](const NodeConfig& server) { return config.get_pool_id(server.group) == pool; });
  if (pool < config.count_pools()) size.read_budget = config.get_read_budget(pool);
  return size;
}

void add_read_statistics(ClientStatistics& totals, const ClientStatistics& statistics) {
  for (const auto member :
       {&ClientStatistics::requested_rows, &ClientStatistics::cache_hits, &ClientStatistics::symbols_read,
        &ClientStatistics::busy_replies, &ClientStatistics::hedged_reads, &ClientStatistics::decode_failures,
        &ClientStatistics::datagram_reads})
    totals.*member += statistics.*member;
}

}  // namespace

void merge_status(Status& total, Status status) {
  const bool is_replaceable = total.ok() || (total.code == ErrorCode::kUnwrittenRow && !status.ok() &&
                                             status.code != ErrorCode::kUnwrittenRow);
  if (is_replaceable || status.code == ErrorCode::kOutcomeUnknown) total = std::move(status);
}

// Apart from slot_index, it belongs to its thread until that has decremented SplitLookup::pending_count.
struct LookupDispatcher::Share {
  size_t slot_index = 0;
  CallId call = 0;
  Status status;
  GenerationRange generations;
  LookupPhases phases;
};

struct LookupDispatcher::SplitLookup {
  LookupOptions get_options(Duration now) const {
    LookupOptions result = options;
    result.timing.queue_time += now - arrival_time;
    return result;
  }

  // The lookup threads read these, which are constant once `shares` has elements.
  CallId id = 0;
  std::vector<TableRows> tables;
  LookupOptions options;
  Duration arrival_time{};
  Duration deadline{};
  std::vector<Share> shares;

  std::atomic<size_t> pending_count = 0;
  size_t last_share_index = 0;  // Written by the share that ends last.

  LookupSplit split;
  size_t ids_per_share = 0;
  StatusCallback on_complete;
  std::unique_ptr<Timer> waiting_timer;  // Set while it waits for its threads.
  CallId core_call = 0;                  // Set if it has waited in vain, or its threads have ended.
  bool is_cancelled = false;
};

LookupDispatcher::LookupDispatcher(ClientEngine& engine)
    : engine_(engine),
      policy_({count_usable_cores(), [this] { return sum_cpu_times(); },
               [this] { return engine_.loop->is_host_busy(); }}) {
  engine_.core->set_connection_limit_handler(make_limit_handler());
}

LookupDispatcher::~LookupDispatcher() = default;

Duration LookupDispatcher::sum_cpu_times() const {
  Duration total = read_cpu_clock(CLOCK_THREAD_CPUTIME_ID);
  for (const ThreadSlot& slot : slots_) total += slot.thread ? slot.thread->get_cpu_time() : Duration{};
  return total;
}

CallId LookupDispatcher::get_rows(std::span<const TableRows> lookups, const LookupOptions& options,
                                  Duration deadline, StatusCallback on_complete) {
  LookupSplit split;
  if (SplitPolicy::is_large_lookup(count_ids(lookups)))
    split = policy_.choose_split(engine_.loop->get_time(),
                                 measure_lookup(engine_.core->get_config(), lookups), lookups_.size());
  return get_rows(lookups, options, split, deadline, std::move(on_complete));
}

CallId LookupDispatcher::get_rows(std::span<const TableRows> lookups, const LookupOptions& options,
                                  const LookupSplit& split, Duration deadline, StatusCallback on_complete) {
  if (split.thread_count == 0)
    return engine_.core->get_rows(lookups, options, deadline, std::move(on_complete));
  follow_coordinators();
  const auto lookup = std::make_shared<SplitLookup>();
  lookup->id = next_id_++;
  lookup->tables.assign(lookups.begin(), lookups.end());
  lookup->options = options;
  lookup->arrival_time = engine_.loop->get_time();
  lookup->deadline = deadline;
  lookup->split = split;
  lookup->on_complete = std::move(on_complete);
  lookups_.emplace(lookup->id, lookup);
  if (require_threads(split) || !split.awaits_threads) {
    start_shares(lookup);
  } else {
    lookup->waiting_timer =
        engine_.loop->create_timer([this, id = lookup->id] { start_shares(lookups_.at(id)); });
    lookup->waiting_timer->set_deadline(
        lookup->arrival_time +
        std::min(kMaxConnectionWait, (deadline - lookup->arrival_time) / kConnectionWaitDivisor));
  }
  return lookup->id;
}

std::vector<size_t> LookupDispatcher::rank_slots(size_t thread_count) {
  if (slots_.size() < thread_count) slots_.resize(thread_count);
  std::vector<size_t> indexes(thread_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {},
                    [&](size_t index) { return std::pair(slots_[index].pending_id_count, index); });
  return indexes;
}

bool LookupDispatcher::require_threads(const LookupSplit& split) {
  if (engine_.loop->get_time() < suspension_end_time_) return true;
  std::vector<size_t> indexes = rank_slots(split.thread_count);
  indexes.resize(split.share_count);
  bool has_all_threads = true;
  for (const size_t index : indexes) {
    ThreadSlot& slot = slots_[index];
    if (slot.is_connected()) continue;
    has_all_threads = false;
    if (!slot.thread) slot.thread = LookupThread::start(engine_, thread_access_, make_limit_handler());
    if (slot.thread)
      slot.thread->connect([this] { engine_.loop->post([this] { start_waiting_lookups(); }); });
  }
  return has_all_threads;
}

void LookupDispatcher::start_waiting_lookups() {
  for (const auto& [id, lookup] : lookups_) {
    if (lookup->waiting_timer && require_threads(lookup->split)) start_shares(lookup);
  }
}

void LookupDispatcher::start_shares(const LookupPointer& lookup) {
  lookup->waiting_timer.reset();
  for (const size_t index : rank_slots(lookup->split.thread_count)) {
    if (slots_[index].is_connected() && lookup->shares.size() < lookup->split.share_count)
      lookup->shares.push_back({.slot_index = index});
  }
  if (lookup->shares.empty()) return start_on_core(*lookup);
  lookup->pending_count = lookup->shares.size();
  lookup->ids_per_share = count_ids(lookup->tables) / lookup->shares.size();
  for (uint32_t index = 0; index < lookup->shares.size(); ++index) post_share(lookup, index);
}

void LookupDispatcher::post_share(const LookupPointer& lookup, uint32_t share_index) {
  ThreadSlot& slot = slots_[lookup->shares[share_index].slot_index];
  slot.pending_id_count += lookup->ids_per_share;
  StatusCallback on_complete = [this, lookup, share_index, &thread = *slot.thread](Status status) {
    lookup->shares[share_index].status = std::move(status);
    thread.publish_statistics();
    if (--lookup->pending_count != 0) return;
    lookup->last_share_index = share_index;
    engine_.loop->post([this, id = lookup->id] { finish_lookup(id); });
  };
  slot.thread->post_job([lookup, share_index, post_time = engine_.loop->get_time(),
                         on_complete = std::move(on_complete)](ClientCore& core, Runtime& runtime) mutable {
    Share& share = lookup->shares[share_index];
    const Duration now = runtime.get_time();
    LookupOptions options = lookup->get_options(now);
    options.timing.late_time += now - post_time;
    options.timing.phases = &share.phases;
    options.generations = &share.generations;
    options.share = {share_index, static_cast<uint32_t>(lookup->shares.size())};
    share.call = core.get_rows(lookup->tables, options, lookup->deadline, std::move(on_complete));
  });
}

void LookupDispatcher::start_on_core(SplitLookup& lookup) {
  lookup.core_call = engine_.core->get_rows(lookup.tables, lookup.get_options(engine_.loop->get_time()),
                                            lookup.deadline, [this, id = lookup.id](Status status) {
                                              lookups_.extract(id).mapped()->on_complete(std::move(status));
                                            });
}

void LookupDispatcher::finish_lookup(CallId call) {
  const auto entry = lookups_.extract(call);
  if (entry.empty()) return;  // stop() has finished it.
  SplitLookup& lookup = *entry.mapped();
  for (const Share& share : lookup.shares) slots_[share.slot_index].pending_id_count -= lookup.ids_per_share;
  const auto is_cancelled = [](const Share& share) { return share.status.code == ErrorCode::kCancelled; };
  if (!lookup.is_cancelled && std::ranges::any_of(lookup.shares, is_cancelled)) {
    lookups_.emplace(call, entry.mapped());
    return start_on_core(lookup);
  }
  Status status;
  for (Share& share : lookup.shares) {
    merge_status(status, std::move(share.status));
    if (lookup.options.generations != nullptr) lookup.options.generations->intersect_with(share.generations);
  }
  if (lookup.options.timing.phases != nullptr)
    *lookup.options.timing.phases = lookup.shares[lookup.last_share_index].phases;
  const bool has_timed_out = !status.ok() && engine_.loop->get_time() >= lookup.deadline;
  if (has_timed_out && lookup.shares.size() > 1)
    status.message += fmt::format(" (in one of the lookup's {} threads)", lookup.shares.size());
  // The lookup's last reference may be on a lookup thread, which must not destroy what the callback owns.
  std::exchange(lookup.on_complete, nullptr)(std::move(status));
}

void LookupDispatcher::cancel_call(CallId call) {
  const auto entry = lookups_.find(call);
  if (entry == lookups_.end()) return engine_.core->cancel_call(call);
  const LookupPointer lookup = entry->second;
  if (lookup->waiting_timer) {
    lookup->waiting_timer.reset();
    lookups_.erase(entry);
    return lookup->on_complete({ErrorCode::kCancelled, "the call was cancelled"});
  }
  if (lookup->core_call != 0) return engine_.core->cancel_call(lookup->core_call);
  lookup->is_cancelled = true;
  cancel_shares(lookup);
}

void LookupDispatcher::cancel_shares(const LookupPointer& lookup) {
  if (lookup->pending_count == 0) return;  // Its threads may have ended.
  for (const Share& share : lookup->shares) {
    slots_[share.slot_index].thread->post_job(
        [lookup, &share](ClientCore& core, Runtime&) { core.cancel_call(share.call); });
  }
}

void LookupDispatcher::join_threads() {
  for (const auto& [id, lookup] : lookups_) cancel_shares(lookup);
  for (ThreadSlot& slot : slots_) {
    if (slot.thread) add_read_statistics(joined_statistics_, slot.thread->join());
    slot.thread.reset();
  }
}

void LookupDispatcher::follow_coordinators() {
  const std::vector<NodeConfig>& coordinators = engine_.core->get_config().coordinators;
  if (std::ranges::equal(coordinators, thread_access_->config.coordinators, {}, &NodeConfig::address,
                         &NodeConfig::address))
    return;
  auto access = std::make_shared<ClusterAccess>(*thread_access_);
  access->config.coordinators = coordinators;
  thread_access_ = std::move(access);
  join_threads();
}

Callback LookupDispatcher::make_limit_handler() {
  return [this, &loop = *engine_.loop] { loop.post([this] { suspend_threads(); }); };
}

void LookupDispatcher::suspend_threads() {
  suspension_end_time_ = engine_.loop->get_time() + kSuspensionDuration;
  join_threads();
}

void LookupDispatcher::stop() {
  for (const auto& [id, lookup] : absl::btree_map<CallId, LookupPointer>(lookups_)) cancel_call(id);
  join_threads();
  while (!lookups_.empty()) finish_lookup(lookups_.begin()->first);
}

ClientStatistics LookupDispatcher::get_statistics() const {
  ClientStatistics totals = engine_.core->get_statistics();
  add_read_statistics(totals, joined_statistics_);
  for (const ThreadSlot& slot : slots_) {
    if (slot.thread) add_read_statistics(totals, slot.thread->get_statistics());
  }
  return totals;
}

}  // namespace batchstore::client
