#include <algorithm>
#include <array>
#include <numeric>

#include "code/layout_factories.h"

namespace batchstore {
namespace {

constexpr uint32_t kTargetPatternCount = 2048;
constexpr uint32_t kMaxPermutationCount = 16;

// A pattern's copies are the elements at C fixed offsets from an index into a pseudorandom permutation of
// the positions. The n indexes of one permutation make each position the j-th copy exactly once, for each j.
class ReplicaLayout final : public Layout {
 public:
  ReplicaLayout(std::string_view spec, uint32_t copy_count, uint32_t position_count)
      : parameters_(derive_parameters(spec, {position_count, 1, copy_count, copy_count})),
        copy_count_(copy_count) {
    const uint32_t permutation_count =
        std::min(kMaxPermutationCount, (kTargetPatternCount + position_count - 1) / position_count);
    for (uint32_t seed = 1; seed <= permutation_count; ++seed) append_patterns(seed);
    parameters_.pattern_count = holders_.size();
    parameters_.storage_overhead = parameters_.write_fan_out = copy_count;
    parameters_.is_replicated = true;
  }

  const LayoutParameters& get_parameters() const override { return parameters_; }

  Position get_plain_position(Pattern pattern, Slot /*slot*/) const override {
    return get_copies(pattern).front();
  }

  SlotSet get_symbol_slots(Pattern pattern, Position position) const override {
    SlotSet slots;
    if (holders_[pattern].contains(position)) slots.insert(0);
    return slots;
  }

  PositionSet get_holders(Pattern pattern, Slot /*slot*/) const override { return holders_[pattern]; }

  void list_recovery_sets(SymbolRequest request,
                          std::vector<std::span<const Position>>& sets) const override {
    sets.clear();
    for (const Position& copy : get_copies(request.pattern)) {
      sets.emplace_back(&copy, 1);
      if (copy == request.position) std::swap(sets.front(), sets.back());
    }
  }

  // Maximum bipartite matching, so it fails only if no assignment exists.
  bool solve_batch(std::span<const SymbolRequest> requests, const PositionSet& down,
                   std::span<PositionSet> sets) const override {
    Owners owners;
    owners.fill(kNoOwner);
    for (size_t index = 0; index < requests.size(); ++index) {
      PositionSet visited = down;
      if (!augment_matching(requests, index, visited, owners)) return false;
    }
    std::ranges::fill(sets, PositionSet{});
    for (size_t position = 0; position < parameters_.position_count; ++position) {
      if (owners[position] != kNoOwner) sets[owners[position]].insert(position);
    }
    return true;
  }

  std::optional<PositionSet> find_recovery_set(SymbolRequest request,
                                               const PositionSet& down) const override {
    const PositionSet live = holders_[request.pattern] - down;
    if (live.empty()) return std::nullopt;
    const size_t next = live.find_next(request.position);
    PositionSet set;
    set.insert(next == kMaxPositions ? live.find_next(0) : next);
    return set;
  }

  uint32_t compute_residual_distance(const PositionSet& out) const override {
    uint32_t distance = copy_count_;
    for (Pattern pattern = 0; pattern < parameters_.pattern_count; ++pattern) {
      const auto is_live = [&](Position copy) { return !out.contains(copy); };
      distance = std::min<uint32_t>(distance, std::ranges::count_if(get_copies(pattern), is_live));
    }
    return distance;
  }

  // The patterns are pseudorandom, so no order of the positions is better than another.
  std::vector<uint32_t> list_diagonals() const override {
    std::vector<uint32_t> diagonals(parameters_.position_count);
    std::iota(diagonals.begin(), diagonals.end(), 0);
    return diagonals;
  }

 private:
  using Owners = std::array<Owner, kMaxReplicaGroupSize>;

  std::span<const Position> get_copies(Pattern pattern) const {
    return std::span(copies_).subspan(size_t{pattern} * copy_count_, copy_count_);
  }

  void append_patterns(uint64_t seed) {
    const uint32_t position_count = parameters_.position_count;
    const auto get_key = [&](uint64_t value) { return mix_bits(seed << 32U | value); };
    PositionList permutation(position_count);
    std::iota(permutation.begin(), permutation.end(), 0);
    std::ranges::sort(permutation, {}, get_key);
    // Offsets at least spacing / 2 apart keep consecutive patterns, which store consecutive row ids,
    // disjoint. Their jitter keeps patterns that are `spacing` apart from sharing C - 1 copies.
    const uint32_t spacing = position_count / copy_count_;
    for (uint32_t index = 0; index < position_count; ++index) {
      PositionSet& holders = holders_.emplace_back();
      for (uint32_t copy = 0; copy < copy_count_; ++copy) {
        const uint64_t offset = uint64_t{copy} * spacing + get_key(position_count + copy) % (spacing / 2 + 1);
        copies_.push_back(permutation[(index + offset) % position_count]);
        holders.insert(copies_.back());
      }
    }
  }

  bool augment_matching(std::span<const SymbolRequest> requests, size_t index, PositionSet& visited,
                        Owners& owners) const {
    const std::span<const Position> copies = get_copies(requests[index].pattern);
    for (const bool may_displace : {false, true}) {
      for (const Position copy : copies) {
        if (visited.contains(copy) || (owners[copy] != kNoOwner && !may_displace)) continue;
        visited.insert(copy);
        if (may_displace && !augment_matching(requests, owners[copy], visited, owners)) continue;
        owners[copy] = index;
        return true;
      }
    }
    return false;
  }

  LayoutParameters parameters_;
  uint32_t copy_count_;
  PositionList copies_;  // By (pattern, copy); copy 0 is the plain position.
  std::vector<PositionSet> holders_;
};

}  // namespace

std::shared_ptr<const Layout> make_replica_layout(std::string_view spec, uint32_t copy_count,
                                                  uint32_t position_count) {
  return std::make_shared<ReplicaLayout>(spec, copy_count, position_count);
}

}  // namespace batchstore
