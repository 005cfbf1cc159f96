// Generates each worker's requests, lazily, so that a backlog takes no memory.
#pragma once

#include <functional>

#include "bench/bench_options.h"

namespace batchstore {

enum class RequestKind : uint8_t { kRead, kWrite, kBurst };

// Overwrites its argument with the next request, in order of time. Returns false after the last one.
using RequestSource = std::function<bool(Request&)>;

// In a closed loop, the source of kRead never ends and its times are 0. `options` must outlive the source.
RequestSource make_request_source(const BenchOptions& options, const Phase& phase, uint32_t worker,
                                  RequestKind kind);

// Returns the rows that a lookup must read per requested row, since it reads a repeated id once.
double estimate_distinct_fraction(const BenchOptions& options, const LoadOptions& load);

// Returns the time between two steps of a lock-step phase.
Duration get_step_period(const BenchOptions& options, const Phase& phase);

}  // namespace batchstore
