#include "simulation/scenarios/stored_symbols.h"

#include "unit/storage/store_harness.h"

namespace batchstore::simulation {
namespace {

struct RecordDiscarder : RecordList {
  void replay_record(Bytes /*record*/) override {}
};

}  // namespace

StoredSymbols read_stored_symbols(const SimulatedDisk& disk) {
  RecordDiscarder observer;
  StoreHarness copy;
  copy.disk.restore_snapshot(disk.take_snapshot());
  copy.restart_process();
  copy.store = SymbolStore::open(*copy.files, *copy.runtime, observer, {}).value();
  StoredSymbols symbols;
  for (const TableId table : copy.store->list_tables()) {
    for (std::optional<StripeId> stripe = copy.store->find_next_symbol(table, 0); stripe;
         stripe = copy.store->find_next_symbol(table, *stripe + 1)) {
      const std::pair key(table, *stripe);
      copy.store->read_symbol(table, *stripe, ReadMode::kCached, [&](SymbolState, Bytes symbol) {
        symbols.emplace(key, Buffer(symbol.begin(), symbol.end()));
      });
      BATCHSTORE_CHECK(copy.wait_until([&] { return symbols.contains(key); }));
    }
  }
  return symbols;
}

}  // namespace batchstore::simulation
