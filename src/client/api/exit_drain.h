// Completes the queued writes of the clients that are still alive when the process exits.
#pragma once

#include "client/api/write_queue.h"

namespace batchstore::client {

// Thread-safe.
void drain_at_exit(std::weak_ptr<WriteQueue> queue);
// Returns whether it is too late for that, so that the caller has to drain a write that it has just queued.
bool has_final_drain_started();

}  // namespace batchstore::client
