#include "code/batch_solver.h"
#include "code/layout_factories.h"
#include "code/linear_algebra.h"
#include "common/check.h"

namespace batchstore {
namespace {

class CodedLayout final : public Layout {
 public:
  CodedLayout(std::string_view spec, std::unique_ptr<BatchCode> code)
      : parameters_(derive_parameters(spec, code->get_shape())),
        information_sets_(code->list_information_sets()),
        columns_(code->list_columns()),
        solver_(std::move(code)) {
    parameters_.pattern_count = information_sets_.size();
    std::vector<PositionSet> rows(parameters_.slot_count);
    for (size_t position = 0; position < columns_.size(); ++position) {
      for (const Slot row : columns_[position]) rows.at(row).insert(position);
    }
    symbol_slots_.reserve(information_sets_.size() * columns_.size());
    holders_.reserve(information_sets_.size() * rows.size());
    for (const PositionList& information_set : information_sets_) append_pattern(information_set, rows);
    size_t holder_count = 0;
    for (const PositionSet& holders : holders_) holder_count += holders.size();
    parameters_.write_fan_out = static_cast<double>(holder_count) / static_cast<double>(holders_.size());
  }

  const LayoutParameters& get_parameters() const override { return parameters_; }

  Position get_plain_position(Pattern pattern, Slot slot) const override {
    return information_sets_[pattern][slot];
  }

  SlotSet get_symbol_slots(Pattern pattern, Position position) const override {
    return symbol_slots_[size_t{pattern} * parameters_.position_count + position];
  }

  PositionSet get_holders(Pattern pattern, Slot slot) const override {
    return holders_[size_t{pattern} * parameters_.slot_count + slot];
  }

  void list_recovery_sets(SymbolRequest request,
                          std::vector<std::span<const Position>>& sets) const override {
    sets = solver_.get_small_sets(request.position);
  }

  bool solve_batch(std::span<const SymbolRequest> requests, const PositionSet& down,
                   std::span<PositionSet> sets) const override {
    return solver_.solve_batch(requests, down, sets);
  }

  std::optional<PositionSet> find_recovery_set(SymbolRequest request,
                                               const PositionSet& down) const override {
    return solver_.find_recovery_set(request.position, down);
  }

  uint32_t compute_residual_distance(const PositionSet& out) const override {
    std::vector<Weight> weights(parameters_.position_count, 1);
    for (const Position position : out) weights[position] = 0;
    return parameters_.slot_count <= kMaxEnumeratedDimension
               ? compute_min_weight(columns_, parameters_.slot_count, weights)
               : solver_.get_code().bound_min_weight(weights);
  }

  std::vector<uint32_t> list_diagonals() const override { return solver_.get_code().list_diagonals(); }

 private:
  // Appends the generator matrix that is systematic on `information_set`, by columns and by rows. `rows`
  // is columns_ by rows.
  void append_pattern(const PositionList& information_set, std::span<const PositionSet> rows) {
    ColumnBasis<SlotSet> basis;
    for (size_t slot = 0; slot < information_set.size(); ++slot) {
      BATCHSTORE_CHECK(basis.insert_column(columns_[information_set[slot]], slot));
    }
    const size_t first_holder = holders_.size();
    holders_.resize(first_holder + parameters_.slot_count);
    for (const SlotSet& column : columns_) symbol_slots_.push_back(basis.find_combination(column).value());
    for (size_t row = 0; row < rows.size(); ++row) {
      SlotSet unit_column;
      unit_column.insert(row);
      basis.find_combination(unit_column).value().visit_members([&](Slot slot) {
        holders_[first_holder + slot] ^= rows[row];
      });
    }
  }

  LayoutParameters parameters_;
  std::vector<PositionList> information_sets_;
  std::vector<SlotSet> columns_;
  BatchSolver solver_;
  std::vector<SlotSet> symbol_slots_;  // By (pattern, position).
  std::vector<PositionSet> holders_;   // By (pattern, slot).
};

}  // namespace

std::shared_ptr<const Layout> make_coded_layout(std::string_view spec, std::unique_ptr<BatchCode> code) {
  return std::make_shared<CodedLayout>(spec, std::move(code));
}

}  // namespace batchstore
