#include "client/import/import_parts.h"

#include <fmt/core.h>

namespace batchstore::client {
namespace {

// Bounds the leader's load at 2,000 requests/s per import.
Duration get_poll_interval(const ImportPart& part) {
  return std::max<Duration>(std::chrono::milliseconds(20), part.count * std::chrono::microseconds(500));
}

}  // namespace

ImportParts::ImportParts(ClientContext& context, const GroupClients& groups, const TableSpec& table,
                         ImportPart part, uint64_t source_id, absl::AnyInvocable<void(bool)> on_change)
    : context_(context),
      groups_(groups),
      pool_(table.pool),
      on_change_(std::move(on_change)),
      request_{.table = table,
               .part = part,
               .process_id = context.runtime.generate_random(),
               .timeout_nanoseconds = context.options.timeout.count(),
               .source_id = source_id},
      poll_timer_(context.runtime.create_timer([this] { send_request(); })) {
  poll_timer_->set_deadline(Duration{});
}

void ImportParts::mark_sent() {
  request_.is_sent = true;
  poll_timer_->set_deadline(Duration{});
}

void ImportParts::send_request() {
  poll_timer_->set_deadline(context_.runtime.get_time() + get_poll_interval(request_.part));
  LeaderLink& leader = groups_[get_operation_group(context_.config, pool_)]->get_leader();
  if (is_awaiting_reply_ || !leader.require_leader()) return;
  is_awaiting_reply_ = true;
  leader.send_request(request_, [this, lifetime = std::weak_ptr(lifetime_)](Bytes frame) {
    return lifetime.expired() || handle_reply(frame);
  });
}

bool ImportParts::handle_reply(Bytes frame) {
  is_awaiting_reply_ = false;
  if (frame.empty()) return true;  // The leader was lost.
  ImportPartReply reply;
  if (!decode_message(frame, reply)) return false;
  bool has_progressed = false;
  if (reply.code == ReplyCode::kUnknownTable) {
    failure_ = make_failure(ErrorCode::kNotFound, reply.cause);
  } else if (reply.code == ReplyCode::kInvalidArgument) {
    failure_ = make_failure(ErrorCode::kInvalidArgument, reply.cause);
  } else if (reply.is_published) {
    is_published_ = true;
  } else if (reply.code == ReplyCode::kOk) {
    request_.is_registered = true;
    has_progressed = apply_summary(std::move(reply));
  }
  on_change_(has_progressed);
  return true;
}

// Returns whether the import's progress timeout restarts. A missing part has a timeout of its own.
bool ImportParts::apply_summary(ImportPartReply reply) {
  if (reply.membership == 0) {
    const Duration now = context_.runtime.get_time();
    if (!missing_since_) missing_since_ = now;
    if (now - *missing_since_ > context_.options.timeout) {
      failure_ = make_failure(ErrorCode::kTimeout,
                              fmt::format("timed out because part {}/{} has {}", reply.missing_part,
                                          request_.part.count, is_started() ? "stopped" : "not started"));
    }
    return true;
  }
  missing_since_.reset();
  uint64_t expected_membership = request_.started_membership;
  if (expected_membership == 0) {
    expected_membership = request_.part.index == 0 ? reply.membership : reply.started_membership;
  }
  if (expected_membership == 0) return false;
  if (reply.membership != expected_membership) {
    failure_ = make_failure(ErrorCode::kUnavailable, "a part was restarted; restart all parts");
    return false;
  }
  if (std::exchange(request_.started_membership, expected_membership) == 0) {
    request_.table = reply.table;
    poll_timer_->set_deadline(Duration{});
  }
  const bool has_progressed = reply.progress_count != others_.progress_count;
  others_ = std::move(reply);
  return has_progressed;
}

Status ImportParts::make_failure(ErrorCode code, std::string_view cause) const {
  return {code, fmt::format("the import of table '{}' failed: {}", request_.table.name, cause)};
}

}  // namespace batchstore::client
