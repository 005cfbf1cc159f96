// The names of a lookup's phases in reports and messages.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "batchstore/client.h"

namespace batchstore::client {

struct PhaseField {
  std::string_view name;
  std::chrono::nanoseconds LookupPhases::*member;
};

inline constexpr std::array<PhaseField, 5> kPhaseFields{{{"client_queue", &LookupPhases::client_queue},
                                                         {"plan", &LookupPhases::plan},
                                                         {"confirmation", &LookupPhases::confirmation},
                                                         {"read", &LookupPhases::read},
                                                         {"decode", &LookupPhases::decode}}};

std::chrono::nanoseconds sum_phases(const LookupPhases& phases);
// Returns a clause that names the longest phase and gives the duration of each.
std::string describe_phases(const LookupPhases& phases);

}  // namespace batchstore::client
