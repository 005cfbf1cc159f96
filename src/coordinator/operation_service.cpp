#include "coordinator/operation_service.h"

#include <spdlog/spdlog.h>

namespace batchstore {
namespace {

constexpr size_t kMaxWaiterCount = 4096;

}  // namespace

OperationService::OperationService(const CoordinatorContext& context, const Leader& leader)
    : context_(context),
      leader_(leader),
      step_timer_(context.environment.runtime.create_timer([this] { run_step(); })) {
  schedule_step({});
}

void OperationService::handle_request(ConnectionId connection, const ImportPartRequest& request) {
  ImportPartReply reply = imports_.handle_request(connection, request, get_catalog(), context_.get_time());
  // The part stays registered, but its client must look for a successor.
  if (reply.code == ReplyCode::kOk && !leader_.is_leading()) reply.code = ReplyCode::kRetry;
  context_.send(connection, reply);
}

void OperationService::handle_request(ConnectionId connection, const CatalogRequest& request) {
  CatalogReply reply{.request_id = request.request_id};
  const auto* renewal = std::get_if<RenewLease>(&request.command);
  if (!leader_.is_leading()) {
    reply.code = ReplyCode::kRetry;
    reply.cause =
        fmt::format("the leader of group {} has not been confirmed by its servers", context_.get_group());
  } else if (renewal != nullptr && !is_valid_part(renewal->part)) {
    reply.code = ReplyCode::kInvalidArgument;
  } else if (renewal != nullptr) {
    reply.lease = leases_.renew_lease(get_catalog(), *renewal);
    // The part exits after this reply, so only the catalog can tell a successor of its release.
    if (renewal->is_released && reply.lease.has_all_parts) {
      return context_.catalog.submit_command(
          *renewal,
          [&context = context_, connection, reply](const CatalogReply&) { context.send(connection, reply); });
    }
  } else if (waiters_.size() >= kMaxWaiterCount) {
    reply.code = ReplyCode::kBusy;
  } else {
    return add_waiter({connection, request.request_id, std::get<AwaitChange>(request.command),
                       context_.get_time() + context_.get_timing().heartbeat_interval});
  }
  context_.send(connection, reply);
}

void OperationService::add_waiter(Waiter waiter) {
  if (get_catalog().includes_change(waiter.command.version)) {
    for (const TableSpec& table : get_catalog().tables) {
      if (!is_published(table.state) &&
          std::ranges::count(waiter.command.creation_ids, table.creation_id) != 0)
        leases_.renew_operation(table);
    }
    waiters_.push_back(std::move(waiter));
    return schedule_step(context_.get_timing().get_retry_delay());
  }
  // An earlier leader may have stored the change.
  context_.catalog.refresh_catalog(
      [this, lifetime = std::weak_ptr(lifetime_), waiter = std::move(waiter)](const absl::Status& status) {
        if (lifetime.expired()) return;
        if (get_catalog().includes_change(waiter.command.version)) return add_waiter(waiter);
        context_.send(waiter.connection,
                      CatalogReply{.request_id = waiter.request_id,
                                   .code = status.ok() ? ReplyCode::kHistoryTooShort : ReplyCode::kRetry,
                                   .cause = std::string(status.message())});
      });
}

void OperationService::schedule_step(Duration delay) {
  step_time_ = std::min(step_time_, context_.get_time() + delay);
  step_timer_->set_deadline(step_time_);
}

void OperationService::run_step() {
  step_time_ = Duration::max();
  expire_leases();
  const bool is_busy =
      !waiters_.empty() ||
      std::ranges::any_of(get_catalog().tables, [&](const TableSpec& table) { return has_own_step(table); });
  schedule_step(is_busy ? context_.get_timing().get_retry_delay() : context_.get_timing().heartbeat_interval);
  // Replacing the connections also ends those that a power loss has left half open.
  if (context_.get_time() - links_time_ > 2 * context_.get_timing().get_settle_timeout()) links_.reset();
  if (is_busy || find_due_release()) request_progress();
  answer_waiters();
}

void OperationService::expire_leases() {
  const Duration now = context_.get_time();
  // Neither a pause of this process nor a time in which clients look for a successor ends a lease.
  const Duration elapsed_time =
      std::min(now - std::exchange(sweep_time_, now), context_.get_timing().heartbeat_interval);
  if (!leader_.is_leading()) return;
  imports_.remove_silent_parts(now);
  for (CatalogCommand& command : leases_.advance_time(get_catalog(), elapsed_time)) {
    BATCHSTORE_PROBE("coordinator.lease_expired");
    spdlog::warn(
        "dropping an unfinished import or snapshot, or the snapshot of an export, that has no client");
    context_.catalog.submit_command(std::move(command));
  }
}

void OperationService::request_progress() {
  const std::vector<NodeConfig>& coordinators = context_.environment.config.coordinators;
  if (!links_) {
    links_time_ = context_.get_time();
    const auto on_frame = [this, &coordinators](uint32_t index, Bytes frame) {
      return dispatch_message<ProgressReply>(
          frame, [&](ProgressReply& reply) { record_progress(coordinators[index].group, std::move(reply)); });
    };
    links_.emplace(LinkContext{context_.environment.runtime, context_.environment.network}, coordinators,
                   LinkPool::Handlers{on_frame, [](uint32_t) {}});
  }
  const uint32_t group_count = context_.catalog.count_active_groups();
  // The request also makes the groups that no change waits for read the catalog.
  for (uint32_t index = 0; index < coordinators.size(); ++index) {
    const GroupId group = coordinators[index].group;
    if (group != context_.get_group() && group < group_count && !coordinators[index].is_removed)
      links_->send(index, ProgressRequest{get_catalog().generation});
  }
  if (std::optional<ProgressReply> reply = leader_.get_progress())
    record_progress(context_.get_group(), *std::move(reply));
}

void OperationService::record_progress(GroupId group, ProgressReply reply) {
  if (!get_catalog().descends_from(reply.version)) return context_.catalog.refresh_if_idle();
  ProgressReply& progress = progress_[group];
  if (reply.version.generation < progress.version.generation) return;
  progress = std::move(reply);
  advance_operations();
  answer_waiters();
  forget_releases();
}

std::optional<uint64_t> OperationService::find_due_release() const {
  const std::vector<PoolRelease>& releases = get_catalog().pool_releases;
  const auto release = std::ranges::find(releases, pool_, &PoolRelease::pool);
  if (release == releases.end() || context_.get_time() < next_forget_time_) return std::nullopt;
  return release->generation;
}

// Afterwards, a name that has left this pool can be used while the pool is down.
void OperationService::forget_releases() {
  const std::optional<uint64_t> oldest_generation = find_due_release();
  if (!oldest_generation || find_unready_group({&pool_, 1}, *oldest_generation)) return;
  uint64_t generation = get_catalog().generation;
  while (const std::optional<GroupId> group = find_unready_group({&pool_, 1}, generation))
    generation = progress_.at(*group).version.generation;
  next_forget_time_ = context_.get_time() + context_.get_timing().get_settle_timeout();
  context_.catalog.submit_command(ForgetReleases{pool_, generation});
}

bool OperationService::has_own_step(const TableSpec& table) const {
  return table.get_pending_generation() && find_operation_pool(get_catalog(), table) == pool_;
}

std::optional<GroupId> OperationService::find_unready_group(std::span<const PoolId> pools,
                                                            uint64_t generation, TableId table) const {
  const uint32_t group_count = context_.catalog.count_active_groups();
  for (GroupId group = 0; group < group_count; ++group) {
    if (context_.environment.config.is_group_removed(group)) continue;
    const PoolId pool = context_.environment.config.get_pool_id(group);
    if (!pools.empty() && std::ranges::count(pools, pool) == 0) continue;
    const auto progress = progress_.find(group);
    if (progress == progress_.end() || progress->second.version.generation < generation ||
        std::ranges::count(progress->second.unready_tables, table) != 0)
      return group;
  }
  return std::nullopt;
}

void OperationService::advance_operations() {
  if (running_step_count_ != 0) return;
  struct Step {
    uint64_t creation_id = 0;
    bool is_ready = true;
  };
  std::map<uint64_t, Step> steps;
  for (const TableSpec& table : get_catalog().tables) {
    if (!has_own_step(table)) continue;
    const std::optional<uint64_t> generation = table.get_pending_generation();
    Step& step = steps.try_emplace(*generation, Step{table.creation_id}).first->second;
    step.is_ready = step.is_ready && !find_unready_group({&table.pool, 1}, *generation, table.id);
  }
  for (const auto& [generation, step] : steps) {
    if (!step.is_ready) continue;
    ++running_step_count_;
    context_.catalog.submit_command(AdvanceOperation{generation},
                                    [this, lifetime = std::weak_ptr(lifetime_),
                                     creation_id = step.creation_id](const CatalogReply& reply) {
                                      if (lifetime.expired()) return;
                                      --running_step_count_;
                                      if (reply.code == ReplyCode::kOk) schedule_step({});
                                      if (reply.code != ReplyCode::kInvalidArgument) return;
                                      spdlog::warn("abandoning an import: {}", reply.cause);
                                      context_.catalog.submit_command(AbandonOperation{creation_id});
                                    });
  }
}

std::optional<std::string> OperationService::describe_delay(const AwaitChange& command) const {
  uint64_t generation = command.version.generation;
  for (const TableSpec& table : get_catalog().tables) {
    if (std::ranges::count(command.creation_ids, table.creation_id) == 0) continue;
    generation = std::max(generation, table.generation);
    if (!table.get_pending_generation()) continue;
    if (find_unready_group(command.pools, generation)) break;
    const std::optional<GroupId> group = find_unready_group({&table.pool, 1}, generation, table.id);
    if (!group) return "etcd has not stored its next step";
    return table.state == TableState::kSealed
               ? fmt::format("too few servers of group {} have the table", *group)
               : fmt::format("a server of group {} is unreachable", *group);
  }
  const std::optional<GroupId> group = find_unready_group(command.pools, generation);
  if (!group) return describe_unreleased_name(command.names);
  return fmt::format("group {} has no leader, or etcd or too many of its servers are down", *group);
}

std::optional<std::string> OperationService::describe_unreleased_name(
    std::span<const std::string> names) const {
  const ClusterConfig& config = context_.environment.config;
  for (const std::string& name : names) {
    const uint64_t name_hash = hash_table_name(name);
    for (const auto& [hash, generation, pool] : get_catalog().pool_releases) {
      if ((hash != name_hash && hash != kAnyNameHash) || !find_unready_group({&pool, 1}, generation))
        continue;
      return fmt::format(
          "pool '{}' is down or cannot reach etcd, and may still serve an earlier table \"{}\"",
          config.get_pool(pool).pool_name, name);
    }
  }
  return std::nullopt;
}

void OperationService::answer_waiters() {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    const std::optional<std::string> delay = describe_delay(waiter.command);
    if (delay && context_.get_time() < waiter.deadline) return false;
    context_.send(waiter.connection, CatalogReply{.request_id = waiter.request_id,
                                                  .cause = delay.value_or(""),
                                                  .catalog = delay ? Catalog{} : get_catalog(),
                                                  .is_pending = delay.has_value()});
    return true;
  });
}

}  // namespace batchstore
