// A read-only view of a server's state. A class that changes the store, spends tokens or counts events is
// given those objects itself.
#pragma once

#include <absl/container/btree_set.h>

#include "protocol/leader_messages.h"
#include "protocol/metadata_messages.h"
#include "protocol/write_messages.h"
#include "server/membership/follower_state.h"
#include "server/state/replica_state.h"

namespace batchstore {

struct ServerContext {
  const ServerEnvironment& environment;
  const FollowerState& session;
  const ReplicaState& state;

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

  template <typename Message>
  void send(ConnectionId connection, const Message& message) const {
    send_message(environment.network, connection, message);
  }
};

}  // namespace batchstore
