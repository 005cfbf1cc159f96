// Checks the content and freshness of every row, across all processes forked after its creation.
// docs/bench.md states the rules. Every method is thread-safe and lock-free.
#pragma once

#include <optional>
#include <vector>

#include "bench/random.h"
#include "bench/shared_memory.h"

namespace batchstore {

struct VerifierOptions {
  uint64_t row_count = 0;
  bool is_sparse = false;  // The table was created empty, not imported.
  // This many of the hottest rows get VersionRecord times, with which freshness is checked across machines.
  uint64_t observed_row_count = 0;
  uint64_t seed = 0;  // Of the RowPermutation.
};

// One completed call. Times are wall-clock microseconds.
struct CallRecord {
  std::span<const int64_t> ids;
  std::span<const uint64_t> minimum_versions;  // From get_minimum_versions, before the call started.
  std::span<const uint64_t> versions;          // As the call returned them.
  uint64_t start_time = 0;
  uint64_t end_time = 0;
};

struct Verdict {
  uint64_t wrong_rows = 0;
  uint64_t stale_rows = 0;
  uint64_t unwritten_rows = 0;  // Correctly read as never written.
  uint64_t untracked_rows = 0;  // A table of the verifier was full, so later checks of them are weaker.
};

// What is known about one version of one row.
struct VersionRecord {
  uint64_t key;  // A hash of (id, version).
  uint64_t id;
  uint64_t version;
  uint64_t tag;
  uint64_t inverted_first_end_time;  // Bitwise NOT of the earliest end of a call that returned it.
  uint64_t last_read_start_time;     // Latest start of a read that returned it, or 0.
};

class Verifier {
 public:
  explicit Verifier(const VerifierOptions& options);

  // Stores, per id, the newest version that any completed call has returned.
  void get_minimum_versions(std::span<const int64_t> ids, std::span<uint64_t> minimum_versions) const;

  // Checks a successful read, and then invalidates `rows`.
  Verdict check_read(const CallRecord& call, MutableBytes rows) const;

  // Checks a write of rows filled with `tag`. Rows with version 0 were not acknowledged, and are skipped.
  Verdict check_write(const CallRecord& call, uint64_t tag) const;

  // Returns the records of the observed rows. Call it while no call is being checked.
  std::vector<VersionRecord> list_observations() const;

 private:
  struct NewestVersion {
    uint64_t key;  // id + 1.
    uint64_t version;
    // A hash of a version up to `version` and the tag that its VersionRecord has, or 0. Most reads match it,
    // and so spare the page fault and cache miss of that record.
    uint64_t recorded_hash;
  };

  NewestVersion* find_newest_version(uint64_t id) const;
  // Returns the tag of a row whose content is valid for its version.
  std::optional<uint64_t> find_valid_tag(uint64_t id, uint64_t version, Bytes row) const;
  // Returns false if the version was seen before with another tag.
  bool record_version(const CallRecord& call, size_t index, uint64_t tag, bool is_read,
                      Verdict& verdict) const;

  VerifierOptions options_;
  RowPermutation rows_{options_.row_count, options_.seed};
  uint64_t initial_version_;
  SharedKeyFilter changed_rows_;                    // Has the id of each entry of newest_versions_.
  SharedHashTable<NewestVersion> newest_versions_;  // Only rows above their initial version.
  SharedHashTable<VersionRecord> version_records_;
};

}  // namespace batchstore
