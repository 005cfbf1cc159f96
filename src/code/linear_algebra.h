// Gaussian elimination over GF(2) on generator and parity-check matrices.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "code/batch_code.h"

namespace batchstore {

// An incremental basis. `LabelSet` is a BitSet that names combinations of the inserted columns.
template <typename LabelSet>
class ColumnBasis {
 public:
  // Adds `column` under `label` if it is independent of the basis, and returns whether it was.
  bool insert_column(const SlotSet& column, size_t label) {
    Entry entry = reduce_column(column);
    if (entry.column.empty()) return false;
    entry.labels.insert(label);
    const size_t pivot = entry.column.find_next(0);
    for (const size_t other : pivots_) {
      if (entries_[other].column.contains(pivot)) entries_[other].add_entry(entry);
    }
    pivots_.insert(pivot);
    entries_.resize(std::max(entries_.size(), pivot + 1));
    entries_[pivot] = entry;
    return true;
  }

  // Returns the labels of the columns whose XOR is `column`, or nullopt if it is outside their span.
  std::optional<LabelSet> find_combination(const SlotSet& column) const {
    const Entry entry = reduce_column(column);
    if (!entry.column.empty()) return std::nullopt;
    return entry.labels;
  }

 private:
  struct Entry {
    void add_entry(const Entry& other) {
      column ^= other.column;
      labels ^= other.labels;
    }

    SlotSet column;
    LabelSet labels;
  };

  Entry reduce_column(const SlotSet& column) const {
    Entry reduced{.column = column};
    for (size_t word = 0; word < SlotSet::kWordCount; ++word) {
      for (uint64_t rest = column.words[word] & pivots_.words[word]; rest != 0; rest &= rest - 1) {
        reduced.add_entry(entries_[word * 64 + std::countr_zero(rest)]);
      }
    }
    return reduced;
  }

  SlotSet pivots_;
  std::vector<Entry> entries_;  // By pivot. Each column contains its own pivot and no other.
};

// Returns a generator matrix of the code of `length` positions in which each of `checks` sums to zero. Its
// dimension must be at most kMaxSlots.
std::vector<SlotSet> compute_generator(std::span<const PositionSet> checks, size_t length);

// Returns one information set per position, for a code without cyclic symmetry. Set i has slot 0 at position
// i, and the other slots are spread over the positions as evenly as a greedy choice allows.
std::vector<PositionList> choose_information_sets(std::span<const SlotSet> columns, size_t dimension);

}  // namespace batchstore
