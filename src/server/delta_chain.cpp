#include "server/delta_chain.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kLongRangeLength = 4;

}  // namespace

DeltaChain::Iterator DeltaChain::find_lower_bound(Version version) {
  return std::partition_point(deltas.begin(), deltas.end(),
                              [&](const Delta& delta) { return delta.version < version; });
}

Delta* DeltaChain::find_delta(Version version) {
  const auto delta = find_lower_bound(version);
  return delta != deltas.end() && delta->version == version ? &*delta : nullptr;
}

const Delta* DeltaChain::find_pending() const {
  return deltas.empty() || deltas.back().is_committed ? nullptr : &deltas.back();
}

void DeltaChain::add_prepared(const Prepare& prepare) {
  if (Delta* known = find_delta(prepare.version)) {
    BATCHSTORE_PROBE("delta.prepared_again");
    known->prepare_epoch = prepare.epoch;
    return;
  }
  if (Delta* base = find_delta(prepare.base_version)) base->is_committed = true;
  if (find_pending() != nullptr) {
    BATCHSTORE_PROBE("delta.pending_replaced");
    deltas.pop_back();
  }
  if (!deltas.empty() && deltas.back().version > prepare.base_version) return;
  deltas.push_back({.base_version = prepare.base_version,
                    .version = prepare.version,
                    .prepare_epoch = prepare.epoch,
                    .bytes = {prepare.delta.begin(), prepare.delta.end()},
                    .writes = prepare.writes});
}

Delta& DeltaChain::mark_committed(const CommitEntry& entry) {
  if (Delta* known = find_delta(entry.version)) {
    known->is_committed = true;
    return *known;
  }
  BATCHSTORE_PROBE("delta.commit_without_prepare");
  const Delta* pending = find_pending();
  if (pending != nullptr && pending->base_version < entry.version) deltas.pop_back();
  return *deltas.insert(find_lower_bound(entry.version),
                        {.base_version = entry.base_version, .version = entry.version, .is_committed = true});
}

void DeltaChain::absorb_through(Version version) {
  const Delta* pending = find_pending();
  if (pending != nullptr && pending->base_version < version && pending->version != version) deltas.pop_back();
  for (Delta& delta : deltas) {
    if (delta.version > version) break;
    delta.is_committed = true;
    delta.is_absorbed = true;
    delta.bytes = Buffer();
  }
  // An unstable delta stays as a record of the commit, and for its request ids.
  std::erase_if(deltas, [](const Delta& delta) { return delta.is_absorbed && delta.is_stable; });
}

std::span<const Delta> DeltaChain::find_range(Version from, Version to) {
  const auto first = find_lower_bound(from + 1);
  auto last = first;
  for (Version version = from; version != to; version = (last++)->version) {
    if (last == deltas.end() || last->base_version != version || last->bytes.empty()) return {};
  }
  return {first, last};
}

bool DeltaChain::apply_range(Version from, Version to, MutableBytes record) {
  const std::span<const Delta> range = find_range(from, to);
  if (range.size() < kLongRangeLength) {
    for (const Delta& delta : range) xor_bytes(record, delta.bytes);
    return !range.empty();
  }
  BATCHSTORE_PROBE("delta.long_range");
  // XOR is its own inverse, so the same deltas move the cached range's end forward or back.
  std::span<const Delta> difference = find_range(std::min(to, cached_to_), std::max(to, cached_to_));
  if (cached_sum_.empty() || cached_from_ != from || (difference.empty() && to != cached_to_)) {
    cached_sum_.assign(record.size(), std::byte{0});
    difference = range;
  }
  for (const Delta& delta : difference) xor_bytes(cached_sum_, delta.bytes);
  cached_from_ = from;
  cached_to_ = to;
  xor_bytes(record, cached_sum_);
  return true;
}

Version DeltaChain::find_version_at(CommitIndex snapshot) const {
  const auto delta = std::find_if(deltas.rbegin(), deltas.rend(), [&](const Delta& candidate) {
    return candidate.index != 0 && candidate.index <= snapshot;
  });
  return delta == deltas.rend() ? 0 : delta->version;
}

Version DeltaChain::find_version_stable_since(Duration time) const {
  const auto delta = std::find_if(deltas.rbegin(), deltas.rend(), [&](const Delta& candidate) {
    return candidate.is_stable && candidate.stable_time <= time;
  });
  return delta == deltas.rend() ? 0 : delta->version;
}

}  // namespace batchstore
