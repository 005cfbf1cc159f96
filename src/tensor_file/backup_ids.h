// The ids that a backup reads from one table, in ascending order and bounded memory.
#pragma once

#include "client/export/row_list.h"
#include "tensor_file/export_source.h"

namespace batchstore {

// Yields every row of a range that is written, or that differs from the base snapshot, and few others.
class BackupIds {
 public:
  // `source` must outlive this object.
  BackupIds(const SourceTable& source, uint64_t first_id, uint64_t end_id)
      : source_(source), list_{.end_row = first_id}, end_id_(end_id) {}

  // Replaces `ids` with up to `max_count` further ids, possibly none. May block, and then polls
  // `should_continue`.
  Status take_ids(size_t max_count, const std::function<bool()>& should_continue, std::vector<int64_t>& ids);

  // All ids below this one have been taken.
  uint64_t get_next_id() const {
    return taken_count_ < list_.rows.size() ? static_cast<uint64_t>(list_.rows[taken_count_]) : list_.end_row;
  }

 private:
  Status list_next_rows(const std::function<bool()>& should_continue);

  const SourceTable& source_;
  RowList list_;
  size_t taken_count_ = 0;
  uint64_t end_id_;
};

}  // namespace batchstore
