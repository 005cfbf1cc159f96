// One term's connections to the witnesses, and how quickly each answers.
#pragma once

#include "coordinator/coordinator_context.h"
#include "protocol/replaced_members.h"
#include "protocol/witness_messages.h"

namespace batchstore {

class WitnessLinks final : private NetworkHandler {
 public:
  struct Handlers {
    absl::AnyInvocable<void(WitnessIndex)> on_fence_accepted;
    absl::AnyInvocable<void(WitnessIndex, uint64_t sequence)> on_probe_reply;
    absl::AnyInvocable<void(WitnessIndex)> on_link_closed;
  };

  // Connects at once, so that the handshakes overlap the fences of the servers.
  WitnessLinks(const CoordinatorContext& context, Epoch term, Handlers handlers);

  // From now on, each connection gets a fence.
  void begin_fencing();
  // Call once per heartbeat interval. Replaces closed and silent connections, and probes each session.
  void check_links(uint64_t sequence);
  // The witness must have a session.
  void send_probe(WitnessIndex witness, const TermProbe& probe);
  // Returns the `count` of `witnesses` that answer fastest.
  WitnessSet select_fastest(WitnessSet witnesses, size_t count) const;
  // Returns those of `witnesses` that have owed no reply for `timeout`.
  WitnessSet select_responsive(const WitnessSet& witnesses, Duration timeout) const;
  // Call before destruction, unless the network is destroyed too.
  void close_links();

 private:
  struct Link {
    ConnectionId connection = 0;
    bool has_session = false;
    // Counted in checks instead of time, so that a pause of this process closes no connection.
    uint32_t silent_check_count = 0;
    // One probe at a time is timed: its sequence or 0, and its send time.
    uint64_t timed_sequence = 0;
    Duration send_time{};
    Duration round_trip{};  // Of the last timed probe.
  };

  Duration get_silence(WitnessIndex witness) const;
  void open_link(WitnessIndex witness);
  void send_fence(WitnessIndex witness);
  void close_link(WitnessIndex witness, std::string_view cause);
  void handle_fence_reply(WitnessIndex witness, const WitnessFenceReply& reply);
  void handle_probe_reply(WitnessIndex witness, const TermProbe& probe);
  WitnessIndex find_witness(ConnectionId connection) const;

  void on_frame(ConnectionId connection, Role peer_role, Bytes frame) override;
  void on_disconnect(ConnectionId connection, const absl::Status& cause) override;

  const CoordinatorContext& context_;
  Epoch term_;
  Handlers handlers_;
  std::vector<Link> links_;
  bool is_fencing_ = false;
};

}  // namespace batchstore
