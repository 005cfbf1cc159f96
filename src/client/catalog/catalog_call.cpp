#include "client/catalog/catalog_call.h"

#include <fmt/core.h>

#include <set>

#include "client/links/cluster_finder.h"
#include "io/backoff.h"
#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

constexpr Duration kLeaderSearchTimeout = std::chrono::milliseconds(250);  // Then a list tries another group.
// Each attempt pauses the tables' writes for up to 1 s, so further attempts wait for kSnapshotBackoff.
constexpr uint32_t kImmediateSnapshotAttempts = 3;
constexpr Backoff kSnapshotBackoff{std::chrono::seconds(2), std::chrono::seconds(8)};

// Returns the creation ids of the tables on which the cluster takes further steps after `command`.
std::vector<uint64_t> list_awaited_tables(const CatalogCommand& command) {
  std::vector<uint64_t> ids;
  if (const auto* seal = std::get_if<SealImport>(&command)) ids.push_back(seal->table.creation_id);
  if (const auto* seal = std::get_if<SealMigration>(&command)) ids.push_back(seal->table.creation_id);
  if (const auto* creation = std::get_if<CreateSnapshots>(&command)) {
    for (const NamedSnapshot& snapshot : creation->snapshots) ids.push_back(snapshot.creation_id);
  }
  if (const auto* restore = std::get_if<RestoreSnapshots>(&command)) {
    for (const NamedSnapshot& snapshot : restore->snapshots) ids.push_back(snapshot.table.creation_id);
  }
  return ids;
}

// Returns the pools that `command` names by id, itself or through a table, in ascending order.
std::vector<PoolId> list_table_pools(const CatalogCommand& command) {
  std::set<PoolId> pools;
  const auto add_pools = [&](const auto& typed) {
    if constexpr (requires { typed.table.pool; }) pools.insert(typed.table.pool);
    if constexpr (requires { typed.pool; }) pools.insert(typed.pool);
    if constexpr (requires { typed.pools; }) pools.insert(typed.pools.begin(), typed.pools.end());
    if constexpr (requires { typed.renames; }) {
      for (const NewTableName& rename : typed.renames) pools.insert(rename.table.pool);
    }
    if constexpr (requires { typed.snapshots; }) {
      for (const NamedSnapshot& snapshot : typed.snapshots) pools.insert(snapshot.table.pool);
    }
  };
  std::visit(add_pools, command);
  return {pools.begin(), pools.end()};
}

// Keeps the constness of `command`.
auto* find_creation(auto& command) {
  auto* import = std::get_if<BeginImport>(&command);
  return import != nullptr ? &import->table : std::get_if<CreateTable>(&command);
}

// Returns the names that `command` publishes. An import declares its own.
std::vector<std::string> list_published_names(const CatalogCommand& command) {
  std::vector<std::string> names;
  if (const auto* creation = std::get_if<CreateTable>(&command)) names.push_back(creation->name);
  if (const auto* rename = std::get_if<RenameTables>(&command)) {
    for (const NewTableName& entry : rename->renames) names.push_back(entry.new_name);
  }
  if (const auto* creation = std::get_if<CreateSnapshots>(&command)) {
    for (const NamedSnapshot& snapshot : creation->snapshots) names.push_back(snapshot.name);
  }
  return names;
}

// The leader would close the connection if a name exceeded the size limit of a frame.
absl::Status validate_names(const CatalogCommand& command) {
  absl::Status status;
  const auto check_name = [&](const std::string& name) {
    status.Update(validate_table(name, {.row_count = 1, .dimension = 1}));
  };
  if (const auto* rename = std::get_if<RenameTables>(&command))
    std::ranges::for_each(rename->renames, check_name, &NewTableName::new_name);
  if (const auto* creation = std::get_if<CreateSnapshots>(&command))
    std::ranges::for_each(creation->snapshots, check_name, &NamedSnapshot::name);
  if (const auto* restore = std::get_if<RestoreSnapshots>(&command))
    std::ranges::for_each(restore->snapshots, check_name, &NamedSnapshot::name);
  return status;
}

}  // namespace

CatalogCall::CatalogCall(ClientContext& context, const GroupClients& groups, CatalogCommand command,
                         ResultCallback on_complete, std::vector<std::string> names)
    : Call([this](Status status) {
        on_result_(status.ok() ? Result<CatalogReply>(std::move(reply_))
                               : Result<CatalogReply>(std::move(status)));
      }),
      context_(context),
      groups_(groups),
      request_{.command = std::move(command)},
      on_result_(std::move(on_complete)),
      pools_(list_table_pools(request_.command)),
      names_(list_published_names(request_.command)) {
  names_.insert(names_.end(), names.begin(), names.end());
}

void CatalogCall::start() {
  if (const absl::Status status = validate_names(request_.command); !status.ok())
    return finish({ErrorCode::kInvalidArgument, std::string(status.message())});
  if (auto* creation = std::get_if<CreateTable>(&request_.command)) {
    const absl::Status status = validate_table(creation->name, creation->options);
    if (!status.ok()) return finish({ErrorCode::kInvalidArgument, std::string(status.message())});
    if (creation->creation_id == 0) creation->creation_id = context_.runtime.generate_random() | 1U;
  }
  if (is_any_of<ListTables>(request_.command)) {
    rotation_ = context_.runtime.generate_random();
    uses_first_leader_ = groups_.empty();
  }
  retry_timer_ = context_.runtime.create_timer([this] {
    if (is_awaiting_leader_) ++rotation_;
    send_request();
  });
  prepare_new_request();
  send_request();
}

// The cluster would keep trying for the duration of the operation's lease.
void CatalogCall::stop() {
  retry_timer_.reset();
  const auto* creation = std::get_if<CreateSnapshots>(&request_.command);
  if (creation == nullptr || creation->snapshots.empty() || phase_ != Phase::kAwaiting) return;
  const AbandonOperation command{creation->snapshots.front().creation_id, pools_.front()};
  context_.calls.start_call(std::make_unique<CatalogCall>(context_, groups_, command, [](const auto&) {}),
                            context_.runtime.get_time() + context_.options.timeout);
}

void CatalogCall::prepare_new_request() {
  phase_ = is_idempotent(request_.command) ? Phase::kSubmitting : Phase::kReadingBase;
  doubt_count_ = 0;
  request_.change_id = context_.runtime.generate_random();
  if (auto* creation = std::get_if<CreateSnapshots>(&request_.command)) {
    for (NamedSnapshot& snapshot : creation->snapshots)
      snapshot.creation_id = context_.runtime.generate_random() | 1U;
    if (!creation->snapshots.empty()) request_.change_id = creation->snapshots.front().creation_id;
  }
}

void CatalogCall::on_group_change() {
  if (is_awaiting_leader_ && require_leader()) send_request();
}

std::optional<PoolId> CatalogCall::find_request_pool() const {
  if (is_any_of<ListTables>(request_.command)) return std::nullopt;
  // The table may have migrated away from a pool that is down, and any pool can supply the base.
  if (phase_ == Phase::kReadingBase && rotation_ != 0 && !pools_.empty() && context_.config.count_pools() > 1)
    return std::nullopt;
  // A leader sends its topology, which may have more pools, before it answers.
  if (!pools_.empty())
    return pools_.front() < context_.config.count_pools() ? std::optional(pools_.front()) : std::nullopt;
  const CreateTable* creation = find_creation(request_.command);
  if (creation == nullptr) return 0;
  const absl::StatusOr<PoolId> pool = find_pool(context_.config, creation->pool_name);
  return pool.ok() ? std::optional(*pool) : std::nullopt;
}

bool CatalogCall::require_leader() {
  if (groups_.empty()) {
    context_.finder->start_search();
    return false;
  }
  const ClusterConfig& config = context_.config;
  const size_t pool_count = config.count_pools();
  if (std::exchange(uses_first_leader_, false)) {
    const GroupId group = context_.finder->get_leader_group();
    const PoolId pool = config.get_pool_id(group);
    rotation_ = config.list_groups(pool, group).size() * pool_count + pool;
  }
  if (const std::optional<PoolId> pool = find_request_pool()) {
    group_ = get_operation_group(config, *pool);
  } else {
    if (list_unlisted_pools().empty()) listed_pools_.clear();  // The last one has been removed meanwhile.
    // Consecutive attempts go to different pools, since all groups of one may be down.
    const std::vector<PoolId> pools = list_unlisted_pools();
    while (!std::ranges::binary_search(pools, rotation_ % pool_count)) ++rotation_;
    const std::vector<GroupId> groups = config.list_groups(rotation_ % pool_count);
    group_ = groups[rotation_ / pool_count % groups.size()];
  }
  return groups_[group_]->get_leader().require_leader();
}

std::vector<PoolId> CatalogCall::list_unlisted_pools() const {
  std::vector<PoolId> pools = list_remaining_pools(context_.config);
  std::erase_if(pools, [&](PoolId pool) { return std::ranges::count(listed_pools_, pool) != 0; });
  return pools;
}

void CatalogCall::send_request() {
  is_awaiting_leader_ = !require_leader();
  if (is_awaiting_leader_)
    return retry_timer_->set_deadline(context_.runtime.get_time() + kLeaderSearchTimeout);
  retry_timer_->cancel();
  CatalogRequest request;
  if (phase_ == Phase::kSubmitting) {
    request = request_;
    request.is_retry = doubt_count_++ != 0;
  } else if (phase_ == Phase::kAwaiting) {
    request.command =
        AwaitChange{reply_.catalog.get_version(), list_awaited_tables(request_.command), pools_, names_};
  }
  groups_[group_]->get_leader().send_request(request, [&calls = context_.calls, id = get_id()](Bytes frame) {
    Call* const call = calls.find_call(id);
    return call == nullptr || static_cast<CatalogCall*>(call)->handle_reply(frame);
  });
}

bool CatalogCall::handle_reply(Bytes frame) {
  CatalogReply reply{.code = ReplyCode::kRetry, .cause = "the leader was lost"};
  if (!frame.empty() && !decode_message(frame, reply)) return false;
  if (reply.code == ReplyCode::kOk) {
    handle_success(std::move(reply));
  } else if (handle_refusal(reply)) {
    retry_timer_->set_deadline(context_.runtime.get_time() +
                               kRetryBackoff.draw_delay(context_.runtime, retry_count_++));
  }
  return true;
}

bool CatalogCall::handle_base(const Catalog& base) {
  if (CreateTable* creation = find_creation(request_.command)) {
    const absl::StatusOr<PoolId> pool = find_pool(context_.config, creation->pool_name);
    if (!pool.ok()) {
      finish({ErrorCode::kInvalidArgument, std::string(pool.status().message())});
      return false;
    }
    pools_ = {*pool};
    // The leader may have another default while a pool loses its last group.
    creation->pool_name = context_.config.get_pool(*pool).pool_name;
  }
  if (follow_migrations(base, request_.command)) pools_ = list_table_pools(request_.command);
  request_.base_version = base.get_version();
  return true;
}

// A cached catalog has only its own pool's acknowledged changes for certain, so the newest of all pools
// counts.
void CatalogCall::handle_list(CatalogReply reply) {
  if (!reply.is_cached || reply.catalog.generation >= reply_.catalog.generation) reply_ = std::move(reply);
  listed_pools_.push_back(context_.config.get_pool_id(group_));
  if (!reply_.is_cached || list_unlisted_pools().empty()) return finish({});
  send_request();
}

void CatalogCall::handle_success(CatalogReply reply) {
  if (is_any_of<ListTables>(request_.command)) return handle_list(std::move(reply));
  if (phase_ == Phase::kReadingBase) {
    if (!handle_base(reply.catalog)) return;
    phase_ = Phase::kSubmitting;
  } else if (phase_ == Phase::kSubmitting) {
    reply_ = std::move(reply);
    if (!changes_catalog(request_.command)) return finish({});
    phase_ = Phase::kAwaiting;
    retry_count_ = 0;
  } else if (reply.is_pending) {
    last_failure_ = {ErrorCode::kUnavailable, std::move(reply.cause)};
  } else {
    return handle_completion(std::move(reply.catalog));
  }
  send_request();
}

void CatalogCall::handle_completion(Catalog catalog) {
  phase_ = Phase::kSubmitting;
  const std::vector<uint64_t> ids = list_awaited_tables(request_.command);
  const auto exists = [&](uint64_t id) {
    return std::ranges::count(catalog.tables, id, &TableSpec::creation_id) != 0 ||
           find_current_entry(catalog.tables, id) != nullptr;
  };
  if (is_any_of<RestoreSnapshots, SealMigration>(request_.command) || std::ranges::all_of(ids, exists)) {
    if (!ids.empty()) reply_.catalog = std::move(catalog);
    return finish({});
  }
  if (is_any_of<SealImport>(request_.command))
    return finish({ErrorCode::kNotFound, "the import was dropped or replaced before it finished"});
  const std::optional<ReplyCode> code = catalog.find_change_code(request_.change_id);
  if (!code) return abort({ErrorCode::kNotFound, "the snapshot was abandoned or dropped"});
  if (*code == ReplyCode::kOk)
    return finish({ErrorCode::kNotFound, "the snapshot was created, but dropped before the call returned"});
  prepare_new_request();
  if (++abandonment_count_ < kImmediateSnapshotAttempts) return send_request();
  last_failure_ = {ErrorCode::kUnavailable,
                   fmt::format("the snapshot was abandoned {} times, because a group changed its leader or "
                               "did not pause its writes in time",
                               abandonment_count_)};
  retry_timer_->set_deadline(
      context_.runtime.get_time() +
      kSnapshotBackoff.draw_delay(context_.runtime, abandonment_count_ - kImmediateSnapshotAttempts));
}

bool CatalogCall::handle_refusal(const CatalogReply& reply) {
  // The reply to a duplicate has no cause.
  const auto fail_call = [&](ErrorCode code, const char* default_cause) {
    finish({code, reply.cause.empty() ? default_cause : reply.cause});
    return false;
  };
  switch (reply.code) {
    case ReplyCode::kAlreadyExists:
      return fail_call(ErrorCode::kAlreadyExists, "a table of that name already exists");
    case ReplyCode::kUnknownTable:
      return fail_call(ErrorCode::kNotFound, "the table does not exist");
    case ReplyCode::kInvalidArgument:
      return fail_call(ErrorCode::kInvalidArgument, "the change was rejected as invalid");
    case ReplyCode::kVersionMismatch:
      last_failure_ = {ErrorCode::kBusy,
                       reply.cause.empty() ? "another call changed the table" : reply.cause};
      prepare_new_request();
      phase_ = Phase::kReadingBase;  // An idempotent command needs it too, to follow a migration.
      return true;
    case ReplyCode::kHistoryTooShort:
      last_failure_ = {ErrorCode::kBusy,
                       fmt::format("etcd's catalog was rebuilt or restored, or more than {} other changes "
                                   "overtook the request",
                                   kMaxRecentChangeCount)};
      phase_ == Phase::kAwaiting || doubt_count_ > 1 ? abort(last_failure_) : prepare_new_request();
      return !is_finished();
    case ReplyCode::kBusy:
      if (phase_ == Phase::kSubmitting) --doubt_count_;
      last_failure_ = {ErrorCode::kBusy, "the leader is overloaded and answered BUSY"};
      return true;
    default:
      last_failure_ = {ErrorCode::kUnavailable, reply.cause.empty() ? "etcd did not answer" : reply.cause};
      ++rotation_;
      return true;
  }
}

Status CatalogCall::describe_timeout() const {
  Status status = groups_.empty() ? context_.finder->describe_search() : Status{};
  if (status.ok() && (is_awaiting_leader_ || retry_count_ == 0))
    status = groups_[group_]->get_leader().check_leader();
  if (status.ok()) status = last_failure_;
  status.message = (phase_ == Phase::kAwaiting ? "timed out waiting for all groups to apply the change: "
                                               : "timed out accessing the table catalog: ") +
                   status.message;
  return status;
}

Status CatalogCall::get_abort_status(Status cause) const {
  if (doubt_count_ == 0 || !changes_catalog(request_.command)) return cause;
  return {ErrorCode::kOutcomeUnknown, "the change may have been applied, or may still be: " + cause.message};
}

}  // namespace batchstore::client
