// The parts of a server whose store is open, and the routing of messages to them.
#pragma once

#include "server/catch_up.h"
#include "server/fold_worker.h"
#include "server/leader_guard.h"
#include "server/peer_prober.h"
#include "server/primary.h"
#include "server/read_service.h"
#include "server/scrubber.h"

namespace batchstore {

class ServerParts {
 public:
  ServerParts(const ServerEnvironment& environment, Replica& replica, NetworkHandler& handler)
      : gate_(environment, status_),
        peer_reader_(create_peer_reader(environment.config, environment.layout, environment.runtime,
                                        environment.network)),
        context_{environment, status_, session_, replica, replica.get_state(), gate_, *peer_reader_},
        links_(context_, handler) {}

  bool dispatch_frame(ConnectionId connection, Bytes frame);
  void handle_disconnect(ConnectionId connection);
  ServerStatus get_status() const;
  void announce_shutdown() { session_.is_stopping = true; }

 private:
  bool dispatch_peer_reply(Position peer, Bytes frame);
  void adopt_fence(const Fence& fence);
  void handle_heartbeat(const Heartbeat& heartbeat);
  void follow_leader(const Heartbeat& heartbeat);

  ServerStatus status_;
  SessionState session_;
  RoundGate gate_;
  std::unique_ptr<PeerReader> peer_reader_;
  ServerContext context_;
  PeerLinks links_;
  Repairer repairer_{context_};
  ReadService reads_{context_, repairer_};
  Replicator replicator_{context_, links_};
  HistoryLookup history_lookup_{context_, links_};
  Primary primary_{context_, replicator_, repairer_, history_lookup_};
  FoldWorker folds_{context_, repairer_};
  Scrubber scrubber_{context_, repairer_};
  ImportReceiver imports_{context_};
  DigestComparison comparison_{context_, links_};
  CatchUp catch_up_{context_, comparison_, repairer_, imports_};
  PeerProber prober_{context_};
  LeaderGuard guard_{context_, [this](const Fence& fence) { adopt_fence(fence); }};
};

}  // namespace batchstore
