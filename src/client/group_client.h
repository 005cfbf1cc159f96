// The connections to one group, and the read and write paths that share them.
#pragma once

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

  // Handles a frame other than a symbol, from a server of this group. Returns false if it is malformed.
  bool handle_frame(ServerId server, Bytes frame);
  // `server` may belong to any group.
  void on_server_failure(const PeerLink& server);

 private:
  ClientContext& context_;
  LeaderLink leader_;
  ServerPool& servers_;
  GroupReader reader_;
  GroupWriter writer_;
};

// Indexed by GroupId.
using GroupClients = std::vector<std::unique_ptr<GroupClient>>;

}  // namespace batchstore::client
