#include "simulation/cluster/cpu_starvation.h"

namespace batchstore::simulation {

CpuStarvation::CpuStarvation(SimulatedCluster& cluster, uint64_t seed) : cluster_(cluster), random_(seed) {
  cluster.world.links.set_delay_hook(
      [this](const Host& source, const Host& destination) { return queue_frame(source, destination); });
}

void CpuStarvation::start_pauses(Node& node, double share, Duration max_pause) {
  EventQueue& events = cluster_.world.events;
  const auto draw_pause = [&] { return random_.draw_log_duration(std::chrono::milliseconds(1), max_pause); };
  const Duration pause = draw_pause();
  const auto run_time = std::chrono::duration_cast<Duration>(draw_pause() * (1 - share) / share);
  node.pause();
  events.schedule_after(pause, [&node] { node.resume(); });
  events.schedule_after(pause + run_time, [=, this, &node, restore_count = restore_count_] {
    if (restore_count == restore_count_) start_pauses(node, share, max_pause);
  });
}

void CpuStarvation::limit_frame_rate(ServerId server, double frames_per_second) {
  const Host& host = cluster_.world.links.get_host(cluster_.servers[server].get_name());
  queues_[host.index].service_time =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(1 / frames_per_second));
}

void CpuStarvation::restore_servers() {
  ++restore_count_;
  queues_.clear();
}

Duration CpuStarvation::queue_frame(const Host& source, const Host& destination) {
  const auto entry = queues_.find(destination.index);
  if (entry == queues_.end() || !source.name.starts_with("client")) return {};
  SocketQueue& queue = entry->second;
  const Duration now = cluster_.world.events.get_time();
  queue.end_time = std::max(queue.end_time, now) + queue.service_time;
  return queue.end_time - now;
}

}  // namespace batchstore::simulation
