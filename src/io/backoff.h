// Exponential backoff with jitter, so that processes that fail together do not retry together.
#pragma once

#include <algorithm>

#include "io/runtime.h"

namespace batchstore {

// Returns a uniformly random duration in [delay / 2, delay].
inline Duration add_jitter(Runtime& runtime, Duration delay) {
  const auto range = static_cast<uint64_t>(delay.count() / 2 + 1);
  return delay - Duration(runtime.generate_random() % range);
}

struct Backoff {
  Duration first_delay;
  Duration max_delay;

  // Returns the delay after `failure_count` earlier failures.
  Duration draw_delay(Runtime& runtime, uint32_t failure_count) const {
    return add_jitter(runtime, std::min(first_delay * (1 << std::min(failure_count, 20U)), max_delay));
  }
};

// For reconnections, and for requests that are repeated until a node is ready.
inline constexpr Backoff kRetryBackoff{std::chrono::milliseconds(10), std::chrono::milliseconds(250)};

}  // namespace batchstore
