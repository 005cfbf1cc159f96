#include "client/catalog/snapshot_call.h"

#include <fmt/core.h>

#include "client/catalog/catalog_call.h"

namespace batchstore::client {
namespace {

constexpr Duration kViewPollInterval = std::chrono::milliseconds(10);
// Each attempt pauses the table's writes.
constexpr uint32_t kMaxCreationAttempts = 3;

}  // namespace

SnapshotCall::SnapshotCall(ClientContext& context, const GroupClients& groups, CatalogAction action,
                           TableSpec request, ResultCallback on_complete)
    : Call([this](Status status) {
        on_result_(status.ok() ? Result<TableSpec>(spec_) : Result<TableSpec>(std::move(status)));
      }),
      context_(context),
      groups_(groups),
      request_(std::move(request)),
      on_result_(std::move(on_complete)),
      action_(action),
      poll_timer_(context.runtime.create_timer([this] { poll_views(); })) {}

void SnapshotCall::stop() {
  poll_timer_->cancel();
  awaited_groups_.clear();
  if (Call* call = context_.calls.find_call(catalog_call_)) call->finish({ErrorCode::kCancelled, ""});
  if (spec_.is_snapshot() && !is_published(spec_.state)) start_catalog_call(CatalogAction::kDrop, spec_);
}

CallId SnapshotCall::start_catalog_call(CatalogAction action, const TableSpec& table) {
  auto on_complete = [&calls = context_.calls, id = get_id()](const Result<Catalog>& catalog) {
    if (Call* call = calls.find_call(id)) static_cast<SnapshotCall*>(call)->handle_catalog(catalog);
  };
  const Duration deadline = action == CatalogAction::kDrop
                                ? context_.runtime.get_time() + context_.options.timeout
                                : CallRegistry::kNoDeadline;
  return context_.calls.start_call(
      std::make_unique<CatalogCall>(context_, groups_, action, table, on_complete), deadline);
}

void SnapshotCall::update_catalog(CatalogAction action, const TableSpec& table) {
  poll_timer_->cancel();
  awaited_groups_.clear();
  action_ = action;
  catalog_call_ = start_catalog_call(action, table);
}

void SnapshotCall::handle_catalog(const Result<Catalog>& catalog) {
  using enum CatalogAction;
  const bool is_restore = action_ == kBeginRestore || action_ == kFinishRestore;
  if (!catalog.ok()) {
    const bool is_abandoned =
        catalog.get_status().code == ErrorCode::kNotFound && (action_ == kSeal || action_ == kPublish);
    return is_abandoned ? retry_creation() : finish(catalog.get_status());
  }
  const auto table = std::ranges::find_if(catalog->tables, [&](const TableSpec& other) {
    if (action_ != kCreateSnapshot) return is_same_table(other, is_restore ? request_ : spec_);
    return other.name == request_.name && other.source_id == request_.id;
  });
  if (table == catalog->tables.end()) {
    return is_restore ? finish({ErrorCode::kNotFound, "the table was dropped during its restore"})
                      : retry_creation();
  }
  spec_ = *table;
  generation_ = catalog->generation;
  if (action_ == kPublish || action_ == kFinishRestore) return finish({});
  for (GroupId group = 0; group < spec_.get_group_count(); ++group) awaited_groups_.push_back(group);
  poll_views();
  on_group_change();
}

void SnapshotCall::retry_creation() {
  spec_ = {};
  if (attempt_count_++ < kMaxCreationAttempts)
    return update_catalog(CatalogAction::kCreateSnapshot, request_);
  finish({ErrorCode::kUnavailable, fmt::format("snapshot '{}' was abandoned {} times, because a group "
                                               "changed its leader or did not pause its writes in time",
                                               request_.name, kMaxCreationAttempts)});
}

void SnapshotCall::poll_views() {
  for (const auto& group : groups_) group->get_leader().refresh_view();
  poll_timer_->set_deadline(context_.runtime.get_time() + kViewPollInterval);
}

bool SnapshotCall::has_required_cut(const GroupView& view) const {
  if (action_ == CatalogAction::kBeginRestore) {
    return std::ranges::any_of(view.restore_cuts, [&](const RestoreCut& cut) {
      return cut.table == spec_.id && cut.is_final && cut.generation >= spec_.restore_generation;
    });
  }
  const SnapshotCut* cut = view.find_snapshot_cut(spec_.id);
  return cut != nullptr && (cut->is_final || action_ == CatalogAction::kCreateSnapshot);
}

void SnapshotCall::on_group_change() {
  using enum CatalogAction;
  if (awaited_groups_.empty() || spec_.get_group_count() > groups_.size()) return;
  std::erase_if(awaited_groups_,
                [&](GroupId group) { return has_required_cut(groups_[group]->get_leader().get_view()); });
  if (awaited_groups_.empty()) {
    if (action_ == kBeginRestore) return update_catalog(kFinishRestore, spec_);
    return update_catalog(action_ == kCreateSnapshot ? kSeal : kPublish, spec_);
  }
  const uint64_t served_generation =
      groups_[awaited_groups_.front()]->get_leader().get_catalog_progress().served_generation;
  if (served_generation <= generation_) return;
  generation_ = served_generation;
  check_table_exists();
}

// A leader may have abandoned the snapshot, and then no cut will appear.
void SnapshotCall::check_table_exists() {
  auto on_complete = [&calls = context_.calls, id = get_id(), spec = spec_](const Result<Catalog>& catalog) {
    auto* call = static_cast<SnapshotCall*>(calls.find_call(id));
    if (call == nullptr || !catalog.ok() || call->awaited_groups_.empty() ||
        !is_same_table(call->spec_, spec))
      return;
    if (std::ranges::count(catalog->tables, spec.id, &TableSpec::id) == 0) call->handle_catalog(catalog);
  };
  context_.calls.start_call(
      std::make_unique<CatalogCall>(context_, groups_, CatalogAction::kList, TableSpec{}, on_complete),
      get_deadline());
}

Status SnapshotCall::describe_timeout() const {
  Status status{ErrorCode::kUnavailable,
                awaited_groups_.empty()
                    ? "etcd or too many servers may be down"
                    : fmt::format("a server of group {} is unreachable", awaited_groups_.front())};
  for (const auto& group : groups_) {
    if (Status leader = group->get_leader().check_leader(); !leader.ok()) status = std::move(leader);
  }
  status.message = fmt::format("timed out on snapshot '{}': {}", request_.name, status.message);
  return status;
}

Status SnapshotCall::get_abort_status(Status cause) const {
  if (action_ == CatalogAction::kCreateSnapshot || action_ == CatalogAction::kSeal) return cause;
  const char* outcome = action_ == CatalogAction::kPublish
                            ? "the snapshot may exist"
                            : "the restore may take effect, and must be repeated";
  return {ErrorCode::kOutcomeUnknown, fmt::format("{}: {}", outcome, cause.message)};
}

}  // namespace batchstore::client
