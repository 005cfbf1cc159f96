// Parses JSON from users' files in bounded memory.
#pragma once

#include <absl/status/statusor.h>

#include <nlohmann/json.hpp>
#include <string_view>

namespace batchstore {

// Fails unless `text` is an object of at most 16 levels and 2^20 values. Errors start with `subject`.
absl::StatusOr<nlohmann::json> parse_json_object(std::string_view text, std::string_view subject);

}  // namespace batchstore
