// What the parts of one server share.
#pragma once

#include <absl/container/btree_set.h>

#include "client/peer_reader.h"
#include "protocol/leader_messages.h"
#include "protocol/metadata_messages.h"
#include "protocol/write_messages.h"
#include "server/replica.h"
#include "server/round_gate.h"

namespace batchstore {

// What the leader has said to this process. None of it survives a restart.
struct SessionState {
  ConnectionId leader_connection = 0;  // The connection of the last adopted Fence.
  bool is_fenced = false;              // The logged view came from a Fence to this process.
  bool is_resolved = false;            // The current epoch's recovery has passed this server's disk.
  bool is_serving = false;
  bool accepts_writes = false;
  bool is_stopping = false;
  PositionSet readable;
  absl::btree_set<TableId> unsynced_tables;  // Their completion is logged, but a power loss would undo it.
};

struct ServerContext {
  const ServerEnvironment& environment;
  ServerStatus& status;
  SessionState& session;
  Replica& replica;
  ReplicaState& state;
  RoundGate& gate;
  PeerReader& peer_reader;

  Duration get_time() const { return environment.runtime.get_time(); }
  const Timing& get_timing() const { return environment.config.timing; }
  Epoch get_epoch() const { return state.get_view().epoch; }
  GroupId get_group() const { return environment.config.servers[environment.id].group; }

  bool is_own_stripe(const TableEntry& table, StripeId stripe) const {
    return stripe < table.placement.get_stripe_count() && table.placement.get_group(stripe) == get_group();
  }
  SlotSet get_own_slots(const TableEntry& table, StripeId stripe) const {
    return environment.layout->get_symbol_slots(table.placement.get_pattern(stripe), state.get_position());
  }

  void log_table_completion(TableId table) const {
    session.unsynced_tables.insert(table);
    replica.log_record(TableCompleteRecord{table});
    replica.sync([&tables = session.unsynced_tables, table] { tables.erase(table); });
  }
  bool lacks_durable_table() const {
    return state.lacks_table() || std::ranges::any_of(session.unsynced_tables, [&](TableId table) {
             return state.get_tables().find_visible_table(table) != nullptr;
           });
  }

  template <typename Message>
  void send(ConnectionId connection, const Message& message) const {
    send_message(environment.network, connection, message);
  }
};

}  // namespace batchstore
