// The log records of format version 1 that have since been replaced. They are frozen, and only read.
#pragma once

#include "metadata/version1.h"
#include "server/log_records.h"

namespace batchstore::version1 {

struct IdentityRecord {
  static constexpr RecordType kType = RecordType::kVersion1Identity;
  uint32_t format_version = 0;
  std::string cluster_id;
  std::string code;
  uint32_t position_count = 0;
  uint32_t server = 0;
  BATCHSTORE_FIELDS(format_version, cluster_id, code, position_count, server)
};

inline batchstore::IdentityRecord migrate_record(const IdentityRecord& record) {
  return {.cluster_id = record.cluster_id,
          .code = record.code,
          .position_count = record.position_count,
          .server = record.server};
}

struct ViewRecord {
  static constexpr RecordType kType = RecordType::kVersion1View;
  GroupView view;
  Catalog catalog;
  BATCHSTORE_FIELDS(view, catalog)
};

inline batchstore::ViewRecord migrate_record(const ViewRecord& record) {
  return {.view = migrate_value(record.view), .catalog = migrate_value(record.catalog)};
}

}  // namespace batchstore::version1
