#include "coordinator/lending_service.h"

#include <cmath>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr uint32_t kLoanPeriodRounds = 16;
constexpr int kReportLifetimePeriods = 4;
constexpr double kDemandSmoothingRounds = 32;
constexpr double kBacklogDrainRounds = 128;
// Per period. Lending less of more members would need more copies.
constexpr uint32_t kMinLentRoundsPerMember = 4;

}  // namespace

LendingService::LendingService(const CoordinatorEnvironment& environment, const GroupState& group,
                               RoundScheduler& scheduler, CoordinatorStatus& status)
    : environment_(environment),
      group_(group),
      scheduler_(scheduler),
      status_(status),
      own_group_(environment.config.coordinators[environment.index].group),
      round_duration_(environment.config.get_round_duration()),
      links_({environment.runtime, environment.network}, environment.config.coordinators,
             {[](uint32_t, Bytes) { return true; }, [](uint32_t) {}}),
      timer_(environment.runtime.create_timer([this] { exchange_reports(); })) {}

void LendingService::schedule_exchange() {
  if (timer_->is_set() || environment_.config.group_count == 1) return;
  timer_->set_deadline(environment_.runtime.get_time() + kLoanPeriodRounds * round_duration_);
}

void LendingService::record_admitted_requests(size_t count) {
  request_count_ += count;
  schedule_exchange();
}

bool LendingService::handle_report(const GroupLoad& report) {
  const ClusterConfig& config = environment_.config;
  if (!std::isfinite(report.demand) || report.demand < 0) return false;
  // The coordinators adopt a new cluster file one after another.
  if (report.coordinator >= config.coordinators.size() || report.read_budget != config.read_budget)
    return true;
  const GroupId sender = config.coordinators[report.coordinator].group;
  if (sender == own_group_ || sender >= config.group_count) return true;
  peers_.resize(config.group_count);
  Peer& peer = peers_[sender];
  const Duration now = environment_.runtime.get_time();
  if (report.term < peer.term && now < peer.expiry_time) return true;
  peer = {
      report.coordinator,
      report.term,
      {report.demand, static_cast<double>(report.capacity)},
      now + kReportLifetimePeriods * kLoanPeriodRounds * round_duration_ + config.timing.heartbeat_interval};
  AuxiliaryCalendar& calendar = scheduler_.get_copies(get_round()).get_auxiliary_calendar();
  for (const LentRounds& loan : report.loans) {
    if (loan.server < config.servers.size() && config.servers[loan.server].group == sender)
      calendar.add_loan(report, loan);
  }
  if (peer.load.is_busy()) schedule_exchange();
  return true;
}

// The request rate sets the size of a loan. The backlog corrects it for folds, loads and coded reads.
GroupDemand LendingService::measure_demand() {
  const Round round = get_round();
  const auto elapsed = static_cast<double>(round - std::exchange(measurement_round_, round));
  const double weight = elapsed / (elapsed + kDemandSmoothingRounds);
  double backlog = 0;
  for (const Position position : group_.readable)
    backlog += std::min(scheduler_.get_backlog(position, round), kHorizonRounds);
  request_rate_ += weight * (static_cast<double>(std::exchange(request_count_, 0)) / elapsed - request_rate_);
  backlog_ += weight * (backlog - backlog_);
  const size_t spare_count = scheduler_.get_copies(round).get_auxiliary_calendar().count_spares();
  return {request_rate_ + backlog_ / kBacklogDrainRounds,
          static_cast<double>(group_.readable.size() + spare_count)};
}

void LendingService::exchange_reports() {
  const ClusterConfig& config = environment_.config;
  const Duration now = environment_.runtime.get_time();
  peers_.resize(config.group_count);
  std::vector<GroupDemand> demands;
  demands.reserve(peers_.size());
  for (const Peer& peer : peers_) demands.push_back(now < peer.expiry_time ? peer.load : GroupDemand{});
  const GroupDemand own = demands[own_group_] = measure_demand();
  if (!group_.is_leading(now) || std::ranges::none_of(demands, &GroupDemand::is_busy)) return;
  schedule_exchange();

  const std::vector<double> loans = compute_loans(demands, own_group_);
  for (GroupId group = 0; group < peers_.size(); ++group) {
    Peer& peer = peers_[group];
    GroupLoad report{environment_.index,
                     config.read_budget,
                     group_.view.term,
                     get_round(),
                     static_cast<float>(own.demand),
                     static_cast<uint32_t>(own.capacity)};
    if (now < peer.expiry_time) {
      report.loans = lend_rounds(group, report.round, loans[group]);
      links_.send(peer.coordinator, report);
    } else if (group != own_group_ && now >= peer.search_time) {
      peer.search_time = now + config.timing.heartbeat_interval;
      for (uint32_t index = 0; index < config.coordinators.size(); ++index) {
        if (config.coordinators[index].group == group) links_.send(index, report);
      }
    }
  }
}

// A borrower gets the same members each time, so that its copies there stay useful.
std::vector<LentRounds> LendingService::lend_rounds(GroupId borrower, Round round, double tokens_per_round) {
  const auto position_count = static_cast<uint32_t>(group_.view.members.size());
  auto remaining_count = static_cast<uint32_t>(tokens_per_round * kLoanPeriodRounds);
  const uint32_t rounds_per_member = std::max(kMinLentRoundsPerMember, remaining_count / position_count + 1);
  std::vector<LentRounds> loans;
  for (uint32_t index = 0; index < position_count && remaining_count > 0; ++index) {
    const auto position =
        static_cast<Position>((size_t{borrower} * position_count / peers_.size() + index) % position_count);
    if (!group_.readable.contains(position)) continue;
    const uint64_t offsets = scheduler_.lend_rounds(
        position, round, std::min(rounds_per_member, remaining_count), kLoanPeriodRounds);
    if (offsets == 0) continue;
    BATCHSTORE_PROBE("copy.rounds_lent");
    loans.push_back({group_.view.members[position].server, offsets});
    remaining_count -= std::popcount(offsets);
    status_.lent_rounds += std::popcount(offsets);
  }
  return loans;
}

}  // namespace batchstore
