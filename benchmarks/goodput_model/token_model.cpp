#include "token_model.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "scheduler/round_scheduler.h"

namespace batchstore::model {
namespace {

constexpr double kTimeoutRounds = 100;  // A batch fails if a retry would come later than this.
constexpr Round kMaxSpareBacklog = 8;   // Beyond this, a read goes to the group instead of a spare.
constexpr int kSearchSteps = 10;

double get_quantile(std::vector<float>& values, double quantile) {
  if (values.empty()) return INFINITY;
  const auto nth = values.begin() + static_cast<ptrdiff_t>(quantile * static_cast<double>(values.size()));
  std::ranges::nth_element(values, nth);
  return *nth;
}

class TokenModel {
 public:
  TokenModel(const Scenario& scenario, Trace& trace, double offered_load)
      : scenario_(scenario), trace_(trace), offered_load_(offered_load), random_(~scenario.seed) {
    const uint32_t position_count = scenario.get_position_count();
    const uint32_t spare_count = scenario.server_count % position_count / scenario.get_group_count();
    for (GroupId group = 0; group < scenario.get_group_count(); ++group) {
      groups_.push_back({.scheduler = RoundScheduler(scenario.layout, {}),
                         .maintenance_debts = std::vector<double>(position_count),
                         .spare_free_rounds = std::vector<Round>(spare_count)});
      groups_.back().scheduler.set_down_positions(trace.get_down_positions(group));
    }
  }

  RunResult run_rounds() {
    for (; round_ < scenario_.round_count + kTimeoutRounds; ++round_) {
      submit_arrivals();
      for (const auto& [batch, group, refusal_count] : retries_[round_]) {
        submit_batch(batch, group, group + 1, refusal_count);
      }
      retries_.erase(round_);
      for (GroupId group = 0; group < groups_.size(); ++group) {
        if (round_ % scenario_.heartbeat_rounds == 0) grant_maintenance(groups_[group]);
        plan_jobs(group);
      }
    }
    return summarize_run();
  }

 private:
  struct Group {
    RoundScheduler scheduler;
    std::vector<double> maintenance_debts;  // Tokens, by position.
    std::vector<Round> spare_free_rounds;
    std::vector<PlanJob> jobs;    // Reused from round to round.
    std::vector<size_t> batches;  // Of the jobs submitted in this round.
  };

  struct Batch {
    double arrival = 0;
    double end = 0;
  };

  void submit_arrivals() {
    const Workload& workload = scenario_.workload;
    const double mean_gap = workload.burst_size * workload.batch_size / offered_load_;
    while (next_arrival_ < static_cast<double>(std::min<Round>(round_, scenario_.round_count))) {
      for (uint32_t i = 0; i < workload.burst_size; ++i) {
        batches_.push_back({next_arrival_, next_arrival_});
        submit_batch(batches_.size() - 1, 0, scenario_.get_group_count());
      }
      next_arrival_ += mean_gap * (workload.is_periodic ? 1 : std::exponential_distribution<>()(random_));
    }
  }

  // Adds the batch's reads to one job in each group from `first_group` up to `end_group`.
  void submit_batch(size_t batch, GroupId first_group, GroupId end_group, uint32_t refusal_count = 0) {
    for (const TraceRead read : trace_.get_batch(batch)) {
      if (read.group < first_group || read.group >= end_group) continue;
      Group& group = groups_[read.group];
      if (try_read_from_spare(group, read, batches_[batch])) continue;
      if (group.batches.empty() || group.batches.back() != batch) {
        group.batches.push_back(batch);
        if (group.jobs.size() < group.batches.size()) group.jobs.emplace_back();
        group.jobs[group.batches.size() - 1].requests.clear();
        group.jobs[group.batches.size() - 1].refusal_count = refusal_count;
      }
      group.jobs[group.batches.size() - 1].requests.push_back({read.pattern, read.position});
    }
  }

  bool try_read_from_spare(Group& group, TraceRead read, Batch& batch) {
    std::vector<Round>& spares = group.spare_free_rounds;
    if (scenario_.spare_use == SpareUse::kNone || spares.empty()) return false;
    auto spare = spares.end();
    if (scenario_.spare_use == SpareUse::kHotRows) {
      if (read.is_hot) spare = std::ranges::min_element(spares);
    } else if (const size_t stride = scenario_.get_position_count() / spares.size() + 1;
               read.position % stride == 0) {
      spare = spares.begin() + static_cast<ptrdiff_t>(read.position / stride);
    }
    if (spare == spares.end() || *spare > round_ + kMaxSpareBacklog) return false;
    *spare = std::max(*spare, round_) + 1;
    batch.end = std::max(batch.end, static_cast<double>(*spare));
    ++read_count_;
    ++token_count_;
    return true;
  }

  void grant_maintenance(Group& group) const {
    std::vector<Round> rounds;
    for (Position position = 0; position < scenario_.get_position_count(); ++position) {
      double& debt = group.maintenance_debts[position];
      debt += scenario_.get_maintenance_share() * scenario_.heartbeat_rounds;
      const auto count = static_cast<uint32_t>(debt);
      std::vector<RoundRange> idle_ranges;
      group.scheduler.claim_idle_rounds(position, round_, count, idle_ranges);
      uint32_t idle_count = 0;
      for (const RoundRange range : idle_ranges) idle_count += static_cast<uint32_t>(range.count);
      rounds.clear();
      group.scheduler.reserve_rounds(position, round_, count - idle_count, scenario_.heartbeat_rounds,
                                     rounds);
      debt -= static_cast<double>(idle_count + rounds.size());
    }
  }

  void plan_jobs(GroupId group_id) {
    Group& group = groups_[group_id];
    if (group.batches.empty()) return;
    job_pointers_.clear();
    for (size_t i = 0; i < group.batches.size(); ++i) job_pointers_.push_back(&group.jobs[i]);
    group.scheduler.plan_round(round_, job_pointers_);
    for (size_t i = 0; i < group.batches.size(); ++i)
      record_result(group.jobs[i], group.batches[i], group_id);
    group.batches.clear();
  }

  void record_result(const PlanJob& job, size_t batch_index, GroupId group) {
    Batch& batch = batches_[batch_index];
    if (job.retry_after_rounds != 0) {
      ++refused_count_;
      const Round retry_round = round_ + job.retry_after_rounds;
      if (static_cast<double>(retry_round) < batch.arrival + kTimeoutRounds) {
        retries_[retry_round].emplace_back(batch_index, group, job.refusal_count + 1);
      } else {
        batch.end = INFINITY;
      }
      return;
    }
    uint32_t last_offset = 0;
    for (const Grant grant : job.grants) last_offset = std::max<uint32_t>(last_offset, grant.round_offset);
    plan_latencies_.push_back(static_cast<float>(last_offset + 1));
    batch.end = std::max(batch.end, static_cast<double>(round_ + last_offset + 1));
    if (std::ranges::find(job.set_sizes, 0) != job.set_sizes.end()) batch.end = INFINITY;
    read_count_ += static_cast<double>(job.requests.size());
    token_count_ += static_cast<double>(job.grants.size());
    if (round_ <= scenario_.round_count) reads_in_time_ = read_count_;
  }

  RunResult summarize_run() {
    std::vector<float> latencies;
    double offered_reads = 0;
    for (size_t i = 0; i < batches_.size(); ++i) {
      latencies.push_back(static_cast<float>(batches_[i].end - batches_[i].arrival));
      offered_reads += static_cast<double>(trace_.get_batch(i).size());
    }
    const double rows_per_read =
        static_cast<double>(batches_.size()) * scenario_.workload.batch_size / offered_reads;
    return {
        .offered_load = offered_load_,
        .throughput = reads_in_time_ * rows_per_read / scenario_.round_count,
        .p50_latency = get_quantile(latencies, 0.5),
        .p99_latency = get_quantile(latencies, 0.99),
        .p99_plan_latency = get_quantile(plan_latencies_, 0.99),
        .tokens_per_read = token_count_ / read_count_,
        .refused_fraction = refused_count_ / (refused_count_ + static_cast<double>(plan_latencies_.size()))};
  }

  const Scenario& scenario_;
  Trace& trace_;
  double offered_load_;
  std::mt19937_64 random_;
  std::vector<Group> groups_;
  Round round_ = 0;
  double next_arrival_ = 0;
  std::vector<Batch> batches_;
  std::map<Round, std::vector<std::tuple<size_t, GroupId, uint32_t>>> retries_;
  std::vector<PlanJob*> job_pointers_;
  std::vector<float> plan_latencies_;
  double read_count_ = 0;
  double reads_in_time_ = 0;  // Admitted while batches were still arriving.
  double token_count_ = 0;
  double refused_count_ = 0;
};

}  // namespace

RunResult run_at_load(const Scenario& scenario, Trace& trace, double offered_load) {
  return TokenModel(scenario, trace, offered_load).run_rounds();
}

RunResult find_goodput(const Scenario& scenario, Trace& trace, double max_load) {
  RunResult best;
  for (int step = 0; step < kSearchSteps && max_load > 0; ++step) {
    const RunResult result = run_at_load(scenario, trace, (best.offered_load + max_load) / 2);
    if (result.p99_latency <= kLatencyBoundRounds) {
      best = result;
    } else {
      max_load = result.offered_load;
    }
  }
  return best;
}

}  // namespace batchstore::model
