#include "coordinator/lending_service.h"

#include <cmath>

#include "common/check.h"

namespace batchstore {
namespace {

// A leader sends one report to each other group per period, and so at most one per kMinQuantaPerReport.
constexpr uint32_t kMinPeriodQuanta = 32;  // Workers in lock step request nothing for about this long.
constexpr uint32_t kMinQuantaPerReport = 4;
// Lending less of more members would need more copies, connections and bytes per report.
constexpr uint32_t kMinLentShareDivisor = 4;

}  // namespace

LendingService::LendingService(const CoordinatorEnvironment& environment, const GroupState& group,
                               RoundScheduler& scheduler, CoordinatorStatus& status)
    : environment_(environment),
      group_(group),
      scheduler_(scheduler),
      status_(status),
      own_group_(environment.config.coordinators[environment.index].group),
      round_duration_(environment.config.get_round_duration()),
      min_period_rounds_(scheduler.count_rounds(kMinPeriodQuanta)),
      groups_(environment.config.list_groups(environment.config.own_pool)),
      own_index_(*find_group_index(own_group_)),
      max_period_rounds_(scheduler.count_rounds(std::clamp<uint32_t>(
          kMinQuantaPerReport * (groups_.size() - 1), kMinPeriodQuanta, Calendar::kMaxWaitQuanta / 2))),
      links_({environment.runtime, environment.network}, environment.config.coordinators,
             {[](uint32_t, Bytes) { return true; }, [](uint32_t) {}}),
      timer_(environment.runtime.create_timer([this] { exchange_reports(); })) {}

std::optional<size_t> LendingService::find_group_index(GroupId group) const {
  const auto entry = std::ranges::find(groups_, group);
  return entry == groups_.end() ? std::nullopt : std::optional<size_t>(entry - groups_.begin());
}

uint32_t LendingService::schedule_exchange(Round round) {
  // A new load needs its first loans at once, so the period starts short and doubles.
  const auto period = static_cast<uint32_t>(
      std::clamp<uint64_t>(round - quiet_round_, min_period_rounds_, max_period_rounds_));
  // Each leader has its own phase, so that a borrower's loans do not all end in the same round.
  const uint64_t phase = own_index_ * period / groups_.size();
  const auto interval = static_cast<uint32_t>(period / 2 + period - (round + period / 2 + phase) % period);
  timer_->set_deadline(static_cast<int64_t>(round + interval) * round_duration_);
  return interval;
}

void LendingService::start_exchanges() {
  if (timer_->is_set() || groups_.size() == 1) return;
  quiet_round_ = get_round();
  if (quiet_round_ - measurement_round_ >
      min_period_rounds_) {  // A pause, unlike that of workers in lock step.
    measurement_round_ = quiet_round_;
    load_weight_ = 0;
  }
  schedule_exchange(quiet_round_);
}

void LendingService::record_requests(std::span<PlanJob* const> jobs) {
  for (const PlanJob* job : jobs) {
    // The admitted requests would hide a deficit, and retries would multiply it.
    if (job->is_background || job->refusal_count != 0) continue;
    request_count_ += job->count_requests();
    hot_request_count_ += job->hot_rows.size() - std::ranges::count(job->hot_rows, nullptr);
  }
  start_exchanges();
}

bool LendingService::handle_report(const GroupLoad& report) {
  const ClusterConfig& config = environment_.config;
  const auto is_rate = [](float rate) { return std::isfinite(rate) && rate >= 0; };
  if (!is_rate(report.demand) || !is_rate(report.hot_demand)) return false;
  // The coordinators adopt a new cluster file one after another.
  if (report.coordinator >= config.coordinators.size() || report.read_budget != config.read_budget)
    return true;
  const GroupId sender = config.coordinators[report.coordinator].group;
  const std::optional<size_t> sender_index = find_group_index(sender);
  if (sender == own_group_ || !sender_index) return true;
  Peer& peer = peers_[*sender_index];
  const Duration now = environment_.runtime.get_time();
  if (report.term < peer.term && now < peer.expiry_time) return true;
  peer = {report.coordinator,
          report.term,
          {report.demand, static_cast<double>(report.capacity), report.hot_demand},
          now + 2 * max_period_rounds_ * round_duration_ + config.timing.heartbeat_interval};
  for (const LentRounds& loan : report.loans) {
    if (loan.server < config.servers.size() && config.servers[loan.server].group == sender)
      scheduler_.get_copy_planner().get_loans().add_loan(get_round(), report, loan);
  }
  if (peer.load.is_busy()) start_exchanges();
  return true;
}

// The request rate sets the size of a loan. The backlog corrects it for folds, loads and coded reads.
GroupDemand LendingService::measure_demand() {
  const Round round = get_round();
  const auto elapsed = static_cast<double>(round - std::exchange(measurement_round_, round));
  double backlog = 0;
  for (const Position position : group_.readable)
    backlog += std::min(scheduler_.get_backlog(position, round), scheduler_.count_rounds(kHorizonQuanta));
  const double weight = elapsed / (elapsed + std::exchange(load_weight_, min_period_rounds_));
  const auto take_rate = [&](size_t& count) {
    return static_cast<double>(std::exchange(count, 0)) / elapsed;
  };
  load_.demand = std::lerp(
      load_.demand, take_rate(request_count_) + backlog / scheduler_.count_rounds(kHalfLifeQuanta), weight);
  load_.hot_demand = std::lerp(load_.hot_demand, take_rate(hot_request_count_), weight);
  load_.capacity = static_cast<double>(group_.readable.size() + scheduler_.get_copy_planner().count_spares());
  return load_;
}

void LendingService::exchange_reports() {
  const ClusterConfig& config = environment_.config;
  const Duration now = environment_.runtime.get_time();
  std::vector<GroupDemand> demands;
  demands.reserve(peers_.size());
  for (const Peer& peer : peers_) demands.push_back(now < peer.expiry_time ? peer.load : GroupDemand{});
  const GroupDemand own = demands[own_index_] = measure_demand();
  if (!group_.is_leading(now) || std::ranges::none_of(demands, &GroupDemand::is_busy)) return;
  const Round round = get_round();
  const uint32_t interval = schedule_exchange(round);

  const std::vector<double> loans = compute_loans(demands, own_index_);
  for (size_t peer_index = 0; peer_index < peers_.size(); ++peer_index) {
    const GroupId group = groups_[peer_index];
    Peer& peer = peers_[peer_index];
    GroupLoad report{environment_.index,
                     config.read_budget,
                     group_.view.term,
                     round,
                     static_cast<float>(own.demand),
                     static_cast<float>(own.hot_demand),
                     static_cast<uint32_t>(own.capacity)};
    if (now < peer.expiry_time) {
      report.loans = lend_rounds(peer_index, round, interval, loans[peer_index]);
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
std::vector<LentRounds> LendingService::lend_rounds(size_t borrower_index, Round round, uint32_t interval,
                                                    double tokens_per_round) {
  const auto position_count = static_cast<uint32_t>(group_.view.members.size());
  auto remaining_count = static_cast<uint32_t>(tokens_per_round * interval);
  const uint32_t rounds_per_member =
      std::max(interval / kMinLentShareDivisor, remaining_count / position_count + 1);
  std::vector<LentRounds> loans;
  for (uint32_t index = 0; index < position_count && remaining_count > 0; ++index) {
    const auto position =
        static_cast<Position>((borrower_index * position_count / peers_.size() + index) % position_count);
    if (!group_.readable.contains(position)) continue;
    std::vector<uint32_t> offsets =
        scheduler_.lend_rounds(position, round, std::min(rounds_per_member, remaining_count), interval);
    if (offsets.empty()) continue;
    BATCHSTORE_PROBE("copy.rounds_lent");
    remaining_count -= static_cast<uint32_t>(offsets.size());
    status_.lent_rounds += offsets.size();
    loans.push_back({group_.view.members[position].server, std::move(offsets)});
  }
  return loans;
}

}  // namespace batchstore
