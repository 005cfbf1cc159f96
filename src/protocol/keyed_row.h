// What a keyed table's data rows and writes have beyond their values. See docs/keyed-protocol.md.
#pragma once

#include <cstring>

#include "placement/table_spec.h"

namespace batchstore {

// Ends a data row. The row, not the index, decides whether its key exists.
struct KeyHeader {
  uint64_t key = 0;
  Version creation_version = 0;  // 0 unless the row has a key. Optimizer states with lower versions are void.
  Version fence = 0;             // The row refuses the writes that name this or a lower version of its page.
  int64_t write_time = 0;        // See ScanBatch::write_times.

  bool is_live() const { return creation_version != 0; }
  bool has_key(uint64_t other_key) const { return is_live() && key == other_key; }
};
static_assert(sizeof(KeyHeader) == kKeyHeaderBytes);

// Begins the input of each write. A write whose condition fails gets ReplyCode::kPreconditionFailed.
struct KeyedInput {
  uint64_t key = 0;
  // A version of the row's index page in which the row's entry has `key`. For kSwapPage, the one to replace.
  Version page_version = 0;
  // The new write_time. kDelete instead spares a row whose write_time is at least this, unless it is
  // kAnyTime.
  int64_t time = 0;
};

inline constexpr int64_t kAnyTime = INT64_MAX;

inline KeyHeader read_key_header(Bytes stored_row) {
  KeyHeader header;
  std::memcpy(&header, stored_row.last(sizeof header).data(), sizeof header);
  return header;
}

inline void write_key_header(MutableBytes stored_row, const KeyHeader& header) {
  std::memcpy(stored_row.last(sizeof header).data(), &header, sizeof header);
}

inline KeyedInput read_keyed_input(Bytes input) {
  KeyedInput prefix;
  std::memcpy(&prefix, input.data(), sizeof prefix);
  return prefix;
}

}  // namespace batchstore
