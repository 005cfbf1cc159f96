// The catalog changes that create and restore snapshots. Pure. See docs/snapshots.md.
#pragma once

#include "protocol/metadata_messages.h"

namespace batchstore {

// These implement the CatalogActions of the same names.
CatalogReply create_snapshot(Catalog& catalog, const TableSpec& request);
CatalogReply begin_restore(Catalog& catalog, const TableSpec& request);
CatalogReply finish_restore(Catalog& catalog, const TableSpec& request);
CatalogReply update_lease(Catalog& catalog, const TableSpec& request);
// Implements kSeal and kPublish for `snapshot`, which is in `catalog`.
CatalogReply advance_snapshot(Catalog& catalog, const TableSpec& snapshot, CatalogAction action);

// Refuses a change from `previous` that removes a table with permanent snapshots, or a snapshot that is being
// restored. Otherwise removes the other snapshots and the optimizer states that have lost their table.
CatalogReply check_snapshot_references(const Catalog& previous, Catalog& catalog);

}  // namespace batchstore
