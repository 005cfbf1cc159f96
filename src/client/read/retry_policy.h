// What the next attempt to read a target avoids after a failure, and when it starts. Pure.
#pragma once

#include <optional>

#include "batchstore/error.h"
#include "code/layout.h"

namespace batchstore::client {

// Why a batch repeats earlier work, from the least to the most specific explanation of a timeout.
enum class RetryCause : uint8_t { kNone, kTransient, kBusy, kVerification, kServerFailure, kUndecodable };

// What a batch inherits from the one whose attempts it repeats.
struct RetryState {
  PositionSet excluded;  // Positions that failed for these very targets.
  std::optional<ServerId> excluded_copy_server;
  bool allows_copies = true;
  bool ignores_suspects = false;
  bool has_failed_verification = false;
  RetryCause cause = RetryCause::kNone;
  uint32_t retry_count = 0;
  uint32_t unanswered_count = 0;  // The retries after a lost or late read.
  uint32_t refusal_count = 0;     // Of a lookup's plan requests, which retry_count omits.
  bool operator==(const RetryState&) const = default;
};

// The position of a read from a hot copy, whose server need not be a member of the row's group.
inline constexpr Position kCopyPosition = UINT16_MAX;

struct ReadSource {
  ServerId server = 0;
  Position position = 0;
};

enum class ReadFailure : uint8_t {
  kPlanLost,                 // Or it cannot be used.
  kLost,                     // A datagram was lost.
  kLate,                     // The source is a suspect.
  kBusy,                     // The source answered kBusy.
  kGrantRefused,             // The source answered kRetry.
  kSymbolMissing,            // The source answered with any other error.
  kDisconnected,             // The connection to the source failed.
  kVerification,             // The source is a random member of the recovery set.
  kUndecodableWithSuspects,  // The plan has no recovery set, and its request excluded suspects.
  kUndecodable,
};

RetryState compute_retry_state(RetryState previous, ReadFailure failure, ReadSource source = {});
void exclude_source(RetryState& retry, ReadSource source);

// Returns the error of a call that times out in `group` with this cause: kUnavailable, kBusy or kTimeout.
Status describe_retry_cause(RetryCause cause, GroupId group);

}  // namespace batchstore::client
