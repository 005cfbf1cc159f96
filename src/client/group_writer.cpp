#include "client/group_writer.h"

#include <fmt/core.h>

#include "client/backoff.h"
#include "client/write_call.h"
#include "common/check.h"
#include "protocol/status_messages.h"

namespace batchstore::client {
namespace {

using std::chrono::milliseconds;

constexpr Backoff kRetryBackoff{milliseconds(4), milliseconds(128)};
constexpr Duration kSilenceCheckInterval = milliseconds(25);
// An older WriteRequest::since could be past a primary's history, which makes a lost reply unknowable.
constexpr Duration kMaxCommitIndexAge = std::chrono::seconds(1);

}  // namespace

GroupWriter::GroupWriter(ClientContext& context, LeaderLink& leader, ServerPool& servers)
    : context_(context),
      leader_(leader),
      servers_(servers),
      primary_candidates_(leader.get_view().get_positions(MemberState::kInSync)),
      next_request_id_(context.runtime.generate_random()),
      timer_(context.runtime.create_timer([this] { process_due_writes(); })) {}

void GroupWriter::add_write(WriteCall& call, uint32_t index, const RowLocation& location) {
  Write& write = writes_[next_request_id_++] = {.call = &call, .index = index, .location = location};
  set_due_time(write, Duration{});
}

void GroupWriter::remove_writes(const WriteCall& call) {
  absl::erase_if(writes_, [&](const auto& entry) { return entry.second.call == &call; });
}

bool GroupWriter::has_write_in_doubt(const WriteCall& call) const {
  return std::ranges::any_of(
      writes_, [&](const auto& entry) { return entry.second.call == &call && entry.second.doubt_count > 0; });
}

std::optional<Status> GroupWriter::describe_delay(const WriteCall& call) const {
  const auto entry = std::ranges::find(writes_, &call, [](const auto& other) { return other.second.call; });
  if (entry == writes_.end()) return std::nullopt;
  if (Status status = leader_.check_leader(); !status.ok()) return status;
  const Write& write = entry->second;
  const int64_t row = call.get_row_id(write.index);
  if (write.last_code == ReplyCode::kOk) {
    return Status{ErrorCode::kTimeout, fmt::format("the primary of row {} has not answered", row)};
  }
  if (write.last_code == ReplyCode::kBusy) {
    return Status{ErrorCode::kBusy,
                  fmt::format("the primary of row {} is overloaded and answered BUSY", row)};
  }
  return Status{ErrorCode::kUnavailable,
                fmt::format("a server that holds row {} is unreachable, or group {} is recovering", row,
                            write.location.group)};
}

std::optional<ServerId> GroupWriter::find_primary_server(const Write& write) const {
  const std::optional<Position> position = find_primary(*context_.layout, write.location.pattern,
                                                        write.location.slot, primary_candidates_, lagging_);
  if (!position) return std::nullopt;
  const Member& member = leader_.get_view().members[*position];
  if (member.state == MemberState::kUnreachable) return std::nullopt;
  return member.server;
}

void GroupWriter::set_due_time(Write& write, Duration time) {
  write.due_time = time;
  if (timer_->is_set() && timer_deadline_ <= time) return;
  timer_deadline_ = time;
  timer_->set_deadline(time);
}

void GroupWriter::schedule_retry(Write& write, ReplyCode code) {
  if (code != ReplyCode::kBusy) leader_.refresh_view();
  write.server.reset();
  write.last_code = code;
  const Duration time =
      context_.runtime.get_time() + kRetryBackoff.draw_delay(context_.runtime, write.retry_count++);
  set_due_time(write, std::chrono::ceil<milliseconds>(time));  // Rounded, so that one scan serves many.
}

void GroupWriter::send_attempt(uint64_t request_id, Write& write, Duration now) {
  if (write.doubt_count == 0) {
    if (leader_.get_commit_index_time() < now - kMaxCommitIndexAge) {
      leader_.refresh_view();
      return set_due_time(write, now + kSilenceCheckInterval);
    }
    write.since = leader_.get_commit_index();
  }
  const std::optional<ServerId> primary = find_primary_server(write);
  if (!primary || !servers_.get_server_link(*primary).open()) {
    return schedule_retry(write, ReplyCode::kUnavailable);
  }
  WriteRequest request = write.call->make_request(write.index);
  request.request_id = request_id;
  request.since = write.since;
  servers_.get_server_link(*primary).send(request);
  if (std::exchange(write.was_sent, true)) ++context_.statistics.write_retries;
  ++write.doubt_count;
  write.server = primary;
  contact_epochs_[*primary] = leader_.get_view().epoch;
  set_due_time(write, now + kSilenceCheckInterval);
}

// A server that lost power resets the connection only once it receives a frame. Its restart begins an epoch.
void GroupWriter::probe_silent_server(ServerId server) {
  PeerLink& link = servers_.get_server_link(server);
  link.report_silence();
  const Epoch epoch = leader_.get_view().epoch;
  if (std::exchange(contact_epochs_[server], epoch) != epoch && link.open()) link.send(StatusRequest{});
}

void GroupWriter::process_due_writes() {
  const Duration now = context_.runtime.get_time();
  std::vector<uint64_t> abandoned_ids;
  for (auto& [request_id, write] : writes_) {
    if (write.due_time > now) {
      set_due_time(write, write.due_time);
    } else if (write.server) {
      leader_.refresh_view();
      probe_silent_server(*write.server);
      set_due_time(write, now + kSilenceCheckInterval);
    } else if (write.doubt_count == 0 && write.call->has_failed()) {
      abandoned_ids.push_back(request_id);
    } else {
      send_attempt(request_id, write, now);
    }
  }
  for (const uint64_t request_id : abandoned_ids) complete_write(writes_.find(request_id), {}, 0);
}

void GroupWriter::complete_write(Writes::iterator entry, Status status, Version version) {
  const Write write = entry->second;
  writes_.erase(entry);
  write.call->complete_row(write.index, std::move(status), version);
}

void GroupWriter::handle_reply(ServerId server, const WriteReply& reply) {
  leader_.record_commit_index(reply.commit_index);
  const auto entry = writes_.find(reply.request_id);
  if (entry == writes_.end()) return;
  Write& write = entry->second;
  if (!reply.is_in_doubt && write.doubt_count > 0) --write.doubt_count;
  switch (reply.code) {
    case ReplyCode::kOk:
      return complete_write(entry, {}, reply.version);
    case ReplyCode::kVersionMismatch:  // Versions never repeat, so a delayed attempt fails too.
      return complete_write(entry, write.call->describe_rejection(write.index, reply), 0);
    default:
      break;
  }
  if (write.server != server) return;  // The answer to an earlier attempt.
  const bool is_final = reply.code == ReplyCode::kUnknownTable || reply.code == ReplyCode::kInvalidArgument ||
                        reply.code == ReplyCode::kUnwrittenRow || reply.code == ReplyCode::kNonFinite ||
                        (reply.code == ReplyCode::kHistoryTooShort && write.doubt_count > 0);
  if (is_final) {
    Status status = write.call->describe_rejection(write.index, reply);
    if (write.doubt_count > 0) {
      BATCHSTORE_PROBE("client.write_outcome_unknown");
      status = {ErrorCode::kOutcomeUnknown, "an earlier attempt may have been applied: " + status.message};
    }
    return complete_write(entry, std::move(status), 0);
  }
  if (reply.code == ReplyCode::kBusy) ++context_.statistics.busy_replies;
  schedule_retry(write, reply.code);
}

void GroupWriter::handle_invitation(const WriteInvitation& invitation) {
  const auto entry = writes_.find(invitation.request_id);
  if (entry != writes_.end() && !entry->second.server) set_due_time(entry->second, Duration{});
}

void GroupWriter::on_server_failure(ServerId server) {
  for (auto& [request_id, write] : writes_) {
    if (write.server == server) schedule_retry(write, ReplyCode::kUnavailable);
  }
}

void GroupWriter::on_view_change() {
  const GroupView& view = leader_.get_view();
  const bool has_changed =
      primary_candidates_ != view.get_copy_positions() || lagging_ != view.get_lagging_positions();
  primary_candidates_ = view.get_copy_positions();
  lagging_ = view.get_lagging_positions();
  for (auto& [request_id, write] : writes_) {
    if (write.server) {
      if (find_primary_server(write) == write.server) continue;
      BATCHSTORE_PROBE("client.write_moved_to_new_primary");
      write.server.reset();
    } else if (write.retry_count > 0 && !has_changed) {
      continue;
    }
    set_due_time(write, Duration{});
  }
}

}  // namespace batchstore::client
