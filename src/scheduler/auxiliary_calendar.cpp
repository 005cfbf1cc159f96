#include "scheduler/auxiliary_calendar.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace batchstore {

void AuxiliaryCalendar::shift_window(Server& server, Round round_count) {
  const Window new_rounds = server.is_spare ? ~Window{0} : 0;
  const Window differences = server.free_offsets ^ new_rounds;
  server.free_offsets = new_rounds ^ (round_count < kWindowRounds ? differences >> round_count : 0);
  server.round += round_count;
}

void AuxiliaryCalendar::advance_to(Round round) {
  if (round <= round_) return;
  const Round elapsed = round - std::exchange(round_, round);
  std::erase_if(active_servers_, [&](ServerId id) {
    Server& server = servers_[id];
    shift_window(server, elapsed);
    if (server.is_spare) server.expiry_round = round + kWindowRounds;
    if (round >= server.expiry_round) server = {};
    return server.expiry_round == 0;
  });
}

AuxiliaryCalendar::Server& AuxiliaryCalendar::activate_server(ServerId id) {
  if (id >= servers_.size()) servers_.resize(id + 1);
  if (std::exchange(servers_[id].expiry_round, round_ + kWindowRounds) == 0) active_servers_.push_back(id);
  return servers_[id];
}

void AuxiliaryCalendar::set_spares(std::span<const ServerId> spares, Epoch term) {
  spare_count_ = spares.size();
  for (const ServerId id : active_servers_) {
    Server& server = servers_[id];
    if (!server.is_spare || std::ranges::find(spares, id) != spares.end()) continue;
    server.is_spare = false;
    server.free_offsets = 0;
  }
  for (const ServerId id : spares) {
    // A spare that returns within the window may have been granted any round in it.
    const bool is_new = id >= servers_.size() || servers_[id].expiry_round == 0;
    Server& server = activate_server(id);
    if (is_new) server.free_offsets = ~Window{0};
    server.round = round_;
    server.term = term;
    server.is_spare = true;
  }
}

void AuxiliaryCalendar::add_loan(const GroupLoad& message, const LentRounds& loan) {
  Server& server = activate_server(loan.server);
  if (std::exchange(server.term, message.term) != message.term) server.free_offsets = 0;
  if (message.round >= server.round) {
    shift_window(server, message.round - server.round);
  } else {
    const Round delay = std::exchange(server.round, message.round) - message.round;
    server.free_offsets = delay < kWindowRounds ? server.free_offsets << delay : 0;
  }
  server.free_offsets |= loan.offsets;
}

uint32_t AuxiliaryCalendar::find_free_offset(ServerId server, uint32_t min_offset) const {
  const Window offsets = min_offset < kWindowRounds ? servers_[server].free_offsets >> min_offset : 0;
  if (offsets == 0) return kNoFreeRound;
  const auto low = static_cast<uint64_t>(offsets);
  return min_offset +
         (low != 0 ? std::countr_zero(low) : 64 + std::countr_zero(static_cast<uint64_t>(offsets >> 64U)));
}

}  // namespace batchstore
