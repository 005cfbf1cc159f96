// Sends PREPAREs to other holders, and tracks which of them can take more, and in datagrams.
#pragma once

#include "protocol/replication_messages.h"
#include "server/peer_links.h"

namespace batchstore {

class PrepareLinks {
 public:
  // A holder that has answered none of this many datagrams gets the stream.
  static constexpr uint8_t kMaxUnansweredDatagrams = 4;

  PrepareLinks(const ServerContext& context, PeerLinks& links)
      : context_(context),
        links_(links),
        holders_(context.environment.layout->get_parameters().position_count) {}

  // Returns false while the holder's link has just failed, or has too much queued.
  bool can_send(Position holder) const;
  void send_on_stream(Position holder, const Prepare& prepare) {
    context_.send(links_.get_connection(holder), prepare);
  }
  size_t get_datagram_capacity(Position holder);
  // Returns false, and sends nothing, if `frame` must use the stream.
  bool try_send_datagram(Position holder, Bytes frame, Urgency urgency);
  // Call before try_send_datagram if the holder itself will answer. Returns false if it must get the stream,
  // because it has left too many datagrams unanswered.
  bool check_datagram_replies(Position holder);
  void expect_datagram_reply(Position holder) { ++holders_[holder].unanswered_count; }
  void record_datagram_reply(Position holder) { holders_[holder].unanswered_count = 0; }
  void handle_disconnect(Position holder);

 private:
  struct Holder {
    Duration resume_time = Duration::min();  // It gets nothing until then.
    uint8_t unanswered_count = 0;            // Of datagrams, since it last answered one.
  };

  const ServerContext& context_;
  PeerLinks& links_;
  std::vector<Holder> holders_;  // By position.
};

}  // namespace batchstore
