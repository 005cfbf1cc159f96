#include "server/state/delta_chain.h"

#include <algorithm>
#include <ranges>

#include "common/bytes.h"

namespace batchstore {
namespace {

constexpr size_t kLongRangeLength = 4;

auto find_lower_bound(auto& deltas, Version version) {
  // Most calls are for the newest version, and a search of a hot row's deltas would miss the CPU's cache.
  if (deltas.empty() || deltas.back()->version < version) return deltas.end();
  if (deltas.back()->version == version) return deltas.end() - 1;
  return std::ranges::lower_bound(deltas, version, {}, &Delta::version);
}

const Delta* find_newest_delta(std::span<Delta* const> deltas, auto is_match) {
  const auto delta = std::find_if(deltas.rbegin(), deltas.rend(), is_match);
  return delta == deltas.rend() ? nullptr : *delta;
}

}  // namespace

void Delta::apply_to_record(MutableBytes record) const {
  BATCHSTORE_CHECK(record.size() == bytes.size());
  is_image ? void(std::ranges::copy(bytes, record.begin())) : xor_bytes(record, bytes);
}

Delta* DeltaChain::find_delta(Version version) const {
  const auto* delta = find_lower_bound(deltas_, version);
  return delta != deltas_.end() && (*delta)->version == version ? *delta : nullptr;
}

const Delta* DeltaChain::find_delta_at(CommitIndex snapshot) const {
  return find_newest_delta(
      deltas_, [&](const Delta* delta) { return !delta->is_pending() && delta->first_index <= snapshot; });
}

const Delta* DeltaChain::find_delta_stable_since(Duration time) const {
  return find_newest_delta(
      deltas_, [&](const Delta* delta) { return delta->is_stable() && delta->stable_time <= time; });
}

bool DeltaChain::has_commit_after(Version base_version) const {
  const Delta* newest = find_delta_at(kMaxCommitIndex);
  return newest != nullptr && newest->version > base_version;
}

void DeltaChain::insert_delta(Delta& delta) {
  pending_count_ += delta.is_pending() ? 1 : 0;
  auto* next = find_lower_bound(deltas_, delta.version);
  if (next == deltas_.end()) {
    deltas_.push_back(&delta);
  } else if ((*next)->version != delta.version) {
    deltas_.insert(next, &delta);
  } else if (std::exchange(*next, &delta)->is_pending()) {
    --pending_count_;
  }
}

void DeltaChain::mark_committed(Delta& delta, CommitIndex index) {
  if (delta.is_pending()) {
    delta.first_index = index;
    --pending_count_;
  }
  delta.commit_state = CommitState::kCommitted;
  delta.last_index = std::max(delta.last_index, index);
}

DeltaChain::Range DeltaChain::find_range(Version from, Version to) const {
  Range range;
  for (const Delta* delta : std::views::reverse(deltas_)) {
    if (to <= from) break;
    if (delta->version != to) continue;
    if (delta->bytes.empty()) break;
    range.push_back(delta);
    to = delta->is_image ? from : delta->base_version;
  }
  if (to != from) range.clear();
  return range;
}

bool DeltaChain::apply_range(Version from, Version to, MutableBytes record) const {
  const Range range = find_range(from, to);
  if (range.size() < kLongRangeLength || range.back()->is_image) {
    for (const Delta* delta : std::views::reverse(range)) delta->apply_to_record(record);
    return !range.empty();
  }
  BATCHSTORE_PROBE("delta.long_range");
  if (!cached_sum_) cached_sum_ = std::make_unique<RangeSum>();
  RangeSum& sum = *cached_sum_;
  // XOR is its own inverse, so the same deltas move the cached range's end forward or back.
  Range difference = find_range(std::min(to, sum.to), std::max(to, sum.to));
  if (sum.bytes.empty() || sum.from != from || (difference.empty() && to != sum.to)) {
    sum.bytes.assign(record.size(), std::byte{0});
    difference = range;
  }
  for (const Delta* delta : difference) xor_bytes(sum.bytes, delta->bytes);
  sum.from = from;
  sum.to = to;
  xor_bytes(record, sum.bytes);
  return true;
}

}  // namespace batchstore
