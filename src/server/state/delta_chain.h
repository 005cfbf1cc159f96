// The retained deltas of one row at one holder.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>

#include "common/shared_bytes.h"
#include "protocol/replication_messages.h"

namespace batchstore {

enum class CommitState : uint8_t {
  kPending,
  kCommitted,
  kStable,  // Every holder has the bytes on disk, so the delta may be folded.
};

// Whether the holder's stored symbol contains a delta. Digests depend on it; reads and folds compare
// versions.
enum class Absorption : uint8_t { kNotAbsorbed, kUnknown, kAbsorbed };

struct Delta {
  Version base_version = 0;
  Version version = 0;
  Epoch prepare_epoch = 0;
  TableId anchor_table = 0;  // See RowDelta.
  CommitState commit_state = CommitState::kPending;
  Absorption absorption = Absorption::kUnknown;
  // A leader can announce a commit again. It is visible from the first index, and stable with the last.
  CommitIndex first_index = 0;
  CommitIndex last_index = 0;
  SharedBytes bytes;  // Empty if this holder has not received them.
  AppliedWrites writes;
  Duration stable_time{};

  bool is_pending() const { return commit_state == CommitState::kPending; }
  bool is_stable() const { return commit_state == CommitState::kStable; }
  // The commit has skipped this holder, which must fetch the bytes.
  bool is_missing() const { return bytes.empty() && absorption != Absorption::kAbsorbed; }
};

// Deltas are sorted by version. Several pending ones can have the same base; at most one of them commits.
class DeltaChain {
 public:
  // Adds a pending delta, or gives the known one of that version its bytes and prepare epoch. Does nothing if
  // another version has been committed on its base.
  void add_prepared(Delta prepared);
  // Discards the pending deltas that the commit supersedes. The delta is missing if it was not prepared here.
  void mark_committed(const CommitEntry& entry);
  // The stored symbol now contains the row at exactly `version`.
  void set_stored_version(Version version);

  // XORs into `record` the deltas that take the row from version `from` to the later `to`. Returns false,
  // with `record` unchanged, if one of them is not here.
  bool apply_range(Version from, Version to, MutableBytes record) const;
  // Returns the newest version announced at or before `snapshot`, or 0.
  Version find_version_at(CommitIndex snapshot) const;
  // Returns the newest version that has been stable since `time`, or 0.
  Version find_version_stable_since(Duration time) const;
  // Returns whether it erased any.
  bool erase_deltas(auto should_erase) {
    const auto erased = std::ranges::remove_if(deltas, should_erase);
    if (!erased.empty()) deltas.erase(erased.begin(), erased.end());
    return !erased.empty();
  }
  Delta* find_delta(Version version);
  const Delta* find_delta(Version version) const;

  absl::InlinedVector<Delta, 1> deltas;

 private:
  using Range = absl::InlinedVector<const Delta*, 8>;

  // Returns the deltas from `from` to `to`, or none if they are not all here.
  Range find_range(Version from, Version to) const;

  // The XOR of the row's records at two versions. A hot row has hundreds of deltas, and successive reads
  // need nearly the same range of them.
  struct RangeSum {
    Version from = 0;
    Version to = 0;
    Buffer bytes;
  };
  mutable std::shared_ptr<RangeSum> cached_sum_;
};

}  // namespace batchstore
