#include "simulation/world/links.h"

#include <utility>

namespace batchstore::simulation {

Host& Links::get_host(std::string_view name) {
  const auto index = static_cast<uint32_t>(hosts_.size());
  return hosts_.try_emplace(std::string(name), Host{std::string(name), index}).first->second;
}

void Links::block_link(std::string_view source, std::string_view destination) {
  const uint32_t source_index = get_host(source).index;
  blocked_links_.emplace(source_index, get_host(destination).index);
}

void Links::unblock_link(std::string_view source, std::string_view destination) {
  const uint32_t source_index = get_host(source).index;
  blocked_links_.erase({source_index, get_host(destination).index});
  retry_held_frames();
}

void Links::isolate_host(std::string_view host) {
  for (const auto& [name, other] : hosts_) {
    if (name == host) continue;
    block_link(host, name);
    block_link(name, host);
  }
}

void Links::heal_partitions() {
  blocked_links_.clear();
  retry_held_frames();
}

void Links::set_frame_hook(FrameHook hook) {
  hook_ = std::move(hook);
  retry_held_frames();
}

void Links::retry_held_frames() {
  for (Callback& callback : std::exchange(retry_callbacks_, {})) {
    events_.schedule_after({}, std::move(callback));
  }
}

bool Links::can_reach(const Host& source, const Host& destination) const {
  return destination.is_powered && !blocked_links_.contains({source.index, destination.index});
}

Duration Links::draw_delay(const Host& source, const Host& destination) {
  Random& random = events_.get_random();
  Duration delay = random.draw_duration(options_.min_delay, options_.max_delay);
  if (random.draw_boolean(options_.spike_probability)) {
    delay += random.draw_duration({}, options_.max_spike_delay);
  }
  if (delay_hook_) delay += delay_hook_(source, destination);
  return delay + source.extra_delay + destination.extra_delay;
}

Duration Links::charge_frame(const Host& source, const Host& destination, size_t byte_count,
                             bool starts_packet, bool is_prioritized) {
  const Duration now = events_.get_time();
  if (source.processor) source.processor->send_frame(now, byte_count, starts_packet);
  return destination.processor
             ? destination.processor->receive_frame(now, byte_count, starts_packet, is_prioritized,
                                                    source.name.starts_with("client"))
             : Duration{};
}

}  // namespace batchstore::simulation
