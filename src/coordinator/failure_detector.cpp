#include "coordinator/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr int kOverloadTimeoutFactor = 8;
constexpr uint32_t kMaxBackoffDoublings = 5;
constexpr Duration kMinSlowMargin = std::chrono::milliseconds(5);
constexpr int kSlowMarginRounds = 25;  // Half the latency bound.
constexpr int kLateReplyMemoryTimeouts = 8;
constexpr int kStallMemoryTimeouts = 128;
constexpr int kReconnectMemoryTimeouts = 4;
constexpr uint32_t kMaxReconnectCount = 2;

}  // namespace

void FailureDetector::update_verdicts() {
  suspected_ = {};
  previously_failed_ = std::exchange(failed_, {});
  judge_silence();
  judge_stalls();
  judge_reconnects();
  judge_stragglers();
}

int FailureDetector::get_timeout_factor(const PositionSet& late) const {
  if (late.size() <= context_.get_overload_threshold()) return 1;
  BATCHSTORE_PROBE("detector.overload_suspected");
  return kOverloadTimeoutFactor;
}

void FailureDetector::record_heartbeat_reply(Position position, Duration round_trip, Duration sync_delay) {
  stragglers_.record_heartbeat_reply(position, round_trip, sync_delay);
  Duration& estimate = records_[position].round_trip;
  estimate += (round_trip - estimate) / (round_trip > estimate ? 16 : 64);
}

PositionSet FailureDetector::find_slow_members(const PositionSet& readable) const {
  const LayoutParameters& parameters = context_.get_parameters();
  const size_t down_count = parameters.position_count - readable.size();
  if (down_count >= parameters.fault_limit) return {};
  std::vector<std::pair<Duration, Position>> members;
  for (const Position position : readable) members.emplace_back(records_[position].round_trip, position);
  std::ranges::sort(members, std::greater());
  const Duration margin =
      std::max(kMinSlowMargin, kSlowMarginRounds * context_.environment.config.get_round_duration());
  // On saturated machines all round trips vary widely, so a slow member must also be an outlier among them.
  const Duration upper_quartile = members[(members.size() + 3) / 4].first;
  const Duration lower_quartile = members[members.size() * 3 / 4].first;
  const Duration outlier_limit = upper_quartile + 2 * (upper_quartile - lower_quartile);
  const Duration threshold = std::max(members[members.size() / 2].first * 3 / 2, outlier_limit) + margin;
  PositionSet slow;
  for (const auto& [round_trip, position] : std::span(members).first(parameters.fault_limit - down_count)) {
    if (round_trip <= threshold) break;
    BATCHSTORE_PROBE("detector.slow_member_avoided");
    slow.insert(position);
  }
  return slow;
}

void FailureDetector::judge_silence() {
  const Duration now = context_.get_time();
  const Duration timeout = context_.get_timing().eviction_timeout;
  PositionSet late;
  for (const Position position : group_.active) {
    const ServerLink& link = group_.get_link(position);
    if (link.has_replied && link.get_silence(now) > timeout / 2) late.insert(position);
    if (std::exchange(records_[position].is_late, late.contains(position)) && link.has_replied &&
        !late.contains(position)) {
      records_[position].late_reply_expiry_time = now + kLateReplyMemoryTimeouts * timeout;
    }
  }
  // Servers that compete for CPU time are late in turn, and only a few at once.
  PositionSet recently_late;
  for (Position position = 0; position < records_.size(); ++position) {
    if (now < records_[position].late_reply_expiry_time) recently_late.insert(position);
  }
  const int factor = std::max(get_timeout_factor(late), get_timeout_factor(recently_late));
  for (const Position position : group_.active) {
    const ServerLink& link = group_.get_link(position);
    const Duration silence = link.get_silence(now);
    if (silence > (factor == 1 ? timeout / 2 : timeout)) suspected_.insert(position);
    // A closed connection is no sign of overload.
    const bool is_silent = silence > timeout * (link.has_replied ? factor : 1);
    if (is_silent || (group_.is_fenced(position) && group_.followers[position].report.is_stopping)) {
      suspected_.insert(position);
      record_failure(position, is_silent ? "does not answer" : "is shutting down");
    }
  }
}

void FailureDetector::judge_stalls() {
  const Duration timeout = context_.get_timing().eviction_timeout;
  const auto get_delay = [&](Position position) {
    return Duration(group_.followers[position].report.sync_delay_nanoseconds);
  };
  PositionSet late;
  for (const Position position : group_.active - suspected_) {
    if (get_delay(position) > timeout / 2) late.insert(position);
  }
  const int factor = get_timeout_factor(late);
  for (const Position position : late) {
    if (get_delay(position) <= 2 * timeout * factor) continue;
    BATCHSTORE_PROBE("detector.disk_stalled");
    record_stall(position, "has a stalled disk");
  }
  const bool is_calm = late.empty() && suspected_.empty();
  for (const Position position :
       partitions_.find_partitioned_members(late | suspected_, is_calm ? timeout : 4 * timeout)) {
    BATCHSTORE_PROBE("detector.peer_link_failed");
    record_stall(position, "is cut off from a peer");
  }
}

// A server in a crash loop is never silent for long, but each restart stalls writes until a view change.
void FailureDetector::judge_reconnects() {
  const Duration now = context_.get_time();
  const Duration memory = kReconnectMemoryTimeouts * context_.get_timing().eviction_timeout;
  PositionSet looping;
  for (Position position = 0; position < records_.size(); ++position) {
    const ServerLink& link = group_.get_link(position);
    Record& record = records_[position];
    if (now - record.last_reconnect_time > memory) record.reconnect_count = 0;
    if (!group_.active.contains(position)) {
      record.connection = 0;
      record.reconnect_count = 0;
    } else if (link.has_replied && link.connection != record.connection) {
      if (std::exchange(record.connection, link.connection) != 0) ++record.reconnect_count;
      record.last_reconnect_time = now;
    }
    if (record.reconnect_count > kMaxReconnectCount) looping.insert(position);
  }
  if (get_timeout_factor(looping) != 1) return;  // This leader's own connections are failing.
  for (const Position position : looping) {
    BATCHSTORE_PROBE("detector.crash_loop");
    record_stall(position, "keeps reconnecting");
  }
}

void FailureDetector::judge_stragglers() {
  const Stragglers stragglers = stragglers_.find_stragglers(failed_, suspected_);
  for (const Position position : stragglers.silent) {
    BATCHSTORE_PROBE("detector.silent_straggler");
    record_failure(position, "is silent during a view change");
  }
  for (const Position position : stragglers.slow) {
    BATCHSTORE_PROBE("detector.slow_straggler");
    record_stall(position, "delays a view change");
  }
}

void FailureDetector::record_failure(Position position, std::string_view symptom) {
  failed_.insert(position);
  if (previously_failed_.contains(position)) return;
  spdlog::info("{} {}", context_.environment.config.servers[group_.view.members[position].server].name,
               symptom);
}

void FailureDetector::record_stall(Position position, std::string_view symptom) {
  const Duration now = context_.get_time();
  const Duration timeout = context_.get_timing().eviction_timeout;
  Record& record = records_[position];
  record_failure(position, symptom);
  if (now < record.return_time) return;
  if (now - record.last_stall_time > kStallMemoryTimeouts * timeout) record.stall_count = 0;
  record.last_stall_time = now;
  record.return_time = now + 2 * timeout * (1U << std::min(record.stall_count++, kMaxBackoffDoublings));
}

}  // namespace batchstore
