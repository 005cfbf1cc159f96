// Chooses the holders to which a primary sends a unit for others. See PrepareForwarder.
#pragma once

#include "server/write/delta_receiver.h"
#include "server/write/prepare_links.h"

namespace batchstore {

class ForwarderSelector {
 public:
  ForwarderSelector(const ServerContext& context, const PrepareLinks& links, const DeltaReceiver& receiver);

  // Returns whether a unit with that many holders should be forwarded. Those of single-row calls meet others
  // at a forwarder only under load.
  bool should_forward(size_t holder_count, bool is_lone);
  // Returns the position in the grid row of `holder` and the column of this server.
  Position get_forwarder(Position holder) const;
  // Returns the members of `holders` for which get_forwarder returns `forwarder`.
  PositionSet select_row(const PositionSet& holders, Position forwarder) const;
  // A forwarder that has been silent for `loss_timeout` is avoided for a settle timeout.
  bool is_usable(Position forwarder, Duration loss_timeout);
  void expect_reply(Position forwarder);
  void record_reply(Position forwarder) { silence_start_times_[forwarder] = Duration::max(); }
  // A unit has timed out at `lost_holders`. Avoids each of their forwarders through which no other holder has
  // become one of `synced_holders`.
  void record_loss(const PositionSet& lost_holders, const PositionSet& synced_holders);

 private:
  void avoid_forwarder(Position forwarder);

  const ServerContext& context_;
  const PrepareLinks& links_;
  const DeltaReceiver& receiver_;
  const uint32_t column_count_;
  std::vector<Duration> silence_start_times_;  // By position: the first request since its last reply.
  std::vector<Duration> avoidance_end_times_;  // By position.
  Duration sample_time_{};
  uint64_t sampled_delta_count_ = 0;
  bool has_high_rate_ = false;
};

}  // namespace batchstore
