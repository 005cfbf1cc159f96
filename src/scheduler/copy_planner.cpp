#include "scheduler/copy_planner.h"

#include <algorithm>

namespace batchstore {
namespace {

// A load that is unconfirmed this long after its expected end, plus two round trips, gets no more reads.
constexpr Round kConfirmationRounds = 16;
constexpr size_t kMaxScannedCopies = 16;
constexpr int kHostDrawCount = 4;
// Beyond its due, a row gets a copy only on a host whose backlog is this much shorter than its read's.
constexpr uint32_t kMinRebalanceGainRounds = 12;
constexpr Round kRebalanceRetryRounds = 8;

constexpr float kCountPerRequiredCopy = 48;  // Two copies per request per round.
constexpr float kTargetReadsPerLoad = 32;
constexpr float kMinReadsPerLoad = 3;
constexpr float kMinRoundTripsPerVersion = 8;

// Each commit discards the copies outside the holders. So a row gets few enough of them that each serves many
// reads per load, unless its request rate needs more. A load takes a round trip, so a row whose versions last
// only a few gets none if its holders suffice.
bool may_copy_outside_holders(const HotRow& row, uint32_t round_trip_rounds) {
  if (row.commit_count == 0) return true;
  const auto count = static_cast<float>(row.count);
  const float rounds_per_version = 2.0F * static_cast<float>(kHalfLifeRounds) / row.commit_count;
  if (rounds_per_version < kMinRoundTripsPerVersion * static_cast<float>(round_trip_rounds) &&
      count <= kCountPerRequiredCopy * static_cast<float>(row.holders.size())) {
    return false;
  }
  const float reads_per_version = count / row.commit_count;
  const float limit = std::clamp(count / kCountPerRequiredCopy, reads_per_version / kTargetReadsPerLoad,
                                 reads_per_version / kMinReadsPerLoad);
  const auto is_outside = [&](const HotCopy& copy) { return !row.is_holder(copy.host); };
  return static_cast<float>(std::ranges::count_if(row.copies, is_outside) + 1) <= limit;
}

}  // namespace

void CopyPlanner::set_down_positions(const PositionSet& down, const PositionSet& slow) {
  for (const Position position : down - down_) directory_.remove_host(position);
  down_ = down;
  avoided_ = down | slow;
}

uint32_t CopyPlanner::draw_below(size_t limit) {
  return static_cast<uint32_t>((mix_bits(++random_state_) >> 32U) * limit >> 32U);
}

uint32_t CopyPlanner::find_free_offset(const Calendar& calendar, CopyHost host, Round min_round) const {
  const Round round = calendar.get_round();
  const auto min_offset = static_cast<uint32_t>(std::max(min_round, round) - round);
  if (!is_member_host(host)) return auxiliary_.find_free_offset(get_auxiliary_server(host), min_offset);
  const uint32_t backlog = calendar.get_backlogs()[host];
  if (backlog >= min_offset) return backlog;
  return static_cast<uint32_t>(calendar.find_free_round(static_cast<Position>(host), min_round) - round);
}

bool CopyPlanner::is_readable(const Calendar& calendar, const HotCopy& copy, const PlanJob& job) const {
  if (is_member_host(copy.host) && (avoided_.contains(copy.host) || job.excluded.contains(copy.host)))
    return false;
  return (copy.is_confirmed ||
          calendar.get_round() < copy.ready_round + kConfirmationRounds + Round{2} * round_trip_rounds_) &&
         std::ranges::find(job.excluded_hosts, copy.host) == job.excluded_hosts.end();
}

std::optional<CopyRead> CopyPlanner::find_earliest_copy(const Calendar& calendar, const HotRow& row,
                                                        const PlanJob& job) {
  CopyRead best{.round_offset = AuxiliaryCalendar::kNoFreeRound};
  size_t index = draw_below(row.copies.size());
  for (size_t count = std::min(row.copies.size(), kMaxScannedCopies); count > 0 && best.round_offset > 0;
       --count) {
    index = index + 1 < row.copies.size() ? index + 1 : 0;
    const HotCopy& copy = row.copies[index];
    const uint32_t offset =
        find_free_offset(calendar, copy.host, copy.is_confirmed ? Round{} : copy.ready_round);
    if (offset < best.round_offset && is_readable(calendar, copy, job))
      best = {.host = copy.host, .round_offset = offset};
  }
  return best.round_offset == AuxiliaryCalendar::kNoFreeRound ? std::nullopt : std::optional(best);
}

void CopyPlanner::take_round(Calendar& calendar, const CopyRead& read) {
  if (!is_member_host(read.host))
    return auxiliary_.take_round(get_auxiliary_server(read.host), read.round_offset);
  calendar.try_take_round(static_cast<Position>(read.host), calendar.get_round() + read.round_offset);
}

void CopyPlanner::release_round(Calendar& calendar, const CopyRead& read) {
  if (!is_member_host(read.host))
    return auxiliary_.release_round(get_auxiliary_server(read.host), read.round_offset);
  calendar.release_round(static_cast<Position>(read.host), static_cast<uint16_t>(read.round_offset));
}

CopyHost CopyPlanner::draw_host(const HotRow& row, bool requires_holder) {
  if (requires_holder) {
    auto holder = row.holders.begin();
    for (uint32_t count = draw_below(row.holders.size()); count > 0; --count) ++holder;
    return *holder;
  }
  const std::span<const ServerId> servers = auxiliary_.get_servers();
  const uint32_t index = draw_below(position_count_ + servers.size());
  return index < position_count_ ? index : make_auxiliary_host(servers[index - position_count_]);
}

bool CopyPlanner::has_plain_row(const HotRow& row, CopyHost host) const {
  return (is_replicated_ ? row.is_holder(host) : host == row.request.position) ||
         std::ranges::find(row.copies, host, &HotCopy::host) != row.copies.end();
}

std::optional<CopyHost> CopyPlanner::choose_new_host(const Calendar& calendar, HotRow& row,
                                                     uint32_t read_offset) {
  const size_t source_count = row.copies.size() + (is_replicated_ ? row.holders.size() : 1);
  if (calendar.get_round() < row.next_load_round || row.count < source_count * kCountPerCopy / 2)
    return std::nullopt;
  const bool is_due = row.count >= source_count * kCountPerCopy;
  const uint32_t min_gain = is_due ? 0 : kMinRebalanceGainRounds;
  const bool allows_any_host = may_copy_outside_holders(row, round_trip_rounds_);
  std::optional<CopyHost> best_host;
  uint32_t best_score = UINT32_MAX;
  for (int draw = 0; draw < kHostDrawCount; ++draw) {
    const CopyHost host = draw_host(row, !allows_any_host);
    const std::optional<uint32_t> copy_count = directory_.get_copy_count(host);
    const uint32_t backlog = find_free_offset(calendar, host, 0);
    if (!copy_count || backlog + *copy_count >= best_score || backlog + min_gain > read_offset ||
        (is_member_host(host) && avoided_.contains(host)) || has_plain_row(row, host)) {
      continue;
    }
    best_score = backlog + *copy_count;
    best_host = host;
  }
  const bool has_few_candidates = !is_due || !allows_any_host || 2 * source_count > position_count_;
  if (!best_host && has_few_candidates) {
    row.next_load_round = calendar.get_round() + (is_due ? Round{1} : kRebalanceRetryRounds);
  }
  return best_host;
}

void CopyPlanner::add_copy(HotRow& row, CopyHost host, Round source_round) {
  // The order and its read take as long as a plan and its read, so only the source's reply adds delay.
  directory_.add_copy(row, host, source_round + 1 + (round_trip_rounds_ + 1) / 2);
}

}  // namespace batchstore
