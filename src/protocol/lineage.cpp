#include "protocol/lineage.h"

#include <algorithm>
#include <optional>

namespace batchstore {
namespace {

// The epochs before a group's first branch have the id 0.
std::optional<uint64_t> find_branch_id(const std::vector<Branch>& branches, Epoch epoch) {
  const auto next = std::ranges::upper_bound(branches, epoch, {}, &Branch::first_epoch);
  if (next == branches.begin()) return 0;
  return std::prev(next)->id != 0 ? std::optional(std::prev(next)->id) : std::nullopt;
}

void discard_branch_id(std::vector<Branch>& branches, std::span<const Epoch> server_epochs) {
  const auto get_rank = [&](const Branch& branch) {
    const auto is_in_branch = [&](Epoch epoch) { return find_branch_id(branches, epoch) == branch.id; };
    return std::pair(branch.id == 0, std::ranges::any_of(server_epochs, is_in_branch));
  };
  std::ranges::min_element(branches, {}, get_rank)->id = 0;
  const auto duplicates = std::ranges::unique(branches, {}, &Branch::id);
  branches.erase(duplicates.begin(), duplicates.end());
}

}  // namespace

void append_branch(std::vector<Branch>& branches, const Branch& branch,
                   std::span<const Epoch> server_epochs) {
  while (branches.size() >= kMaxBranchCount) discard_branch_id(branches, server_epochs);
  branches.push_back(branch);
}

bool have_diverged(const Lineage& left, const Lineage& right) {
  const Epoch epoch = std::min(left.epoch, right.epoch);
  const std::optional<uint64_t> left_id = find_branch_id(left.branches, epoch);
  const std::optional<uint64_t> right_id = find_branch_id(right.branches, epoch);
  return !left_id || left_id != right_id;
}

}  // namespace batchstore
