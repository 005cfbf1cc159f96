// Which tables a snapshot, a restore or a migration pauses in one group.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "protocol/catalog.h"
#include "protocol/group_view.h"

namespace batchstore {

// Returns the tables whose commits must wait for a later view.
absl::flat_hash_set<TableId> list_paused_tables(const Catalog& catalog, const GroupView& view, uint32_t pool);

}  // namespace batchstore
