// The faults of FaultInjector that slow, fail, damage or replace disks.
#include <spdlog/spdlog.h>

#include "simulation/simulate/fault_injector.h"
#include "simulation/simulate/random_options.h"

namespace batchstore::simulation {
namespace {

using namespace std::chrono_literals;

void damage_file(SimulatedDisk& disk, Random& random, const std::string& name_prefix) {
  using Disk = SimulatedDisk;
  const auto damage =
      random.draw_element({&Disk::flip_random_bit, &Disk::flip_random_bit, &Disk::flip_random_bit,
                           &Disk::zero_random_range, &Disk::truncate_random_file, &Disk::remove_random_file});
  (disk.*damage)(name_prefix);
}

void free_disk(ServerNode& server) {
  server.get_disk().get_behavior().capacity_bytes = DiskBehavior{}.capacity_bytes;
}

}  // namespace

void FaultInjector::fill_disk() {
  ServerNode& server = cluster_.servers[draw_server(faulty_servers_)];
  // With a capacity of 0, the reserve does not help either.
  const uint64_t allocated_bytes = server.get_disk().get_allocated_bytes();
  server.get_disk().get_behavior().capacity_bytes =
      random_.draw_element<uint64_t>({0, allocated_bytes, allocated_bytes});
  schedule_undo("fill the disk of " + server.get_name(), [&server] { free_disk(server); });
}

// Leaves about the store's headroom, so that the workload's writes and the copies of its snapshots fill the
// rest; or only the reserve; or takes what the reserve releases too.
void FaultInjector::fill_all_disks() {
  const uint64_t headroom_bytes = random_.draw_integer(900, 1100) << 10U;
  const auto free_bytes =
      random_.draw_element<std::optional<uint64_t>>({headroom_bytes, headroom_bytes, 0, std::nullopt});
  for (ServerNode& server : cluster_.servers) {
    SimulatedDisk& disk = server.get_disk();
    disk.get_behavior().capacity_bytes = free_bytes ? disk.get_allocated_bytes() + *free_bytes : 0;
  }
  schedule_undo("fill all disks", [this] { std::ranges::for_each(cluster_.servers, free_disk); });
}

void FaultInjector::stall_disk() {
  ServerNode& server = cluster_.servers[draw_server(faulty_servers_)];
  const Duration duration = random_.draw_log_duration(10ms, 2s);
  spdlog::info("stall the disk of {} for {} ms", server.get_name(), duration / 1ms);
  if (server.get_process() != nullptr) server.get_disk().stall_jobs(duration);
}

void FaultInjector::delay_disk_reads() {
  ServerNode& server = cluster_.servers[draw_server(faulty_servers_)];
  DiskBehavior& behavior = server.get_disk().get_behavior();
  behavior.read_job_delay = random_.draw_log_duration(100ms, 3s);
  schedule_undo(fmt::format("delay reads of {} by {} ms", server.get_name(), behavior.read_job_delay / 1ms),
                [&behavior] { behavior.read_job_delay = {}; });
}

void FaultInjector::fail_disk_operations() {
  ServerNode& server = cluster_.servers[draw_server(damaged_servers_)];
  DiskBehavior& behavior = server.get_disk().get_behavior();
  const bool fails_reads = random_.draw_boolean(0.5);
  (fails_reads ? behavior.read_error_probability : behavior.write_error_probability) = 0.2;
  schedule_undo((fails_reads ? "fail reads of " : "fail writes of ") + server.get_name(),
                [&server, &behavior] {
                  behavior.read_error_probability = 0;
                  behavior.write_error_probability = 0;
                  server.start();
                });
}

// As on shared storage. No stored byte is damaged, so nothing may be lost.
void FaultInjector::fail_reads_of_all_disks() {
  const double probability = random_.draw_element({0.2, 0.6, 1.0});
  for (ServerNode& server : cluster_.servers)
    server.get_disk().get_behavior().read_error_probability = probability;
  schedule_undo("fail reads of all disks", [this] {
    for (ServerNode& server : cluster_.servers) {
      server.get_disk().get_behavior().read_error_probability = 0;
      server.start();
    }
  });
}

void FaultInjector::corrupt_symbols() {
  for (const ServerId id : draw_servers(damaged_servers_)) {
    spdlog::info("corrupt symbols of server{}", id);
    corrupted_servers_.insert(id);
    for (uint64_t count = random_.draw_integer(1, 4); count > 0; --count) {
      SimulatedDisk& disk = cluster_.servers[id].get_disk();
      const std::vector<std::string> names = disk.list_files("symbols-");
      if (!names.empty() && random_.draw_boolean(0.3)) {
        const std::string& name = names[random_.draw_index(names.size())];
        disk.make_block_unreadable(name, random_.draw_index(4));
      } else {
        damage_file(disk, random_, "symbols-");
      }
    }
  }
}

void FaultInjector::restart_corrupted_servers() {
  for (const ServerId id : corrupted_servers_) {
    cluster_.servers[id].crash();
    cluster_.servers[id].start();
  }
}

// Damage to the end of a log looks like a torn write, so it can roll the server back.
void FaultInjector::corrupt_log() {
  ServerNode& server = cluster_.servers[draw_server(damaged_servers_)];
  schedule_undo("corrupt the log or checkpoint of " + server.get_name(), [&server] { server.start(); });
  server.crash();
  damage_file(server.get_disk(), random_, random_.draw_element({"log-", "checkpoint"}));
}

void FaultInjector::wipe_disk() {
  for (const ServerId id : draw_servers(damaged_servers_)) {
    ServerNode& server = cluster_.servers[id];
    schedule_undo("wipe the disk of " + server.get_name(), [&server] { server.start(); });
    server.crash();
    server.get_disk().wipe();
  }
}

void FaultInjector::archive_disk() {
  for (const ServerId id : draw_servers(damaged_servers_)) {
    spdlog::info("copy the disk of server{}", id);
    archive_[id] = cluster_.servers[id].get_disk().take_snapshot();
  }
}

void FaultInjector::restore_old_disk() {
  for (const ServerId id : draw_servers(damaged_servers_)) {
    if (!archive_.contains(id)) continue;
    ServerNode& server = cluster_.servers[id];
    schedule_undo("restore the copied disk of " + server.get_name(), [&server] { server.start(); });
    server.crash();
    restore_archived_disk(id);
  }
}

void FaultInjector::restore_archived_disk(ServerId id) {
  SimulatedDisk& disk = cluster_.servers[id].get_disk();
  if (random_.draw_boolean(0.6)) return disk.restore_snapshot(archive_.at(id));
  spdlog::info("the copy of server{} mixes old and new content", id);
  corrupted_servers_.insert(id);
  disk.restore_mixed_snapshot(archive_.at(id));
}

void FaultInjector::lose_symbol_writes() {
  const ServerId id = draw_server(damaged_servers_);
  SimulatedDisk& disk = cluster_.servers[id].get_disk();
  corrupted_servers_.insert(id);
  schedule_undo(fmt::format("lose symbol writes of server{}", id),
                [&disk, snapshot = disk.take_snapshot()] { disk.lose_writes(snapshot, "symbols-"); });
}

}  // namespace batchstore::simulation
