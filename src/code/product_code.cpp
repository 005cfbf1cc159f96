#include <algorithm>
#include <array>

#include "code/batch_code.h"

namespace batchstore {
namespace {

class ProductCode final : public BatchCode {
 public:
  ProductCode(std::unique_ptr<BatchCode> outer, std::unique_ptr<BatchCode> inner)
      : BatchCode(multiply_shapes(outer->get_shape(), inner->get_shape())),
        outer_(std::move(outer)),
        inner_(std::move(inner)),
        row_count_(outer_->get_shape().length),
        column_count_(inner_->get_shape().length) {}

  std::vector<SlotSet> list_columns() const override {
    std::vector<SlotSet> columns;
    const std::vector<SlotSet> inner_columns = inner_->list_columns();
    for (const SlotSet& outer_slots : outer_->list_columns()) {
      for (const SlotSet& inner_slots : inner_columns) {
        SlotSet& slots = columns.emplace_back();
        for (const Slot major : outer_slots) {
          for (const Slot minor : inner_slots) slots.insert(major * inner_->get_shape().dimension + minor);
        }
      }
    }
    return columns;
  }

  // Enumerated by diagonals: consecutive patterns, which store consecutive row ids, differ in both factors.
  std::vector<PositionList> list_information_sets() const override {
    const std::vector<PositionList> outer_sets = outer_->list_information_sets();
    const std::vector<PositionList> inner_sets = inner_->list_information_sets();
    std::vector<PositionList> sets;
    for (size_t diagonal = 0; diagonal < outer_sets.size(); ++diagonal) {
      for (size_t index = 0; index < inner_sets.size(); ++index) {
        sets.push_back(multiply_sets(outer_sets[(diagonal + index) % outer_sets.size()], inner_sets[index]));
      }
    }
    return sets;
  }

  std::vector<PositionList> list_recovery_sets(Position position) const override {
    const std::vector<PositionList> inner_sets = inner_->list_recovery_sets(position % column_count_);
    std::vector<PositionList> sets;
    for (const PositionList& rows : outer_->list_recovery_sets(position / column_count_)) {
      for (const PositionList& columns : inner_sets) sets.push_back(multiply_sets(rows, columns));
    }
    return sets;
  }

  // Lane i is the requests [i * t1, (i + 1) * t1) for the outer code's t1. Each lane is solved on the row
  // coordinate, so a row gets at most one request per lane, and each row is solved on the column coordinate.
  void assign_owners(std::span<const Position> requests, std::span<Owner> owners) const override {
    const size_t lane_size = outer_->get_shape().batch_size;
    const size_t lane_count = (requests.size() + lane_size - 1) / lane_size;
    std::array<Position, kMaxPositions> rows;
    std::array<Position, kMaxPositions> columns;
    for (size_t index = 0; index < requests.size(); ++index) {
      rows[index] = requests[index] / column_count_;
      columns[index] = requests[index] % column_count_;
    }
    std::array<Owner, kMaxPositions> lane_owners;
    for (size_t lane = 0; lane < lane_count; ++lane) {
      const size_t first = lane * lane_size;
      outer_->assign_owners({&rows[first], std::min(lane_size, requests.size() - first)},
                            {&lane_owners[lane * row_count_], row_count_});
    }
    std::array<Position, kMaxPositions> row_requests;
    std::array<Owner, kMaxPositions> request_indexes;
    for (size_t row = 0; row < row_count_; ++row) {
      size_t count = 0;
      for (size_t lane = 0; lane < lane_count; ++lane) {
        const Owner owner = lane_owners[lane * row_count_ + row];
        if (owner == kNoOwner) continue;
        request_indexes[count] = lane * lane_size + owner;
        row_requests[count++] = columns[lane * lane_size + owner];
      }
      const std::span<Owner> row_owners = owners.subspan(row * column_count_, column_count_);
      inner_->assign_owners({row_requests.data(), count}, row_owners);
      for (Owner& owner : row_owners) owner = owner == kNoOwner ? kNoOwner : request_indexes[owner];
    }
  }

  Weight bound_min_weight(std::span<const Weight> weights) const override {
    std::vector<Weight> transposed(weights.size());
    for (size_t position = 0; position < weights.size(); ++position)
      transposed[position % column_count_ * row_count_ + position / column_count_] = weights[position];
    return std::max(bound_by_rows(*outer_, *inner_, weights), bound_by_rows(*inner_, *outer_, transposed));
  }

  std::vector<uint32_t> list_diagonals() const override {
    std::vector<uint32_t> diagonals;
    const std::vector<uint32_t> inner_diagonals = inner_->list_diagonals();
    for (const uint32_t row : outer_->list_diagonals()) {
      for (const uint32_t column : inner_diagonals)
        diagonals.push_back((row + column) % std::max(row_count_, column_count_));
    }
    return diagonals;
  }

 private:
  // A nonzero codeword has a nonzero column, which is a codeword of `column_code`. Each row in that column's
  // support is a nonzero codeword of `row_code`.
  static Weight bound_by_rows(const BatchCode& column_code, const BatchCode& row_code,
                              std::span<const Weight> weights) {
    const size_t row_length = row_code.get_shape().length;
    std::vector<Weight> row_bounds(column_code.get_shape().length);
    for (size_t row = 0; row < row_bounds.size(); ++row)
      row_bounds[row] = row_code.bound_min_weight(weights.subspan(row * row_length, row_length));
    return column_code.bound_min_weight(row_bounds);
  }

  PositionList multiply_sets(const PositionList& rows, const PositionList& columns) const {
    PositionList positions;
    positions.reserve(rows.size() * columns.size());
    for (const Position row : rows) {
      for (const Position column : columns) positions.push_back(row * column_count_ + column);
    }
    return positions;
  }

  std::unique_ptr<BatchCode> outer_;
  std::unique_ptr<BatchCode> inner_;
  uint32_t row_count_;
  uint32_t column_count_;
};

}  // namespace

std::unique_ptr<BatchCode> make_product_code(std::unique_ptr<BatchCode> outer,
                                             std::unique_ptr<BatchCode> inner) {
  return std::make_unique<ProductCode>(std::move(outer), std::move(inner));
}

}  // namespace batchstore
