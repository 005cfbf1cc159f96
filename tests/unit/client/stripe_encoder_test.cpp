#include "client/import/stripe_encoder.h"

#include <gtest/gtest.h>

namespace batchstore::client {
namespace {

// Each row is the set of its own slot, so each symbol must equal its column of the generator matrix.
TEST(StripeEncoder, MatchesTheGeneratorMatrix) {
  for (const char* spec :
       {"simplex7", "parity5", "simplex15,simplex15", "parity4,simplex7,simplex15", "lifted8", "replica3"}) {
    SCOPED_TRACE(spec);
    const auto layout = make_layout(spec, 480).value();
    const LayoutParameters& parameters = layout->get_parameters();
    for (const Pattern pattern : {0U, parameters.pattern_count / 2, parameters.pattern_count - 1}) {
      std::vector<SlotSet> symbols(parameters.position_count);
      for (Slot slot = 0; slot < parameters.slot_count; ++slot)
        symbols[layout->get_plain_position(pattern, slot)].insert(slot);
      std::vector<std::byte*> addresses;
      for (SlotSet& symbol : symbols)
        addresses.push_back(std::as_writable_bytes(std::span(symbol.words)).data());
      StripeEncoder(*layout, pattern).encode_stripe(addresses, sizeof(SlotSet));
      for (Position position = 0; position < symbols.size(); ++position) {
        ASSERT_EQ(symbols[position], layout->get_symbol_slots(pattern, position));
      }
    }
  }
}

TEST(StripeEncoder, NeedsOneXorPerParitySymbolOfTheDefaultCode) {
  const auto layout = make_layout("simplex15,simplex15", 0).value();
  for (Pattern pattern = 0; pattern < layout->get_parameters().pattern_count; ++pattern) {
    ASSERT_EQ(StripeEncoder(*layout, pattern).get_xor_count(), 225 - 16);
  }
}

}  // namespace
}  // namespace batchstore::client
