// The primary's side of the write protocol: makes deltas durable on a quorum of their holders, and commits
// them at the leader. The units of one turn of the event loop share their messages.
#pragma once

#include <map>

#include "node/paused_tables.h"
#include "server/state/replica.h"
#include "server/write/forwarder_selector.h"
#include "server/write/prepare_forwarder.h"
#include "server/write/write_pacer.h"

namespace batchstore {

class Replicator {
 public:
  enum class Outcome : uint8_t {
    kCommitted,
    kInDoubt,    // The deltas may have committed, or a later leader may commit them.
    kDiscarded,  // Their table was dropped before they committed.
  };
  // Never runs inside the starting call.
  using ResultCallback = absl::AnyInvocable<void(Outcome outcome)>;

  Replicator(const ServerContext& context, Replica& replica, PeerLinks& links, DeltaReceiver& receiver);

  // Returns whether the server's ledger and write history have every commit of `row` from earlier epochs, and
  // the leader admits writes to its table. Only then may the primary load the row or start one of the next
  // two calls.
  bool can_write(const RowKey& row) const;
  // Returns the size of the further units that the holders' disks can take.
  uint64_t get_available_bytes() const;
  // Commits `deltas` as one DeltaUnit. The first is not that of an optimizer state. A row has at most one
  // call in progress. `is_lone` says that the client sent no other row at the same time, so that the holders
  // get no burst.
  void replicate_deltas(std::span<const RowDelta> deltas, bool is_lone, ResultCallback on_result);
  // Yields kCommitted if this server was the only primary of the rows of `row`'s class at some time after the
  // call.
  void confirm_epoch(const RowKey& row, ResultCallback on_result);

  // Aborts the units of rows that this server can no longer write, or all unless the session `is_continuous`.
  void start_epoch(bool is_continuous);
  // Call for each LogUpdate. Aborts the units of settled epochs, and starts and stops roll-forwards.
  void follow_leader(Epoch settled_epoch);
  void handle_prepare_reply(Position peer, const PrepareReply& reply);
  void handle_commit_reply(const CommitReply& reply);
  void handle_disconnect(Position holder);
  // These two are the fields of MemberHealth.
  Duration get_prepare_delay() const;
  PositionSet get_stalled_holders() const;
  // Returns whether `row` cannot commit before an eviction that is overdue, as while etcd is down.
  bool awaits_eviction(const RowKey& row) const;
  bool has_overdue_eviction() const { return !failed_holders_.empty(); }
  WritePacer& get_pacer() { return pacer_; }
  PrepareForwarder& get_forwarder() { return forwarder_; }
  bool has_units() const { return !units_.empty(); }
  bool awaits_commit_reply() const {
    return std::ranges::any_of(units_, [](const auto& entry) { return entry.second.is_requested; });
  }

 private:
  struct Unit {
    CommitUnit commit;
    RowKey row;  // Of the first delta.
    Buffer encoded_deltas;
    PositionSet holders;
    PositionSet recipients;            // They have been sent the unit, and have not refused it.
    PositionSet datagram_recipients;   // Those of them that got only a datagram.
    PositionSet forwarded_recipients;  // Those of them for which only a forwarder got the unit.
    bool is_lone = false;
    bool may_use_datagrams = false;  // These two hold until its first PREPAREs are sent.
    bool may_forward = false;
    bool has_forwarded_datagrams = false;
    PositionSet bypassed_holders;  // They have left forwarded_recipients, the last of them at bypass_time.
    Duration bypass_time{};
    Duration start_time{};
    Duration request_time{};
    bool is_requested = false;  // In the current epoch.
    ResultCallback on_result;

    uint64_t count_bytes() const { return encoded_deltas.size() * holders.size(); }
  };

  // Returns the active peers for which a unit has waited `min_duration` or longer.
  PositionSet find_awaited_holders(Duration min_duration) const;
  bool has_all_commits(const RowKey& row) const;
  Unit& start_unit(const RowKey& row, std::span<const RowDelta> deltas, bool is_roll_forward,
                   ResultCallback on_result);
  void start_roll_forwards();
  void abort_units(absl::FunctionRef<bool(const Unit&)> should_abort, Outcome outcome = Outcome::kInDoubt);
  bool is_row_dropped(const RowKey& row) const {
    return context_.state.get_tables().get_holders(row).empty();
  }
  void remove_dropped_state(Unit& unit);
  void record_answer(Position holder, const HolderAnswer& answer, bool answers_datagram);
  void request_commit_if_ready(Unit& unit);
  // Makes the next send_messages consider all units again.
  void schedule_resend();
  void send_messages();
  void send_prepare(Position holder, const Prepare& prepare);
  // Returns whether the unit can commit although a holder loses its datagram.
  bool can_lose_datagram(const Unit& unit) const;
  void send_datagrams(Unit& unit);
  // Adds the unit to the requests for those of its forwarders that are usable.
  void assign_forwarders(Unit& unit, absl::btree_map<Position, Prepare>& requests);
  void send_to_forwarder(Position forwarder, Prepare& request);
  // Makes `holders` get the unit on their own streams, unless they have synced it or get it there already.
  void resend_directly(Unit& unit, const PositionSet& holders);
  // Does that for the units whose datagrams or forwarders have not brought a quorum in time.
  void resend_lost_prepares();
  // Returns after how long the unit's forwarded PREPAREs count as lost.
  Duration get_forwarding_timeout(const Unit& unit) const;
  // Returns after how long a datagram or a forwarded PREPARE counts as lost.
  Duration get_loss_timeout(Duration min_timeout) const;
  Duration get_peak_latency() const;
  void record_latency(Duration latency);

  const ServerContext& context_;
  Replica& replica_;
  PrepareLinks links_;
  DeltaReceiver& receiver_;
  PrepareForwarder forwarder_;
  ForwarderSelector forwarder_selector_;
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> resend_timer_;
  std::map<uint64_t, Unit> units_;  // By sequence.
  uint64_t unit_bytes_ = 0;         // The sum of Unit::count_bytes.
  uint64_t next_sequence_ = 1;
  uint64_t first_unsent_sequence_ = 1;
  Duration peak_latency_{};  // Decays. Of the replies to datagrams and from forwarders.
  Duration peak_time_{};
  absl::flat_hash_set<TableId> paused_tables_;
  PositionSet
      failed_holders_;  // Not readable, and awaited for the eviction timeout. As of the last LogUpdate.
  WritePacer pacer_{context_.environment.count_host_servers(), context_.environment.core_count};
  CommitRequest unsent_request_;
  std::vector<HolderStamp> holder_stamps_;  // By position, from the last reply.
  PositionSet unsent_stamps_;
  std::vector<Epoch> reachable_epochs_;  // By position, in the previous view.
};

}  // namespace batchstore
