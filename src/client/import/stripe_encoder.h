// Computes all symbols of a stripe from its rows, reusing symbols as intermediate results.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "code/layout.h"

namespace batchstore::client {

class StripeEncoder {
 public:
  StripeEncoder(const Layout& layout, Pattern pattern);

  // The positions that store a symbol of the stripe.
  const PositionSet& get_positions() const { return positions_; }
  size_t get_xor_count() const;

  // `symbols` is indexed by position. Reads the plain positions' symbols and writes the others.
  void encode_stripe(std::span<std::byte* const> symbols, size_t symbol_bytes) const;

 private:
  struct Step {
    Position target = 0;
    absl::InlinedVector<Position, 2> sources;
  };

  PositionSet positions_;
  std::vector<Step> steps_;
};

}  // namespace batchstore::client
