#include "coordinator/leader_prober.h"

#include <spdlog/spdlog.h>

#include "common/check.h"
#include "protocol/probe_padding.h"

namespace batchstore {
namespace {

constexpr size_t kSampledServerCount = 5;
// Frequent probes meet short pauses and rare losses.
constexpr int kTicksPerHeartbeat = 10;
constexpr uint64_t kTicksPerInterval = uint64_t{2} * kTicksPerHeartbeat;
constexpr uint32_t kSlowIntervalCount = 10;
constexpr uint64_t kTicksPerPadding = 2 * kTicksPerInterval * kSlowIntervalCount;

}  // namespace

void LeaderProber::record_report(const LeaderStamp& stamp) {
  const std::vector<NodeConfig>& coordinators = context_.environment.config.coordinators;
  if (stamp.coordinator >= coordinators.size() || stamp.coordinator == context_.environment.index) return;
  report_time_ = context_.get_time();
  if (!policy_ || stamp.term != term_) begin_check(stamp);
}

void LeaderProber::begin_check(const LeaderStamp& stamp) {
  BATCHSTORE_PROBE("standby.leader_checked");
  end_check();
  term_ = stamp.term;
  // If the load itself fills a leader's link, each successor is as slow.
  policy_.emplace(HealthPolicy::Options{
      kSlowIntervalCount << (2U * std::min(stamp.takeover.backoff_level, TakeoverDelay::kMaxBackoffLevel))});
  const ClusterConfig& config = context_.environment.config;
  targets_.push_back({config.coordinators[stamp.coordinator].address});
  // Coordinators that reach the same servers choose the same sample, so faulty servers affect all of them.
  std::vector<ServerId> servers = context_.links.get_servers();
  std::erase_if(servers, [&](ServerId server) { return !context_.links.get_link(server).has_replied; });
  std::ranges::sort(servers, {}, [](ServerId server) { return mix_bits(server); });
  servers.resize(std::min(servers.size(), kSampledServerCount));
  for (const ServerId server : servers) targets_.push_back({config.servers[server].address});
  tick_count_ = 0;
  tick_time_ = context_.get_time();
  timer_->set_deadline(tick_time_);
}

void LeaderProber::end_check() {
  timer_->cancel();
  for (const Target& target : std::exchange(targets_, {}))
    context_.environment.network.close(target.connection);
  policy_.reset();
}

void LeaderProber::run_tick() {
  const Duration now = context_.get_time();
  const Duration own_pause = now - tick_time_;
  tick_time_ = now + context_.get_timing().heartbeat_interval / kTicksPerHeartbeat;
  timer_->set_deadline(tick_time_);
  // The probes must not take much from a leader that is only overloaded.
  const bool has_passed =
      tick_count_ >= kTicksPerInterval * kSlowIntervalCount && !policy_->is_suspected(kLeaderPeer);
  for (Target& target : targets_) {
    record_delay(target, std::max(own_pause, now - target.send_time.value_or(now)));
    if (!has_passed || tick_count_ % kTicksPerHeartbeat == 0) probe_target(target);
  }
  if (++tick_count_ % kTicksPerInterval == 0) end_interval();
}

void LeaderProber::probe_target(Target& target) {
  Network& network = context_.environment.network;
  if (target.connection == 0) {
    if (tick_count_ % kTicksPerInterval != 0) return;
    target.connection = network.connect(target.address, *this);
    network.prioritize_connection(target.connection);
  }
  if (target.send_time) return;
  target.send_time = context_.get_time();
  const bool is_padded = target.has_replied && tick_count_ >= target.padding_tick;
  if (is_padded) target.padding_tick = tick_count_ + kTicksPerPadding;
  const size_t padding_bytes = is_padded ? kProbePaddingBytes : 0;
  context_.send(target.connection,
                LeaderProbe{{.send_time = *target.send_time}, std::string(padding_bytes, ' ')});
}

// The first reply includes the handshake, which waits for those of starting clients.
void LeaderProber::record_delay(const Target& target, Duration delay) {
  if (target.has_replied)
    policy_->record_delay(static_cast<HealthPolicy::Peer>(&target - targets_.data()), delay);
}

void LeaderProber::end_interval() {
  const Duration now = context_.get_time();
  if (now - report_time_ > 2 * kLateLeaderReportInterval) return end_check();
  const bool was_slow = is_slow(term_);
  policy_->end_interval(now, kLateLeaderDelay);
  if (was_slow || !is_slow(term_)) return;
  BATCHSTORE_PROBE("standby.leader_slow");
  spdlog::warn(
      "the leader of term {} at {} answers far later than the servers; check its CPU time, its link and its "
      "MTU",
      term_, targets_[kLeaderPeer].address);
  on_slow_leader_();
}

LeaderProber::Target& LeaderProber::find_target(ConnectionId connection) {
  const auto target = std::ranges::find(targets_, connection, &Target::connection);
  BATCHSTORE_CHECK(target != targets_.end());
  return *target;
}

void LeaderProber::on_frame(ConnectionId connection, Role /*peer_role*/, Bytes frame) {
  Target& target = find_target(connection);
  // A server also sends unrequested replies.
  if (LeaderProbeReply reply; !decode_message(frame, reply) || reply.request_time != target.send_time) return;
  record_delay(target, context_.get_time() - *target.send_time);
  target.send_time.reset();
  target.has_replied = true;
}

void LeaderProber::on_disconnect(ConnectionId connection, const absl::Status& /*cause*/) {
  Target& target = find_target(connection);
  target = {std::move(target.address)};
}

}  // namespace batchstore
