// The log records of format version 1 that have since been replaced. They are frozen, and only read.
#pragma once

#include "metadata/version1.h"
#include "server/state/log_records.h"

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

struct PrepareRecord {
  static constexpr RecordType kType = RecordType::kVersion1Prepare;
  uint32_t epoch = 0;
  uint16_t sender = 0;
  uint64_t sequence = 0;
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  AppliedWrites writes;
  Bytes delta;
  uint64_t delta_hash = 0;
  BATCHSTORE_FIELDS(epoch, sender, sequence, row, base_version, version, writes, delta, delta_hash)
};

inline batchstore::PrepareRecord migrate_record(const PrepareRecord& record) {
  return {.epoch = record.epoch,
          .may_be_absorbed = get_stamp_epoch(record.version) != record.epoch,
          .deltas = {{.row = record.row,
                      .base_version = record.base_version,
                      .version = record.version,
                      .writes = record.writes,
                      .bytes = record.delta}}};
}

struct ProgressRecord {
  struct Commit {
    RowKey row;
    Version base_version = 0;
    Version version = 0;
    CommitIndex index = 0;
    CommitIndex earlier_index = 0;
  };

  static constexpr RecordType kType = RecordType::kVersion1Progress;
  std::vector<Commit> commits;
  CommitIndex applied_index = 0;
  CommitIndex stable_index = 0;
  BATCHSTORE_FIELDS(commits, applied_index, stable_index)
};

inline batchstore::ProgressRecord migrate_record(const ProgressRecord& record) {
  batchstore::ProgressRecord progress{.applied_index = record.applied_index,
                                      .stable_index = record.stable_index};
  for (const ProgressRecord::Commit& commit : record.commits) {
    progress.add_commit({commit.row, commit.base_version, commit.version, commit.index});
  }
  return progress;
}

struct DeltaRecord {
  static constexpr RecordType kType = RecordType::kVersion1Delta;
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  uint32_t prepare_epoch = 0;
  CommitIndex index = 0;
  bool is_committed = false;
  bool is_stable = false;
  bool is_absorbed = false;
  Buffer bytes;
  AppliedWrites writes;
  BATCHSTORE_FIELDS(row, base_version, version, prepare_epoch, index, is_committed, is_stable, is_absorbed,
                    bytes, writes)
};

// A commit without an index was inferred from a later delta or a repair. A leader infers it again.
inline batchstore::DeltaRecord migrate_record(const DeltaRecord& record) {
  const CommitState announced_state = record.is_stable ? CommitState::kStable : CommitState::kCommitted;
  return {.delta = {.row = record.row,
                    .base_version = record.base_version,
                    .version = record.version,
                    .writes = record.writes,
                    .bytes = record.bytes},
          .progress = {.first_index = record.index,
                       .last_index = record.index,
                       .prepare_epoch = record.prepare_epoch,
                       .commit_state = record.index == 0 ? CommitState::kPending : announced_state,
                       .absorption = record.is_absorbed ? Absorption::kAbsorbed : Absorption::kUnknown}};
}

}  // namespace batchstore::version1
