// The retained deltas of one row at one holder.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>

#include "protocol/replication_messages.h"

namespace batchstore {

enum class CommitState : uint8_t {
  kPending,
  kCommitted,
  kStable,  // Every holder has the bytes on disk, so the delta may be folded.
};

// Whether the holder's stored symbol contains a delta. Digests and folds without a read depend on it; the
// other reads and folds compare versions.
enum class Absorption : uint8_t { kNotAbsorbed, kUnknown, kAbsorbed };

// The fields of a Delta that change. A checkpoint copies them, and reads the others from its own thread.
struct DeltaProgress {
  // A leader can announce a commit again. It is visible from the first index, and stable with the last.
  CommitIndex first_index = 0;
  CommitIndex last_index = 0;
  Epoch prepare_epoch = 0;
  CommitState commit_state = CommitState::kPending;
  Absorption absorption = Absorption::kUnknown;
};

struct DeltaBatch;

struct Delta : DeltaProgress {
  bool is_image = false;     // See RowDelta.
  bool is_retained = false;  // It is in its row's chain.
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  TableId anchor_table = 0;  // See RowDelta.
  Bytes bytes;               // Empty if this holder has not received them.
  std::span<const AppliedWrite> writes;
  Duration stable_time{};
  DeltaBatch* batch = nullptr;  // Owns this delta, `bytes` and `writes`.

  bool is_pending() const { return commit_state == CommitState::kPending; }
  bool is_stable() const { return commit_state == CommitState::kStable; }
  // The commit has skipped this holder, which must fetch the bytes.
  bool is_missing() const { return bytes.empty() && absorption != Absorption::kAbsorbed; }
  RowDelta make_row_delta() const {
    return {row, base_version, version, {writes.begin(), writes.end()}, bytes, anchor_table, is_image};
  }
  // Advances `record` to `version`. Unless the delta is an image, `record` must be at base_version.
  void apply_to_record(MutableBytes record) const;
};

// Deltas are sorted by version. Several pending ones can have the same base; at most one of them commits.
// The chain does not own them.
class DeltaChain {
 public:
  explicit DeltaChain(Slot slot) : slot_(slot) {}

  Slot get_slot() const { return slot_; }
  std::span<Delta* const> get_deltas() const { return deltas_; }
  Delta* find_delta(Version version) const;
  // Returns the newest delta announced at or before `snapshot`, or null.
  const Delta* find_delta_at(CommitIndex snapshot) const;
  // Returns the newest delta that has been stable since `time`, or null.
  const Delta* find_delta_stable_since(Duration time) const;
  // Returns whether another version has been committed on `base_version`.
  bool has_commit_after(Version base_version) const;
  uint32_t get_pending_count() const { return pending_count_; }

  // Replaces the delta of the same version, if there is one.
  void insert_delta(Delta& delta);
  // For a delta of this chain.
  void mark_committed(Delta& delta, CommitIndex index);
  void erase_deltas(auto should_erase) {
    const auto erased = std::ranges::remove_if(deltas_, [&](Delta* delta) {
      const bool is_pending = delta->is_pending();
      const bool is_erased = should_erase(*delta);
      pending_count_ -= is_erased && is_pending ? 1 : 0;
      return is_erased;
    });
    if (!erased.empty()) deltas_.erase(erased.begin(), erased.end());
  }

  // Takes `record` from version `from` to the later `to`. Returns false, with `record` unchanged, if a delta
  // that this needs is not here.
  bool apply_range(Version from, Version to, MutableBytes record) const;

 private:
  using Range = absl::InlinedVector<const Delta*, 8>;

  // Returns the deltas from `to` back to `from` or to an image, or none if they are not all here.
  Range find_range(Version from, Version to) const;

  // The XOR of the row's records at two versions. A hot row has hundreds of deltas, and successive reads
  // need nearly the same range of them.
  struct RangeSum {
    Version from = 0;
    Version to = 0;
    Buffer bytes;
  };

  absl::InlinedVector<Delta*, 2> deltas_;
  mutable std::unique_ptr<RangeSum> cached_sum_;
  uint32_t pending_count_ = 0;
  Slot slot_;
};

}  // namespace batchstore
