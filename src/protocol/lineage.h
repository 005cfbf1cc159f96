// Distinguishes the histories of a group, which diverge when a copy of its data directories is put back.
#pragma once

#include "common/wire.h"

namespace batchstore {

inline constexpr size_t kMaxBranchCount = 64;
inline constexpr const char* kDivergenceAdvice =
    "to discard a server's history, stop it, move its data directory aside and start it";

// The epochs from `first_epoch` up to the next branch's. Nothing shows that a directory is a copy, so a
// branch begins whenever all servers have restarted.
struct Branch {
  Epoch first_epoch = 0;
  uint64_t id = 0;  // Random, or 0 for consecutive branches whose ids have been discarded.
  BATCHSTORE_FIELDS(first_epoch, id)
};

// The history of a view.
struct Lineage {
  Epoch epoch = 0;
  std::vector<Branch> branches;  // At most kMaxBranchCount, in order.
  BATCHSTORE_FIELDS(epoch, branches)
};

// Makes space by discarding the oldest ids, and last those of the branches that contain `server_epochs`.
void append_branch(std::vector<Branch>& branches, const Branch& branch,
                   std::span<const Epoch> server_epochs = {});

// Returns false only if one view is known to descend from the other.
bool have_diverged(const Lineage& left, const Lineage& right);

}  // namespace batchstore
