// The retained deltas of one row at one holder.
#pragma once

#include <vector>

#include "protocol/replication_messages.h"

namespace batchstore {

struct Delta {
  Version base_version = 0;
  Version version = 0;
  Epoch prepare_epoch = 0;
  CommitIndex index = 0;      // 0 until the commit is announced.
  bool is_committed = false;  // Announced, or implied by a later delta or a repaired symbol.
  bool is_stable = false;     // Every holder durably knows of the commit, so the delta may be folded.
  bool is_absorbed = false;   // The stored symbol already contains it.
  Buffer bytes;               // Empty if absorbed or missing.
  std::vector<AppliedWrite> writes;
  Duration stable_time{};  // Not stored.
  BATCHSTORE_FIELDS(base_version, version, prepare_epoch, index, is_committed, is_stable, is_absorbed, bytes,
                    writes)

  // This holder learned of the commit but never received the delta.
  bool is_missing() const { return bytes.empty() && !is_absorbed; }
};

// Deltas are sorted by version, and only the last can be uncommitted ("pending").
class DeltaChain {
 public:
  // Replaces the pending delta. Does nothing if a later version is committed.
  void add_prepared(const Prepare& prepare);
  // Returns the committed delta, which is missing if it was never prepared here.
  Delta& mark_committed(const CommitEntry& entry);
  // The stored symbol now contains the row at `version`.
  void absorb_through(Version version);

  // XORs into `record` the deltas that take the row from version `from` to the later `to`. Returns false,
  // with `record` unchanged, if one of them is not here.
  bool apply_range(Version from, Version to, MutableBytes record);

  // Returns the newest version announced at or before `snapshot`, or 0.
  Version find_version_at(CommitIndex snapshot) const;
  // Returns the newest version that has been stable since `time`, or 0.
  Version find_version_stable_since(Duration time) const;
  Delta* find_delta(Version version);
  const Delta* find_pending() const;

  std::vector<Delta> deltas;

 private:
  using Iterator = std::vector<Delta>::iterator;
  Iterator find_lower_bound(Version version);
  // Returns the deltas from `from` to `to`, or none if they are not all here.
  std::span<const Delta> find_range(Version from, Version to);

  // The XOR of the row's records at two versions. A hot row has hundreds of deltas, and successive reads
  // need nearly the same range of them.
  Version cached_from_ = 0;
  Version cached_to_ = 0;
  Buffer cached_sum_;
};

}  // namespace batchstore
