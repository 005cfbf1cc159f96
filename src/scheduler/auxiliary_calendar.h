// The free rounds of the servers that serve only hot copies for this group: its spares, and the servers of
// other groups whose leaders have lent it rounds.
#pragma once

#include <span>
#include <vector>

#include "protocol/copy_messages.h"

namespace batchstore {

// Offsets count from this group's current round, as in Calendar.
class AuxiliaryCalendar {
 public:
  static constexpr uint32_t kNoFreeRound = UINT16_MAX;

  void advance_to(Round round);
  // All rounds of `spares` are free from now on, and none of the earlier spares'.
  void set_spares(std::span<const ServerId> spares, Epoch term);
  // The lender's round `message.round` counts as the current one. The message's delay therefore makes a grant
  // late, never early, like that of a plan.
  void add_loan(const GroupLoad& message, const LentRounds& loan);

  // Those that have or recently had free rounds.
  std::span<const ServerId> get_servers() const { return active_servers_; }
  size_t count_spares() const { return spare_count_; }
  // Returns the first free offset that is at least `min_offset`, or kNoFreeRound.
  uint32_t find_free_offset(ServerId server, uint32_t min_offset) const;
  void take_round(ServerId server, uint32_t offset) {
    servers_[server].free_offsets &= ~(Window{1} << offset);
  }
  void release_round(ServerId server, uint32_t offset) {
    servers_[server].free_offsets |= Window{1} << offset;
  }

  // Returns the grant in the terms of the server's own leader.
  CopySource get_source(ServerId server, uint32_t offset) const {
    return {.server = server,
            .term = servers_[server].term,
            .round = servers_[server].round + offset,
            .is_copy = true};
  }

 private:
  using Window = __uint128_t;
  static constexpr uint32_t kWindowRounds = 128;

  struct Server {
    Window free_offsets = 0;
    Round round = 0;         // On its own leader's clock.
    Round expiry_round = 0;  // When it leaves active_servers_, or 0 if it is not there.
    Epoch term = 0;
    bool is_spare = false;
  };

  static void shift_window(Server& server, Round round_count);
  Server& activate_server(ServerId id);

  Round round_ = 0;
  size_t spare_count_ = 0;
  std::vector<Server> servers_;  // By ServerId.
  std::vector<ServerId> active_servers_;
};

}  // namespace batchstore
