#include "common/health_policy.h"

#include <algorithm>

namespace batchstore {
namespace {

constexpr int kRecentDelayIntervals = 8;

}  // namespace

void HealthPolicy::record_delay(Peer peer, Duration delay, Reporter reporter) {
  if (peer >= peers_.size()) peers_.resize(peer + 1);
  auto& [longest, second] = peers_[peer].reports;
  if (longest && longest->reporter == reporter) {
    longest->delay = std::max(longest->delay, delay);
  } else if (!longest || delay > longest->delay) {
    second = longest;
    longest = {delay, reporter};
  } else if (!second || delay > second->delay) {
    second = {delay, reporter};
  }
}

Duration HealthPolicy::get_delay(const PeerState& state) const {
  return state.reports[options_.needs_two_reporters ? 1 : 0].value_or(Report{}).delay;
}

void HealthPolicy::end_interval(Duration now, Duration min_excess) {
  std::vector<Duration> recent_delays;
  for (PeerState& state : peers_) {
    state.recent_delay =
        std::max(get_delay(state), state.recent_delay - state.recent_delay / kRecentDelayIntervals);
    if (state.reports[0]) recent_delays.push_back(state.recent_delay);
  }
  outlier_delay_ = min_excess;
  if (!recent_delays.empty()) {
    const auto median = recent_delays.begin() + (std::ssize(recent_delays) - 1) / 2;
    std::ranges::nth_element(recent_delays, median);
    outlier_delay_ += kFailureDelayFactor * *median;
  }
  for (PeerState& state : peers_) {
    state.is_outlier = get_delay(state) > outlier_delay_;
    state.reports = {};
    update_verdict(state, now);
  }
}

void HealthPolicy::update_verdict(PeerState& state, Duration now) const {
  const uint32_t max_score = 2 * options_.slow_interval_count;
  state.score = state.is_outlier ? std::min(state.score + 2, max_score) : std::max(state.score, 1U) - 1;
  if (state.is_slow) {
    state.is_slow = state.score != 0 || now < state.hold_end_time;
    if (!state.is_slow) state.hold_end_time = now;
  } else if (state.score == max_score) {
    const Duration max_hold_time = kMaxHoldFactor * options_.min_hold_time;
    state.is_slow = true;
    state.hold_time = state.hold_end_time < now - max_hold_time
                          ? options_.min_hold_time
                          : std::min(2 * state.hold_time, max_hold_time);
    state.hold_end_time = now + state.hold_time;
  }
}

void HealthPolicy::reset_peer(Peer peer) {
  if (peer < peers_.size()) peers_[peer] = {};
}

std::vector<HealthPolicy::Peer> HealthPolicy::list_slow_peers() const {
  std::vector<Peer> slow_peers;
  for (Peer peer = 0; peer < peers_.size(); ++peer) {
    if (peers_[peer].is_slow) slow_peers.push_back(peer);
  }
  std::ranges::stable_sort(slow_peers, std::greater(), [&](Peer peer) { return peers_[peer].recent_delay; });
  return slow_peers;
}

}  // namespace batchstore
