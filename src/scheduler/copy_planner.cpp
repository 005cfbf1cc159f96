#include "scheduler/copy_planner.h"

#include <algorithm>

namespace batchstore {
namespace {

constexpr size_t kMaxScannedCopies = 8;

constexpr float kTargetReadsPerLoad = 32;
constexpr float kMinRoundTripsPerVersion = 8;

// Each commit discards the copies outside the holders. So a row gets few enough of them that each serves many
// reads per load, unless its request rate needs more. A load takes a round trip, so a row whose versions last
// only a few gets none if its holders suffice.
bool may_copy_outside_holders(const HotRow& row, const CopyDirectory& directory) {
  if (row.commit_count == 0) return true;
  const auto count = static_cast<float>(row.count);
  const auto half_life = static_cast<float>(directory.get_half_life());
  // Two per request and round. Between its halvings, a count averages the requests of 1.5 half-lives.
  const float required_copy_count = 2 * count / (1.5F * half_life);
  const float rounds_per_version = 2.0F * half_life / row.commit_count;
  if (rounds_per_version < kMinRoundTripsPerVersion * static_cast<float>(directory.get_round_trip()) &&
      required_copy_count <= static_cast<float>(row.holders.size())) {
    return false;
  }
  const float reads_per_version = count / row.commit_count;
  const float limit = std::max(required_copy_count, reads_per_version / kTargetReadsPerLoad);
  const auto is_outside = [&](const HotCopy& copy) { return !row.is_holder(copy.location); };
  return static_cast<float>(std::ranges::count_if(row.copies, is_outside) + 1) <= limit;
}

}  // namespace

void CopyPlanner::set_down_positions(const PositionSet& down, const PositionSet& slow) {
  for (const Position position : down - down_) directory_.remove_location(position);
  down_ = down;
  avoided_ = down | slow;
}

void CopyPlanner::set_spares(std::vector<Spare> spares) {
  spares_ = std::move(spares);
  spare_positions_.clear();
  for (const auto [server, position] : spares_) {
    if (server >= spare_positions_.size()) spare_positions_.resize(server + 1);
    spare_positions_[server] = position;
  }
}

std::optional<Position> CopyPlanner::find_position(CopyLocation location) const {
  if (is_member_location(location)) return static_cast<Position>(location);
  const ServerId server = get_auxiliary_server(location);
  return server < spare_positions_.size() ? spare_positions_[server] : std::nullopt;
}

uint32_t CopyPlanner::draw_below(size_t limit) {
  return static_cast<uint32_t>((mix_bits(++random_state_) >> 32U) * limit >> 32U);
}

inline CopyRead CopyPlanner::find_next_read(const Calendar& calendar, Lane lane, CopyLocation location,
                                            Round min_round) {
  const Round round = calendar.get_round();
  const std::optional<Position> position = find_position(location);
  if (!position) {
    const ServerId server = get_auxiliary_server(location);
    Round lent = loans_.find_next_round(server, round);
    if (lent < min_round) lent = loans_.find_free_round(server, min_round);
    const auto offset = static_cast<uint32_t>(std::min<Round>(lent - round, kNoFreeRound));
    return {.location = location, .round_offset = offset, .wait = offset};
  }
  const auto min_wait = static_cast<uint32_t>(std::max(min_round, round) - round);
  uint32_t offset = calendar.get_wait(*position, Lane::kBulk);
  if (offset < min_wait)
    offset = static_cast<uint32_t>(calendar.find_free_round(*position, min_round) - round);
  return {.location = location,
          .round_offset = offset,
          .wait = std::max(offset - calendar.count_overtaken_rounds(*position, lane), min_wait)};
}

bool CopyPlanner::is_readable(const Calendar& calendar, const HotCopy& copy, const PlanJob& job) const {
  if (is_member_location(copy.location) &&
      (avoided_.contains(copy.location) || job.excluded.contains(copy.location)))
    return false;
  // A load that is unconfirmed two round trips after its expected end gets no more reads.
  return (copy.is_confirmed ||
          calendar.get_round() < copy.ready_round + Round{2} * directory_.get_round_trip()) &&
         std::ranges::find(job.excluded_locations, copy.location) == job.excluded_locations.end();
}

std::optional<CopyRead> CopyPlanner::find_earliest_copy(const Calendar& calendar, Lane lane,
                                                        const HotRow& row, const PlanJob& job) {
  CopyRead best{.wait = kNoFreeRound};
  size_t index = draw_below(row.copies.size());
  for (size_t count = std::min(row.copies.size(), kMaxScannedCopies); count > 0 && best.wait > 0; --count) {
    index = index + 1 < row.copies.size() ? index + 1 : 0;
    const HotCopy& copy = row.copies[index];
    const CopyRead read =
        find_next_read(calendar, lane, copy.location, copy.is_confirmed ? Round{} : copy.ready_round);
    if (read.wait < best.wait && is_readable(calendar, copy, job)) best = read;
  }
  return best.wait == kNoFreeRound ? std::nullopt : std::optional(best);
}

void CopyPlanner::take_round(Calendar& calendar, Lane lane, const CopyRead& read) {
  const Round round = calendar.get_round() + read.round_offset;
  if (!is_member_location(read.location)) directory_.count_auxiliary_reads(1);
  const std::optional<Position> position = find_position(read.location);
  if (!position) return loans_.take_round(get_auxiliary_server(read.location), round);
  calendar.take_first_rounds(*position, {round, 1}, 1, lane);
  calendar.record_grant(round);
}

void CopyPlanner::release_round(Calendar& calendar, Lane lane, const CopyRead& read) {
  if (!is_member_location(read.location)) directory_.count_auxiliary_reads(-1);
  const std::optional<Position> position = find_position(read.location);
  if (position) return calendar.release_round(*position, read.round_offset, lane);
  loans_.release_round(get_auxiliary_server(read.location), calendar.get_round() + read.round_offset);
}

CopyLocation CopyPlanner::draw_location(const HotRow& row, bool requires_holder) {
  if (requires_holder) {
    auto holder = row.holders.begin();
    for (uint32_t count = draw_below(row.holders.size()); count > 0; --count) ++holder;
    return *holder;
  }
  const std::span<const ServerId> lent_servers = loans_.get_servers();
  size_t index = draw_below(position_count_ + spares_.size() + lent_servers.size());
  if (index < position_count_) return static_cast<CopyLocation>(index);
  index -= position_count_;
  return make_auxiliary_location(index < spares_.size() ? spares_[index].server
                                                        : lent_servers[index - spares_.size()]);
}

bool CopyPlanner::has_plain_row(const HotRow& row, CopyLocation location) const {
  return (is_replicated_ ? row.is_holder(location) : location == row.request.position) ||
         std::ranges::find(row.copies, location, &HotCopy::location) != row.copies.end();
}

std::optional<CopyLocation> CopyPlanner::choose_new_location(const Calendar& calendar, Lane lane,
                                                             const HotRow& row, uint32_t read_wait) {
  const size_t source_count = row.copies.size() + (is_replicated_ ? row.holders.size() : 1);
  if (row.count < source_count * directory_.get_count_per_copy()) return std::nullopt;
  // Each late read draws once, so a row gets copies as fast as it is requested.
  const CopyLocation location = draw_location(row, !may_copy_outside_holders(row, directory_));
  // The tokens of servers other than members are lost unless copies use them.
  const uint32_t min_gain = is_member_location(location) ? calendar.count_rounds(kMinCopyGainQuanta) : 0;
  if (!directory_.accepts_load(location) ||
      find_next_read(calendar, lane, location, 0).wait + min_gain > read_wait ||
      (is_member_location(location) && avoided_.contains(location)) || has_plain_row(row, location)) {
    return std::nullopt;
  }
  return location;
}

void CopyPlanner::add_copy(HotRow& row, CopyLocation location, Round source_round) {
  // The order and its read take as long as a plan and its read, so only the source's reply adds delay.
  directory_.add_copy(row, location, source_round + 1 + (directory_.get_round_trip() + 1) / 2);
  // Copies of one time tend to be on one kind of server, and find_earliest_copy scans adjacent ones.
  std::swap(row.copies.back(), row.copies[draw_below(row.copies.size())]);
}

}  // namespace batchstore
