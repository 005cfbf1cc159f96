#include "bench/server_samples.h"

#include <gtest/gtest.h>

namespace batchstore {
namespace {

const ClusterConfig kSampledConfig{.read_budget = 100};

// Two servers that each spend 50 tokens per second, and retain `get_bytes(seconds)`.
ServerSamples sample_phase(const LoadOptions& load, const std::function<double(double)>& get_bytes) {
  ServerSamples samples(kSampledConfig, load);
  for (Duration time{}; time < convert_to_duration(2 * load.seconds);
       time += std::chrono::milliseconds(100)) {
    if (!samples.is_due(time)) continue;
    const double seconds = convert_to_seconds(time);
    const ServerStatus server{.symbols_served = static_cast<uint64_t>(40 * seconds),
                              .maintenance_tokens = static_cast<uint64_t>(10 * seconds),
                              .retained_delta_bytes = static_cast<uint64_t>(get_bytes(seconds))};
    samples.add_sample(time, std::vector(2, server));
  }
  return samples;
}

TEST(ServerSamples, CountsMaintenanceTokensAndAllLiveServers) {
  const ServerSamples samples = sample_phase({.seconds = 6}, [](double) { return 0; });
  EXPECT_EQ(samples.get_token_capacity(), 200);
  EXPECT_NEAR(samples.get_token_rate(), 100, 2);
}

TEST(ServerSamples, DeferredFoldsAreNotSustained) {
  const LoadOptions load{.seconds = 6, .update_rate = 200};
  const auto reach_plateau = [](double seconds) { return 1e6 * std::min(seconds, 2.0); };
  const auto defer_a_fifth = [&](double seconds) { return 0.8 * reach_plateau(seconds) + 0.2e6 * seconds; };
  EXPECT_EQ(sample_phase(load, reach_plateau).check_sustained(), true);
  EXPECT_EQ(sample_phase(load, defer_a_fifth).check_sustained(), false);
  EXPECT_EQ(sample_phase({.seconds = 2, .update_rate = 200}, reach_plateau).check_sustained(), std::nullopt);
}

}  // namespace
}  // namespace batchstore
