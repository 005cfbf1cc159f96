// The inputs of one model run.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "code/layout.h"

namespace batchstore::model {

inline constexpr double kLatencyBoundRounds = 50;

struct Workload {
  std::string name;
  double zipf_exponent = 0;
  uint32_t batch_size = 64;
  uint32_t down_count = 0;        // Chosen at random among all servers, spares included.
  uint32_t burst_size = 1;        // Batches that arrive at the same instant.
  bool is_periodic = false;       // Bursts arrive at a fixed interval, not as a Poisson process.
  uint32_t hot_set_batches = 0;   // Ranks map to other rows after this many batches; 0 means never.
  bool keeps_duplicates = false;  // Within a batch.
};

// Uses of spare servers that exist only in this model, to estimate what they would gain.
enum class SpareUse {
  kNone,
  kMirrors,  // Each spare is a second copy of one position and serves its direct reads.
  kHotRows,  // Every spare has a copy of the kSpareHotRows most popular rows.
};
inline constexpr uint64_t kSpareHotRows = 64;

struct Scenario {
  std::shared_ptr<const Layout> layout;
  Workload workload;
  uint32_t server_count = 480;
  uint32_t round_count = 10000;
  double updates_per_round = 0;  // Each costs one maintenance token on each holder of a row.
  uint32_t heartbeat_rounds = 250;
  SpareUse spare_use = SpareUse::kNone;
  uint64_t seed = 1;

  uint32_t get_position_count() const { return layout->get_parameters().position_count; }
  uint32_t get_group_count() const { return server_count / get_position_count(); }
  // The fraction of each server's tokens that updates take.
  double get_maintenance_share() const {
    return updates_per_round * layout->get_parameters().write_fan_out /
           (get_group_count() * get_position_count());
  }
};

}  // namespace batchstore::model
