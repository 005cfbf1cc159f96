#include "client/write/group_writer.h"

#include <fmt/core.h>

#include "common/check.h"
#include "io/backoff.h"
#include "protocol/status_messages.h"
#include "protocol/write_backlog.h"

namespace batchstore::client {
namespace {

using std::chrono::milliseconds;

constexpr Backoff kWriteBackoff{milliseconds(4), milliseconds(128)};
constexpr Duration kSilenceCheckInterval = milliseconds(25);
constexpr Duration kProbeInterval = std::chrono::seconds(1);
// An older RowWrite::since could be past a primary's history, which makes a lost reply unknowable.
constexpr Duration kMaxCommitIndexAge = std::chrono::seconds(1);
constexpr uint32_t kMaxDatagramAttempts = 2;
// A write that waited for the end of an outage must not delay the recovery from the next loss as long.
constexpr Duration kMaxPeakLatency = std::chrono::seconds(1);
// A server answers only whole frames, and a probe waits behind them. On a saturated link a full frame can
// take longer than the silence timeouts, so a silence is followed by small frames, whose replies show
// progress.
constexpr size_t kSmallWriteMessageBytes = size_t{8} << 10U;
constexpr Duration kSmallMessagePeriod = std::chrono::seconds(30);

WriteRequest make_request(const WriteSource& source, Duration now, std::vector<RowWrite> writes) {
  return {.operation = source.get_operation(),
          .remaining_time = source.get_call().get_deadline() - now,
          .is_single_row_call = source.get_id_count() == 1,
          .writes = std::move(writes)};
}

}  // namespace

GroupWriter::GroupWriter(ClientContext& context, LeaderLink& leader, ServerPool& servers)
    : context_(context),
      leader_(leader),
      servers_(servers),
      primary_candidates_(leader.get_view().get_positions(MemberState::kInSync)),
      next_request_id_(context.runtime.generate_random()),
      timer_(context.runtime.create_timer([this] { process_due_writes(); })) {}

WriteWindow& GroupWriter::get_window(const WriteSource& source) {
  return source.get_call_cost() <= kMaxSmallCallBytes ? small_call_window_ : large_call_window_;
}

void GroupWriter::schedule_start(const WriteSource& source) {
  if (get_window(source).can_start_rows()) set_timer({});
}

void GroupWriter::add_source(WriteSource& source) {
  get_window(source).add_source(source);
  schedule_start(source);
}

bool GroupWriter::start_next_row(WriteSource& source) {
  const std::optional<WriteSource::Row> row = source.take_next_row(leader_.get_group());
  if (row)
    writes_.try_emplace(writes_.end(), next_request_id_++,
                        Write{.source = &source, .location = row->location, .index = row->index});
  return row.has_value();
}

void GroupWriter::suspend_write(Write& write) {
  if (!std::exchange(write.is_suspended, true)) get_window(*write.source).suspend_row(*write.source);
  schedule_start(*write.source);
}

void GroupWriter::exclude_write(Write& write) {
  if (std::exchange(write.is_excluded, true)) return;
  suspend_write(write);
  get_window(*write.source).exclude_row(*write.source);
  schedule_start(*write.source);
}

void GroupWriter::resume_write(Write& write) {
  if (std::exchange(write.is_excluded, false)) get_window(*write.source).include_row(*write.source);
  if (std::exchange(write.is_suspended, false)) get_window(*write.source).resume_row(*write.source);
}

void GroupWriter::release_window(const Write& write) {
  if (write.is_excluded) get_window(*write.source).include_row(*write.source);
  if (write.is_suspended) get_window(*write.source).resume_row(*write.source);
  get_window(*write.source).remove_row(*write.source);
  schedule_start(*write.source);
}

void GroupWriter::remove_source(const WriteSource& source, bool has_open_rows) {
  get_window(source).remove_source(source);
  schedule_start(source);
  if (!has_open_rows) return;
  const bool has_timed_out = context_.runtime.get_time() >= source.get_call().get_deadline();
  absl::erase_if(writes_, [&](const auto& entry) {
    if (entry.second.source != &source) return false;
    if (has_timed_out && !entry.second.is_suspended) get_window(source).record_overload(source);
    release_window(entry.second);
    return true;
  });
}

bool GroupWriter::has_write_in_doubt(const WriteSource& source) const {
  return std::ranges::any_of(writes_, [&](const auto& entry) {
    return entry.second.source == &source && entry.second.doubt_count > 0;
  });
}

std::optional<Status> GroupWriter::describe_delay(const WriteSource& source) const {
  const auto entry =
      std::ranges::find(writes_, &source, [](const auto& other) { return other.second.source; });
  if (entry == writes_.end()) return std::nullopt;
  if (Status status = leader_.check_leader(); !status.ok()) return status;
  const Write& write = entry->second;
  const uint64_t row = source.make_row_write(write.index).row;
  std::string cause;
  if (const PositionSet& backlogged = leader_.get_backlogged_positions(); !backlogged.empty()) {
    cause = "; " + describe_write_backlog(leader_.get_view(), backlogged, [&](ServerId server) {
              return context_.config.servers[server].name;
            });
  }
  if (write.last_code == ReplyCode::kOk) {
    return Status{ErrorCode::kTimeout, fmt::format("the primary of row {} has not answered{}", row, cause)};
  }
  if (write.last_code == ReplyCode::kDiskFull)
    return source.describe_rejection(write.index, {.code = write.last_code});
  if (write.last_code == ReplyCode::kLaterIncarnation) {
    return Status{ErrorCode::kUnavailable,
                  fmt::format("group {}, which stores row {}, has not learned of the table's last restore",
                              write.location.group, row)};
  }
  if (write.last_code == ReplyCode::kBusy) {
    return Status{ErrorCode::kBusy,
                  fmt::format("the primary of row {} is overloaded and answered BUSY{}", row, cause)};
  }
  return Status{ErrorCode::kUnavailable,
                fmt::format("a server that holds row {} is unreachable, or group {} is recovering", row,
                            write.location.group)};
}

std::optional<ServerId> GroupWriter::find_primary_server(const Write& write) const {
  const std::optional<Position> position =
      find_primary(context_.topology.get_group_layout(write.location.group), write.location.pattern,
                   write.location.slot, primary_candidates_, lagging_);
  if (!position) return std::nullopt;
  const Member& member = leader_.get_view().members[*position];
  if (member.state == MemberState::kUnreachable) return std::nullopt;
  return member.server;
}

void GroupWriter::set_due_time(Write& write, Duration time) {
  write.due_time = time;
  set_timer(time);
}

void GroupWriter::set_timer(Duration time) {
  if (timer_deadline_ <= time) return;
  timer_deadline_ = time;
  timer_->set_deadline(time);
}

void GroupWriter::schedule_retry(Write& write, ReplyCode code) {
  leader_.refresh_view();
  suspend_write(write);
  write.server.reset();
  write.last_code = code;
  const auto [entry, is_new] = retry_times_.try_emplace(write.retry_count++);
  if (is_new) {
    entry->second = context_.runtime.get_time() + kWriteBackoff.draw_delay(context_.runtime, entry->first);
  }
  set_due_time(write, entry->second);
}

void GroupWriter::retry_after_busy(Write& write, Duration retry_time) {
  ++context_.statistics.busy_replies;
  get_window(*write.source).record_overload(*write.source);
  write.server.reset();
  write.last_code = ReplyCode::kBusy;
  set_due_time(write, retry_time);
}

void GroupWriter::process_due_writes() {
  const Duration now = context_.runtime.get_time();
  timer_deadline_ = Duration::max();
  absl::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  for (WriteWindow* window : {&small_call_window_, &large_call_window_})
    window->start_rows(now, [this](WriteSource& source) { return start_next_row(source); });
  bool has_late_reply = false;
  absl::btree_map<ServerId, Duration> silent_servers;  // With the send time of the oldest unanswered write.
  std::vector<uint64_t> abandoned_ids;
  for (auto& [request_id, write] : writes_) {
    if (write.due_time > now) {
      set_due_time(write, write.due_time);
    } else if (write.server && write.loss_time <= now) {
      repeat_attempt(request_id, write, now);
    } else if (write.server && write.loss_time == Duration::max() &&
               relays_.is_stream_silent(*write.server, now) &&
               relays_.choose_server(write.primary, write.retry_count, now) != write.server) {
      small_message_end_time_ = now + kSmallMessagePeriod;
      schedule_retry(write, ReplyCode::kUnavailable);
    } else if (write.server) {
      has_late_reply = true;
      if (write.loss_time == Duration::max()) {
        Duration& send_time = silent_servers.try_emplace(*write.server, now).first->second;
        send_time = std::min(send_time, write.send_time);
      }
      set_due_time(write, now - now % kSilenceCheckInterval + kSilenceCheckInterval);  // One scan for all.
    } else if (write.doubt_count == 0 && write.source->has_failed()) {
      abandoned_ids.push_back(request_id);
    } else {
      add_attempt(request_id, write, now);
    }
  }
  send_all_attempts();
  // Under overload all replies are late, and the views that all clients fetch would delay the leader further.
  if (has_late_reply && now >= next_refresh_time_) {
    next_refresh_time_ = now + peak_latency_ / 2;
    leader_.refresh_view();
  }
  for (const auto& [server, send_time] : silent_servers) probe_silent_server(server, send_time);
  for (const uint64_t request_id : abandoned_ids) complete_write(writes_.find(request_id), {}, 0);
}

void GroupWriter::add_attempt(uint64_t request_id, Write& write, Duration now) {
  if (write.doubt_count == 0) {
    if (leader_.get_commit_index_time() < now - kMaxCommitIndexAge) {
      leader_.refresh_view();
      return set_due_time(write, now + kSilenceCheckInterval);
    }
    write.since = leader_.get_commit_index();
  }
  const std::optional<ServerId> primary = find_primary_server(write);
  if (!primary) return schedule_retry(write, ReplyCode::kUnavailable);
  const ServerId server = relays_.choose_server(*primary, write.retry_count, now);
  // A relay may not reach the primary either.
  const bool is_relayed = server != *primary;
  PeerLink& link = servers_.get_server_link(server);
  const bool has_link_failed = is_relayed || !link.get_last_error().ok();
  if (has_link_failed) exclude_write(write);
  if (!link.open()) return schedule_retry(write, ReplyCode::kUnavailable);
  // No window bounds the attempts of excluded rows.
  if (write.is_excluded && (has_link_failed ? is_backlogged(context_.network, link.get_connection())
                                            : !get_window(*write.source).can_include_row())) {
    return set_due_time(write, now - now % kSilenceCheckInterval + kSilenceCheckInterval);
  }
  if (unsent_source_ != write.source) send_all_attempts();
  unsent_source_ = write.source;
  RowWrite attempt = write.source->make_row_write(write.index);
  attempt.request_id = request_id;
  attempt.since = write.since;
  write.duplicate_count = 0;
  write.is_refused = false;
  if (server == *primary && try_send_datagram(write, server, attempt)) {
    write.loss_time = now + get_loss_timeout(write);
  } else {
    write.loss_time = Duration::max();
    std::vector<RowWrite>& attempts = unsent_attempts_[{server, *primary}];
    attempts.push_back(attempt);
    const size_t full_bytes =
        now < small_message_end_time_ ? kSmallWriteMessageBytes : kFullWriteMessageBytes;
    if (attempts.size() * wire::get_encoded_size(attempt) >= full_bytes)
      send_attempts({server, *primary}, attempts);
  }
  if (write.attempt_count++ != 0) ++context_.statistics.write_retries;
  if (!has_link_failed) resume_write(write);
  write.send_time = now;
  ++write.doubt_count;
  write.server = server;
  write.primary = *primary;
  set_due_time(write, now + kSilenceCheckInterval);
}

// Most single rows go to a primary that the client has no stream to, and a TLS handshake costs as much CPU
// time as half an update. See journal/update-cpu-cost.md.
bool GroupWriter::try_send_datagram(const Write& write, ServerId server, const RowWrite& attempt) {
  if (write.source->get_id_count() != 1 || write.repeat_count >= kMaxDatagramAttempts ||
      writes_.size() * write.source->get_row_cost() > kDatagramWindowBytes) {
    return false;
  }
  Network& network = context_.links.network;
  const ConnectionId connection = servers_.find_connection(server);
  const Buffer encoded =
      wire::encode(WriteRequest::kType, make_request(*write.source, context_.runtime.get_time(), {attempt}));
  const SplitFrame frame{encoded};
  // kImmediate would wait for a tick of the primary, and its PREPAREs then for the holders' next one.
  return frame.size() + kFrameOverheadBytes <= network.get_datagram_capacity(connection) &&
         network.try_send_datagram(connection, {&frame, 1}, Urgency::kDeferrable);
}

// An attempt can wait three times: for two datagrams, and for their answers after a refusal. However slow
// earlier writes were, that leaves the call over a third of its time.
Duration GroupWriter::get_loss_timeout(const Write& write) const {
  return std::min((WriteWindow::kTargetDelay + 2 * peak_latency_) * (write.repeat_count == 0 ? 1 : 2),
                  (write.source->get_call().get_deadline() - context_.runtime.get_time()) / 4);
}

// Under overload a datagram is late and not lost, so the first repetition opens no stream either.
void GroupWriter::repeat_attempt(uint64_t request_id, Write& write, Duration now) {
  BATCHSTORE_PROBE("client.write_datagram_repeated");
  const ServerId server = *std::exchange(write.server, std::nullopt);
  const uint32_t duplicate_count = write.is_refused ? 0 : write.duplicate_count + 1;
  if (++write.repeat_count == kMaxDatagramAttempts)
    context_.links.network.suspend_datagrams(servers_.find_connection(server), 1);
  add_attempt(request_id, write, now);
  if (write.server == server) write.duplicate_count = duplicate_count;
}

void GroupWriter::send_attempts(Route route, std::vector<RowWrite>& attempts) {
  if (attempts.empty()) return;
  const auto [server, primary] = route;
  PeerLink& link = servers_.get_server_link(server);
  WriteRequest request =
      make_request(*unsent_source_, context_.runtime.get_time(), std::exchange(attempts, {}));
  server == primary ? link.send(request)
                    : link.send(RelayedWriteRequest{std::move(request), wire::encode(primary)});
  contact_epochs_[server] = leader_.get_view().epoch;
}

void GroupWriter::send_all_attempts() {
  for (auto& [route, attempts] : unsent_attempts_) send_attempts(route, attempts);
  unsent_attempts_.clear();
}

// A server that lost power resets the connection only once it receives a frame. Its restart begins an epoch.
// A server that only keeps the writes queued answers the probes, and so keeps its connection.
void GroupWriter::probe_silent_server(ServerId server, Duration oldest_send_time) {
  PeerLink& link = servers_.get_server_link(server);
  link.report_silence();
  const Epoch epoch = leader_.get_view().epoch;
  const Duration now = context_.runtime.get_time();
  Duration& probe_time = probe_times_.try_emplace(server, oldest_send_time).first->second;
  const bool is_due = now - std::max(probe_time, oldest_send_time) >= kProbeInterval;
  if ((std::exchange(contact_epochs_[server], epoch) == epoch && !is_due) || !link.open()) return;
  probe_time = now;
  link.send(StatusRequest{});
  relays_.expect_stream_reply(server, now);
}

void GroupWriter::complete_write(Writes::iterator entry, Status status, Version version) {
  const Write write = entry->second;
  writes_.erase(entry);
  release_window(write);
  write.source->complete_row(write.index, std::move(status), version);
}

void GroupWriter::handle_reply(ServerId server, const WriteReply& reply) {
  leader_.record_commit_index(reply.commit_index);
  const Duration now = context_.runtime.get_time();
  const Duration retry_time = now + std::min<Duration>(reply.retry_delay, kMaxCommitIndexAge);
  for (const WriteResult& result : reply.results) handle_result(server, result, now, retry_time);
}

void GroupWriter::handle_result(ServerId server, const WriteResult& result, Duration now,
                                Duration retry_time) {
  const auto entry = writes_.find(result.request_id);
  if (entry == writes_.end()) return;
  Write& write = entry->second;
  if (write.server == server && write.loss_time == Duration::max()) relays_.record_stream_reply(server);
  if (result.code == ReplyCode::kOk) {
    if (write.source->get_id_count() == 1) {
      peak_latency_ = std::clamp(now - write.send_time, peak_latency_ - peak_latency_ / 8, kMaxPeakLatency);
    }
    if (write.attempt_count == 1)
      get_window(*write.source).record_completion(*write.source, now, now - write.send_time);
    return complete_write(entry, {}, result.version);
  }
  if (!result.is_in_doubt && write.doubt_count > 0) --write.doubt_count;
  if (result.code == ReplyCode::kLaterIncarnation) write.source->verify_incarnation();
  Status status = write.source->describe_rejection(write.index, result);
  // Within an incarnation a row's version only rises, so a delayed attempt must fail too.
  if (result.code == ReplyCode::kVersionMismatch &&
      write.source->get_operation().expected_version < result.version) {
    return complete_write(entry, std::move(status), 0);
  }
  if (result.code == ReplyCode::kTableMoved) return complete_write(entry, std::move(status), 0);
  if (write.server != server) return;  // The answer to an earlier attempt.
  if (write.duplicate_count > 0) {     // The other answers may remove the doubt.
    --write.duplicate_count;
    write.is_refused = true;
    write.loss_time = now + get_loss_timeout(write);
    return;
  }
  if (result.code == ReplyCode::kBusy) return retry_after_busy(write, retry_time);
  // A retry settles an attempt that is in doubt once the disk has space.
  if (status.ok() ||
      result.code == (write.doubt_count == 0 ? ReplyCode::kHistoryTooShort : ReplyCode::kDiskFull)) {
    return schedule_retry(write, result.code);
  }
  if (write.doubt_count > 0) {
    BATCHSTORE_PROBE("client.write_outcome_unknown");
    status = {ErrorCode::kOutcomeUnknown, "an earlier attempt may have been applied: " + status.message};
  }
  complete_write(entry, std::move(status), 0);
}

void GroupWriter::on_server_failure(ServerId server) {
  if (context_.config.servers[server].group == leader_.get_group())
    relays_.record_failure(server, context_.runtime.get_time());
  for (auto& [request_id, write] : writes_) {
    if (write.server != server) continue;
    if (write.loss_time == Duration::max()) relays_.expect_stream_reply(server, context_.runtime.get_time());
    if (absl::IsDeadlineExceeded(servers_.get_server_link(server).get_last_error()))
      small_message_end_time_ = context_.runtime.get_time() + kSmallMessagePeriod;
    schedule_retry(write, ReplyCode::kUnavailable);
  }
}

void GroupWriter::on_view_change() {
  const GroupView& view = leader_.get_view();
  const bool has_changed =
      primary_candidates_ != view.get_up_to_date_positions() || lagging_ != view.get_lagging_positions();
  primary_candidates_ = view.get_up_to_date_positions();
  lagging_ = view.get_lagging_positions();
  for (auto& [request_id, write] : writes_) {
    if (write.server) {
      if (find_primary_server(write) == write.primary) continue;
      BATCHSTORE_PROBE("client.write_moved_to_new_primary");
      write.server.reset();
    } else if (write.last_code != ReplyCode::kOk && !has_changed) {
      continue;
    }
    set_due_time(write, Duration{});
  }
}

}  // namespace batchstore::client
