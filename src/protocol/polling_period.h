// How long a busy server may leave a read in its socket. Clients allow for it before they hedge.
#pragma once

#include "config/read_budget.h"
#include "io/network.h"

namespace batchstore {

// Is zero without a read budget. The bucket holds the tokens of at least two periods, so a late poll loses
// none.
inline Duration get_polling_period(const ReadBudget& budget) {
  const uint32_t round_count = std::min(budget.token_burst, ReadBudget::kBurstQuanta) / 2;
  return std::min(budget.round_duration * round_count, kMaxBatchDeferral);
}

}  // namespace batchstore
