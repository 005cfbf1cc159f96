#include "metadata/metadata_format.h"

#include "common/errors.h"
#include "common/protobuf_mapping.h"
#include "metadata/catalog_head.pb.h"
#include "metadata/version1.h"

namespace batchstore {
namespace {

template <typename Version1Value, typename Value>
absl::Status decode_any_version(Bytes encoded, std::string_view description, Value& value) {
  uint32_t format_version = 0;
  if (wire::consume_value(encoded, format_version) && format_version > kMetadataFormatVersion) {
    return make_failed_precondition("{} has format version {}, but this release reads versions up to {}",
                                    description, format_version, kMetadataFormatVersion);
  }
  if (Version1Value stored; format_version == 1 && wire::decode(encoded, stored)) {
    value = Value{migrate_value(stored)};
    return absl::OkStatus();
  }
  if (format_version >= 2 && wire::decode(encoded, value)) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("{} is not valid in format version {}", description, format_version));
}

}  // namespace

BATCHSTORE_DEFINE_PROTOBUF(CatalogHead, catalog, base_generation, omitted_tables)

absl::Status decode_metadata_value(Bytes encoded, GroupView& view) {
  return decode_any_version<version1::GroupView>(encoded, "the stored view", view);
}

absl::Status decode_metadata_value(Bytes encoded, CatalogHead& head) {
  return decode_any_version<version1::Catalog>(encoded, "the stored catalog", head);
}

}  // namespace batchstore
