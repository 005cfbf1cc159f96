// Sends the reads of a planned batch, in one ReadRequest per server.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/links/server_pool.h"
#include "client/read/read_batch.h"

namespace batchstore::client {

class ReadSender {
 public:
  struct Options {
    bool allows_datagrams = false;
    Urgency urgency = Urgency::kImmediate;
    bool should_hold = false;  // See PeerLink::send_read.
  };

  explicit ReadSender(ServerPool& servers) : servers_(servers) {}

  // Skips the reads of closed attempts. Calls `on_unreachable`, which must close the read's attempt, if a
  // server is unknown or in its reconnection backoff.
  void send_reads(ReadBatch& batch, const PlanReply& plan, Options options,
                  absl::FunctionRef<void(const SymbolRead&)> on_unreachable);

 private:
  static constexpr uint32_t kNoRead = UINT32_MAX;

  // Fills used_servers_, first_reads_ and SymbolRead::next_read.
  void link_reads(ReadBatch& batch);
  void send_server_reads(ReadBatch& batch, const PlanReply& plan, ServerId server, Options options);
  // Sends and empties request_.
  void flush_request(ReadBatch& batch, ServerId server, Options options);

  ServerPool& servers_;
  std::vector<ServerId> used_servers_;
  std::vector<uint32_t> first_reads_;  // By server. kNoRead between calls.
  ReadRequest request_;
  std::vector<SymbolRead*> request_reads_;
};

}  // namespace batchstore::client
