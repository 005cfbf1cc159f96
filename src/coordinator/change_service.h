// The leader's side of cache coherence: validates the hits of plan requests. Pure.
#pragma once

#include <array>
#include <optional>

#include "coordinator/plan_state.h"

namespace batchstore {

class ChangeService {
 public:
  explicit ChangeService(const PlanState& state);

  // Call whenever the log has grown.
  void follow_log();
  // Replaces `changed_items` with the cached items of `request` that may have changed since their cursors,
  // and appends those that its client must read to request.items. The others are current as of this call.
  void validate_cached_items(PlanRequest& request, std::vector<ChangedItem>& changed_items);
  // Returns whether this leader's log continues the one that the request's cache has followed.
  bool is_continued(const PlanRequest& request) const;
  // Returns the position in this leader's log up to which the request's cache knows all changes.
  std::optional<uint64_t> find_cursor(const PlanRequest& request) const;

 private:
  void index_new_changes();
  void forget_old_changes();
  // Returns a cursor after which the row has not changed.
  uint64_t find_last_change(uint64_t row_hash) const;
  void list_changed_items(const PlanRequest& request, uint64_t cursor, uint32_t max_age,
                          std::vector<ChangedItem>& changed_items);

  const PlanState& state_;
  const ChangeLog& log_ = state_.changes;
  bool is_in_use_ = false;  // A request has had cached items.
  // The changes between these are in last_changes_ or forgotten_changes_.
  uint64_t first_indexed_cursor_ = 0;
  uint64_t last_indexed_cursor_ = 0;
  std::vector<RowKey> new_changes_;
  std::vector<uint64_t> hashes_;  // By cached item. Kept only for its capacity.
  // Like last_changes_, but small enough for the L1 cache. It rules out most rows if the cursor is recent.
  std::array<uint64_t, 1024> coarse_changes_{};
  std::array<uint64_t, 1024> table_changes_{};  // The same by table id.
  // By row hash: the cursor just after its last change. It has at least the rows of the log.
  absl::flat_hash_map<uint64_t, uint64_t> last_changes_;
  // By hash slot: the highest cursor that was removed from last_changes_. Empty until the first removal.
  std::vector<uint64_t> forgotten_changes_;
  // Hashes of (cache, row, cursor of the change). Direct-mapped, and a collision costs a read.
  std::vector<uint64_t> planned_reads_;
};

}  // namespace batchstore
