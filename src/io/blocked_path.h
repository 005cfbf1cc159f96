// The cause of a disconnection from a peer that is reachable over TCP, but no longer over UDP. The next
// connection to that peer starts with TCP.
#pragma once

#include <absl/status/status.h>
#include <absl/strings/match.h>

namespace batchstore {

inline constexpr char kBlockedPathMessage[] = "the path has stopped carrying UDP";

inline absl::Status make_blocked_path_error() { return absl::UnavailableError(kBlockedPathMessage); }

// `cause` may have a prefix.
inline bool is_blocked_path_error(const absl::Status& cause) {
  return absl::IsUnavailable(cause) && absl::EndsWith(cause.message(), kBlockedPathMessage);
}

}  // namespace batchstore
