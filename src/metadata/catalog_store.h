// Reads and writes the catalog as its two keys. See CatalogHead.
#pragma once

#include "metadata/metadata_format.h"

namespace batchstore {

// value.omitted_tables is empty after a read, unless the base is missing or does not belong to the head.
using StoredCatalog = StoredValue<CatalogHead>;

// Moves the omitted tables from `base` into head.catalog if `base` has their current entries.
void complete_catalog(CatalogHead& head, const Catalog& base);

// Reads the base only if `cached` is null or cannot stand in for it. `cached` must outlive `store`'s
// callbacks.
void read_stored_catalog(MetadataStore& store, const Catalog* cached,
                         absl::AnyInvocable<void(absl::StatusOr<StoredCatalog>)> on_result);

// Replaces `stored`, which must be complete, by its successor `catalog`. Errors are those of
// compare_and_swap.
void write_stored_catalog(MetadataStore& store, StoredCatalog stored, Catalog catalog,
                          absl::AnyInvocable<void(absl::StatusOr<int64_t>)> on_result);

}  // namespace batchstore
