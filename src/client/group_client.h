// The connections to one group, and the read and write paths that share them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/read/group_reader.h"
#include "client/write/group_writer.h"

namespace batchstore::client {

class GroupClient {
 public:
  GroupClient(ClientContext& context, GroupId group, ServerPool& servers, ReadSender& read_sender,
              Callback on_view_change);

  LeaderLink& get_leader() { return leader_; }
  GroupReader& get_reader() { return reader_; }
  GroupWriter& get_writer() { return writer_; }

  // Connects to each in-sync server and spare, and sends it a request that costs no token. The calls are
  // notified of a group change once every server has answered or failed.
  void probe_servers();
  bool has_unanswered_probes() const { return !probed_servers_.empty(); }

  // Handles a frame other than a symbol, from a server of this group. Returns false if it is malformed.
  bool handle_frame(ServerId server, Bytes frame);
  // `server` may belong to any group.
  void on_server_failure(const PeerLink& server);

 private:
  void finish_probe(ServerId server);

  ClientContext& context_;
  GroupId group_;
  LeaderLink leader_;
  ServerPool& servers_;
  GroupReader reader_;
  GroupWriter writer_;
  absl::flat_hash_set<ServerId> probed_servers_;
};

// Indexed by GroupId.
using GroupClients = std::vector<std::unique_ptr<GroupClient>>;

}  // namespace batchstore::client
