// The names of codes: a spec is a comma-separated product of components.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>
#include <string_view>

#include "code/batch_code.h"

namespace batchstore {

// Returns N if `name` is `family` followed by the decimal number N without leading zeros.
std::optional<uint32_t> parse_sized_name(std::string_view name, std::string_view family);

// Returns the name of every component.
std::vector<std::string> list_component_names();

// Fails if `spec` has an unknown component, or if the product exceeds kMaxPositions or kMaxSlots.
absl::StatusOr<std::unique_ptr<BatchCode>> parse_code(std::string_view spec);

}  // namespace batchstore
