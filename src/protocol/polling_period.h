// How long a server on a busy host may leave a read in its socket. Clients allow for it before they hedge.
#pragma once

#include "config/read_budget.h"
#include "io/network.h"

namespace batchstore {

// Is zero without a read budget. The last quarter of the bucket absorbs a late poll.
inline Duration get_polling_period(const ReadBudget& budget) {
  const uint32_t round_count = std::min(budget.token_burst, ReadBudget::kBurstQuanta) * 3 / 4;
  return std::min(budget.round_duration * round_count, kMaxBatchDeferral);
}

}  // namespace batchstore
