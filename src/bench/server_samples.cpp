#include "bench/server_samples.h"

#include <algorithm>
#include <cmath>

namespace batchstore {
namespace {

constexpr double kSamplesPerPhase = 24;
// The deltas of a hot row are folded together, so the oldest is up to two retention periods old.
constexpr double kRetentionsPerThird = 2;
constexpr double kMaxRetainedGrowth = 0.1;

}  // namespace

double ServerSamples::get_min_seconds(const ClusterConfig& config, const LoadOptions& load) {
  return load.get_write_rate() == 0
             ? 0
             : 3 * kRetentionsPerThird * convert_to_seconds(config.timing.delta_retention);
}

bool ServerSamples::is_due(Duration time) const {
  const double due_seconds =
      samples_.empty() ? load_.seconds / 3 : samples_.back().seconds + load_.seconds / kSamplesPerPhase;
  return convert_to_seconds(time) >= due_seconds && convert_to_seconds(time) <= load_.seconds;
}

void ServerSamples::add_sample(Duration time, std::span<const ServerStatus> servers) {
  if (servers.empty()) return;
  Sample& sample = samples_.emplace_back(Sample{convert_to_seconds(time), servers.size()});
  for (const ServerStatus& server : servers) {
    sample.tokens += server.symbols_served + server.maintenance_tokens;
    sample.retained_delta_bytes += server.retained_delta_bytes;
  }
}

// A busy server may miss a sample, which must not lower the roofline.
double ServerSamples::get_token_capacity() const {
  if (samples_.empty()) return 0;
  return static_cast<double>(std::ranges::max(samples_, {}, &Sample::server_count).server_count) *
         config_.read_budget;
}

double ServerSamples::get_token_rate() const {
  double tokens = 0;
  double seconds = 0;
  for (size_t index = 1; index < samples_.size(); ++index) {
    const Sample& first = samples_[index - 1];
    const Sample& last = samples_[index];
    if (first.server_count != last.server_count || last.tokens < first.tokens) continue;
    tokens += static_cast<double>(last.tokens - first.tokens);
    seconds += last.seconds - first.seconds;
  }
  return seconds == 0 ? 0 : tokens / seconds;
}

std::optional<bool> ServerSamples::check_sustained() const {
  if (load_.get_write_rate() == 0) return true;
  if (samples_.size() < 2 || load_.seconds < get_min_seconds(config_, load_)) return std::nullopt;
  double earlier_bytes = 0;
  double later_bytes = 0;
  for (size_t index = 0; index < samples_.size() / 2; ++index) {
    earlier_bytes += static_cast<double>(samples_[index].retained_delta_bytes);
    later_bytes += static_cast<double>(samples_[samples_.size() - 1 - index].retained_delta_bytes);
  }
  // Arrivals are Poisson, so the two sums differ by chance. This is about two standard deviations.
  const double noise = 2 / std::sqrt(load_.get_write_rate() * load_.seconds / 3);
  return later_bytes - earlier_bytes <= std::max(kMaxRetainedGrowth, noise) * later_bytes;
}

}  // namespace batchstore
