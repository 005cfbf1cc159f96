#include "scheduler/copy_directory.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/check.h"
#include "scheduler/calendar.h"

namespace batchstore {
namespace {

constexpr uint32_t kMaxUnansweredLoads = 16;

}  // namespace

void CopyDirectory::count_requests(Round round, std::span<PlanJob* const> jobs, RowDescriber describe_row) {
  round_ = round;
  if (const uint64_t half_lives = (round - decay_round_) / get_half_life(); half_lives != 0)
    decay_counts(static_cast<uint32_t>(std::min<uint64_t>(half_lives, 31)));
  for (const PlanJob* job : jobs) {
    for (const RowKey& key : job->rows) sketch_.add_request(RequestSketch::hash_row(key));
    // A count stands for the rate that the group can serve, so a backlog and its retries cause no more
    // copies.
    member_request_count_ += std::ssize(job->rows) + job->drafted_request_count;
    if (std::cmp_greater(member_request_count_, uint64_t{get_half_life()} * position_count_)) decay_counts(1);
  }
  for (PlanJob* job : jobs) {
    job->hot_rows.clear();
    for (const RowKey& key : job->rows) job->hot_rows.push_back(find_hot_row(key, describe_row));
  }
}

HotRow* CopyDirectory::find_hot_row(const RowKey& key, RowDescriber describe_row) {
  const uint32_t count = sketch_.get_count(RequestSketch::hash_row(key));
  if (count < get_count_per_copy() / 2) return nullptr;
  auto entry = rows_.find(key);
  if (entry == rows_.end()) {
    if (rows_.size() == RequestSketch::get_capacity()) return nullptr;
    std::optional<HotRow> row = describe_row(key);
    if (!row) return nullptr;
    row->id = mix_bits(++next_id_) | 1U;
    entry = rows_.emplace(key, *std::move(row)).first;
  }
  entry->second.count = count;
  return &entry->second;
}

void CopyDirectory::decay_counts(uint32_t half_lives) {
  decay_round_ = round_;
  member_request_count_ = 0;
  sketch_.shift_counts(half_lives);
  // Requests arrive in bursts, so copies are trimmed once per longest wait, by their peak count in that
  // time.
  const uint32_t max_wait = Calendar::kMaxWaitQuanta * quantum_rounds_;
  const bool should_trim = round_ >= next_trim_round_;
  if (should_trim) next_trim_round_ = round_ + max_wait;
  for (auto& [key, row] : rows_) {
    row.count = sketch_.get_count(RequestSketch::hash_row(key));
    row.commit_count = std::ldexp(row.commit_count, -static_cast<int>(half_lives));
    std::erase_if(row.copies, [&](const HotCopy& copy) {
      return !copy.is_confirmed && copy.ready_round + max_wait < round_;
    });
    row.peak_count = std::max(row.peak_count, row.count);
    // Twice what the count before this halving called for, so that its noise causes no reloads.
    const ptrdiff_t excess_count =
        std::ssize(row.copies) - static_cast<ptrdiff_t>(4 * row.peak_count / get_count_per_copy());
    if (should_trim) row.peak_count = 0;
    if (should_trim && excess_count > 0)
      row.copies.erase(row.copies.begin(), row.copies.begin() + excess_count);
  }
  absl::erase_if(rows_, [this](const auto& entry) {
    return entry.second.count < get_count_per_copy() / 2 && entry.second.copies.empty();
  });
}

void CopyDirectory::record_commit(const RowKey& key, Version version) {
  const auto entry = rows_.find(key);
  if (entry == rows_.end() || version <= entry->second.version) return;
  HotRow& row = entry->second;
  row.version = version;
  ++row.commit_count;
  if (std::erase_if(row.copies, [&](const HotCopy& copy) { return !row.is_holder(copy.location); }) != 0) {
    BATCHSTORE_PROBE("copy.invalidated_by_commit");
  }
}

CopyDirectory::Location& CopyDirectory::get_location(CopyLocation location) {
  if (location >= locations_.size()) locations_.resize(location + 1);
  return locations_[location];
}

void CopyDirectory::add_copy(HotRow& row, CopyLocation location, Round ready_round) {
  row.copies.push_back({.location = location, .ready_round = ready_round});
  get_location(location).has_had_copies = true;
  ++get_location(location).unanswered_load_count;
}

void CopyDirectory::record_report(CopyLocation location, const RowKey& key, CopyId id, bool is_loaded) {
  get_location(location).unanswered_load_count = 0;
  const auto entry = rows_.find(key);
  if (entry == rows_.end() || entry->second.id != id) return;
  std::vector<HotCopy>& copies = entry->second.copies;
  const auto copy = std::ranges::find(copies, location, &HotCopy::location);
  if (copy == copies.end()) return;
  if (!is_loaded && !copy->is_confirmed) get_location(location).next_load_round = round_ + get_half_life();
  copy->is_confirmed = true;
  if (!is_loaded) copies.erase(copy);
}

void CopyDirectory::remove_location(CopyLocation location) {
  const Location previous =
      std::exchange(get_location(location), {.next_load_round = round_ + get_half_life()});
  if (!previous.has_had_copies) return;
  for (auto& [key, row] : rows_)
    std::erase_if(row.copies, [&](const HotCopy& copy) { return copy.location == location; });
}

bool CopyDirectory::accepts_load(CopyLocation location) const {
  const Location state = location < locations_.size() ? locations_[location] : Location{};
  return state.unanswered_load_count < kMaxUnansweredLoads && round_ >= state.next_load_round;
}

size_t CopyDirectory::count_copies() const {
  size_t count = 0;
  for (const auto& [key, row] : rows_) count += row.copies.size();
  return count;
}

}  // namespace batchstore
