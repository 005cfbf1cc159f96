// One plan request and the symbol reads that follow from it.
#pragma once

#include "client/group_cache.h"

namespace batchstore::client {

// Why a batch repeats earlier work, from the least to the most specific explanation of a timeout.
enum class RetryCause : uint8_t { kNone, kTransient, kBusy, kVerification, kServerFailure, kUndecodable };

// What a batch inherits from the one whose attempts it repeats.
struct RetryState {
  PositionSet excluded;  // Positions that failed for these very targets.
  bool ignores_suspects = false;
  uint8_t verification_failure_count = 0;
  RetryCause cause = RetryCause::kNone;
  uint32_t retry_count = 0;
  uint32_t refusal_count = 0;  // Of a lookup's plan requests, which retry_count omits.
  bool operator==(const RetryState&) const = default;
};

struct SymbolRead {
  uint32_t attempt = 0;    // Into ReadBatch::attempts.
  uint32_t next_read = 0;  // The next from the same server; the last refers to itself.
  ServerId server = 0;
  Grant grant;
  bool is_answered = false;
};

// A tag is (batch id, index of the read). Ids are never reused, so a late reply matches nothing.
inline constexpr unsigned kReadIndexBits = 22;
static_assert(kMaxPlanItems * kMaxPositions <= size_t{1} << kReadIndexBits);

// Released batches are reused with the capacity of their vectors, so a steady load allocates nothing here.
struct ReadBatch {
  enum class Phase : uint8_t { kDelayed, kQueued, kPlanning, kReading };

  uint64_t id = 0;  // 0 once released.
  ReadPart* part = nullptr;
  Phase phase = Phase::kDelayed;
  bool is_hedge = false;
  bool excluded_suspects = false;  // In its plan request.
  RetryState retry;
  size_t open_count = 0;
  size_t new_target_count = 0;  // The targets for which it is the first batch.
  std::vector<ReadAttempt> attempts;
  std::vector<SymbolRead> reads;
  PositionSet datagram_positions;           // Those whose reads may be lost without a disconnection.
  std::vector<ReadTarget*> cached_targets;  // Expected hits, which the plan reply validates.
  std::vector<uint64_t> successors;         // The batches that collect its failed attempts.
  Buffer scratch;
  Duration plan_time{};
  Duration last_round_time{};  // When its last granted round starts.
  Duration timer_deadline{};
  std::unique_ptr<Timer> timer;  // kDelayed: the end of the backoff. kReading: the next check for late reads.
};

}  // namespace batchstore::client
