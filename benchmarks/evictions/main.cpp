// Measures the time that residual distances take on a leader's thread. See docs/codes.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <numeric>
#include <random>

#include "coordinator/membership_policy.h"

namespace batchstore {
namespace {

constexpr int kTrialCount = 21;
constexpr size_t kHeartbeatCount = 40;

double measure_microseconds(const auto& function) {
  const auto start_time = std::chrono::steady_clock::now();
  function();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time).count();
}

double find_median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

// Nearly half of the members fail at once. With more, a leader chooses no view.
void measure_layout(const std::shared_ptr<const Layout>& layout) {
  const LayoutParameters& parameters = layout->get_parameters();
  ClusterConfig config;
  config.servers.resize(parameters.position_count);
  GroupView view{.epoch = 1,
                 .term = 1,
                 .skip_limit = compute_max_skip_limit(parameters, config.limits.skipped_holder_percent)};
  for (ServerId server = 0; server < parameters.position_count; ++server)
    view.members.push_back({.server = server});
  std::vector<Position> positions(parameters.position_count);
  std::iota(positions.begin(), positions.end(), 0);
  std::mt19937 random(std::random_device{}());
  std::vector<double> distance_times;
  std::vector<double> first_times;
  std::vector<double> last_times;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    std::ranges::shuffle(positions, random);
    MembershipInput input{.now = std::chrono::seconds(1)};
    for (const Position position : std::span(positions).first((positions.size() - 1) / 2))
      input.failed.insert(position);
    GroupState group(layout, config, view, {});
    MembershipPolicy policy(group);
    distance_times.push_back(measure_microseconds([&] { layout->compute_residual_distance(input.failed); }));
    std::vector<double> view_times(kHeartbeatCount);
    for (double& time : view_times)
      time = measure_microseconds([&] { group.view = policy.choose_view(input); });
    first_times.push_back(view_times.front());
    last_times.push_back(view_times.back());
  }
  fmt::print("{:40} {:8.1f} {:10.0f} {:10.0f}\n", parameters.spec, find_median(distance_times),
             find_median(first_times), find_median(last_times));
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) {
  CLI::App app(
      "Prints the median time of one residual distance, and of a leader's first and last choice of a view");
  std::vector<std::string> specs = {"simplex15,simplex15"};
  uint32_t server_count = 480;
  app.add_option("SPEC", specs, "The layouts");
  app.add_option("--servers", server_count, "The cluster's size");
  CLI11_PARSE(app, argc, argv);
  fmt::print("{:40} {:>8} {:>10} {:>10}\n", "microseconds", "distance", "first view", "last view");
  for (const std::string& spec : specs) {
    const auto layout = batchstore::make_layout(spec, server_count);
    if (!layout.ok()) {
      fmt::print(stderr, "{}\n", layout.status().ToString());
      return 1;
    }
    batchstore::measure_layout(*layout);
  }
}
