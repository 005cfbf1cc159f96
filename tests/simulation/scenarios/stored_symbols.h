// Reads a server's symbols from a copy of its disk, without any effect on the simulation.
#pragma once

#include <map>

#include "storage/symbol_store.h"
#include "support/simulated_disk.h"

namespace batchstore::simulation {

// A corrupt symbol is empty.
using StoredSymbols = std::map<std::pair<TableId, StripeId>, Buffer>;

StoredSymbols read_stored_symbols(const SimulatedDisk& disk);

}  // namespace batchstore::simulation
