#include "coordinator/mtu_monitor.h"

#include <spdlog/spdlog.h>

#include "protocol/probe_padding.h"

namespace batchstore {
namespace {

constexpr size_t kSampledServerCount = 5;
// The timeout of a check, and the minimum period of the checks, in heartbeat intervals.
constexpr uint64_t kCheckTicks = 20;
// A later reply to the small probe indicates load, which would explain a timeout of the padded one.
constexpr uint64_t kMaxSmallReplyTicks = 4;
constexpr uint32_t kRequiredFailureCount = 3;

}  // namespace

void MtuMonitor::request_check() {
  is_check_requested_ = true;
  if (!timer_->is_set()) start_check();
}

void MtuMonitor::run_tick() {
  if (++elapsed_ticks_ < kCheckTicks)
    return timer_->set_deadline(context_.get_time() + context_.get_timing().heartbeat_interval);
  finish_check();
  if (is_check_requested_) start_check();
}

void MtuMonitor::reset_history() {
  timer_->cancel();
  close_probes();
  failure_counts_.clear();
  is_check_requested_ = loses_large_packets_ = delivers_large_packets_ = false;
}

// Coordinators that reach the same servers choose the same sample, so faulty servers fail all of them.
void MtuMonitor::start_check() {
  elapsed_ticks_ = 0;
  is_check_requested_ = false;
  timer_->set_deadline(context_.get_time() + context_.get_timing().heartbeat_interval);
  std::vector<ServerId> servers = context_.links.get_servers();
  std::erase_if(servers, [&](ServerId server) { return !context_.links.get_link(server).has_replied; });
  std::ranges::sort(servers, {}, [](ServerId server) { return mix_bits(server); });
  servers.resize(std::min(servers.size(), kSampledServerCount));
  Network& network = context_.environment.network;
  for (const ServerId server : servers) {
    const ConnectionId connection =
        network.connect(context_.environment.config.servers[server].address, *this);
    network.prioritize_connection(connection);
    context_.send(connection, LeaderProbe{});
    probes_.push_back({.server = server, .connection = connection});
  }
}

void MtuMonitor::finish_check() {
  auto previous_counts = std::exchange(failure_counts_, {});
  size_t failed_server_count = 0;
  for (const Probe& probe : probes_) {
    if (probe.state != ProbeState::kPaddedSent || probe.small_reply_ticks > kMaxSmallReplyTicks) continue;
    failure_counts_[probe.server] = previous_counts[probe.server] + 1;
    if (failure_counts_[probe.server] >= kRequiredFailureCount) ++failed_server_count;
  }
  if (2 * failure_counts_.size() > probes_.size()) is_check_requested_ = true;
  const bool was_losing = std::exchange(loses_large_packets_, 2 * failed_server_count > probes_.size());
  if (loses_large_packets_ && !was_losing) {
    spdlog::warn("large packets to {} of {} sampled servers are lost; check the MTU", failed_server_count,
                 probes_.size());
  }
  delivers_large_packets_ = std::ranges::count(probes_, ProbeState::kAnswered, &Probe::state) >
                            std::ranges::count(probes_, ProbeState::kPaddedSent, &Probe::state);
  close_probes();
}

void MtuMonitor::close_probes() {
  for (const Probe& probe : probes_) context_.environment.network.close(probe.connection);
  probes_.clear();
}

void MtuMonitor::on_frame(ConnectionId connection, Role /*peer_role*/, Bytes /*frame*/) {
  Probe& probe = *std::ranges::find(probes_, connection, &Probe::connection);
  if (std::exchange(probe.state, ProbeState::kAnswered) != ProbeState::kSmallSent) return;
  probe.state = ProbeState::kPaddedSent;
  probe.small_reply_ticks = elapsed_ticks_;
  context_.send(connection, make_probe_padding());
  context_.send(connection, LeaderProbe{});
}

void MtuMonitor::on_disconnect(ConnectionId connection, const absl::Status& /*cause*/) {
  std::ranges::find(probes_, connection, &Probe::connection)->state = ProbeState::kDisconnected;
}

}  // namespace batchstore
