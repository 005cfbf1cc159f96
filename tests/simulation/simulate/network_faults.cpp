// The faults of FaultInjector that block, delay or reset connections.
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "simulation/simulate/fault_injector.h"

namespace batchstore::simulation {

using namespace std::chrono_literals;

void FaultInjector::block_links(const std::string& description,
                                std::vector<std::pair<std::string, std::string>> links,
                                std::optional<Duration> duration) {
  for (const auto& [source, destination] : links) cluster_.world.links.block_link(source, destination);
  schedule_undo(
      description,
      [this, links = std::move(links)] {
        for (const auto& [source, destination] : links)
          cluster_.world.links.unblock_link(source, destination);
      },
      duration);
}

void FaultInjector::isolate_node() {
  const std::string& name = draw_node().get_name();
  const bool blocks_output = random_.draw_boolean(0.7);
  const bool blocks_input = !blocks_output || random_.draw_boolean(0.6);
  // A deposed leader that clients and gateways can still reach is the one that could serve stale plans.
  const bool spares_clients = random_.draw_boolean(0.5);
  std::vector<std::pair<std::string, std::string>> links;
  for (const std::string& host : list_hosts()) {
    if (spares_clients && (host.starts_with("client") || host.starts_with("gateway"))) continue;
    if (blocks_output) links.emplace_back(name, host);
    if (blocks_input) links.emplace_back(host, name);
  }
  block_links(fmt::format("isolate {}: output {}, input {}, except from clients {}", name, blocks_output,
                          blocks_input, spares_clients),
              std::move(links));
}

void FaultInjector::block_random_links() {
  const std::string& name = draw_node().get_name();
  const double probability = random_.draw_element({0.1, 0.5});
  std::vector<std::pair<std::string, std::string>> links;
  for (const std::string& host : list_hosts()) {
    if (host == name || !random_.draw_boolean(probability)) continue;
    random_.draw_boolean(0.5) ? links.emplace_back(name, host) : links.emplace_back(host, name);
  }
  block_links(fmt::format("block {}", links), links);
}

void FaultInjector::split_cluster() {
  std::vector<std::string> hosts = list_hosts();
  if (random_.draw_boolean(0.4)) hosts.resize(cluster_.servers.size());  // The leader reaches both sides.
  random_.shuffle_elements(hosts);
  const std::span<const std::string> side = std::span(hosts).first(random_.draw_integer(1, hosts.size() / 2));
  const bool is_symmetric = random_.draw_boolean(0.7);
  std::vector<std::pair<std::string, std::string>> links;
  for (const std::string& source : side) {
    for (const std::string& destination : std::span(hosts).subspan(side.size())) {
      links.emplace_back(source, destination);
      if (is_symmetric) links.emplace_back(destination, source);
    }
  }
  block_links(fmt::format("split off {}: symmetric {}", side, is_symmetric), std::move(links));
}

void FaultInjector::delay_node() {
  Host& host = cluster_.world.links.get_host(draw_node().get_name());
  // A slow leader keeps its lease, and slows every lookup.
  const bool is_limited = mode_ == FaultMode::kSurvivable && host.name.starts_with("coordinator");
  host.extra_delay = random_.draw_log_duration(1ms, is_limited ? 5ms : 500ms);
  schedule_undo(fmt::format("delay {} by {} ms", host.name, host.extra_delay / 1ms),
                [&host] { host.extra_delay = {}; });
}

void FaultInjector::delay_random_frames() {
  NetworkOptions& options = cluster_.world.links.get_options();
  options.spike_probability = random_.draw_element({0.002, 0.02, 0.2});
  options.max_spike_delay = random_.draw_log_duration(10ms, 500ms);
  schedule_undo(fmt::format("delay a fraction {} of frames", options.spike_probability),
                [&options] { options.spike_probability = 0; });
}

void FaultInjector::disturb_datagrams() {
  NetworkOptions& options = cluster_.world.links.get_options();
  options.datagram_loss_probability = random_.draw_element({0.0, 0.02, 0.3, 1.0});
  options.datagram_duplicate_probability = random_.draw_element({0.02, 0.3});
  schedule_undo(
      fmt::format("lose a fraction {} of datagrams and duplicate {}", options.datagram_loss_probability,
                  options.datagram_duplicate_probability),
      [&options] { options.datagram_loss_probability = options.datagram_duplicate_probability = 0; });
}

void FaultInjector::reset_connections() {
  Node& node = mode_ == FaultMode::kSurvivable ? cluster_.servers[draw_server(faulty_servers_)] : draw_node();
  if (node.get_process() == nullptr) return;
  spdlog::info("reset connections of {}", node.get_name());
  node.get_process()->get_network().reset_connections(random_.draw_element({0.3, 1.0}));
}

void FaultInjector::hold_message_type() {
  using enum MessageType;
  const MessageType type = random_.draw_element(
      {kPrepare,    kPrepareReply, kCommitRequest, kCommitReply,      kWriteRequest,    kWriteReply,
       kFence,      kFenceReply,   kDigestRequest, kDigestReply,      kTransferRequest, kTransferReply,
       kPlanBatch,  kReadRequest,  kSymbolReply,   kImportReply,      kCatalogRequest,  kCatalogReply,
       kDeltaReply, kTermProbe,    kWitnessFence,  kWitnessFenceReply});
  held_frames_.emplace(type, draw_node().get_name());
  cluster_.world.links.retry_held_frames();
  schedule_undo(fmt::format("hold frames of type {} at {}", static_cast<int>(type), held_frames_->second),
                [this] {
                  held_frames_.reset();
                  cluster_.world.links.retry_held_frames();
                });
}

}  // namespace batchstore::simulation
