#include "scheduler/copy_directory.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kMaxHotRows = 8192;
constexpr uint32_t kMinTrackedCount = 2;
constexpr uint32_t kMaxUnansweredLoads = 16;
constexpr Round kFailedHostRounds = 128;
constexpr Round kMaxUnconfirmedRounds = 1024;
// A load takes a round trip, and requests arrive in bursts of about that length. So copies are trimmed only
// once in this many round trips, by their row's peak count in that time.
constexpr uint32_t kRoundTripsPerTrim = 16;
constexpr uint32_t kMaxTrimIntervalRounds = 1024;
// Commits are rare, so their count loses only this share per half-life. Each adds twice as much.
constexpr float kCommitDecay = 0.125F;

}  // namespace

void CopyDirectory::count_requests(Round round, std::span<PlanJob* const> jobs, RowDescriber describe_row) {
  if (round / kHalfLifeRounds > round_ / kHalfLifeRounds) decay_counts(round);
  round_ = round;
  for (const PlanJob* job : jobs) {
    for (const RowKey& key : job->rows) sketch_.add_request(RequestSketch::hash_row(key));
  }
  for (PlanJob* job : jobs) {
    job->hot_rows.clear();
    for (const RowKey& key : job->rows) job->hot_rows.push_back(find_hot_row(key, describe_row));
  }
}

HotRow* CopyDirectory::find_hot_row(const RowKey& key, RowDescriber describe_row) {
  const uint32_t count = sketch_.get_count(RequestSketch::hash_row(key));
  if (count < kMinTrackedCount) return nullptr;
  auto entry = rows_.find(key);
  if (entry == rows_.end()) {
    if (count < kCountPerCopy / 2 || rows_.size() == kMaxHotRows) return nullptr;
    std::optional<HotRow> row = describe_row(key);
    if (!row) return nullptr;
    row->id = mix_bits(++next_id_) | 1U;
    entry = rows_.emplace(key, *std::move(row)).first;
  }
  entry->second.count = count;
  return &entry->second;
}

void CopyDirectory::decay_counts(Round round) {
  const auto half_lives =
      static_cast<uint32_t>(std::min<Round>(round / kHalfLifeRounds - round_ / kHalfLifeRounds, 31));
  sketch_.shift_counts(half_lives);
  const bool is_trim_due = round >= next_trim_round_;
  if (is_trim_due)
    next_trim_round_ = round + std::min(kRoundTripsPerTrim * round_trip_rounds_, kMaxTrimIntervalRounds);
  for (Host& host : hosts_) host.copy_count = 0;
  for (auto& [key, row] : rows_) {
    row.count = sketch_.get_count(RequestSketch::hash_row(key));
    for (uint32_t step = 0; step < half_lives; ++step) row.commit_count *= 1 - kCommitDecay;
    std::erase_if(row.copies, [&](const HotCopy& copy) {
      return !copy.is_confirmed && copy.ready_round + kMaxUnconfirmedRounds < round;
    });
    row.peak_count = std::max(row.peak_count, row.count);
    // Twice what the count before this halving called for, so that its noise causes no reloads.
    const ptrdiff_t excess_count =
        std::ssize(row.copies) - static_cast<ptrdiff_t>(4 * row.peak_count / kCountPerCopy);
    if (is_trim_due) row.peak_count = 0;
    if (is_trim_due && excess_count > 0)
      row.copies.erase(row.copies.begin(), row.copies.begin() + excess_count);
    for (const HotCopy& copy : row.copies) ++hosts_[copy.host].copy_count;
  }
  absl::erase_if(rows_, [](const auto& entry) {
    return entry.second.count < kMinTrackedCount && entry.second.copies.empty();
  });
}

void CopyDirectory::record_commit(const RowKey& key, Version version) {
  const auto entry = rows_.find(key);
  if (entry == rows_.end() || version <= entry->second.version) return;
  HotRow& row = entry->second;
  row.version = version;
  row.commit_count += 2 * kCommitDecay;
  if (std::erase_if(row.copies, [&](const HotCopy& copy) { return !row.is_holder(copy.host); }) != 0) {
    BATCHSTORE_PROBE("copy.invalidated_by_commit");
  }
}

CopyDirectory::Host& CopyDirectory::get_host(CopyHost host) {
  if (host >= hosts_.size()) hosts_.resize(host + 1);
  return hosts_[host];
}

void CopyDirectory::add_copy(HotRow& row, CopyHost host, Round ready_round) {
  row.copies.push_back({.host = host, .ready_round = ready_round});
  ++get_host(host).copy_count;
  ++get_host(host).unanswered_load_count;
}

void CopyDirectory::record_report(CopyHost host, const RowKey& key, CopyId id, bool is_loaded) {
  get_host(host).unanswered_load_count = 0;
  const auto entry = rows_.find(key);
  if (entry == rows_.end() || entry->second.id != id) return;
  std::vector<HotCopy>& copies = entry->second.copies;
  const auto copy = std::ranges::find(copies, host, &HotCopy::host);
  if (copy == copies.end()) return;
  if (!is_loaded && !copy->is_confirmed) get_host(host).next_load_round = round_ + kFailedHostRounds;
  copy->is_confirmed = true;
  if (!is_loaded) copies.erase(copy);
}

void CopyDirectory::remove_host(CopyHost host) {
  const Host previous = std::exchange(get_host(host), {.next_load_round = round_ + kFailedHostRounds});
  if (previous.copy_count == 0) return;
  for (auto& [key, row] : rows_)
    std::erase_if(row.copies, [&](const HotCopy& copy) { return copy.host == host; });
}

std::optional<uint32_t> CopyDirectory::get_copy_count(CopyHost host) const {
  const Host state = host < hosts_.size() ? hosts_[host] : Host{};
  if (state.unanswered_load_count >= kMaxUnansweredLoads || round_ < state.next_load_round)
    return std::nullopt;
  return state.copy_count;
}

size_t CopyDirectory::count_copies() const {
  size_t count = 0;
  for (const auto& [key, row] : rows_) count += row.copies.size();
  return count;
}

}  // namespace batchstore
