// Keeps a restore from replacing readable rows by unreadable ones.
#pragma once

#include "client/api/handle_states.h"

namespace batchstore::client {

// Looks up the rows of the snapshots, and of their optimizer states, of which a server has a symbol under
// repair. Checks all tables concurrently. Ignores a name that is no snapshot of its table, since the restore
// refuses that.
Status check_snapshots_readable(const Client::State& client, std::span<const NamedSnapshot> snapshots);

}  // namespace batchstore::client
