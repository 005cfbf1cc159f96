// The effect of each catalog action, as pure functions.
#pragma once

#include "protocol/metadata_messages.h"

namespace batchstore {

// Applies the request's action to `catalog`, whose generation it raises if it changes anything.
CatalogReply edit_catalog(Catalog& catalog, const CatalogRequest& request, uint32_t group_count);

// Calls edit_catalog unless a copy of the request may have been applied, and records the change.
CatalogReply apply_catalog_request(Catalog& catalog, const CatalogRequest& request, uint32_t group_count);

}  // namespace batchstore
