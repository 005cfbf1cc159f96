// The HTTP endpoint that Prometheus scrapes.
#pragma once

#include <functional>

#include "io/event_loop.h"
#include "metrics/node_metrics.h"

namespace batchstore {

// Stops serving when destroyed, which must precede the destruction of its loop.
class MetricsEndpoint {
 public:
  // Serves /metrics on `address` from a thread of its own. Each scrape calls `collect_metrics` on the loop's
  // thread; nothing is computed between scrapes.
  static absl::StatusOr<std::unique_ptr<MetricsEndpoint>> start(
      const std::string& address, EventLoop& loop, std::function<MetricFamilies()> collect_metrics);

  virtual ~MetricsEndpoint() = default;
};

}  // namespace batchstore
