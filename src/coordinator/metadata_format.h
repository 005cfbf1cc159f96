// The keys and values that coordinators keep in the metadata store. See docs/formats/metadata.md.
#pragma once

#include <fmt/core.h>

#include "common/wire.h"
#include "coordinator/metadata_store.h"

namespace batchstore {

inline constexpr uint32_t kMetadataFormatVersion = 1;
inline constexpr const char* kCatalogKey = "catalog";

inline std::string get_view_key(GroupId group) { return fmt::format("views/{}", group); }

template <typename Value>
Buffer encode_metadata(const Value& value) {
  return wire::encode(kMetadataFormatVersion, value);
}

template <typename Value>
struct StoredValue {
  Value value;  // Default-constructed if the key does not exist.
  int64_t revision = 0;
};

template <typename Value>
absl::StatusOr<StoredValue<Value>> decode_metadata(const absl::StatusOr<MetadataEntry>& entry) {
  if (!entry.ok()) return entry.status();
  StoredValue<Value> stored{.revision = entry->revision};
  uint32_t format_version = 0;
  if (entry->revision != 0 && (!wire::decode(entry->value, format_version, stored.value) ||
                               format_version != kMetadataFormatVersion)) {
    return absl::DataLossError(fmt::format("a metadata value of format version {} is not valid in version {}",
                                           format_version, kMetadataFormatVersion));
  }
  return stored;
}

}  // namespace batchstore
