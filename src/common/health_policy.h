// Finds the slow peers of one role, such as a group's primaries or a client's gateways. Pure.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "common/types.h"

namespace batchstore {

// A delay is evidence against a node only if it is this many times that of a healthy one.
inline constexpr int kFailureDelayFactor = 4;

// Requesters report delays, and the owner divides the time into intervals. In an interval, a peer is an
// outlier if its delay exceeds kFailureDelayFactor times the median peer's recent delay by `min_excess`. So
// a load that delays most peers makes none an outlier. The median of two peers is the faster one.
//
// A peer becomes slow after `slow_interval_count` intervals as an outlier, of which every two other intervals
// cancel one. It stays slow until all are cancelled and its hold time has passed.
class HealthPolicy {
 public:
  using Peer = uint32_t;  // A small index.
  using Reporter = uint64_t;

  struct Options {
    uint32_t slow_interval_count = 10;
    // A peer's delay is the second longest of different reporters, so that one alone changes nothing.
    bool needs_two_reporters = false;
    // A peer that gets no requests while it is slow appears to recover. So the hold time doubles with each
    // verdict, up to kMaxHoldFactor times this. It starts over after that long without a verdict.
    Duration min_hold_time{};
  };
  static constexpr int kMaxHoldFactor = 32;

  explicit HealthPolicy(const Options& options) : options_(options) {}

  // `delay` is the age of the reporter's oldest unanswered request, or the latency of an answered one. Report
  // 0 for an idle peer that should count in the median.
  void record_delay(Peer peer, Duration delay, Reporter reporter = 0);
  // Judges the reports since the last call. A peer without any is no outlier.
  void end_interval(Duration now, Duration min_excess);
  void reset_peer(Peer peer);

  bool is_slow(Peer peer) const { return peer < peers_.size() && peers_[peer].is_slow; }
  // Returns whether the peer was an outlier in the last interval.
  bool is_outlier(Peer peer) const { return peer < peers_.size() && peers_[peer].is_outlier; }
  // Returns whether the peer has intervals as an outlier that are not cancelled yet.
  bool is_suspected(Peer peer) const { return peer < peers_.size() && peers_[peer].score != 0; }
  // Returns the slow peers, those with the longest recent delays first.
  std::vector<Peer> list_slow_peers() const;
  // The delay above which a peer was an outlier in the last interval.
  Duration get_outlier_delay() const { return outlier_delay_; }

 private:
  struct Report {
    Duration delay{};
    Reporter reporter = 0;
  };
  struct PeerState {
    std::array<std::optional<Report>, 2> reports;  // The longest of this interval, of different reporters.
    Duration recent_delay{};                       // A peak that decays within a few intervals.
    uint32_t score = 0;                            // Twice its uncancelled intervals as an outlier.
    bool is_outlier = false;
    bool is_slow = false;
    Duration hold_time{};
    Duration hold_end_time = Duration::min();
  };

  Duration get_delay(const PeerState& state) const;
  void update_verdict(PeerState& state, Duration now) const;

  Options options_;
  std::vector<PeerState> peers_;
  Duration outlier_delay_{};
};

}  // namespace batchstore
