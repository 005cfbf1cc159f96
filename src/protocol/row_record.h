// The unit that is XOR-coded: a row's content followed by a RowTrailer. A row that was never written is
// all zeros, trailer included. A stored symbol is the XOR of row records followed by one version per slot.
#pragma once

#include <cstring>

#include "common/bytes.h"

namespace batchstore {

struct RowTrailer {
  Version version = 0;
  uint64_t hash = 0;  // Non-linear in (table, row, version, content), so that a torn decode cannot pass.
};

constexpr size_t get_record_bytes(size_t row_bytes) { return row_bytes + sizeof(RowTrailer); }
constexpr size_t get_symbol_bytes(size_t row_bytes, size_t slot_count) {
  return get_record_bytes(row_bytes) + slot_count * sizeof(Version);
}

inline uint64_t hash_row_content(TableId table, uint64_t row, Bytes content) {
  return mix_bits(hash_bytes(content) + mix_bits(mix_bits(table) + row));
}

inline RowTrailer make_trailer(TableId table, uint64_t row, Version version, Bytes content) {
  return {version, mix_bits(hash_row_content(table, row, content) + mix_bits(version))};
}

inline RowTrailer read_trailer(Bytes record) {
  RowTrailer trailer;
  std::memcpy(&trailer, record.last(sizeof trailer).data(), sizeof trailer);
  return trailer;
}

inline void write_trailer(MutableBytes record, const RowTrailer& trailer) {
  std::memcpy(record.last(sizeof trailer).data(), &trailer, sizeof trailer);
}

// Returns whether `content` and `trailer` are one whole version of the row.
inline bool verify_row(TableId table, uint64_t row, Bytes content, const RowTrailer& trailer) {
  if (trailer.version == 0) return trailer.hash == 0 && is_all_zero(content);
  return trailer.hash == make_trailer(table, row, trailer.version, content).hash;
}

}  // namespace batchstore
