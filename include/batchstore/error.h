// Errors are returned values; the library throws nothing but std::bad_alloc.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <variant>

namespace batchstore {

enum class ErrorCode : uint8_t {
  kOk,
  kInvalidArgument,  // A bad id, shape, name or file. Nothing was changed.
  kNotFound,         // The table does not exist.
  kAlreadyExists,
  kPermissionDenied,  // The secret is unreadable, rejected, or of a role without this right.
  kBusy,              // The cluster refused the work for overload until the timeout.
  kTimeout,
  kUnavailable,     // Too many servers are down, or a group has no leader.
  kOutcomeUnknown,  // A write may have been applied, or may still be, at most once.
  kVersionMismatch,
  kUnwrittenRow,
  kCancelled,
  kNonFinite,  // A gradient, or the row or optimizer state that it would give, has an infinity or a NaN.
  kDiskFull,   // A server that holds the row or table has a full disk.
  // The table has been restored since the writing handle got its incarnation. See Table::get_incarnation.
  kStaleHandle,
  kTableFull,  // A keyed table has no room for a new key. Table::resize adds room.
};

struct [[nodiscard]] Status {
  ErrorCode code = ErrorCode::kOk;
  std::string message;

  bool ok() const { return code == ErrorCode::kOk; }
};

// A value, or the error that prevented it. Access to the value requires ok().
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : content_(std::move(value)) {}       // NOLINT(google-explicit-constructor)
  Result(Status error) : content_(std::move(error)) {}  // NOLINT(google-explicit-constructor)

  bool ok() const { return std::holds_alternative<T>(content_); }
  Status get_status() const { return ok() ? Status{} : std::get<Status>(content_); }
  T& operator*() { return std::get<T>(content_); }
  const T& operator*() const { return std::get<T>(content_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

 private:
  std::variant<T, Status> content_;
};

}  // namespace batchstore
