#include "coordinator/token_meter.h"

#include <algorithm>
#include <cmath>

namespace batchstore {

void TokenMeter::record_total(Duration now, uint64_t granted_tokens, uint64_t tokens_per_second) {
  if (samples_.empty()) return samples_.push_back({now, granted_tokens});
  const Sample previous = samples_.back();
  if (now - previous.time < kInterval) return;
  const double offered_tokens =
      static_cast<double>(tokens_per_second) * std::chrono::duration<double>(now - previous.time).count();
  const double share = offered_tokens == 0
                           ? 0
                           : static_cast<double>(granted_tokens - previous.granted_tokens) / offered_tokens;
  // Hot copies on spares and in other groups add tokens.
  samples_.push_back({now, granted_tokens, static_cast<uint32_t>(std::lround(100 * std::min(share, 1.0)))});
  while (samples_.front().time <= now - kWindow) samples_.pop_front();
}

uint32_t TokenMeter::get_peak_percent() const {
  return samples_.empty() ? 0 : std::ranges::max(samples_, {}, &Sample::percent).percent;
}

}  // namespace batchstore
