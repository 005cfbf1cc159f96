#include "client/phases/lookup_recorder.h"

#include <fmt/core.h>

#include <utility>

#include "client/phases/phase_names.h"

namespace batchstore::client {

std::optional<std::string> LookupRecorder::record_lookup(const Lookup& lookup, Duration now) {
  ++lookup_count_;
  for (const PhaseField& field : kPhaseFields) totals_.*field.member += lookup.phases.*field.member;
  const Duration duration = sum_phases(lookup.phases);
  if (lookup.is_background || slow_threshold_ <= Duration{} || duration <= slow_threshold_)
    return std::nullopt;
  if (now < next_log_time_) {
    ++unlogged_count_;
    return std::nullopt;
  }
  next_log_time_ = now + kMinLogInterval;
  std::string line = fmt::format("slow lookup of {} ids in table '{}'", lookup.id_count, lookup.table_name);
  if (lookup.table_count > 1) line += fmt::format(" and {} more", lookup.table_count - 1);
  line += fmt::format(" took {:.1f} ms; {}", std::chrono::duration<double, std::milli>(duration).count(),
                      describe_phases(lookup.phases));
  if (unlogged_count_ != 0)
    line += fmt::format("; {} earlier slow lookups were not logged", std::exchange(unlogged_count_, 0));
  return line;
}

void LookupRecorder::fill_statistics(ClientStatistics& statistics) const {
  statistics.lookups = lookup_count_;
  statistics.lookup_phases = totals_;
}

}  // namespace batchstore::client
