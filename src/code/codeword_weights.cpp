// The Walsh-Hadamard transform of the weights, indexed by column, has at index m the weight outside the
// support of message m's codeword minus the weight inside it.
#include "code/codeword_weights.h"

#include <algorithm>
#include <vector>

#include "common/check.h"

namespace batchstore {
namespace {

constexpr size_t kLaneCount = 8;
using WeightVector [[gnu::vector_size(kLaneCount * sizeof(Weight))]] = Weight;

// A template argument would lose the vector attribute.
struct WeightBlock {
  WeightVector lanes;
};

// The Hadamard matrix of order kLaneCount, which replaces the stages of the transform within a vector.
constexpr WeightVector kHadamardRows[kLaneCount] = {
    {1, 1, 1, 1, 1, 1, 1, 1},     {1, -1, 1, -1, 1, -1, 1, -1}, {1, 1, -1, -1, 1, 1, -1, -1},
    {1, -1, -1, 1, 1, -1, -1, 1}, {1, 1, 1, 1, -1, -1, -1, -1}, {1, -1, 1, -1, -1, 1, -1, 1},
    {1, 1, -1, -1, -1, -1, 1, 1}, {1, -1, -1, 1, -1, 1, 1, -1}};

void transform_blocks(std::span<WeightBlock> blocks) {
  for (size_t stride = 1; stride < blocks.size(); stride *= 2) {
    for (size_t first = 0; first < blocks.size(); first += 2 * stride) {
      for (size_t index = first; index < first + stride; ++index) {
        const WeightVector low = blocks[index].lanes;
        const WeightVector high = blocks[index + stride].lanes;
        blocks[index].lanes = low + high;
        blocks[index + stride].lanes = low - high;
      }
    }
  }
}

}  // namespace

Weight compute_min_weight(std::span<const SlotSet> columns, uint32_t dimension,
                          std::span<const Weight> weights) {
  BATCHSTORE_CHECK(dimension <= kMaxEnumeratedDimension);
  const size_t message_count = size_t{1} << dimension;
  std::vector<WeightBlock> blocks(std::max<size_t>(1, message_count / kLaneCount));
  for (size_t position = 0; position < columns.size(); ++position) {
    const uint64_t column = columns[position].words[0];
    blocks[column / kLaneCount].lanes += kHadamardRows[column % kLaneCount] * weights[position];
  }
  transform_blocks(blocks);

  WeightVector maxima = blocks[0].lanes;
  const Weight total = maxima[0];
  maxima[0] = maxima[1];  // Message 0 has the zero codeword.
  for (const WeightBlock& block : std::span(blocks).subspan(1))
    maxima = block.lanes > maxima ? block.lanes : maxima;
  Weight maximum = maxima[0];
  for (size_t lane = 1; lane < std::min(kLaneCount, message_count); ++lane)
    maximum = std::max<Weight>(maximum, maxima[lane]);
  return static_cast<Weight>((total - maximum) / 2);
}

}  // namespace batchstore
