// Where one group's history of a table is cut for a snapshot or a restore. See docs/snapshots.md.
#pragma once

#include <string>

#include "common/wire.h"

namespace batchstore {

// The snapshot holds the versions of `table` from the epochs before `epoch`. None of those commits later.
struct SnapshotCut {
  TableId snapshot = 0;
  TableId table = 0;
  Epoch epoch = 0;
  bool is_final = false;  // All those versions are stable, so a recovery discards any that is still pending.
  std::string unknown_fields;
  bool operator==(const SnapshotCut&) const = default;
};
BATCHSTORE_DECLARE_PROTOBUF(SnapshotCut);

// Once it is final, the versions of `table` from the epochs in [first_epoch, end_epoch) are rolled back: a
// symbol that contains one stands for the snapshot's symbol. Until then, `table` takes no writes.
struct RestoreCut {
  TableId snapshot = 0;
  TableId table = 0;
  uint64_t generation = 0;  // TableSpec::incarnation.
  Epoch first_epoch = 0;
  Epoch end_epoch = 0;
  bool is_final = false;
  std::string unknown_fields;
  bool operator==(const RestoreCut&) const = default;

  bool rolls_back_version(TableId row_table, Version version) const {
    const Epoch epoch = get_stamp_epoch(version);
    return is_final && table == row_table && epoch >= first_epoch && epoch < end_epoch;
  }
};
BATCHSTORE_DECLARE_PROTOBUF(RestoreCut);

}  // namespace batchstore
