// Passes the PREPAREs of the primaries in this server's column of a product code's grid on to the holders in
// its row, several per message, and returns their replies. To both it is only a network path that can delay
// and lose messages. See journal/forwarded-prepares.md.
#pragma once

#include <absl/container/btree_map.h>

#include "server/write/delta_receiver.h"
#include "server/write/prepare_links.h"

namespace batchstore {

class PrepareForwarder {
 public:
  // The longest time for which a unit waits for others.
  static constexpr Duration kBatchInterval = 2 * kMaxBatchDeferral;
  // Stands for the connection from this server's own primary.
  static constexpr ConnectionId kOwnPrimary = 0;

  // `on_own_replies` receives the replies for kOwnPrimary, never inline.
  PrepareForwarder(const ServerContext& context, PrepareLinks& links, DeltaReceiver& receiver,
                   absl::AnyInvocable<void(const PrepareReply&)> on_own_replies);

  // For a PREPARE with forwardings. Returns false if it is malformed.
  bool handle_prepare(ConnectionId connection, const Prepare& prepare);
  // For a reply with reply ids.
  void handle_answer(Position holder, const HolderAnswer& answer);
  void handle_disconnect(Position holder);

 private:
  struct Unit {
    uint64_t sequence = 0;
    PositionSet awaited_holders;
    Buffer encoded;  // Until it is sent.
  };
  // One PREPARE of a primary.
  struct Request {
    bool is_answered() const {
      return std::ranges::all_of(units, [](const Unit& unit) { return unit.awaited_holders.empty(); });
    }

    ConnectionId connection = 0;
    CommitIndex applied_index = 0;
    bool is_datagram = false;
    Duration arrival_time{};
    std::vector<Unit> units;
    std::vector<ForwardedReply> unsent_replies;
    Duration reply_deadline = Duration::max();
  };
  // By the reply id of the first unit. The others have the next ids.
  using Requests = absl::btree_map<uint64_t, Request>;

  bool is_well_formed(const Prepare& prepare) const;
  void refuse_units(Position holder, std::span<const uint64_t> reply_ids);
  void schedule_batch();
  void send_batch();
  void send_units(Position holder, Prepare& batch);
  // Removes the units that it has sent from `batch`.
  void send_datagrams(Position holder, Prepare& batch);
  void schedule_reply(Request& request, Duration deadline);
  void send_replies();

  const ServerContext& context_;
  PrepareLinks& links_;
  DeltaReceiver& receiver_;
  absl::AnyInvocable<void(const PrepareReply&)> on_own_replies_;
  Requests requests_;
  uint64_t next_id_ = 0;
  uint64_t first_unsent_id_ = 0;
  uint64_t last_batch_id_ = 0;  // The first of the last batch.
  size_t unsent_bytes_ = 0;
  Duration last_batch_time_ = Duration::min();
  bool had_only_datagrams_ = false;  // In the last batch.
  Duration reply_deadline_ = Duration::max();
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> reply_timer_;
};

}  // namespace batchstore
