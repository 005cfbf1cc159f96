// How long a busy server may leave a read in its socket. Clients allow for it before they hedge.
#pragma once

#include "config/cluster_config.h"
#include "io/network.h"

namespace batchstore {

// Is zero without a read budget. The bucket holds the tokens of two periods, so a late poll loses none.
inline Duration get_polling_period(const ClusterConfig& config) {
  return std::min(config.get_round_duration() * (config.limits.token_burst / 2), kMaxBatchDeferral);
}

}  // namespace batchstore
