// A seeded, single-threaded world of simulated processes. Equal seeds and calls give equal executions.
//
//   World world(seed);
//   Process process(world, "server0", Role::kNode);
//   process.get_network().listen("server0:1", handler);
//   world.links.block_link("client0", "server0");
//   bool is_done = world.events.run_until([&] { return handler.has_reply; }, std::chrono::seconds(1));
#pragma once

#include "simulation/world/simulated_metadata.h"
#include "simulation/world/simulated_network.h"

namespace batchstore::simulation {

// Must outlive its processes.
struct World {
  explicit World(uint64_t seed) : events(seed), links(events) { links.get_host(kMetadataHost); }

  EventQueue events;
  Links links;
  MetadataService metadata;
};

// One incarnation of a process. To simulate a crash, call crash() and then destroy the objects that use the
// process, so that their destructors send nothing. To restart, create another Process on the same host.
class Process {
 public:
  // Powers the host on. `role` is what the peers of outgoing connections see.
  Process(World& world, std::string_view host, Role role, const ClockOptions& clock = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { crash(); }

  SimulatedRuntime& get_runtime() { return *runtime_; }
  SimulatedNetwork& get_network() { return network_; }
  MetadataStore& get_metadata() { return metadata_; }

  // No callback runs afterwards. Peers see their connections reset.
  void crash();
  // Like crash(), but the host answers nothing until another process starts on it.
  void lose_power();

 private:
  Host& host_;
  std::shared_ptr<SimulatedRuntime> runtime_;
  SimulatedNetwork network_;
  SimulatedMetadataStore metadata_;
};

}  // namespace batchstore::simulation
