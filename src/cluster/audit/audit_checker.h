// Checks audit logs against the promise of one symbol per server and round.
#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <istream>
#include <optional>
#include <string>

#include "config/cluster_config.h"
#include "protocol/audit_entry.h"

namespace batchstore {

struct AuditReport {
  uint64_t read_count = 0;
  uint64_t maintenance_count = 0;
  uint64_t unbudgeted_count = 0;      // Entries without a read budget, to which no rule applies.
  uint64_t repeated_round_count = 0;  // Entries whose (term, round) had been used before.
  // Entries that end a window of round_count rounds with more than round_count + token_burst entries.
  uint64_t over_budget_count = 0;
  uint64_t max_burst = 0;       // The largest excess of entries over rounds in any window.
  std::string first_violation;  // Empty if there is none.

  void add_report(const AuditReport& other);
};

// Returns nullopt for a header or a malformed line.
std::optional<AuditEntry> parse_audit_entry(absl::string_view line);

// Reads one server's log in a single pass. Fails if it is malformed; a violation is part of the report.
absl::StatusOr<AuditReport> check_audit_log(std::istream& input);

}  // namespace batchstore
