// Sends the reads of a client's batches, in one ReadRequest per server, as datagrams where that is possible.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/links/server_pool.h"
#include "client/read/read_batch.h"

namespace batchstore::client {

// A request is a datagram only if all outstanding datagram replies of its server then fit in one datagram,
// which the receive buffers are sized for.
class ReadSender {
 public:
  struct Options {
    uint32_t first_read = 0;  // Unless it is 0, the reads from here on are hedges.
    std::span<const CopyGrant> copy_grants;
    bool allows_datagrams = true;
    // A datagram waits for the end of this turn of the event loop, and is merged with later requests.
    bool should_hold = false;
  };

  ReadSender(ClientContext& context, ServerPool& servers);

  // Skips the reads of closed attempts. Calls `on_unreachable`, which must close the read's attempt, if a
  // server is unknown or in its reconnection backoff.
  void send_reads(ReadBatch& batch, const Options& options,
                  absl::FunctionRef<void(const SymbolRead&)> on_unreachable);
  // Marks `read` as answered: by a reply, or because its batch ends.
  void finish_read(SymbolRead& read) {
    if (!std::exchange(read.is_answered, true) && read.is_datagram)
      --paths_[read.source.server].outstanding_count;
  }
  // Call for each reply, also to a batch that has ended.
  void record_reply(ServerId server) {
    if (server < paths_.size()) paths_[server].late_time = Duration::max();
  }
  // See PeerLink::get_startup_delay.
  Duration get_startup_delay(ServerId server) const {
    return servers_.get_server_link(server).get_startup_delay();
  }
  // A server that is late twice in a row may not be getting datagrams, so it is sent none for a while.
  void report_late_read(const ReadBatch& batch, const SymbolRead& read, Duration now);

 private:
  static constexpr uint32_t kNoRead = UINT32_MAX;

  struct ServerPath {
    uint32_t first_read = kNoRead;  // Inside send_reads.
    uint32_t outstanding_count = 0;
    Duration late_time = Duration::max();  // Of the first late datagram since the last reply.
    ReadRequest held_request;              // Has no items unless a datagram is held.
    Urgency held_urgency = Urgency::kImmediate;
  };

  // Fills used_servers_, ServerPath::first_read and SymbolRead::next_read.
  void link_reads(ReadBatch& batch, uint32_t first_read);
  void send_server_reads(ReadBatch& batch, ServerId server, const Options& options);
  // Sends and empties request_.
  void flush_request(ReadBatch& batch, ServerId server, const Options& options);
  void hold_request(ServerId server, Urgency urgency);
  void flush_held_request(ServerId server);
  void send_datagram(ServerId server, ReadRequest& request, Urgency urgency);

  ClientContext& context_;
  ServerPool& servers_;
  std::vector<ServerPath> paths_;  // By server.
  std::vector<ServerId> used_servers_;
  std::vector<ServerId> holding_servers_;
  std::unique_ptr<Timer> flush_timer_;
  ReadRequest request_;
  Buffer encoded_request_;  // Kept only for its capacity.
  std::vector<SymbolRead*> request_reads_;
};

}  // namespace batchstore::client
