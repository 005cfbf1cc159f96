#include "scheduler/set_selector.h"

#include <algorithm>
#include <bit>

namespace batchstore {
namespace {

// (price bits << 32 | index). Positive floats order as their bits do, so one integer minimum finds the
// cheapest candidate without a branch.
uint64_t make_candidate(float price, size_t index) {
  return uint64_t{std::bit_cast<uint32_t>(price)} << 32U | index;
}
float get_candidate_price(uint64_t candidate) {
  return std::bit_cast<float>(static_cast<uint32_t>(candidate >> 32U));
}
uint32_t get_candidate_index(uint64_t candidate) { return static_cast<uint32_t>(candidate); }

// SetSize is size_t, or a constant that unrolls the loop.
template <typename SetSize>
float sum_prices(const Position* members, SetSize set_size, const float* prices) {
  const size_t member_count = set_size;
  float price = prices[members[0]];
#pragma GCC unroll 4
  for (size_t i = 1; i < member_count; ++i) price += prices[members[i]];
  return price;
}

template <typename SetSize>
uint64_t scan_sets(std::span<const Position> members, SetSize set_size, const float* prices) {
  uint64_t best = make_candidate(kUnavailablePrice, 0);
  for (size_t start = 0; start < members.size(); start += set_size) {
    best = std::min(best, make_candidate(sum_prices(&members[start], set_size, prices), start));
  }
  return best;
}

// Scans cyclically from the set after `last_start`, and stops at one that costs at most `accepted_price`.
template <typename SetSize>
uint64_t resume_scan(std::span<const Position> members, SetSize set_size, const float* prices,
                     size_t last_start, float accepted_price) {
  uint64_t best = make_candidate(kUnavailablePrice, 0);
  size_t start = last_start;
  do {
    start += set_size;
    if (start == members.size()) [[unlikely]]
      start = 0;
    const float price = sum_prices(&members[start], set_size, prices);
    if (price <= accepted_price) return make_candidate(price, start);
    best = std::min(best, make_candidate(price, start));
  } while (start != last_start);
  return best;
}

}  // namespace

float SetSelector::find_cheapest_set(SizeClass& size_class, const float* prices, uint64_t job_number) {
  const bool is_repeat = job_number != 0 && size_class.job_number == job_number;
  const float accepted_price = size_class.min_price * kGrowthPerStep;
  const auto scan = [&](auto set_size) {
    return is_repeat
               ? resume_scan(size_class.members, set_size, prices, size_class.last_start, accepted_price)
               : scan_sets(size_class.members, set_size, prices);
  };
  const auto scan_any_size = [&] {
    if (size_class.set_size == 2) return scan(std::integral_constant<size_t, 2>());
    if (size_class.set_size == 4) return scan(std::integral_constant<size_t, 4>());
    return scan(size_t{size_class.set_size});
  };
  const uint64_t candidate = scan_any_size();
  const float price = get_candidate_price(candidate);
  if (!is_repeat || price > accepted_price) size_class.min_price = price;
  size_class.job_number = job_number;
  size_class.last_start = get_candidate_index(candidate);
  return price;
}

SetSelector::SetSelector(std::shared_ptr<const Layout> layout)
    : layout_(std::move(layout)), is_replicated_(layout_->get_parameters().is_replicated) {
  is_replicated_ ? index_replicas() : index_coded_sets();
}

void SetSelector::index_replicas() {
  std::vector<std::span<const Position>> listed_sets;
  for (Pattern pattern = 0; pattern < layout_->get_parameters().pattern_count; ++pattern) {
    layout_->list_recovery_sets({pattern, layout_->get_plain_position(pattern, 0)}, listed_sets);
    for (const std::span<const Position> set : listed_sets) replicas_.push_back(set.front());
    replica_count_ = listed_sets.size();
  }
}

void SetSelector::index_coded_sets() {
  std::vector<std::span<const Position>> listed_sets;
  const uint32_t position_count = layout_->get_parameters().position_count;
  size_classes_.resize(position_count);
  unlisted_sets_.resize(position_count);
  for (Position position = 0; position < position_count; ++position) {
    layout_->list_recovery_sets({.position = position}, listed_sets);
    std::vector<SizeClass>& classes = size_classes_[position];
    for (const std::span<const Position> set : std::span(listed_sets).subspan(1)) {
      if (classes.empty() || classes.back().set_size != set.size()) {
        classes.push_back({.set_size = static_cast<uint32_t>(set.size())});
      }
      classes.back().members.insert(classes.back().members.end(), set.begin(), set.end());
      min_coded_size_ = std::min(min_coded_size_, static_cast<float>(set.size()));
    }
  }
}

std::span<const Position> SetSelector::search_sets(SymbolRequest request, std::span<const float> prices,
                                                   float min_price, uint64_t job_number) {
  if (is_replicated_) return select_replica(request, prices);
  direct_set_ = request.position;
  std::span<const Position> best_set(&direct_set_, 1);
  float best_price = prices[request.position];
  for (SizeClass& size_class : size_classes_[request.position]) {
    if (best_price <= static_cast<float>(size_class.set_size) * min_price) break;
    if (job_number != 0 && size_class.job_number == job_number && best_price <= size_class.min_price)
      continue;
    const float price = find_cheapest_set(size_class, prices.data(), job_number);
    if (price < best_price) {
      best_price = price;
      best_set = std::span(size_class.members).subspan(size_class.last_start, size_class.set_size);
    }
  }
  return best_price < kUnavailablePrice ? best_set : find_unlisted_set(request, prices);
}

std::span<const Position> SetSelector::select_replica(SymbolRequest request,
                                                      std::span<const float> prices) const {
  const auto replicas = std::span(replicas_).subspan(request.pattern * replica_count_, replica_count_);
  uint64_t best = make_candidate(kUnavailablePrice, 0);
  for (size_t i = 0; i < replicas.size(); ++i) best = std::min(best, make_candidate(prices[replicas[i]], i));
  return replicas.subspan(get_candidate_index(best), get_candidate_price(best) < kUnavailablePrice ? 1 : 0);
}

std::span<const Position> SetSelector::find_unlisted_set(SymbolRequest request,
                                                         std::span<const float> prices) {
  PositionSet unavailable;
  for (size_t position = 0; position < prices.size(); ++position) {
    if (prices[position] == kUnavailablePrice) unavailable.insert(position);
  }
  UnlistedSet& cached = unlisted_sets_[request.position];
  if (cached.unavailable != unavailable) {
    cached = {.unavailable = unavailable};
    const PositionSet set = layout_->find_recovery_set(request, unavailable).value_or(PositionSet{});
    for (const Position position : set) cached.members.push_back(position);
  }
  return cached.members;
}

}  // namespace batchstore
