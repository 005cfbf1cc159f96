// Shorthands for building and propagating absl::Status values.
#pragma once

#include <absl/status/statusor.h>
#include <fmt/core.h>

#include <string_view>

#define BATCHSTORE_RETURN_IF_ERROR(expression) \
  if (absl::Status macro_status = (expression); !macro_status.ok()) return macro_status

#define BATCHSTORE_JOIN_TOKENS(left, right) left##right
#define BATCHSTORE_RESULT_NAME(line) BATCHSTORE_JOIN_TOKENS(macro_result_, line)
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define BATCHSTORE_ASSIGN_OR_RETURN(target, expression)                                         \
  auto BATCHSTORE_RESULT_NAME(__LINE__) = (expression);                                         \
  if (!BATCHSTORE_RESULT_NAME(__LINE__).ok()) return BATCHSTORE_RESULT_NAME(__LINE__).status(); \
  target = *std::move(BATCHSTORE_RESULT_NAME(__LINE__))
// NOLINTEND(bugprone-macro-parentheses)

namespace batchstore {

template <typename... Arguments>
absl::Status make_invalid_argument(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::InvalidArgumentError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
absl::Status make_failed_precondition(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::FailedPreconditionError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Prefixes the message of a non-OK status.
inline absl::Status add_error_context(std::string_view context, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", context, std::string(status.message()))};
}

}  // namespace batchstore
