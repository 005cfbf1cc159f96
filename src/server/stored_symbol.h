// Accessors for a symbol in its stored form: the XOR of row records, then one version per slot.
#pragma once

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
