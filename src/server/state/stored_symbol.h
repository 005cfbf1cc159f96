// Accessors for a symbol in its stored form: the XOR of row records, then one version per slot.
#pragma once

#include <algorithm>
#include <cstring>

#include "node/table_directory.h"
#include "protocol/row_record.h"

namespace batchstore {

inline Version get_slot_version(const TableEntry& table, Bytes symbol, size_t slot) {
  Version version = 0;
  std::memcpy(&version, symbol.subspan(table.record_bytes + slot * sizeof version).data(), sizeof version);
  return version;
}

inline void set_slot_version(const TableEntry& table, MutableBytes symbol, size_t slot, Version version) {
  std::memcpy(symbol.subspan(table.record_bytes + slot * sizeof version).data(), &version, sizeof version);
}

// Returns whether `symbol`, which may be absent, has a row at a version of an epoch in [first_epoch,
// end_epoch).
inline bool has_version_in_epochs(const TableEntry& table, Bytes symbol, Epoch first_epoch, Epoch end_epoch) {
  for (size_t slot = 0; table.record_bytes + slot * sizeof(Version) < symbol.size(); ++slot) {
    const Epoch epoch = get_stamp_epoch(get_slot_version(table, symbol, slot));
    if (epoch >= first_epoch && epoch < end_epoch) return true;
  }
  return false;
}

inline Epoch get_newest_epoch(const TableEntry& table, Bytes symbol) {
  Version version = 0;
  for (size_t slot = 0; table.record_bytes + slot * sizeof(Version) < symbol.size(); ++slot)
    version = std::max(version, get_slot_version(table, symbol, slot));
  return get_stamp_epoch(version);
}

// The tag is the XOR of the rows' hashes, so the tags of a stripe's symbols form a codeword.
inline uint64_t get_symbol_tag(const TableEntry& table, Bytes symbol) {
  return read_trailer(symbol.first(table.record_bytes)).hash;
}

// Copies `stored` into `symbol`. An absent symbol, which is empty, becomes zeros.
inline void copy_symbol(const TableEntry& table, Bytes stored, Buffer& symbol) {
  symbol.assign(stored.begin(), stored.end());
  symbol.resize(table.symbol_bytes);
}

}  // namespace batchstore
