#include "client/catalog/catalog_call.h"

#include <fmt/core.h>

#include "client/backoff.h"
#include "client/links/cluster_finder.h"
#include "config/cluster_layout.h"
#include "protocol/row_values.h"

namespace batchstore::client {
namespace {

constexpr Backoff kRetryBackoff{std::chrono::milliseconds(10), std::chrono::milliseconds(250)};
constexpr Duration kLeaderSearchTimeout = std::chrono::milliseconds(250);  // Then another group is tried.
constexpr Backoff kPollBackoff{std::chrono::milliseconds(10), std::chrono::milliseconds(25)};

}  // namespace

CatalogCall::CatalogCall(ClientContext& context, const GroupClients& groups, CatalogAction action,
                         const TableSpec& table, ResultCallback on_complete)
    : Call([this](Status status) {
        on_result_(status.ok() ? Result<Catalog>(std::move(catalog_)) : Result<Catalog>(std::move(status)));
      }),
      context_(context),
      groups_(groups),
      request_{.action = action, .table = table},
      on_result_(std::move(on_complete)),
      group_(context.runtime.generate_random()) {}

void CatalogCall::start() {
  if (request_.action == CatalogAction::kCreate) {
    const absl::Status status = validate_table(request_.table.name, request_.table.options);
    if (!status.ok()) return finish({ErrorCode::kInvalidArgument, std::string(status.message())});
    if (request_.table.creation_id == 0) request_.table.creation_id = context_.runtime.generate_random() | 1U;
  }
  request_.change_id = context_.runtime.generate_random();
  retry_timer_ = context_.runtime.create_timer([this] {
    if (!unconfirmed_groups_.empty()) return poll_unconfirmed_groups();
    if (is_awaiting_leader_) ++group_;
    send_request();
  });
  send_request();
}

void CatalogCall::on_group_change() {
  if (!unconfirmed_groups_.empty()) return remove_confirmed_groups();
  if (is_awaiting_leader_ && require_leader()) send_request();
}

bool CatalogCall::require_leader() {
  if (groups_.empty()) {
    context_.finder->start_search();
    return false;
  }
  group_ %= groups_.size();
  return groups_[group_]->get_leader().require_leader();
}

void CatalogCall::send_request() {
  is_awaiting_leader_ = !require_leader();
  if (is_awaiting_leader_)
    return retry_timer_->set_deadline(context_.runtime.get_time() + kLeaderSearchTimeout);
  retry_timer_->cancel();
  request_.is_retry = doubt_count_ != 0;
  CatalogRequest request = needs_base_version_ ? CatalogRequest{} : request_;
  if (!needs_base_version_) ++doubt_count_;
  groups_[group_]->get_leader().send_request(request, [&calls = context_.calls, id = get_id()](Bytes frame) {
    Call* const call = calls.find_call(id);
    return call == nullptr || static_cast<CatalogCall*>(call)->handle_reply(frame);
  });
}

bool CatalogCall::handle_reply(Bytes frame) {
  CatalogReply reply{.code = ReplyCode::kRetry, .cause = "the leader was lost"};
  if (!frame.empty() && !decode_message(frame, reply)) return false;
  const auto describe_failure = [&](ErrorCode code, std::string_view fallback) {
    return Status{code, reply.cause.empty() ? fmt::format("table '{}' {}", request_.table.name, fallback)
                                            : reply.cause};
  };
  switch (reply.code) {
    case ReplyCode::kOk:
      catalog_ = std::move(reply.catalog);
      request_.base_version = catalog_.get_version();
      std::exchange(needs_base_version_, false) ? send_request() : begin_confirmation();
      return true;
    case ReplyCode::kHistoryTooShort:
      last_failure_ = {ErrorCode::kBusy,
                       fmt::format("more than {} other changes overtook the request", kMaxRecentChangeCount)};
      if (--doubt_count_ != 0) {
        abort(last_failure_);
        return true;
      }
      needs_base_version_ = true;
      break;
    case ReplyCode::kAlreadyExists:
      finish(describe_failure(ErrorCode::kAlreadyExists, "already exists"));
      return true;
    case ReplyCode::kUnknownTable:
      finish(describe_failure(ErrorCode::kNotFound, "does not exist"));
      return true;
    case ReplyCode::kInvalidArgument:
      finish(describe_failure(ErrorCode::kInvalidArgument, "was rejected as invalid"));
      return true;
    case ReplyCode::kBusy:
      if (!needs_base_version_) --doubt_count_;
      last_failure_ = {ErrorCode::kBusy, "the leader is overloaded and answered BUSY"};
      break;
    default:
      last_failure_ = {ErrorCode::kUnavailable, reply.cause.empty() ? "etcd did not answer" : reply.cause};
      group_ = (group_ + 1) % groups_.size();
  }
  retry_timer_->set_deadline(context_.runtime.get_time() +
                             kRetryBackoff.draw_delay(context_.runtime, retry_count_++));
  return true;
}

void CatalogCall::begin_confirmation() {
  const bool is_invisible =
      !is_published(request_.table.state) &&
      (request_.action == CatalogAction::kCreate || request_.action == CatalogAction::kDrop ||
       (request_.action == CatalogAction::kSeal && request_.table.is_snapshot()));
  if (request_.action == CatalogAction::kList || request_.action == CatalogAction::kUpdateLease ||
      is_invisible)
    return finish({});
  const size_t group_count =
      get_active_group_count(context_.config, context_.layout->get_parameters(), catalog_.group_count);
  for (GroupId group = 0; group < std::min(group_count, groups_.size()); ++group)
    unconfirmed_groups_.push_back(group);
  retry_count_ = 0;
  poll_unconfirmed_groups();
}

void CatalogCall::poll_unconfirmed_groups() {
  for (const GroupId group : unconfirmed_groups_) groups_[group]->get_leader().refresh_view();
  retry_timer_->set_deadline(context_.runtime.get_time() +
                             kPollBackoff.draw_delay(context_.runtime, retry_count_++));
}

void CatalogCall::remove_confirmed_groups() {
  std::erase_if(unconfirmed_groups_, [&](GroupId group) {
    const CatalogProgress& progress = groups_[group]->get_leader().get_catalog_progress();
    const bool is_seal = request_.action == CatalogAction::kSeal;
    return (is_seal ? progress.durable_generation : progress.served_generation) >= catalog_.generation;
  });
  if (unconfirmed_groups_.empty()) finish({});
}

Status CatalogCall::describe_timeout() const {
  if (!unconfirmed_groups_.empty()) {
    const GroupId group = unconfirmed_groups_.front();
    const Status leader = groups_[group]->get_leader().check_leader();
    return {ErrorCode::kUnavailable,
            fmt::format("timed out waiting for group {} to apply the change of table '{}': {}", group,
                        request_.table.name,
                        leader.ok() ? "etcd or too many of its servers may be down" : leader.message)};
  }
  Status status = groups_.empty() ? context_.finder->describe_search() : Status{};
  if (status.ok() && (is_awaiting_leader_ || retry_count_ == 0))
    status = groups_[group_]->get_leader().check_leader();
  if (status.ok()) status = last_failure_;
  status.message = "timed out accessing the table catalog: " + status.message;
  return status;
}

Status CatalogCall::get_abort_status(Status cause) const {
  if (doubt_count_ == 0 || request_.action == CatalogAction::kList) return cause;
  return {ErrorCode::kOutcomeUnknown, "the change may have been applied: " + cause.message};
}

}  // namespace batchstore::client
