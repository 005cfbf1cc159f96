// The newest version of each row whose commit is not yet stable. Pure.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "coordinator/plan_log.h"

namespace batchstore {

class PinTable {
 public:
  void add_pins(std::shared_ptr<const CommitBatch> batch);
  // Removes the pins of the batches up to `stable_index`.
  void remove_pins(CommitIndex stable_index);
  // Appends the pins of the items' stripes.
  void list_pins(std::span<const PlanTable> tables, std::span<const PlanItem> items,
                 std::vector<Pin>& pins) const;

 private:
  static constexpr uint32_t kFilterBits = 15;

  struct RowPin {
    uint32_t slot = 0;
    Version version = 0;
    CommitIndex index = 0;  // Of the row's last commit.
  };
  using PinKey = std::pair<TableId, StripeId>;

  static size_t get_filter_index(TableId table, StripeId stripe) {
    return (stripe + (uint64_t{table} << 40U)) * 0x9e3779b97f4a7c15ULL >> (64 - kFilterBits);
  }

  std::deque<std::shared_ptr<const CommitBatch>> batches_;
  absl::flat_hash_map<PinKey, absl::InlinedVector<RowPin, 1>> pins_;
  // The keys of pins_ by get_filter_index. It rules out most items without a branch.
  std::vector<uint32_t> key_counts_ = std::vector<uint32_t>(size_t{1} << kFilterBits);
};

}  // namespace batchstore
