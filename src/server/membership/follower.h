// A server whose store is open: follows its leader's views and commit log, and routes the other messages.
#pragma once

#include "server/membership/leader_monitor.h"
#include "server/membership/peer_prober.h"
#include "server/read/read_service.h"
#include "server/repair/catch_up.h"
#include "server/repair/scrubber.h"
#include "server/repair/transfer_source.h"
#include "server/write/delta_fetcher.h"
#include "server/write/fold_worker.h"
#include "server/write/primary.h"
#include "server/write/write_relay.h"

namespace batchstore {

class Follower {
 public:
  // `on_old_store` runs when the leader would rebuild a store that must be moved aside first.
  Follower(const ServerEnvironment& environment, Replica& replica, Callback on_old_store)
      : replica_(replica),
        on_old_store_(std::move(on_old_store)),
        gate_(environment, status_),
        peer_reader_(create_peer_reader(environment.config, environment.layout, environment.runtime,
                                        environment.network)),
        context_{environment, session_, replica.get_state()},
        links_(context_, {[this](Position peer, Bytes frame) { return dispatch_peer_reply(peer, frame); },
                          [this](Position peer) {
                            replicator_.handle_disconnect(peer);
                            transfers_.handle_disconnect(peer);
                          }}) {}

  bool dispatch_frame(ConnectionId connection, Bytes frame);
  void handle_disconnect(ConnectionId connection);
  ServerStatus get_status() const;
  void merge_nodes(const Topology& topology) { peer_reader_->merge_nodes(topology); }
  void announce_shutdown() { monitor_.announce_shutdown(); }

 private:
  bool handle_write_frame(ConnectionId connection, Bytes frame);
  bool dispatch_peer_reply(Position peer, Bytes frame);
  bool is_valid_fence(const Fence& fence) const;
  // Returns false if the Fence is not for this server.
  bool handle_fence(ConnectionId connection, const Fence& fence);
  // Returns whether the store is old, and so must stay unchanged.
  bool refuse_for_old_store(ConnectionId connection, const Fence& fence);
  void handle_catalog_notice(const CatalogNotice& notice);
  // Stops serving, and abandons the unfinished restores.
  void leave_group(const Catalog& catalog);
  FenceReply make_report(bool includes_deltas) const;
  void handle_term_probe(ConnectionId connection, const TermProbe& probe);
  void handle_heartbeat(ConnectionId connection, const Heartbeat& heartbeat);
  HeartbeatReply make_heartbeat_reply(const Heartbeat& heartbeat);
  void follow_log(const Heartbeat& heartbeat);
  // Aborts unless the invariants that a following server can see hold.
  void check_invariants() const;

  Replica& replica_;
  Callback on_old_store_;
  // Set once a view of that history has shown that the store is old. Later ones may no longer show it.
  std::optional<uint64_t> refused_history_id_;
  ConnectionId refused_connection_ = 0;  // Of the last such view.
  Lineage notice_lineage_;               // Of the last CatalogNotice that was adopted.
  ServerStatus status_;
  FollowerState session_;
  RoundGate gate_;
  std::unique_ptr<PeerReader> peer_reader_;
  ServerContext context_;
  PeerLinks links_;
  RepairQueue repairs_;
  StoredSymbolReader reader_{context_, replica_, status_, repairs_};
  SnapshotSymbols snapshots_{context_, replica_, gate_, reader_, repairs_};
  SymbolLoader symbols_{context_, replica_, reader_, snapshots_};
  Repairer repairer_{context_, replica_, repairs_, snapshots_, *peer_reader_, status_};
  CopyStore copies_{context_.environment, context_.state.get_ledger(), status_};
  ReadService reads_{context_, replica_, gate_, status_, symbols_, copies_};
  DeltaReceiver receiver_{context_, replica_, status_, repairer_};
  DeltaFetcher fetcher_{context_, links_, repairs_};
  Replicator replicator_{context_, replica_, links_, receiver_};
  HistoryQuery history_query_{context_, links_};
  Primary primary_{context_, gate_, *peer_reader_, status_, symbols_, replicator_, history_query_};
  WriteRelay write_relay_{context_.environment};
  FoldWorker folds_{context_, replica_, gate_, symbols_, snapshots_, repairs_};
  Scrubber scrubber_{context_, replica_, gate_, status_, symbols_, repairs_};
  ImportReceiver imports_{context_, replica_};
  DigestComparison comparison_{context_, replica_, links_};
  TransferSource transfer_source_{context_, replica_.get_store(), gate_, symbols_, repairer_};
  TransferQueue transfers_{context_, replica_, links_, repairs_, repairer_, snapshots_, status_};
  CatchUp catch_up_{context_, replica_,  comparison_, transfers_,
                    repairs_, repairer_, imports_,    *peer_reader_};
  PeerProber prober_{context_};
  LeaderMonitor monitor_{context_.environment, replica_, session_};
};

}  // namespace batchstore
