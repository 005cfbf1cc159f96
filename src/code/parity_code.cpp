#include <algorithm>

#include "code/batch_code.h"

namespace batchstore {
namespace {

class ParityCode final : public BatchCode {
 public:
  explicit ParityCode(uint32_t length) : BatchCode({length, length - 1, 2, 2}) {}

  std::vector<SlotSet> list_columns() const override {
    std::vector<SlotSet> columns(get_shape().length);
    for (Slot slot = 0; slot < get_shape().dimension; ++slot) {
      columns[slot].insert(slot);
      columns.back().insert(slot);
    }
    return columns;
  }

  std::vector<PositionList> list_information_sets() const override {
    std::vector<PositionList> sets;
    for (uint32_t first = 0; first < get_shape().length; ++first) sets.push_back(list_all_but_last(first));
    return sets;
  }

  std::vector<PositionList> list_recovery_sets(Position position) const override {
    return {{position}, list_all_but_last(position + 1U)};
  }

  void assign_owners(std::span<const Position> requests, std::span<Owner> owners) const override {
    const bool is_repeated = requests.size() == 2 && requests[0] == requests[1];
    std::ranges::fill(owners, is_repeated ? Owner{0} : kNoOwner);
    for (size_t index = 0; index < requests.size(); ++index) owners[requests[index]] = index;
  }

  // Every pair of positions is a codeword.
  Weight bound_min_weight(std::span<const Weight> weights) const override {
    std::pair<Weight, Weight> lightest = std::minmax(weights[0], weights[1]);
    for (const Weight weight : weights.subspan(2)) {
      lightest = {std::min(lightest.first, weight), std::clamp(weight, lightest.first, lightest.second)};
    }
    return static_cast<Weight>(lightest.first + lightest.second);
  }

 private:
  // Returns the n - 1 cyclically consecutive positions that start at `first`.
  PositionList list_all_but_last(uint32_t first) const {
    PositionList positions(get_shape().dimension);
    for (Position& position : positions) position = first++ % get_shape().length;
    return positions;
  }
};

}  // namespace

std::unique_ptr<BatchCode> make_parity_code(uint32_t length) { return std::make_unique<ParityCode>(length); }

}  // namespace batchstore
