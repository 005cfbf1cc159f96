#include "client/import/stripe_encoder.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>

#include "common/bytes.h"

namespace batchstore::client {
namespace {

// The cheapest known way to compute one symbol: from `base`, with either `partner` or plain rows.
struct Derivation {
  Position target = 0;
  Position base = 0;
  std::optional<Position> partner;
  size_t xor_count = kMaxSlots + 1;
};

}  // namespace

// Greedy, like Prim's algorithm: each step computes the symbol that is cheapest given those computed so far.
StripeEncoder::StripeEncoder(const Layout& layout, Pattern pattern) {
  std::vector<SlotSet> slots(layout.get_parameters().position_count);
  for (Position position = 0; position < slots.size(); ++position) {
    slots[position] = layout.get_symbol_slots(pattern, position);
    if (!slots[position].empty()) positions_.insert(position);
  }
  PositionSet plain_positions;
  for (Slot slot = 0; slot < layout.get_parameters().slot_count; ++slot) {
    plain_positions.insert(layout.get_plain_position(pattern, slot));
  }
  std::vector<Derivation> pending;
  for (const Position position : positions_ - plain_positions) pending.push_back({.target = position});

  absl::flat_hash_map<decltype(SlotSet::words), Position> computed;
  const auto add_computed = [&](Position base) {
    computed.emplace(slots[base].words, base);
    for (Derivation& derivation : pending) {
      if (derivation.xor_count <= 1) continue;
      const SlotSet difference = slots[derivation.target] ^ slots[base];
      if (const auto partner = computed.find(difference.words); partner != computed.end()) {
        derivation = {derivation.target, base, partner->second, 1};
      } else if (difference.size() < derivation.xor_count) {
        derivation = {derivation.target, base, std::nullopt, difference.size()};
      }
    }
  };
  for (const Position position : plain_positions) add_computed(position);
  while (!pending.empty()) {
    const auto cheapest = std::ranges::min_element(pending, {}, &Derivation::xor_count);
    Step step{cheapest->target, {cheapest->base}};
    if (cheapest->partner) {
      step.sources.push_back(*cheapest->partner);
    } else {
      for (const Slot slot : slots[step.target] ^ slots[cheapest->base]) {
        step.sources.push_back(layout.get_plain_position(pattern, slot));
      }
    }
    pending.erase(cheapest);
    add_computed(steps_.emplace_back(std::move(step)).target);
  }
}

size_t StripeEncoder::get_xor_count() const {
  size_t xor_count = 0;
  for (const Step& step : steps_) xor_count += step.sources.size() - 1;
  return xor_count;
}

void StripeEncoder::encode_stripe(std::span<std::byte* const> symbols, size_t symbol_bytes) const {
  for (const Step& step : steps_) {
    std::memcpy(symbols[step.target], symbols[step.sources[0]], symbol_bytes);
    for (const Position source : std::span(step.sources).subspan(1)) {
      xor_bytes({symbols[step.target], symbol_bytes}, {symbols[source], symbol_bytes});
    }
  }
}

}  // namespace batchstore::client
