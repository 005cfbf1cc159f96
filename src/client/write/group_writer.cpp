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

// `request_id` is that of the batch.
RowWrite make_attempt(uint64_t request_id, const WriteBatch& batch, size_t offset) {
  RowWrite attempt = batch.source->make_row_write(batch.rows[offset].index);
  attempt.request_id = request_id + offset;
  attempt.since = batch.since;
  return attempt;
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

size_t GroupWriter::start_rows(WriteSource& source, size_t max_count) {
  absl::btree_map<std::optional<Position>, std::vector<BatchRow>> rows_by_primary;
  size_t row_count = 0;
  for (; row_count < max_count; ++row_count) {
    const std::optional<WriteSource::Row> next = source.take_next_row(leader_.get_group());
    if (!next) break;
    const BatchRow row{next->index, next->location.pattern, next->location.slot};
    rows_by_primary[find_primary_position(row)].push_back(row);
  }
  for (auto& [primary, rows] : rows_by_primary) add_batches(source, std::move(rows));
  open_row_count_ += row_count;
  return row_count;
}

// A batch is at most one message, since the limits of add_attempt apply between batches.
void GroupWriter::add_batches(WriteSource& source, std::vector<BatchRow> rows) {
  const auto storage = std::make_shared<std::vector<BatchRow>>(std::move(rows));
  const size_t max_count = divide_rounding_up(kFullWriteMessageBytes, source.get_row_cost());
  for (std::span<BatchRow> remaining = *storage; !remaining.empty();) {
    const size_t row_count = std::min(remaining.size(), max_count);
    batches_.try_emplace(batches_.end(), next_request_id_,
                         WriteBatch{&source, storage, remaining.first(row_count), row_count});
    next_request_id_ += row_count;
    remaining = remaining.subspan(row_count);
  }
}

GroupWriter::Batches::iterator GroupWriter::split_batch(Batches::iterator entry, size_t offset) {
  if (offset == 0) return entry;
  const uint64_t request_id = entry->first + offset;
  WriteBatch tail = entry->second.split_tail(offset);
  if (entry->second.open_count == 0) batches_.erase(entry);
  return batches_.try_emplace(request_id, std::move(tail)).first;
}

void GroupWriter::split_batches_by_primary() {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const std::span<const BatchRow> rows = entry->second.rows;
    const std::optional<Position> primary = find_primary_position(entry->second.get_first_open_row());
    const auto other = std::ranges::find_if(
        rows, [&](const BatchRow& row) { return row.is_open && find_primary_position(row) != primary; });
    entry = other == rows.end() ? std::next(entry)
                                : split_batch(entry, static_cast<size_t>(other - rows.begin()));
  }
}

void GroupWriter::suspend_batch(WriteBatch& batch) {
  if (!std::exchange(batch.is_suspended, true)) get_window(*batch.source).suspend_rows(batch.get_cost());
  schedule_start(*batch.source);
}

void GroupWriter::exclude_batch(WriteBatch& batch) {
  if (std::exchange(batch.is_excluded, true)) return;
  suspend_batch(batch);
  get_window(*batch.source).exclude_rows(batch.get_cost());
  schedule_start(*batch.source);
}

void GroupWriter::resume_batch(WriteBatch& batch) {
  if (std::exchange(batch.is_excluded, false)) get_window(*batch.source).include_rows(batch.get_cost());
  if (std::exchange(batch.is_suspended, false)) get_window(*batch.source).resume_rows(batch.get_cost());
}

void GroupWriter::release_rows(WriteBatch& batch, size_t row_count) {
  WriteWindow& window = get_window(*batch.source);
  const size_t cost = row_count * batch.source->get_row_cost();
  if (batch.is_excluded) window.include_rows(cost);
  if (batch.is_suspended) window.resume_rows(cost);
  window.remove_rows(*batch.source, cost);
  batch.open_count -= row_count;
  open_row_count_ -= row_count;
  schedule_start(*batch.source);
}

void GroupWriter::remove_source(const WriteSource& source, bool has_open_rows) {
  get_window(source).remove_source(source);
  schedule_start(source);
  if (!has_open_rows) return;
  const bool has_timed_out = context_.runtime.get_time() >= source.get_call().get_deadline();
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    WriteBatch& batch = entry->second;
    if (batch.source != &source) {
      ++entry;
      continue;
    }
    if (has_timed_out && !batch.is_suspended) get_window(source).record_overload(batch.get_cost());
    release_rows(batch, batch.open_count);
    entry = batches_.erase(entry);
  }
}

bool GroupWriter::has_write_in_doubt(const WriteSource& source) const {
  return std::ranges::any_of(batches_, [&](const auto& entry) {
    return entry.second.source == &source && entry.second.doubt_count > 0;
  });
}

std::optional<Status> GroupWriter::describe_delay(const WriteSource& source) const {
  const auto entry =
      std::ranges::find(batches_, &source, [](const auto& other) { return other.second.source; });
  if (entry == batches_.end()) return std::nullopt;
  if (Status status = leader_.check_leader(); !status.ok()) return status;
  const WriteBatch& batch = entry->second;
  const uint32_t index = batch.get_first_open_row().index;
  const uint64_t row = source.make_row_write(index).row;
  std::string cause;
  if (const PositionSet& backlogged = leader_.get_backlogged_positions(); !backlogged.empty()) {
    cause = "; " + describe_write_backlog(leader_.get_view(), backlogged, [&](ServerId server) {
              return context_.config.servers[server].name;
            });
  }
  if (batch.last_code == ReplyCode::kOk) {
    return Status{ErrorCode::kTimeout, fmt::format("the primary of row {} has not answered{}", row, cause)};
  }
  if (batch.last_code == ReplyCode::kDiskFull || batch.last_code == ReplyCode::kFullDiskAwaitsEviction)
    return source.describe_rejection(index, {.code = ReplyCode::kDiskFull});
  if (batch.last_code == ReplyCode::kLaterIncarnation) {
    return Status{ErrorCode::kUnavailable,
                  fmt::format("group {}, which stores row {}, has not learned of the table's last restore",
                              leader_.get_group(), row)};
  }
  if (batch.last_code == ReplyCode::kBusy) {
    return Status{ErrorCode::kBusy,
                  fmt::format("the primary of row {} is overloaded and answered BUSY{}", row, cause)};
  }
  return Status{ErrorCode::kUnavailable,
                fmt::format("a server that holds row {} is unreachable, or group {} is recovering", row,
                            leader_.get_group())};
}

std::optional<Position> GroupWriter::find_primary_position(const BatchRow& row) const {
  return find_primary(context_.topology.get_group_layout(leader_.get_group()), row.pattern, row.slot,
                      primary_candidates_, lagging_);
}

std::optional<ServerId> GroupWriter::find_primary_server(const WriteBatch& batch) const {
  const std::optional<Position> position = find_primary_position(batch.get_first_open_row());
  if (!position) return std::nullopt;
  const Member& member = leader_.get_view().members[*position];
  if (member.state == MemberState::kUnreachable) return std::nullopt;
  return member.server;
}

void GroupWriter::set_due_time(WriteBatch& batch, Duration time) {
  batch.due_time = time;
  set_timer(time);
}

void GroupWriter::set_timer(Duration time) {
  if (timer_deadline_ <= time) return;
  timer_deadline_ = time;
  timer_->set_deadline(time);
}

void GroupWriter::schedule_retry(WriteBatch& batch, ReplyCode code) {
  leader_.refresh_view();
  suspend_batch(batch);
  batch.server.reset();
  batch.last_code = code;
  const auto [entry, is_new] = retry_times_.try_emplace(batch.retry_count++);
  if (is_new) {
    entry->second = context_.runtime.get_time() + kWriteBackoff.draw_delay(context_.runtime, entry->first);
  }
  set_due_time(batch, entry->second);
}

void GroupWriter::retry_after_busy(WriteBatch& batch, Duration retry_time) {
  context_.statistics.busy_replies += batch.open_count;
  get_window(*batch.source).record_overload(batch.get_cost());
  batch.server.reset();
  batch.last_code = ReplyCode::kBusy;
  set_due_time(batch, retry_time);
}

void GroupWriter::process_due_writes() {
  const Duration now = context_.runtime.get_time();
  timer_deadline_ = Duration::max();
  absl::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  for (WriteWindow* window : {&small_call_window_, &large_call_window_})
    window->start_rows(now, [this](WriteSource& source, size_t count) { return start_rows(source, count); });
  bool has_late_reply = false;
  absl::btree_map<ServerId, Duration> silent_servers;  // With the send time of the oldest unanswered write.
  std::vector<uint64_t> abandoned_ids;
  for (auto& [request_id, batch] : batches_) {
    if (batch.due_time > now) {
      set_due_time(batch, batch.due_time);
    } else if (batch.server && batch.loss_time <= now) {
      repeat_attempt(request_id, batch, now);
    } else if (batch.server && batch.loss_time == Duration::max() &&
               relays_.is_stream_silent(*batch.server, now) &&
               relays_.choose_server(batch.primary, batch.retry_count, now) != batch.server) {
      small_message_end_time_ = now + kSmallMessagePeriod;
      schedule_retry(batch, ReplyCode::kUnavailable);
    } else if (batch.server) {
      has_late_reply = true;
      if (batch.loss_time == Duration::max()) {
        Duration& send_time = silent_servers.try_emplace(*batch.server, now).first->second;
        send_time = std::min(send_time, batch.send_time);
      }
      set_due_time(batch, now - now % kSilenceCheckInterval + kSilenceCheckInterval);  // One scan for all.
    } else if (batch.doubt_count == 0 && batch.source->has_failed()) {
      abandoned_ids.push_back(request_id);
    } else {
      add_attempt(request_id, batch, now);
    }
  }
  send_all_attempts();
  // Under overload all replies are late, and the views that all clients fetch would delay the leader further.
  if (has_late_reply && now >= next_refresh_time_) {
    next_refresh_time_ = now + peak_latency_ / 2;
    leader_.refresh_view();
  }
  for (const auto& [server, send_time] : silent_servers) probe_silent_server(server, send_time);
  for (const uint64_t request_id : abandoned_ids) fail_batch(batches_.find(request_id), {});
}

bool GroupWriter::has_recent_commit_index() const {
  return leader_.get_commit_index_time() >= context_.runtime.get_time() - kMaxCommitIndexAge;
}

void GroupWriter::add_attempt(uint64_t request_id, WriteBatch& batch, Duration now) {
  if (batch.doubt_count == 0) {
    if (!has_recent_commit_index()) {
      leader_.refresh_view();
      return set_due_time(batch, now + kSilenceCheckInterval);
    }
    batch.since = leader_.get_commit_index();
  }
  const std::optional<ServerId> primary = find_primary_server(batch);
  if (!primary) return schedule_retry(batch, ReplyCode::kUnavailable);
  const ServerId server = relays_.choose_server(*primary, batch.retry_count, now);
  // A relay may not reach the primary either.
  const bool is_relayed = server != *primary;
  PeerLink& link = servers_.get_server_link(server);
  const bool has_link_failed = is_relayed || !link.get_last_error().ok();
  if (has_link_failed) exclude_batch(batch);
  if (!link.open()) return schedule_retry(batch, ReplyCode::kUnavailable);
  // No window bounds the attempts of excluded rows.
  if (batch.is_excluded && (has_link_failed ? is_backlogged(context_.network, link.get_connection())
                                            : !get_window(*batch.source).can_include_rows())) {
    return set_due_time(batch, now - now % kSilenceCheckInterval + kSilenceCheckInterval);
  }
  batch.duplicate_count = 0;
  batch.is_refused = false;
  if (server == *primary && try_send_datagram(request_id, batch, server)) {
    batch.loss_time = now + get_loss_timeout(batch);
  } else {
    batch.loss_time = Duration::max();
    queue_attempts(request_id, batch, {server, *primary}, now);
  }
  if (batch.attempt_count++ != 0) context_.statistics.write_retries += batch.open_count;
  if (!has_link_failed) resume_batch(batch);
  batch.send_time = now;
  ++batch.doubt_count;
  batch.server = server;
  batch.primary = *primary;
  set_due_time(batch, now + kSilenceCheckInterval);
}

// Most single rows go to a primary that the client has no stream to, and a TLS handshake costs as much CPU
// time as half an update. See journal/update-cpu-cost.md.
bool GroupWriter::try_send_datagram(uint64_t request_id, const WriteBatch& batch, ServerId server) {
  if (batch.source->get_id_count() != 1 || batch.repeat_count >= kMaxDatagramAttempts ||
      open_row_count_ * batch.source->get_row_cost() > kDatagramWindowBytes) {
    return false;
  }
  Network& network = context_.links.network;
  const ConnectionId connection = servers_.find_connection(server);
  const Buffer encoded = wire::encode(
      WriteRequest::kType,
      make_request(*batch.source, context_.runtime.get_time(), {make_attempt(request_id, batch, 0)}));
  const SplitFrame frame{encoded};
  // kImmediate would wait for a tick of the primary, and its PREPAREs then for the holders' next one.
  return frame.size() + kFrameOverheadBytes <= network.get_datagram_capacity(connection) &&
         network.try_send_datagram(connection, {&frame, 1}, Urgency::kDeferrable);
}

// An attempt can wait three times: for two datagrams, and for their answers after a refusal. However slow
// earlier writes were, that leaves the call over a third of its time.
Duration GroupWriter::get_loss_timeout(const WriteBatch& batch) const {
  return std::min((WriteWindow::kTargetDelay + 2 * peak_latency_) * (batch.repeat_count == 0 ? 1 : 2),
                  (batch.source->get_call().get_deadline() - context_.runtime.get_time()) / 4);
}

// Under overload a datagram is late and not lost, so the first repetition opens no stream either.
void GroupWriter::repeat_attempt(uint64_t request_id, WriteBatch& batch, Duration now) {
  BATCHSTORE_PROBE("client.write_datagram_repeated");
  const ServerId server = *std::exchange(batch.server, std::nullopt);
  const uint32_t duplicate_count = batch.is_refused ? 0 : batch.duplicate_count + 1;
  if (++batch.repeat_count == kMaxDatagramAttempts)
    context_.links.network.suspend_datagrams(servers_.find_connection(server), 1);
  add_attempt(request_id, batch, now);
  if (batch.server == server) batch.duplicate_count = duplicate_count;
}

void GroupWriter::queue_attempts(uint64_t request_id, const WriteBatch& batch, Route route, Duration now) {
  if (unsent_source_ != batch.source) send_all_attempts();
  unsent_source_ = batch.source;
  std::vector<RowWrite>& attempts = unsent_attempts_[route];
  if (attempts.empty()) attempts.reserve(batch.open_count);
  const size_t full_bytes = now < small_message_end_time_ ? kSmallWriteMessageBytes : kFullWriteMessageBytes;
  for (size_t offset = 0; offset < batch.rows.size(); ++offset) {
    if (!batch.rows[offset].is_open) continue;
    attempts.push_back(make_attempt(request_id, batch, offset));
    if (attempts.size() * wire::get_encoded_size(attempts.back()) >= full_bytes)
      send_attempts(route, attempts);
  }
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

void GroupWriter::fail_batch(Batches::iterator entry, Status status) {
  WriteBatch batch = std::move(entry->second);
  batches_.erase(entry);
  const size_t row_count = batch.open_count;
  release_rows(batch, row_count);
  for (const BatchRow& row : batch.rows) {
    if (row.is_open) batch.source->record_version(row.index, 0);
  }
  batch.source->complete_rows(row_count, std::move(status));
}

void GroupWriter::handle_reply(ServerId server, const WriteReply& reply) {
  leader_.record_commit_index(reply.commit_index);
  const Duration now = context_.runtime.get_time();
  const Duration retry_time = now + std::min<Duration>(reply.retry_delay, kMaxCommitIndexAge);
  for (std::span<const WriteResult> results = reply.results; !results.empty();)
    results = results.subspan(handle_results(server, results, now, retry_time));
}

size_t GroupWriter::handle_results(ServerId server, std::span<const WriteResult> results, Duration now,
                                   Duration retry_time) {
  const WriteResult& first = results.front();
  auto entry = batches_.upper_bound(first.request_id);
  if (entry == batches_.begin()) return 1;
  const WriteBatch& batch = (--entry)->second;
  const uint64_t offset = first.request_id - entry->first;
  const auto continues_run = [&](size_t index) {
    const WriteResult& result = results[index];
    return result.request_id == first.request_id + index && result.code == first.code &&
           result.is_in_doubt == first.is_in_doubt && offset + index < batch.rows.size() &&
           batch.rows[offset + index].is_open;
  };
  size_t count = 0;
  while (count < results.size() && continues_run(count)) ++count;
  if (count == 0) return 1;
  if (batch.server == server && batch.loss_time == Duration::max()) relays_.record_stream_reply(server);
  if (first.code == ReplyCode::kOk) {
    complete_written_rows(entry, results.first(count), now);
    return count;
  }
  // The refused rows now have another history than the rest of their batch.
  entry = split_batch(entry, offset);
  const std::span<const BatchRow> rows = entry->second.rows;
  const auto next_open_row = std::ranges::find_if(rows.subspan(count), &BatchRow::is_open);
  if (next_open_row != rows.end()) split_batch(entry, static_cast<size_t>(next_open_row - rows.begin()));
  handle_refusal(batches_.find(first.request_id), server, first, now, retry_time);
  return count;
}

void GroupWriter::complete_written_rows(Batches::iterator entry, std::span<const WriteResult> results,
                                        Duration now) {
  WriteBatch& batch = entry->second;
  WriteSource& source = *batch.source;
  const Duration latency = now - batch.send_time;
  if (source.get_id_count() == 1)
    peak_latency_ = std::clamp(latency, peak_latency_ - peak_latency_ / 8, kMaxPeakLatency);
  if (batch.attempt_count == 1)
    get_window(source).record_completion(results.size() * source.get_row_cost(), now, latency);
  for (const WriteResult& result : results) {
    BatchRow& row = batch.rows[result.request_id - entry->first];
    row.is_open = false;
    source.record_version(row.index, result.version);
  }
  release_rows(batch, results.size());
  if (batch.open_count == 0) batches_.erase(entry);
  source.complete_rows(results.size(), {});
}

// `result` is that of the first row, and stands for those of all open rows.
void GroupWriter::handle_refusal(Batches::iterator entry, ServerId server, const WriteResult& result,
                                 Duration now, Duration retry_time) {
  WriteBatch& batch = entry->second;
  if (!result.is_in_doubt && batch.doubt_count > 0) --batch.doubt_count;
  if (result.code == ReplyCode::kLaterIncarnation) batch.source->verify_incarnation();
  Status status = batch.source->describe_rejection(batch.rows.front().index, result);
  // Within an incarnation a row's version only rises, so a delayed attempt must fail too.
  if (result.code == ReplyCode::kVersionMismatch &&
      batch.source->get_operation().expected_version < result.version) {
    return fail_batch(entry, std::move(status));
  }
  if (result.code == ReplyCode::kTableMoved || result.code == ReplyCode::kPreconditionFailed)
    return fail_batch(entry, std::move(status));
  if (batch.server != server) return;  // The answer to an earlier attempt.
  if (batch.duplicate_count > 0) {     // The other answers may remove the doubt.
    --batch.duplicate_count;
    batch.is_refused = true;
    batch.loss_time = now + get_loss_timeout(batch);
    return;
  }
  if (result.code == ReplyCode::kBusy) return retry_after_busy(batch, retry_time);
  // A retry settles an attempt that is in doubt once the disk has space.
  if (status.ok() ||
      result.code == (batch.doubt_count == 0 ? ReplyCode::kHistoryTooShort : ReplyCode::kDiskFull)) {
    return schedule_retry(batch, result.code);
  }
  if (batch.doubt_count > 0) {
    BATCHSTORE_PROBE("client.write_outcome_unknown");
    status = {ErrorCode::kOutcomeUnknown, "an earlier attempt may have been applied: " + status.message};
  }
  fail_batch(entry, std::move(status));
}

void GroupWriter::on_server_failure(ServerId server) {
  if (context_.config.servers[server].group == leader_.get_group())
    relays_.record_failure(server, context_.runtime.get_time());
  for (auto& [request_id, batch] : batches_) {
    if (batch.server != server) continue;
    if (batch.loss_time == Duration::max()) relays_.expect_stream_reply(server, context_.runtime.get_time());
    if (absl::IsDeadlineExceeded(servers_.get_server_link(server).get_last_error()))
      small_message_end_time_ = context_.runtime.get_time() + kSmallMessagePeriod;
    schedule_retry(batch, ReplyCode::kUnavailable);
  }
}

void GroupWriter::on_view_change() {
  const GroupView& view = leader_.get_view();
  const bool has_changed =
      primary_candidates_ != view.get_up_to_date_positions() || lagging_ != view.get_lagging_positions();
  primary_candidates_ = view.get_up_to_date_positions();
  lagging_ = view.get_lagging_positions();
  if (has_changed) split_batches_by_primary();
  for (auto& [request_id, batch] : batches_) {
    if (batch.server) {
      if (find_primary_server(batch) == batch.primary) continue;
      BATCHSTORE_PROBE("client.write_moved_to_new_primary");
      batch.server.reset();
    } else if (batch.last_code != ReplyCode::kOk && !has_changed) {
      continue;
    }
    set_due_time(batch, Duration{});
  }
}

}  // namespace batchstore::client
