#include "code/batch_code.h"
#include "code/set_packer.h"
#include "common/check.h"

namespace batchstore {
namespace {

class TabulatedCode final : public BatchCode {
 public:
  TabulatedCode(CodeShape shape, size_t max_set_size, std::vector<SlotSet> columns)
      : BatchCode(shape), columns_(std::move(columns)), packer_(list_minimal_sets(columns_, max_set_size)) {}

  std::vector<SlotSet> list_columns() const override { return columns_; }

  std::vector<PositionList> list_information_sets() const override {
    std::vector<PositionList> sets(columns_.size());
    for (size_t first = 0; first < sets.size(); ++first) {
      for (Slot slot = 0; slot < get_shape().dimension; ++slot) {
        sets[first].push_back((first + slot) % columns_.size());
      }
    }
    return sets;
  }

  // Returns t disjoint sets. Listing all of the packer's sets would give a product thousands per position.
  std::vector<PositionList> list_recovery_sets(Position position) const override {
    std::vector<PositionList> sets(get_shape().batch_size);
    std::vector<Owner> owners(columns_.size());
    assign_owners(PositionList(sets.size(), position), owners);
    for (size_t member = 0; member < owners.size(); ++member) {
      if (owners[member] != kNoOwner) sets[owners[member]].push_back(member);
    }
    return sets;
  }

  void assign_owners(std::span<const Position> requests, std::span<Owner> owners) const override {
    BATCHSTORE_CHECK(packer_.assign_owners(requests, owners));
  }

 private:
  std::vector<SlotSet> columns_;
  SetPacker packer_;
};

}  // namespace

std::unique_ptr<BatchCode> make_tabulated_code(CodeShape shape, size_t max_set_size,
                                               std::span<const uint16_t> columns) {
  std::vector<SlotSet> slot_sets;
  for (const uint16_t column : columns.first(shape.length)) slot_sets.push_back({{column}});
  return std::make_unique<TabulatedCode>(shape, max_set_size, std::move(slot_sets));
}

}  // namespace batchstore
