// The record of a spent token, which servers report and the audit checks.
#pragma once

#include "common/types.h"

namespace batchstore {

// One token spent. Without a read budget, `round` is 0.
struct AuditEntry {
  Epoch term = 0;
  Round round = 0;
  Duration time{};  // On the server's clock.
  bool is_maintenance = false;
  TableId table = 0;
  StripeId stripe = 0;
  Duration round_duration{};
};

}  // namespace batchstore
