// Binary linear all-symbol batch codes and their constructions. docs/codes.md has the proofs.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "code/codeword_weights.h"
#include "common/bit_set.h"

namespace batchstore {

using PositionList = std::vector<Position>;

// The index of the request whose recovery set contains a position.
using Owner = uint16_t;
inline constexpr Owner kNoOwner = 0xffff;

struct CodeShape {
  uint32_t length = 0;      // n.
  uint32_t dimension = 0;   // k.
  uint32_t batch_size = 0;  // t: every multiset of t positions has disjoint recovery sets.
  uint32_t distance = 0;
  uint32_t column_count = 1;  // Of a product: the length of its inner factor.
};

constexpr CodeShape multiply_shapes(const CodeShape& outer, const CodeShape& inner) {
  return {outer.length * inner.length, outer.dimension * inner.dimension, outer.batch_size * inner.batch_size,
          outer.distance * inner.distance, inner.length};
}

// Construction is cheap: the list methods compute their result on each call. Every method is thread-safe.
class BatchCode {
 public:
  explicit BatchCode(CodeShape shape) : shape_(shape) {}
  virtual ~BatchCode() = default;

  const CodeShape& get_shape() const { return shape_; }

  // Returns the generator matrix, one column per position.
  virtual std::vector<SlotSet> list_columns() const = 0;

  // Returns the plain position of each slot, per pattern. Part of the disk format.
  virtual std::vector<PositionList> list_information_sets() const = 0;

  // Returns small recovery sets of `position`, {position} first.
  virtual std::vector<PositionList> list_recovery_sets(Position position) const = 0;

  // Assigns disjoint recovery sets to at most t `requests`, and cannot fail. Overwrites `owners`, which has
  // one element per position.
  virtual void assign_owners(std::span<const Position> requests, std::span<Owner> owners) const = 0;

  // Returns a lower bound on the sum of `weights` over the support of any nonzero codeword. It is the
  // distance if all weights are 1, and lowering a weight lowers it by at most as much. The default enumerates
  // the codewords, and is exact.
  virtual Weight bound_min_weight(std::span<const Weight> weights) const;

  // See Layout::list_diagonals. The default is each position's own index.
  virtual std::vector<uint32_t> list_diagonals() const;

 private:
  CodeShape shape_;
};

// The [2^dimension - 1, dimension] simplex code. Position p stores the combination with bit mask p + 1.
std::unique_ptr<BatchCode> make_simplex_code(uint32_t dimension);

// The [length, length - 1] single-parity code.
std::unique_ptr<BatchCode> make_parity_code(uint32_t length);

// The lifted Reed-Solomon code on AG(3, 8), shortened to [480, 111].
std::unique_ptr<BatchCode> make_lifted_code();

// A small code given by its generator matrix, in which every k cyclically consecutive columns are
// independent. Tests verify `shape` and that sets of at most `max_set_size` positions meet its batch size.
std::unique_ptr<BatchCode> make_tabulated_code(CodeShape shape, size_t max_set_size,
                                               std::span<const uint16_t> columns);

// The tensor product. Position (row, column) has index row * inner's n + column, and slots likewise. The
// product's n and k must be within kMaxPositions and kMaxSlots before any method but get_shape is called.
std::unique_ptr<BatchCode> make_product_code(std::unique_ptr<BatchCode> outer,
                                             std::unique_ptr<BatchCode> inner);

}  // namespace batchstore
