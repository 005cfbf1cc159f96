#include "simulation/world/world.h"

#include <utility>

namespace batchstore::simulation {

Process::Process(World& world, std::string_view host, Role role, const ClockOptions& clock)
    : host_(world.links.get_host(host)),
      runtime_(std::make_shared<SimulatedRuntime>(world.events, host_.name, clock)),
      network_(world.links, host_, runtime_, role),
      metadata_(world.metadata, world.links, host_, runtime_) {
  if (!std::exchange(host_.is_powered, true)) world.links.retry_held_frames();
}

void Process::crash() {
  runtime_->crash();
  network_.abort_connections(/*is_silent=*/!host_.is_powered);
}

void Process::lose_power() {
  host_.is_powered = false;
  crash();
}

}  // namespace batchstore::simulation
