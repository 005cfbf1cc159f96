#include "client/phases/phase_names.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace batchstore::client {

std::chrono::nanoseconds sum_phases(const LookupPhases& phases) {
  std::chrono::nanoseconds total{};
  for (const PhaseField& field : kPhaseFields) total += phases.*field.member;
  return total;
}

std::string describe_phases(const LookupPhases& phases) {
  const auto get_milliseconds = [&](const PhaseField& field) {
    return std::chrono::duration<double, std::milli>(phases.*field.member).count();
  };
  std::vector<std::string> durations;
  durations.reserve(kPhaseFields.size());
  for (const PhaseField& field : kPhaseFields)
    durations.push_back(fmt::format("{} {:.1f} ms", field.name, get_milliseconds(field)));
  return fmt::format("the longest phase was {} ({})",
                     std::ranges::max(kPhaseFields, {}, get_milliseconds).name, fmt::join(durations, ", "));
}

}  // namespace batchstore::client
