#include "flow_bound.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "scheduler/set_selector.h"

namespace batchstore::model {
namespace {

constexpr size_t kSampleRows = 4'000'000;
constexpr int kPhaseCount = 1000;
constexpr double kStepSize = 0.05;  // The relative price increase per unit of a server's capacity.
constexpr double kMaxPiece = 0.25;  // The most flow that is routed at one set of prices.

// Reads per requested row, by (pattern, position).
using Demands = std::map<std::pair<Pattern, Position>, double>;

// Garg and Koenemann's multiplicative weights: route the demands over and over along the cheapest sets, and
// raise each server's price exponentially with its flow.
class FlowSolver {
 public:
  FlowSolver(const Scenario& scenario, const PositionSet& down, const Demands& demands)
      : selector_(scenario.layout),
        prices_(scenario.get_position_count(), 1),
        flows_(prices_.size()),
        price_sums_(prices_.size()) {
    for (const Position position : down) prices_[position] = kUnavailablePrice;
    for (const auto& [key, rate] : demands) {
      const SymbolRequest request{key.first, key.second};
      if (!selector_.select_set(request, prices_, 0).empty()) demands_.emplace_back(request, rate);
    }
  }

  FlowBound solve_flow() {
    double upper = evaluate_dual(prices_);
    double routed_load = 0;
    for (int phase = 0; phase < kPhaseCount; ++phase) {
      route_demands(upper);
      normalize_prices();
      routed_load += upper;
      if (phase % 8 == 0) upper = std::min({upper, evaluate_dual(prices_), evaluate_dual(price_sums_)});
      if (phase == kPhaseCount / 2) {  // The first half only finds the prices.
        routed_load = 0;
        std::ranges::fill(flows_, 0);
        std::ranges::fill(price_sums_, 0);
      }
    }
    return {.lower = routed_load / std::ranges::max(flows_), .upper = upper};
  }

 private:
  // Weak duality: at any prices, load * (a row's least cost) cannot exceed the price of all tokens of a
  // round.
  double evaluate_dual(std::span<const float> prices) {
    double supply = 0;
    for (const float price : prices) supply += price == kUnavailablePrice ? 0 : price;
    double cost = 0;
    for (const auto& [request, rate] : demands_) {
      for (const Position position : selector_.select_set(request, prices, 0))
        cost += rate * prices[position];
    }
    return supply / cost;
  }

  void route_demands(double load) {
    for (const auto& [request, rate] : demands_) {
      const int piece_count = static_cast<int>(rate * load / kMaxPiece) + 1;
      const double flow = rate * load / piece_count;
      const auto factor = static_cast<float>(std::exp(kStepSize * flow));
      for (int piece = 0; piece < piece_count; ++piece) {
        for (const Position position : selector_.select_set(request, prices_, 0)) {
          flows_[position] += flow;
          prices_[position] *= factor;
        }
      }
    }
  }

  void normalize_prices() {
    float max_price = 0;
    for (const float price : prices_) max_price = std::max(max_price, price == kUnavailablePrice ? 0 : price);
    for (size_t position = 0; position < prices_.size(); ++position) {
      prices_[position] = std::max(prices_[position] / max_price, 1e-9F);
      price_sums_[position] += prices_[position];
    }
  }

  SetSelector selector_;
  std::vector<std::pair<SymbolRequest, double>> demands_;
  std::vector<float> prices_;
  std::vector<double> flows_;
  std::vector<float> price_sums_;
};

}  // namespace

FlowBound compute_flow_bound(const Scenario& scenario, Trace& trace) {
  const bool is_replicated = scenario.layout->get_parameters().is_replicated;
  const size_t batch_count = kSampleRows / scenario.workload.batch_size;
  std::vector<Demands> demands(scenario.get_group_count());
  for (size_t batch = 0; batch < batch_count; ++batch) {
    for (const TraceRead read : trace.get_batch(batch)) {
      // Requests with the same recovery sets share one entry.
      const auto key = is_replicated
                           ? std::pair(read.pattern, scenario.layout->get_plain_position(read.pattern, 0))
                           : std::pair(Pattern{0}, read.position);
      demands[read.group][key] += 1 / static_cast<double>(batch_count * scenario.workload.batch_size);
    }
  }
  FlowBound bound{INFINITY, INFINITY};
  const double capacity = std::max(0.0, 1 - scenario.get_maintenance_share());
  for (GroupId group = 0; group < demands.size(); ++group) {
    if (demands[group].empty()) continue;
    const FlowBound flow = FlowSolver(scenario, trace.get_down_positions(group), demands[group]).solve_flow();
    bound = {std::min(bound.lower, capacity * flow.lower), std::min(bound.upper, capacity * flow.upper)};
  }
  return bound;
}

}  // namespace batchstore::model
