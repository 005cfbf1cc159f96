// A holder's side of the write protocol: logs the deltas that it is sent, and hands them to other holders.
#pragma once

#include "server/repair/repairer.h"
#include "server/state/replica.h"

namespace batchstore {

class DeltaReceiver {
 public:
  using ReplyCallback = absl::AnyInvocable<void(const PrepareReply&)>;

  DeltaReceiver(const ServerContext& context, Replica& replica, ServerStatus& status,
                const Repairer& repairer)
      : context_(context),
        replica_(replica),
        status_(status),
        repairer_(repairer),
        initial_stable_index_(context.state.get_stable_index()) {}

  // These return false if the message is malformed. `on_reply` runs inline for the units that are refused,
  // and after a sync for the others.
  bool handle_prepare(const Prepare& prepare, ReplyCallback on_reply);
  bool handle_prepare(ConnectionId connection, const Prepare& prepare);
  bool handle_delta_request(ConnectionId connection, const DeltaRequest& request) const;
  bool log_fetched_deltas(Bytes encoded_deltas);

  // Makes the replies to all PREPAREs that are not durable yet refusals. Returns the deltas that this holder
  // has only from them, so that no commit can have counted it.
  absl::btree_set<DeltaId> refuse_unsynced_prepares();

  uint64_t get_prepared_delta_count() const { return status_.deltas_prepared; }
  // Returns the delta if its bytes are here. They are valid until the ledger changes.
  std::optional<RowDelta> find_row_delta(const DeltaId& id) const;

 private:
  struct UnsyncedReply {
    PrepareReply reply;
    ReplyCallback on_reply;
    std::vector<DeltaId> new_deltas;
  };

  bool is_intact(const RowDelta& delta) const;
  bool can_accept(const DeltaUnit& unit, CommitIndex sender_index) const;
  // Consecutive units share a record, and so a DeltaBatch. Moves the deltas out of `unit`.
  void add_to_record(DeltaUnit& unit, CommitIndex sender_index, std::vector<DeltaId>& new_deltas);
  void log_record();

  const ServerContext& context_;
  Replica& replica_;
  ServerStatus& status_;
  const Repairer& repairer_;
  CommitIndex initial_stable_index_;  // Bounds the indexes of the deltas that earlier processes have folded.
  std::deque<UnsyncedReply> unsynced_replies_;
  // These are used only during handle_prepare, and keep their memory.
  DeltaUnit unit_;
  PrepareRecord record_;
};

}  // namespace batchstore
