// The hosts of a simulation and the links between them: delays, partitions, power, and the frame hook.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <string>

#include "simulation/world/event_queue.h"
#include "simulation/world/processor.h"

namespace batchstore::simulation {

class SimulatedNetwork;

// A machine. It outlives its processes. Addresses have the form "<name>:<port>".
struct Host {
  std::string name;
  uint32_t index = 0;
  bool is_powered = true;
  Duration extra_delay{};                // Added to each frame that the host sends or receives.
  std::shared_ptr<Processor> processor;  // Without one, packets cost nothing.
  std::map<std::string, SimulatedNetwork*> listeners;
};

struct NetworkOptions {
  Duration min_delay = std::chrono::microseconds(20);
  Duration max_delay = std::chrono::microseconds(200);
  // With this probability a frame takes up to max_spike_delay longer, as after packet loss.
  double spike_probability = 0;
  Duration max_spike_delay = std::chrono::milliseconds(200);
  // A connection with frames that a partition held is reset with this probability when the partition ends.
  double reset_probability = 0;
  // A connection that cannot be established, cannot deliver a frame, or has lost its peer fails after this
  // long.
  Duration stall_timeout = std::chrono::seconds(10);
  size_t socket_buffer_bytes = size_t{256} << 10U;  // Not counted by Network::get_queued_bytes.
  size_t max_queued_bytes = size_t{64} << 20U;      // A connection that exceeds it is reset.
  size_t datagram_capacity = 0;
  double datagram_loss_probability = 0;
  double datagram_duplicate_probability = 0;
};

enum class FrameAction : uint8_t {
  kDeliver,
  kHold,   // Also holds the later frames in that direction, until Links::retry_held_frames.
  kReset,  // Drops the frame and resets the connection.
};

struct FrameInfo {
  std::string_view source;  // Host names.
  std::string_view destination;
  Bytes frame;
};

using FrameHook = std::function<FrameAction(const FrameInfo&)>;
using DelayHook = std::function<Duration(const Host& source, const Host& destination)>;

class Links {
 public:
  explicit Links(EventQueue& events) : events_(events) {}

  EventQueue& get_events() { return events_; }
  NetworkOptions& get_options() { return options_; }

  // Creates the host on first use.
  Host& get_host(std::string_view name);

  // A one-way partition: frames from `source` to `destination` are held, and no connection between the two
  // can be established.
  void block_link(std::string_view source, std::string_view destination);
  void unblock_link(std::string_view source, std::string_view destination);
  // Blocks both directions between `host` and every other host that exists.
  void isolate_host(std::string_view host);
  void heal_partitions();

  // `hook` sees each frame just before delivery. It must not destroy a process; schedule an event for that.
  // Replacing the hook retries the held frames.
  void set_frame_hook(FrameHook hook);
  // Passes the held frames to the hook again, and those of ended partitions.
  void retry_held_frames();
  // The result of `hook` is added to each delay that is drawn.
  void set_delay_hook(DelayHook hook) { delay_hook_ = std::move(hook); }

  // For SimulatedNetwork and SimulatedMetadataStore.
  bool can_reach(const Host& source, const Host& destination) const;
  Duration draw_delay(const Host& source, const Host& destination);
  // Charges both processors for a frame, and returns how long it waits for that of `destination`.
  Duration charge_frame(const Host& source, const Host& destination, size_t byte_count, bool starts_packet,
                        bool is_prioritized);
  FrameAction inspect_frame(const FrameInfo& info) { return hook_ ? hook_(info) : FrameAction::kDeliver; }
  void wait_for_retry(Callback on_retry) { retry_callbacks_.push_back(std::move(on_retry)); }

 private:
  EventQueue& events_;
  NetworkOptions options_;
  std::map<std::string, Host, std::less<>> hosts_;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> blocked_links_;
  FrameHook hook_;
  DelayHook delay_hook_;
  std::vector<Callback> retry_callbacks_;
};

}  // namespace batchstore::simulation
