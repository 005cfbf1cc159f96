// The records of a server's write-ahead log. Each is one RecordType byte and the struct's encoding.
// See docs/formats/server-records.md.
#pragma once

#include "node/table_directory.h"
#include "server/delta_chain.h"
#include "server/write_history.h"

namespace batchstore {

inline constexpr uint32_t kRecordFormatVersion = 2;

enum class RecordType : uint8_t {
  kVersion1Identity = 1,
  kVersion1View,
  kPrepare,
  kProgress,
  kAbsorb,
  kTableComplete,
  kCaughtUp,
  kDelta,
  kHistory,
  kIdentity,
  kView,
};

// The first record of every log and snapshot.
struct IdentityRecord {
  static constexpr RecordType kType = RecordType::kIdentity;
  uint32_t format_version = kRecordFormatVersion;
  std::string cluster_id;
  std::string code;
  uint32_t position_count = 0;
  ServerId server = 0;
};
BATCHSTORE_DECLARE_PROTOBUF(IdentityRecord);

struct ViewRecord {
  static constexpr RecordType kType = RecordType::kView;
  GroupView view;
  Catalog catalog;
};
BATCHSTORE_DECLARE_PROTOBUF(ViewRecord);

struct PrepareRecord {
  static constexpr RecordType kType = RecordType::kPrepare;
  Prepare prepare;
  BATCHSTORE_FIELDS(prepare)
};

struct ProgressRecord {
  static constexpr RecordType kType = RecordType::kProgress;
  std::vector<CommitEntry> commits;
  CommitIndex applied_index = 0;
  CommitIndex stable_index = 0;
  BATCHSTORE_FIELDS(commits, applied_index, stable_index)
};

// Logged atomically with a new stored symbol.
struct AbsorbRecord {
  static constexpr RecordType kType = RecordType::kAbsorb;
  StripeKey stripe;
  std::vector<Version> versions;
  BATCHSTORE_FIELDS(stripe, versions)
};

// The server has all its symbols of an imported table.
struct TableCompleteRecord {
  static constexpr RecordType kType = RecordType::kTableComplete;
  TableId table = 0;
  BATCHSTORE_FIELDS(table)
};

struct CaughtUpRecord {
  static constexpr RecordType kType = RecordType::kCaughtUp;
  Epoch joined_epoch = 0;
  BATCHSTORE_FIELDS(joined_epoch)
};

// In snapshots only.
struct DeltaRecord {
  static constexpr RecordType kType = RecordType::kDelta;
  RowKey row;
  Delta delta;
  BATCHSTORE_FIELDS(row, delta)
};

// In snapshots only.
struct HistoryRecord {
  static constexpr RecordType kType = RecordType::kHistory;
  CommitIndex forgotten_index = 0;
  std::vector<WriteHistory::Entry> entries;
  BATCHSTORE_FIELDS(forgotten_index, entries)
};

template <typename Record>
Buffer encode_record(const Record& record) {
  return wire::encode(Record::kType, record);
}

}  // namespace batchstore
