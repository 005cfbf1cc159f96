#include "simulation/cluster/cpu_starvation.h"

namespace batchstore::simulation {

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
  const auto cost =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(1 / frames_per_second));
  get_host(server).processor = std::make_shared<Processor>(Processor::Costs{.client_frame = cost});
}

void CpuStarvation::restore_servers() {
  ++restore_count_;
  for (ServerId server = 0; server < cluster_.servers.size(); ++server) get_host(server).processor.reset();
}

Host& CpuStarvation::get_host(ServerId server) {
  return cluster_.world.links.get_host(cluster_.servers[server].get_name());
}

}  // namespace batchstore::simulation
