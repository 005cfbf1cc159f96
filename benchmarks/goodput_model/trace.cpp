#include "trace.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace batchstore::model {
namespace {

constexpr uint64_t kRowCount = 2'000'000'000;

TableSpec make_table(const Scenario& scenario) {
  const auto id = static_cast<TableId>(scenario.seed);
  return {.id = id,
          .options = {.row_count = kRowCount, .dimension = 1024},
          .shard_groups = assign_shards(id, scenario.get_group_count())};
}

}  // namespace

Trace::Trace(const Scenario& scenario)
    : scenario_(scenario),
      placement_(make_table(scenario), scenario.layout->get_parameters()),
      random_(scenario.seed),
      down_(scenario.get_group_count()) {
  std::vector<ServerId> servers(scenario.server_count);
  std::iota(servers.begin(), servers.end(), 0);
  std::ranges::shuffle(servers, random_);
  for (const ServerId server : std::span(servers).first(scenario.workload.down_count)) {
    const GroupId group = server / scenario.get_position_count();
    if (group < down_.size()) down_[group].insert(server % scenario.get_position_count());
  }
}

std::span<const TraceRead> Trace::get_batch(size_t index) {
  while (batch_starts_.size() <= index + 1) append_batch();
  return std::span(reads_).subspan(batch_starts_[index], batch_starts_[index + 1] - batch_starts_[index]);
}

// Inverts the distribution of a continuous power law and rounds to the nearest rank, counted from 1. The
// lower limit of 0.55 makes rank 1 about as likely as under the discrete law.
uint64_t Trace::draw_rank() {
  constexpr double kLowerLimit = 0.55;
  const double uniform = std::uniform_real_distribution<>()(random_);
  const double power = 1 - scenario_.workload.zipf_exponent;
  const double log_range = std::log(kRowCount / kLowerLimit);
  const double log_rank =
      power == 0 ? uniform * log_range : std::log1p(uniform * std::expm1(power * log_range)) / power;
  return static_cast<uint64_t>(std::llround(kLowerLimit * std::exp(log_rank)));
}

void Trace::append_batch() {
  const Workload& workload = scenario_.workload;
  ranks_.clear();
  for (uint32_t i = 0; i < workload.batch_size; ++i) {
    const uint64_t rank = draw_rank();
    if (workload.keeps_duplicates || std::ranges::find(ranks_, rank) == ranks_.end()) ranks_.push_back(rank);
  }
  const uint64_t phase = workload.hot_set_batches == 0 ? 0 : batch_starts_.size() / workload.hot_set_batches;
  const uint64_t hot_set_seed = mix_bits(mix_bits(scenario_.seed) + phase);
  for (const uint64_t rank : ranks_) {
    const RowLocation location = placement_.locate_row(mix_bits(hot_set_seed + rank) % kRowCount);
    reads_.push_back({location.pattern, scenario_.layout->get_plain_position(location.pattern, location.slot),
                      static_cast<uint16_t>(location.group), rank <= kSpareHotRows});
  }
  batch_starts_.push_back(reads_.size());
}

}  // namespace batchstore::model
