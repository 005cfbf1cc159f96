// Stores the encoded symbols that an importing client streams to this server.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "server/server_context.h"
#include "server/state/replica.h"

namespace batchstore {

class ImportReceiver {
 public:
  ImportReceiver(const ServerContext& context, Replica& replica) : context_(context), replica_(replica) {}

  void handle_request(ConnectionId connection, const ImportRequest& request);
  void handle_disconnect(ConnectionId connection);

  // Repairs must not race with import writes.
  bool is_writing() const { return unfinished_write_count_ != 0; }

 private:
  struct Response {
    ReplyCode code = ReplyCode::kOk;
    size_t unfinished_write_count = 0;
    bool needs_sync = false;
  };
  // The requests of one connection for one table.
  struct Stream {
    ConnectionId connection = 0;
    TableId table = 0;
    Position position = 0;
    std::deque<Response> responses;  // References stay valid as elements are added and removed at the ends.
  };

  ReplyCode check_request(const ImportRequest& request) const;
  bool has_space(const TableEntry& table, const ImportRequest& request) const;
  uint64_t estimate_own_stripe_count(const TableEntry& table) const;
  void write_runs(const std::shared_ptr<Stream>& stream, const ImportRequest& request);
  void finish_write(const std::shared_ptr<Stream>& stream, Response& response);
  void send_responses(const std::shared_ptr<Stream>& stream);
  void complete_table(const std::shared_ptr<Stream>& stream);

  const ServerContext& context_;
  Replica& replica_;
  std::map<std::pair<ConnectionId, TableId>, std::shared_ptr<Stream>> streams_;
  size_t unfinished_write_count_ = 0;
  absl::btree_set<TableId> truncated_tables_;  // The disk had no space for some of their symbols.
  Buffer symbols_;
  std::vector<uint64_t> tags_;
};

}  // namespace batchstore
