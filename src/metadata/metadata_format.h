// The keys and values that coordinators keep in the metadata store. See docs/formats/metadata.md.
#pragma once

#include <fmt/core.h>

#include "metadata/metadata_store.h"
#include "protocol/catalog.h"
#include "protocol/group_view.h"

namespace batchstore {

// Version 3 has the encoding of version 2. A node that ignored its fields would be unsafe, so it must refuse
// it.
inline constexpr uint32_t kMetadataFormatVersion = 3;
inline constexpr const char* kCatalogKey = "catalog";
inline constexpr const char* kCatalogBaseKey = "catalog-base";
inline constexpr const char* kRebuildAdvice =
    "if etcd has lost data, run `batchstore cluster rebuild-metadata`";

// The value of kCatalogKey. It omits the tables that have not changed since `base_generation`, so that a
// change writes a few kilobytes however many tables exist. Any catalog from that generation up to this one
// has them, and kCatalogBaseKey holds such a catalog.
struct CatalogHead {
  Catalog catalog;
  uint64_t base_generation = 0;
  std::vector<TableId> omitted_tables;
};
BATCHSTORE_DECLARE_PROTOBUF(CatalogHead);

inline std::string get_view_key(GroupId group) { return fmt::format("views/{}", group); }
inline std::string get_stable_index_key(GroupId group) { return fmt::format("stable-indexes/{}", group); }

template <typename Value>
Buffer encode_metadata(const Value& value) {
  return wire::encode(kMetadataFormatVersion, value);
}

template <typename Value>
struct StoredValue {
  Value value;  // Default-constructed if the key does not exist.
  int64_t revision = 0;
};

// Both accept every format version up to kMetadataFormatVersion.
absl::Status decode_metadata_value(Bytes encoded, GroupView& view);
absl::Status decode_metadata_value(Bytes encoded, CatalogHead& head);

template <typename Value>
absl::StatusOr<StoredValue<Value>> decode_metadata(const absl::StatusOr<MetadataEntry>& entry) {
  if (!entry.ok()) return entry.status();
  StoredValue<Value> stored{.revision = entry->revision};
  if (entry->revision == 0) return stored;
  if (absl::Status status = decode_metadata_value(entry->value, stored.value); !status.ok()) return status;
  return stored;
}

}  // namespace batchstore
