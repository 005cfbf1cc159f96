// Incremental Gaussian elimination over GF(2) on generator columns.
#pragma once

#include <optional>
#include <vector>

#include "common/bit_set.h"

namespace batchstore {

// `LabelSet` is a BitSet that names combinations of the inserted columns.
template <typename LabelSet>
class ColumnBasis {
 public:
  // Adds `column` under `label` if it is independent of the basis, and returns whether it was.
  bool insert_column(const SlotSet& column, size_t label) {
    Entry entry = reduce_column(column);
    if (entry.column.empty()) return false;
    entry.labels.insert(label);
    entry.pivot = entry.column.find_next(0);
    entries_.push_back(entry);
    return true;
  }

  // Returns the labels of the columns whose XOR is `column`, or nullopt if it is outside their span.
  std::optional<LabelSet> find_combination(const SlotSet& column) const {
    const Entry entry = reduce_column(column);
    if (!entry.column.empty()) return std::nullopt;
    return entry.labels;
  }

  size_t get_rank() const { return entries_.size(); }

 private:
  struct Entry {
    SlotSet column;
    LabelSet labels;
    size_t pivot = 0;
  };

  Entry reduce_column(const SlotSet& column) const {
    Entry reduced{.column = column};
    for (const Entry& entry : entries_) {
      if (!reduced.column.contains(entry.pivot)) continue;
      reduced.column ^= entry.column;
      reduced.labels ^= entry.labels;
    }
    return reduced;
  }

  std::vector<Entry> entries_;
};

}  // namespace batchstore
