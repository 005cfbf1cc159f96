// Log lines with the simulated time and the running host. Level info has the nodes' own lines and the
// faults, debug adds failed calls and a failing row's history, and trace adds every frame.
#pragma once

#include <spdlog/common.h>

#include "simulation/world/links.h"

namespace batchstore::simulation {

// Makes spdlog's default logger write this world's trace to standard output, while it exists.
class TraceScope {
 public:
  explicit TraceScope(const EventQueue& events);
  TraceScope(const TraceScope&) = delete;
  TraceScope& operator=(const TraceScope&) = delete;
  ~TraceScope();
};

// Applies to later scopes. The default is off.
void set_trace_level(spdlog::level::level_enum level);

void trace_frame(const FrameInfo& info);

}  // namespace batchstore::simulation
