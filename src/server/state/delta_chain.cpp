#include "server/state/delta_chain.h"

#include <algorithm>

#include "common/bytes.h"

namespace batchstore {
namespace {

constexpr size_t kLongRangeLength = 4;

auto find_lower_bound(auto& deltas, Version version) {
  return std::ranges::lower_bound(deltas, version, {}, &Delta::version);
}

auto* find_exact_version(auto& deltas, Version version) {
  // Most calls are for the newest version, and a search of a hot row's deltas would miss the CPU's cache.
  const auto delta = !deltas.empty() && deltas.back().version <= version ? deltas.end() - 1
                                                                         : find_lower_bound(deltas, version);
  return delta != deltas.end() && delta->version == version ? &*delta : nullptr;
}

}  // namespace

Delta* DeltaChain::find_delta(Version version) { return find_exact_version(deltas, version); }

const Delta* DeltaChain::find_delta(Version version) const { return find_exact_version(deltas, version); }

void DeltaChain::add_prepared(Delta prepared) {
  if (Delta* known = find_delta(prepared.version)) {
    BATCHSTORE_PROBE("delta.prepared_again");
    known->prepare_epoch = std::max(known->prepare_epoch, prepared.prepare_epoch);
    if (!known->bytes.empty()) return;
    known->anchor_table = prepared.anchor_table;
    known->bytes = std::move(prepared.bytes);
    known->writes = std::move(prepared.writes);
  } else if (!prepared.bytes.empty() && find_version_at(kMaxCommitIndex) <= prepared.base_version) {
    deltas.insert(find_lower_bound(deltas, prepared.version), std::move(prepared));
  }
}

void DeltaChain::mark_committed(const CommitEntry& entry) {
  const auto is_superseded = [&](const Delta& other) {
    return other.is_pending() && other.base_version < entry.version && other.version != entry.version &&
           other.version != entry.base_version;
  };
  if (erase_deltas(is_superseded)) BATCHSTORE_PROBE("delta.pending_superseded");
  Delta* delta = find_delta(entry.version);
  if (delta == nullptr) {
    BATCHSTORE_PROBE("delta.commit_without_prepare");
    delta = deltas.emplace(find_lower_bound(deltas, entry.version));
    delta->base_version = entry.base_version;
    delta->version = entry.version;
  }
  if (delta->is_stable()) return;
  if (delta->is_pending()) delta->first_index = entry.index;
  delta->commit_state = CommitState::kCommitted;
  delta->last_index = std::max(delta->last_index, entry.index);
}

void DeltaChain::set_stored_version(Version version) {
  for (Delta& delta : deltas) {
    delta.absorption = delta.version <= version ? Absorption::kAbsorbed : Absorption::kNotAbsorbed;
  }
}

DeltaChain::Range DeltaChain::find_range(Version from, Version to) const {
  Range range;
  for (auto delta = deltas.rbegin(); delta != deltas.rend() && to > from; ++delta) {
    if (delta->version != to) continue;
    if (delta->bytes.empty()) break;
    range.push_back(&*delta);
    to = delta->base_version;
  }
  if (to != from) range.clear();
  return range;
}

bool DeltaChain::apply_range(Version from, Version to, MutableBytes record) const {
  const Range range = find_range(from, to);
  if (range.size() < kLongRangeLength) {
    for (const Delta* delta : range) xor_bytes(record, delta->bytes);
    return !range.empty();
  }
  BATCHSTORE_PROBE("delta.long_range");
  if (!cached_sum_) cached_sum_ = std::make_shared<RangeSum>();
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

Version DeltaChain::find_version_at(CommitIndex snapshot) const {
  const auto delta = std::find_if(deltas.rbegin(), deltas.rend(), [&](const Delta& candidate) {
    return !candidate.is_pending() && candidate.first_index <= snapshot;
  });
  return delta == deltas.rend() ? Version{} : delta->version;
}

Version DeltaChain::find_version_stable_since(Duration time) const {
  const auto delta = std::find_if(deltas.rbegin(), deltas.rend(), [&](const Delta& candidate) {
    return candidate.is_stable() && candidate.stable_time <= time;
  });
  return delta == deltas.rend() ? Version{} : delta->version;
}

}  // namespace batchstore
