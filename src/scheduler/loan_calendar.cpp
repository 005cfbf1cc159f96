#include "scheduler/loan_calendar.h"

#include <algorithm>
#include <utility>

namespace batchstore {

void LoanCalendar::add_loan(Round round, const GroupLoad& message, const LentRounds& loan) {
  if (loan.server >= servers_.size()) {
    servers_.resize(loan.server + 1);
    next_rounds_.resize(servers_.size(), kNoRound);
  }
  Server& server = servers_[loan.server];
  if (!std::exchange(server.is_listed, true)) listed_servers_.push_back(loan.server);
  std::vector<Round>& rounds = server.free_rounds;
  if (std::exchange(server.term, message.term) != message.term) rounds.clear();
  rounds.erase(rounds.begin(), std::ranges::lower_bound(rounds, message.round));
  server.clock_offset = message.round - round;
  for (const uint32_t offset : loan.offsets) release_round(loan.server, round + offset);
  update_next_round(loan.server);
}

void LoanCalendar::discard_past_rounds(ServerId server, Round round) {
  std::vector<Round>& rounds = servers_[server].free_rounds;
  rounds.erase(rounds.begin(), std::ranges::lower_bound(rounds, get_source(server, round).round));
  update_next_round(server);
}

void LoanCalendar::update_next_round(ServerId server) {
  const Server& entry = servers_[server];
  next_rounds_[server] =
      entry.free_rounds.empty() ? kNoRound : Round(entry.free_rounds.front() - entry.clock_offset);
}

void LoanCalendar::remove_expired_servers(Round round) {
  std::erase_if(listed_servers_, [&](ServerId server) {
    servers_[server].is_listed = find_free_round(server, round) != kNoRound;
    return !servers_[server].is_listed;
  });
}

Round LoanCalendar::find_free_round(ServerId server, Round round) const {
  if (server >= servers_.size()) return kNoRound;
  const Server& entry = servers_[server];
  const auto free_round = std::ranges::lower_bound(entry.free_rounds, Round(round + entry.clock_offset));
  if (free_round == entry.free_rounds.end()) return kNoRound;
  return *free_round - entry.clock_offset;
}

void LoanCalendar::take_round(ServerId server, Round round) {
  std::vector<Round>& rounds = servers_[server].free_rounds;
  rounds.erase(std::ranges::find(rounds, get_source(server, round).round));
  update_next_round(server);
}

void LoanCalendar::release_round(ServerId server, Round round) {
  std::vector<Round>& rounds = servers_[server].free_rounds;
  const Round lent = get_source(server, round).round;
  rounds.insert(
      !rounds.empty() && rounds.back() < lent ? rounds.end() : std::ranges::lower_bound(rounds, lent), lent);
  update_next_round(server);
}

CopySource LoanCalendar::get_source(ServerId server, Round round) const {
  const Server& entry = servers_[server];
  return {.server = server, .term = entry.term, .round = round + entry.clock_offset, .is_copy = true};
}

}  // namespace batchstore
