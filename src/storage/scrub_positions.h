// Keeps the scrubber's position in each table across restarts. Any position is a valid start for a pass, so
// the file has no checksum and is not synced, and its errors are ignored.
#pragma once

#include "storage/checkpointer.h"

namespace batchstore::storage {

class ScrubPositions {
 public:
  // Blocks to read the file.
  ScrubPositions(FileSystem& files, const StoreParts& store);

  std::optional<StripeId> find_position(TableId table) const;
  void set_position(TableId table, StripeId stripe);

 private:
  void save_positions();

  FileSystem& files_;
  const StoreParts store_;
  absl::btree_map<TableId, StripeId> positions_;
  Duration next_save_time_{};
  bool is_saving_ = false;
  std::unique_ptr<Timer> save_timer_;
};

}  // namespace batchstore::storage
