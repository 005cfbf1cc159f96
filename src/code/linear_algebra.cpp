#include "code/linear_algebra.h"

#include <algorithm>
#include <numeric>

namespace batchstore {

std::vector<SlotSet> compute_generator(std::span<const PositionSet> checks, size_t length) {
  std::vector<PositionSet> echelon(length);  // By lowest member; empty at the information positions.
  for (PositionSet check : checks) {
    size_t pivot = check.find_next(0);
    for (; pivot < length && !echelon[pivot].empty(); pivot = check.find_next(pivot)) check ^= echelon[pivot];
    if (pivot < length) echelon[pivot] = check;
  }
  std::vector<SlotSet> columns(length);
  size_t slot = 0;
  for (size_t position = length; position-- > 0;) {
    SlotSet column;
    if (echelon[position].empty()) column.insert(slot++);
    for (const Position source : echelon[position]) column ^= columns[source];
    columns[position] = column;
  }
  return columns;
}

std::vector<PositionList> choose_information_sets(std::span<const SlotSet> columns, size_t dimension) {
  const size_t length = columns.size();
  std::vector<PositionList> sets(length);
  std::vector<ColumnBasis<SlotSet>> bases(length);
  std::vector<uint32_t> total_counts(length);
  for (size_t slot = 0; slot < dimension; ++slot) {
    PositionList queue(length);  // A chosen position moves to the back.
    std::iota(queue.begin(), queue.end(), 0);
    if (slot != 0) {
      std::ranges::sort(queue, {}, [&](Position position) {
        return std::pair(total_counts[position], mix_bits(slot * length + position));
      });
    }
    for (size_t index = 0; index < length; ++index) {
      const auto chosen = std::ranges::find_if(
          queue, [&](Position position) { return bases[index].insert_column(columns[position], slot); });
      sets[index].push_back(*chosen);
      ++total_counts[*chosen];
      std::rotate(chosen, chosen + 1, queue.end());
    }
  }
  return sets;
}

}  // namespace batchstore
