#include "coordinator/catalog_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/errors.h"
#include "config/cluster_layout.h"
#include "metadata/catalog_edit.h"

namespace batchstore {
namespace {

constexpr size_t kMaxQueuedOperations = 1024;
constexpr int kMaxConflictCount = 8;
// The other reads take the base from the cached catalog, so they would not notice its loss.
constexpr uint64_t kReadsPerBaseCheck = 32;
// Lookups wait for lists, so these must not wait for the store's own timeout.
constexpr Duration kStallTimeout = std::chrono::milliseconds(200);

absl::Status check_lineage(const Catalog& stored, const CatalogVersion& version, std::string_view holder) {
  if (stored.descends_from(version)) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the catalog in etcd (generation {}) does not descend from that of {} (generation {}); {}",
                  stored.generation, holder, version.generation, kRebuildAdvice));
}

}  // namespace

absl::Status CatalogService::check_descends_from(const CatalogVersion& version, ServerId server) const {
  return check_lineage(catalog_, version, environment_.config.servers[server].name);
}

absl::Status CatalogService::check_groups_known() const {
  const ClusterConfig& config = environment_.config;
  if (catalog_.group_count <= config.group_count) return absl::OkStatus();
  return make_failed_precondition(
      "the cluster has {} groups, but the cluster file of {} has {}; restart it with the current file",
      catalog_.group_count, config.coordinators[environment_.index].name, config.group_count);
}

uint32_t CatalogService::count_active_groups() const {
  return get_active_group_count(environment_.config, environment_.layout->get_parameters(),
                                catalog_.group_count);
}

// A change of a pool's tables awaits its active groups that are not retired. Without those, it has no tables.
bool CatalogService::has_all_pool_changes() const {
  const ClusterConfig& config = environment_.config;
  const GroupId group = config.coordinators[environment_.index].group;
  const auto is_retired = [&](GroupId other) { return catalog_.get_group_use(other) == GroupUse::kRetired; };
  return group < count_active_groups() &&
         (!is_retired(group) ||
          std::ranges::all_of(config.list_groups(config.get_pool_id(group)), is_retired));
}

CatalogReply CatalogService::make_reply(bool may_use_cache,
                                        const absl::StatusOr<CatalogReply>& result) const {
  const absl::Status status = result.ok() || may_use_cache ? check_groups_known() : result.status();
  if (!status.ok())
    return {.code = absl::IsAborted(status) ? ReplyCode::kBusy : ReplyCode::kRetry,
            .cause = std::string(status.message())};
  CatalogReply reply = result.value_or(CatalogReply{.is_cached = true});
  if (reply.code == ReplyCode::kOk) reply.catalog = catalog_;
  return reply;
}

void CatalogService::refresh_if_idle() {
  if (operations_.empty()) refresh_catalog([](const absl::Status&) {});
}

void CatalogService::refresh_catalog(absl::AnyInvocable<void(const absl::Status&)> on_read) {
  enqueue_operation({{}, [on_read = std::move(on_read)](const absl::StatusOr<CatalogReply>& result) mutable {
                       on_read(result.status());
                     }});
}

void CatalogService::handle_request(const CatalogRequest& request, ReplyCallback on_reply) {
  const bool may_use_cache = is_any_of<ListTables>(request.command) && has_all_pool_changes();
  const bool uses_cache = may_use_cache && is_store_stalled_;
  if (!uses_cache && operations_.size() >= kMaxQueuedOperations)
    return on_reply({request.request_id, ReplyCode::kBusy});
  auto on_result = [this, request_id = request.request_id, may_use_cache,
                    on_reply = std::move(on_reply)](const absl::StatusOr<CatalogReply>& result) mutable {
    CatalogReply reply = make_reply(may_use_cache, result);
    reply.request_id = request_id;
    on_reply(std::move(reply));
  };
  uses_cache ? on_result(CatalogReply{.is_cached = true})
             : enqueue_operation({request, std::move(on_result), may_use_cache});
}

void CatalogService::handle_stall() {
  is_store_stalled_ = true;
  for (Operation& operation : operations_) {
    if (operation.may_use_cache)
      std::exchange(operation.on_result, [](const auto&) {})(CatalogReply{.is_cached = true});
  }
}

void CatalogService::submit_command(CatalogCommand command, ReplyCallback on_reply) {
  handle_request({.command = std::move(command),
                  .change_id = environment_.runtime.generate_random(),
                  .base_version = catalog_.get_version()},
                 std::move(on_reply));
}

void CatalogService::begin_branch() {
  if (catalog_.tables.empty()) return;
  // No table has the id 0, and a retry is recorded even if it changes nothing.
  CatalogRequest request{.command = DropTable{},
                         .change_id = environment_.runtime.generate_random(),
                         .base_version = catalog_.get_version()};
  request.is_retry = true;
  handle_request(request, [](const CatalogReply&) {});
}

void CatalogService::enqueue_operation(Operation operation) {
  operations_.push_back(std::move(operation));
  if (operations_.size() == 1) read_catalog();
}

void CatalogService::set_catalog(Catalog catalog) {
  catalog_ = std::move(catalog);
  on_change_();
}

void CatalogService::read_catalog() {
  // Writes pause until these steps are stored, and a snapshot that waits too long is abandoned.
  std::ranges::stable_partition(operations_, [](const Operation& operation) {
    return is_any_of<AdvanceOperation, AbandonOperation>(operation.request.command);
  });
  // Lists that are already waiting share this read, so that 300 clients starting together cost a few reads.
  const auto is_list = [](const Operation& operation) {
    return is_any_of<ListTables>(operation.request.command);
  };
  active_operation_count_ =
      std::max<size_t>(std::ranges::find_if_not(operations_, is_list) - operations_.begin(), 1);
  stall_timer_->set_deadline(environment_.runtime.get_time() + kStallTimeout);
  read_stored_catalog(environment_.metadata, ++read_count_ % kReadsPerBaseCheck == 0 ? nullptr : &catalog_,
                      [this](absl::StatusOr<StoredCatalog> stored) {
                        if (!stored.ok()) return finish_operations(stored.status());
                        handle_stored_catalog(*std::move(stored));
                      });
}

void CatalogService::handle_stored_catalog(StoredCatalog stored) {
  const Catalog& catalog = stored.value.catalog;
  const bool is_complete = stored.value.omitted_tables.empty();
  if (catalog_.descends_from(catalog.get_version()) &&
      (catalog.generation < catalog_.generation || !is_complete)) {
    return restore_stored_catalog(stored);
  }
  if (const absl::Status status = check_lineage(catalog, catalog_.get_version(), "this coordinator");
      !status.ok()) {
    return finish_operations(status);
  }
  if (!is_complete) {  // Another coordinator may have replaced the base between the two reads.
    return retry_operations(absl::DataLossError(
        fmt::format("the key {} in etcd lacks {} tables of the catalog; {}", kCatalogBaseKey,
                    stored.value.omitted_tables.size(), kRebuildAdvice)));
  }
  if (catalog.generation > catalog_.generation) set_catalog(catalog);
  if (is_any_of<ListTables>(operations_.front().request.command)) return finish_operations(CatalogReply{});
  apply_operation(std::move(stored));
}

void CatalogService::restore_stored_catalog(const StoredCatalog& stored) {
  ++status_.metadata_errors;
  spdlog::error("etcd has lost data; replacing its catalog of generation {} by generation {}",
                stored.value.catalog.generation, catalog_.generation);
  environment_.metadata.compare_and_swap(
      kCatalogKey, stored.revision, encode_metadata(CatalogHead{catalog_}),
      [this](const absl::StatusOr<int64_t>& revision) {
        if (!revision.ok() && !absl::IsAborted(revision.status()))
          return finish_operations(revision.status());
        retry_operations(absl::AbortedError("etcd keeps losing the catalog"));
      });
}

void CatalogService::apply_operation(StoredCatalog stored) {
  Catalog edited = catalog_;
  const CatalogReply reply =
      apply_catalog_request(edited, operations_.front().request, environment_.config, count_active_groups());
  if (edited.generation == catalog_.generation) return finish_operations(reply);
  write_stored_catalog(environment_.metadata, std::move(stored), edited,
                       [this, edited, reply](const absl::StatusOr<int64_t>& revision) mutable {
                         if (absl::IsAborted(revision.status())) return retry_operations(revision.status());
                         if (!revision.ok()) return finish_operations(revision.status());
                         set_catalog(std::move(edited));
                         finish_operations(reply);
                       });
}

void CatalogService::retry_operations(const absl::Status& conflict) {
  ++operations_.front().conflict_count < kMaxConflictCount ? read_catalog() : finish_operations(conflict);
}

void CatalogService::finish_operations(const absl::StatusOr<CatalogReply>& result) {
  if (!result.ok() && !absl::IsAborted(result.status())) ++status_.metadata_errors;
  is_store_unavailable_ = absl::IsUnavailable(result.status());
  is_store_stalled_ &= is_store_unavailable_;
  stall_timer_->cancel();
  for (; active_operation_count_ > 0; --active_operation_count_) {
    operations_.front().on_result(result);  // While it is queued, new operations start no second read.
    operations_.pop_front();
  }
  if (!operations_.empty()) read_catalog();
}

}  // namespace batchstore
