// Float32 row contents that tell which writes produced them.
//
// Element 0 holds the number of the last put. Each other element holds 4 bits that depend on the row and
// the put, above ten base-4 counters, one per add. All values are integers below 2^24, so sums are exact.
#pragma once

#include <optional>

#include "history/row_history.h"

namespace batchstore::history {

class RowCodec {
 public:
  // `row_seed` should differ between rows. With `is_initially_zero`, put 0 is all zeros.
  RowCodec(uint64_t row_seed, uint32_t dimension, bool is_initially_zero)
      : row_seed_(row_seed), dimension_(dimension), is_initially_zero_(is_initially_zero) {}

  // Add numbers must be below this.
  WriteNumber get_add_limit() const;

  // `content` has `dimension` elements. `number` is below 2^24.
  void encode_put(WriteNumber number, MutableBytes content) const;
  void encode_add(WriteNumber number, MutableBytes delta) const;

  // Returns nullopt if no put and adds of this row produce `content`.
  std::optional<RowValue> decode_content(Bytes content) const;

 private:
  uint32_t get_put_element(WriteNumber number, uint32_t index) const;

  uint64_t row_seed_;
  uint32_t dimension_;
  bool is_initially_zero_;
};

}  // namespace batchstore::history
