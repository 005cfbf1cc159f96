// A gateway's connection to one client. It holds the replies of the groups, so that they share a packet.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "gateway/tick_schedule.h"
#include "io/runtime.h"
#include "node/change_log.h"

namespace batchstore::gateway {

// A *flight* is the client's requests that arrived between two sends to the leaders. Frames are held until a
// flight has all its plans or all its confirmations, or a leader is late. Their order never changes.
class ClientSession {
 public:
  ClientSession(Runtime& runtime, Network& network, ConnectionId connection, const TickSchedule& ticks);

  ConnectionId get_connection() const { return connection_; }

  void add_request(uint64_t flight);
  // Call once per request when it needs no plan any more, and once when it needs nothing at all.
  void record_plan(uint64_t flight);
  void record_completion(uint64_t flight);

  // The next PlanBatch, for whichever group is being processed. Returns whether it was not open before.
  bool open_batch() { return !std::exchange(is_batch_open_, true); }
  PlanBatch& get_batch() { return batch_; }
  // Adds the changes that the client lacks, and holds or sends the batch.
  void close_batch(GroupId group, const ChangeLog& changes, Bytes context);

  // Sends the held frames, and then `message`.
  template <typename Message>
  void send_now(const Message& message) {
    send_held_frames();
    send_message(network_, connection_, message);
  }

 private:
  struct Flight {
    uint32_t unplanned_count = 0;
    uint32_t incomplete_count = 0;
  };

  void limit_hold(bool has_plans);
  void send_held_frames();

  Runtime& runtime_;
  Network& network_;
  ConnectionId connection_;
  const TickSchedule& ticks_;
  absl::flat_hash_map<uint64_t, Flight> flights_;
  std::vector<ListedCursor> listed_cursors_;  // By group.
  PlanBatch batch_;
  bool is_batch_open_ = false;
  bool should_send_ = false;
  Buffer held_bytes_;
  std::vector<size_t> held_frame_sizes_;
  Duration hold_deadline_{};
  std::unique_ptr<Timer> hold_timer_;
};

}  // namespace batchstore::gateway
