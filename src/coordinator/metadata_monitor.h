// Tells whether this coordinator reaches the metadata store reliably.
#pragma once

#include <optional>

#include "coordinator/coordinator_context.h"

namespace batchstore {

class MetadataMonitor {
 public:
  explicit MetadataMonitor(const CoordinatorContext& context) : context_(context) {}

  // Starts a read unless one is in progress.
  void poll_store() {
    if (std::exchange(is_reading_, true)) return;
    context_.environment.metadata.read_key(get_view_key(context_.get_group()),
                                           [this](const auto& entry) { record_read(entry.ok()); });
  }

  void reset_history() {
    first_success_time_.reset();
    is_reliable_ = false;
  }

  // Returns whether every read has succeeded for kReliablePeriod.
  bool is_reliable() const { return is_reliable_; }

 private:
  // Longer than a leader with the same access needs to time out a request and complete its view change.
  static constexpr Duration kReliablePeriod = std::chrono::seconds(3);

  void record_read(bool has_succeeded) {
    is_reading_ = false;
    if (!has_succeeded) return reset_history();
    if (!first_success_time_) first_success_time_ = context_.get_time();
    is_reliable_ = context_.get_time() - *first_success_time_ >= kReliablePeriod;
  }

  const CoordinatorContext& context_;
  std::optional<Duration> first_success_time_;
  bool is_reading_ = false;
  bool is_reliable_ = false;
};

}  // namespace batchstore
