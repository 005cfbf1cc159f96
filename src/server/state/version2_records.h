// The log records of format version 2 that have since been replaced. They are frozen, and only read.
#pragma once

#include "server/state/log_records.h"

namespace batchstore::version2 {

struct PrepareRecord {
  struct Entry {
    RowKey row;
    Version base_version = 0;
    Version version = 0;
    TableId anchor_table = 0;
    AppliedWrites writes;
    Bytes bytes;
    BATCHSTORE_FIELDS(row, base_version, version, anchor_table, writes, bytes)
  };

  static constexpr RecordType kType = RecordType::kVersion2Prepare;
  Epoch epoch = 0;
  bool may_be_absorbed = false;
  std::vector<Entry> deltas;
  BATCHSTORE_FIELDS(epoch, may_be_absorbed, deltas)
};

inline batchstore::PrepareRecord migrate_record(const PrepareRecord& record) {
  batchstore::PrepareRecord prepare{.epoch = record.epoch, .may_be_absorbed = record.may_be_absorbed};
  for (const PrepareRecord::Entry& entry : record.deltas) {
    prepare.deltas.push_back({.row = entry.row,
                              .base_version = entry.base_version,
                              .version = entry.version,
                              .writes = entry.writes,
                              .bytes = entry.bytes,
                              .anchor_table = entry.anchor_table});
  }
  return prepare;
}

struct ProgressRecord {
  static constexpr RecordType kType = RecordType::kVersion2Progress;
  std::vector<batchstore::ProgressRecord::Commit> commits;
  CommitIndex applied_index = 0;
  CommitIndex stable_index = 0;
  BATCHSTORE_FIELDS(commits, applied_index, stable_index)
};

inline batchstore::ProgressRecord migrate_record(const ProgressRecord& record) {
  return {record.commits, record.applied_index, record.stable_index};
}

struct DeltaRecord {
  static constexpr RecordType kType = RecordType::kVersion2Delta;
  RowKey row;
  Version base_version = 0;
  Version version = 0;
  Epoch prepare_epoch = 0;
  TableId anchor_table = 0;
  CommitState commit_state = CommitState::kPending;
  Absorption absorption = Absorption::kUnknown;
  CommitIndex first_index = 0;
  CommitIndex last_index = 0;
  Bytes bytes;
  AppliedWrites writes;
  BATCHSTORE_FIELDS(row, base_version, version, prepare_epoch, anchor_table, commit_state, absorption,
                    first_index, last_index, bytes, writes)
};

inline batchstore::DeltaRecord migrate_record(const DeltaRecord& record) {
  return {.delta = {.row = record.row,
                    .base_version = record.base_version,
                    .version = record.version,
                    .writes = record.writes,
                    .bytes = record.bytes,
                    .anchor_table = record.anchor_table},
          .progress = {record.first_index, record.last_index, record.prepare_epoch, record.commit_state,
                       record.absorption}};
}

// Version 1 has the same record.
struct HistoryRecord {
  struct Entry {
    AppliedWrite write;
    CommitIndex index = 0;
    RowKey row;
  };

  static constexpr RecordType kType = RecordType::kVersion2History;
  CommitIndex truncated_index = 0;
  std::vector<Entry> entries;
  BATCHSTORE_FIELDS(truncated_index, entries)
};

inline batchstore::HistoryRecord migrate_record(const HistoryRecord& record) {
  batchstore::HistoryRecord history{.truncated_index = record.truncated_index};
  for (const HistoryRecord::Entry& entry : record.entries) {
    history.entries.push_back(WriteHistory::make_entry(entry.write, entry.index));
    history.fingerprints.push_back(WriteHistory::make_fingerprint({entry.row, entry.write.version}));
  }
  return history;
}

}  // namespace batchstore::version2
