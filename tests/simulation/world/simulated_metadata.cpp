#include "simulation/world/simulated_metadata.h"

namespace batchstore::simulation {

void SimulatedMetadataStore::read_key(const std::string& key,
                                      absl::AnyInvocable<void(absl::StatusOr<MetadataEntry>)> on_result) {
  send_request<MetadataEntry>(
      [&service = service_, key] {
        const auto entry = service.entries.find(key);
        return entry == service.entries.end() ? MetadataEntry{} : entry->second;
      },
      std::move(on_result));
}

void SimulatedMetadataStore::compare_and_swap(const std::string& key, int64_t expected_revision, Buffer value,
                                              absl::AnyInvocable<void(absl::StatusOr<int64_t>)> on_result) {
  send_request<int64_t>(
      [&service = service_, key, expected_revision, value = std::move(value)]() -> absl::StatusOr<int64_t> {
        const auto entry = service.entries.find(key);
        if ((entry == service.entries.end() ? 0 : entry->second.revision) != expected_revision) {
          return absl::AbortedError("the revision of " + key + " differs from expected_revision");
        }
        service.entries[key] = {value, ++service.revision};
        if (service.on_change) service.on_change(key, value);
        return service.revision;
      },
      std::move(on_result));
}

template <typename T>
void SimulatedMetadataStore::send_request(absl::AnyInvocable<absl::StatusOr<T>()> operation,
                                          absl::AnyInvocable<void(absl::StatusOr<T>)> on_result) {
  EventQueue& events = links_.get_events();
  Random& random = events.get_random();
  const bool is_received = service_.is_available && links_.can_reach(host_, service_host_);
  const bool is_error_injected = random.draw_boolean(service_.error_probability);
  if (is_received && !is_error_injected && links_.can_reach(service_host_, host_)) {
    const Duration reply_delay = draw_delay();
    events.schedule_after(draw_delay(), [operation = std::move(operation), on_result = std::move(on_result),
                                         runtime = runtime_, reply_delay]() mutable {
      runtime->schedule_after(reply_delay,
                              [result = operation(), on_result = std::move(on_result)]() mutable {
                                on_result(std::move(result));
                              });
    });
    return;
  }
  const Duration error_delay = random.draw_element({draw_delay(), service_.request_timeout});
  if (is_received && random.draw_boolean(2.0 / 3)) {
    const Duration late_delay = error_delay + random.draw_duration({}, service_.request_timeout);
    events.schedule_after(random.draw_element({error_delay / 2, late_delay}),
                          [operation = std::move(operation)]() mutable { operation().IgnoreError(); });
  }
  runtime_->schedule_after(error_delay, [on_result = std::move(on_result)]() mutable {
    on_result(absl::UnavailableError("the metadata service did not answer"));
  });
}

Duration SimulatedMetadataStore::draw_delay() {
  const Duration network_delay = links_.draw_delay(host_, service_host_);
  return network_delay + links_.get_events().get_random().draw_duration({}, service_.max_processing_delay);
}

}  // namespace batchstore::simulation
