// The records of a server's write-ahead log. Each is one RecordType byte and the struct's encoding.
// See docs/formats/server-records.md.
#pragma once

#include "node/table_directory.h"
#include "protocol/log_stamp.h"
#include "server/state/delta_chain.h"
#include "server/write/write_history.h"

namespace batchstore {

inline constexpr uint32_t kRecordFormatVersion = 2;

enum class RecordType : uint8_t {
  kVersion1Identity = 1,
  kVersion1View,
  kVersion1Prepare,
  kVersion1Progress,
  kAbsorb,
  kTableComplete,
  kCaughtUp,
  kVersion1Delta,
  kVersion2History,
  kIdentity,
  kView,
  kVersion2Prepare,
  kVersion2Progress,
  kVersion2Delta,
  kRestores,
  kLogStamp,
  kPrepare,
  kDelta,
  kHistory,
  kProgress,
};

// The first record of every log and checkpoint.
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

// The deltas of whole units, or a fetched delta.
struct PrepareRecord {
  static constexpr RecordType kType = RecordType::kPrepare;
  Epoch epoch = 0;  // 0 for a fetched delta.
  bool may_be_absorbed = false;
  std::vector<RowDelta> deltas;  // A delta's bytes are empty if an earlier record has them.
  BATCHSTORE_FIELDS(epoch, may_be_absorbed, deltas)
};

struct ProgressRecord {
  struct Commit {
    RowKey row;
    Version base_version = 0;
    Version version = 0;
    CommitIndex index = 0;
  };

  static constexpr RecordType kType = RecordType::kProgress;
  std::vector<Commit> commits;
  CommitIndex applied_index = 0;
  CommitIndex stable_index = 0;
  Epoch aborted_epoch = 0;  // After the commits, the pending deltas that were prepared before it are erased.
  BATCHSTORE_FIELDS(commits, applied_index, stable_index, aborted_epoch)

  void add_commit(const CommitEntry& entry) {
    commits.push_back({entry.row, entry.base_version, entry.version, entry.index});
  }
};

// Logged atomically with a new stored symbol.
struct AbsorbRecord {
  static constexpr RecordType kType = RecordType::kAbsorb;
  StripeKey stripe;
  absl::InlinedVector<Version, 16> versions;
  BATCHSTORE_FIELDS(stripe, versions)
};

// The server has all its symbols of an imported table.
struct TableCompleteRecord {
  static constexpr RecordType kType = RecordType::kTableComplete;
  TableId table = 0;
  BATCHSTORE_FIELDS(table)
};

// Replaces the list of final restores whose symbols the server has not copied back yet.
struct RestoresRecord {
  static constexpr RecordType kType = RecordType::kRestores;
  std::vector<RestoreCut> unfinished;
  BATCHSTORE_FIELDS(unfinished)
};

struct CaughtUpRecord {
  static constexpr RecordType kType = RecordType::kCaughtUp;
  Epoch joined_epoch = 0;
  BATCHSTORE_FIELDS(joined_epoch)
};

// In checkpoints only.
struct DeltaRecord {
  static constexpr RecordType kType = RecordType::kDelta;
  RowDelta delta;
  DeltaProgress progress;
  BATCHSTORE_FIELDS(delta, progress.first_index, progress.last_index, progress.prepare_epoch,
                    progress.commit_state, progress.absorption)
};

// In checkpoints only.
struct HistoryRecord {
  static constexpr RecordType kType = RecordType::kHistory;
  CommitIndex truncated_index = 0;
  std::vector<WriteHistory::Entry> entries;
  std::vector<WriteHistory::Fingerprint> fingerprints;
  BATCHSTORE_FIELDS(truncated_index, entries, fingerprints)
};

// In checkpoints only.
struct LogStampRecord {
  static constexpr RecordType kType = RecordType::kLogStamp;
  LogStamp stamp = 0;
  BATCHSTORE_FIELDS(stamp)
};

template <typename Record>
Buffer encode_record(const Record& record) {
  return wire::encode(Record::kType, record);
}

// Reuses the memory of `output`.
template <typename Record>
void encode_record(const Record& record, Buffer& output) {
  output.resize(wire::get_encoded_size(Record::kType, record));
  wire::encode_into(output.data(), Record::kType, record);
}

}  // namespace batchstore
