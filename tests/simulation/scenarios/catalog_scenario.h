// The fixture of the scenarios that change the catalog.
#pragma once

#include <numeric>

#include "simulation/scenarios/scenario.h"

namespace batchstore::simulation {

class CatalogScenario : public Scenario {
 protected:
  Result<TableSpec> create_table(const std::string& name, Duration timeout = kCallTimeout,
                                 size_t client = 0) {
    return cluster_->run_call<Result<TableSpec>>(
        [&](TableCallback on_complete) {
          cluster_->clients[client].start_creation(name, {.row_count = 100, .dimension = 16}, timeout,
                                                   std::move(on_complete));
        },
        2 * timeout);
  }

  Result<Catalog> run_command(const CatalogCommand& command, size_t client = 0) {
    return cluster_->run_call<Result<Catalog>>(
        [&](auto on_complete) {
          cluster_->clients[client].start_command(command, kCallTimeout, std::move(on_complete));
        },
        2 * kCallTimeout);
  }

  static std::vector<int64_t> make_id_range(int64_t first_id, size_t count) {
    std::vector<int64_t> ids(count);
    std::iota(ids.begin(), ids.end(), first_id);
    return ids;
  }
};

}  // namespace batchstore::simulation
