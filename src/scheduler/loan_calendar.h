// The rounds of other groups' servers that their leaders have lent to this group.
#pragma once

#include <span>
#include <vector>

#include "protocol/copy_messages.h"

namespace batchstore {

// Each `round` is on this group's clock.
class LoanCalendar {
 public:
  static constexpr Round kNoRound = UINT64_MAX;

  // The lender's round `message.round` counts as `round`. The message's delay therefore makes a grant late,
  // never early, like that of a plan.
  void add_loan(Round round, const GroupLoad& message, const LentRounds& loan);
  // Removes from get_servers those without a free round at or after `round`.
  void remove_expired_servers(Round round);
  std::span<const ServerId> get_servers() const { return listed_servers_; }

  // Returns the first free round at or after `round`, or kNoRound.
  Round find_free_round(ServerId server, Round round) const;
  // The same, for the current round only, since it discards the earlier ones.
  Round find_next_round(ServerId server, Round round) {
    if (server >= next_rounds_.size()) return kNoRound;
    if (next_rounds_[server] < round) discard_past_rounds(server, round);
    return next_rounds_[server];
  }
  void take_round(ServerId server, Round round);
  void release_round(ServerId server, Round round);
  // Returns the grant in the terms of the server's own leader.
  CopySource get_source(ServerId server, Round round) const;

 private:
  struct Server {
    std::vector<Round> free_rounds;  // On the lender's clock, in increasing order.
    uint64_t clock_offset = 0;       // The lender's round minus this group's, modulo 2^64.
    Epoch term = 0;
    bool is_listed = false;
  };

  void discard_past_rounds(ServerId server, Round round);
  void update_next_round(ServerId server);

  std::vector<Server> servers_;     // By ServerId.
  std::vector<Round> next_rounds_;  // By ServerId: the first of its free_rounds, on this group's clock.
  std::vector<ServerId> listed_servers_;
};

}  // namespace batchstore
