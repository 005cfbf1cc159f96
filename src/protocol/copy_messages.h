// Hot copies: loads from a leader to a server, and loans between leaders. See docs/hot-copies.md.
#pragma once

#include "protocol/read_messages.h"

namespace batchstore {

// One granted read: of the symbol at `position`, or of another copy.
struct CopySource {
  ServerId server = 0;
  Epoch term = 0;
  Round round = 0;
  bool is_copy = false;
  Position position = 0;
  BATCHSTORE_FIELDS(server, term, round, is_copy, position)
};

// Makes a server keep the XOR of `sources` in memory. It answers with a CopyReport.
struct CopyLoad {
  static constexpr MessageType kType = MessageType::kCopyLoad;
  CopyId copy = 0;
  RowKey key;
  TableId hash_id = 0;  // TableSpec::get_hash_id.
  uint64_t row = 0;
  uint32_t record_bytes = 0;
  bool is_holder = false;  // The server receives the row's deltas, and must apply them to the copy.
  Version min_version = 0;
  CommitIndex read_index = 0;
  std::vector<Pin> pins;
  std::vector<CopySource> sources;
  BATCHSTORE_FIELDS(copy, key, hash_id, row, record_bytes, is_holder, min_version, read_index, pins, sources)
};

// Also sent unrequested, when the server discards a copy.
struct CopyReport {
  static constexpr MessageType kType = MessageType::kCopyReport;
  CopyId copy = 0;
  RowKey key;
  bool is_loaded = false;
  BATCHSTORE_FIELDS(copy, key, is_loaded)
};

struct LentRounds {
  ServerId server = 0;
  std::vector<uint32_t> offsets;  // From GroupLoad::round.
  BATCHSTORE_FIELDS(server, offsets)
};

// From a leader to the other groups' leaders, while any group is busy. Standbys ignore it.
struct GroupLoad {
  static constexpr MessageType kType = MessageType::kGroupLoad;
  uint32_t coordinator = 0;
  uint32_t read_budget = 0;
  Epoch term = 0;
  Round round = 0;
  float demand = 0;               // Tokens per round.
  float hot_demand = 0;           // The part that is for hot rows.
  uint32_t capacity = 0;          // Live servers.
  std::vector<LentRounds> loans;  // Only the receiver may grant these.
  BATCHSTORE_FIELDS(coordinator, read_budget, term, round, demand, hot_demand, capacity, loans)
};

}  // namespace batchstore
