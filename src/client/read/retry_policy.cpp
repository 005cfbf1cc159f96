#include "client/read/retry_policy.h"

#include <fmt/core.h>

#include <utility>

#include "common/check.h"

namespace batchstore::client {

void exclude_source(RetryState& retry, ReadSource source) {
  if (source.position != kCopyPosition) return retry.excluded.insert(source.position);
  if (retry.excluded_copy_server) retry.allows_copies = false;
  retry.excluded_copy_server = source.server;
}

RetryState compute_retry_state(RetryState previous, ReadFailure failure, ReadSource source) {
  RetryState retry = previous;
  const bool is_repeated = retry.retry_count++ > 0;
  switch (failure) {
    case ReadFailure::kLost:
    case ReadFailure::kLate:
      ++retry.unanswered_count;
      [[fallthrough]];
    case ReadFailure::kPlanLost:
      retry.cause = RetryCause::kTransient;
      break;
    case ReadFailure::kBusy:
      retry.cause = RetryCause::kBusy;
      break;
    case ReadFailure::kGrantRefused:
      retry.cause = RetryCause::kTransient;
      if (is_repeated || source.position == kCopyPosition) exclude_source(retry, source);
      break;
    case ReadFailure::kSymbolMissing:  // If the table was dropped, the next plan request reports it.
      retry.cause = RetryCause::kServerFailure;
      exclude_source(retry, source);
      break;
    case ReadFailure::kDisconnected:  // The server is a suspect, which suffices at first.
      retry.cause = RetryCause::kServerFailure;
      if (is_repeated) exclude_source(retry, source);
      break;
    case ReadFailure::kVerification:
      // One failure is normally a server that has folded a later version. After two, a server is likelier
      // wrong.
      retry.cause = RetryCause::kVerification;
      if (std::exchange(retry.has_failed_verification, true)) exclude_source(retry, source);
      break;
    case ReadFailure::kUndecodableWithSuspects:
      BATCHSTORE_PROBE("client.dropped_suspects");
      retry.cause = RetryCause::kUndecodable;
      retry.ignores_suspects = true;
      break;
    case ReadFailure::kUndecodable:
      retry.cause = RetryCause::kUndecodable;
      retry.excluded = {};
      break;
  }
  return retry;
}

Status describe_retry_cause(RetryCause cause, GroupId group) {
  switch (cause) {
    case RetryCause::kUndecodable:
      return {ErrorCode::kUnavailable,
              fmt::format("too many servers of group {} are down or recovering to decode a row", group)};
    case RetryCause::kServerFailure:
      return {ErrorCode::kUnavailable,
              fmt::format("servers of group {} are unreachable or lack the symbols", group)};
    case RetryCause::kVerification:
      return {ErrorCode::kUnavailable, fmt::format("the symbols of group {} failed verification", group)};
    case RetryCause::kBusy:
      return {ErrorCode::kBusy, fmt::format("group {} is overloaded and answered BUSY", group)};
    default:
      return {ErrorCode::kTimeout, fmt::format("replies from group {} are outstanding", group)};
  }
}

}  // namespace batchstore::client
