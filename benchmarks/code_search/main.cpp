// Searches quasi-cyclic binary codes of one length for the largest dimension at each all-symbol batch size.
// Candidates pass a sample of skewed batches only; tests/unit/code verifies adopted ones exhaustively.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <random>
#include <set>

#include "code/linear_algebra.h"
#include "code/set_packer.h"

namespace batchstore {
namespace {

using Mask = SetPacker::Mask;

constexpr size_t kMaxBatchSize = 16;
constexpr size_t kMaxRedundancy = 24;
constexpr size_t kMaxSetsPerPosition = 200;
constexpr int kSampleCount = 30000;
constexpr uint64_t kStepLimit = 20000;

class CodeSearch {
 public:
  CodeSearch(uint32_t length, uint64_t seed) : length_(length), random_(seed) {}

  void try_random_code() {
    const std::vector<SlotSet> columns = compute_generator(draw_checks(), length_);
    SlotSet slots;
    for (const SlotSet& column : columns) slots |= column;
    const size_t dimension = slots.size();
    if (dimension < 2 || length_ - dimension > kMaxRedundancy) return;
    size_t batch_size = 3;
    while (batch_size <= kMaxBatchSize && best_dimensions_[batch_size] >= dimension) ++batch_size;
    if (batch_size > kMaxBatchSize || !has_distance(columns, dimension, batch_size)) return;
    if (!tested_codes_.insert(format_columns(columns)).second) return;
    // One position has t - 1 disjoint sets, so the mean set size is at most (n - 1) / (t - 1).
    auto sets = list_minimal_sets(columns, std::min<size_t>(8, (length_ - 1) / (batch_size - 1) + 2));
    for (std::vector<Mask>& list : sets) list.resize(std::min(list.size(), kMaxSetsPerPosition));
    const SetPacker packer(std::move(sets));
    for (; batch_size <= kMaxBatchSize && serves_sample(packer, batch_size); ++batch_size) {
      best_dimensions_[batch_size] = dimension;
      fmt::print("n={} k={} t={} columns={}\n", length_, dimension, batch_size, format_columns(columns));
      std::fflush(stdout);
    }
  }

 private:
  uint32_t draw_below(size_t bound) { return random_() % bound; }

  static std::string format_columns(const std::vector<SlotSet>& columns) {
    std::string text;
    for (const SlotSet& column : columns) text += fmt::format("{:#x},", column.words[0]);
    return text;
  }

  // Returns the orbits of a few sparse parity checks under a permutation whose cycle lengths divide `order`.
  std::vector<PositionSet> draw_checks() {
    const uint32_t order = 3 + draw_below(length_ - 2);
    std::vector<uint32_t> successors;
    for (uint32_t cycle = order; successors.size() < length_;) {
      while (order % cycle != 0 || successors.size() + cycle > length_) --cycle;
      const size_t first = successors.size();
      for (uint32_t step = 1; step <= cycle; ++step) successors.push_back(first + step % cycle);
    }
    std::vector<PositionSet> checks;
    for (uint32_t orbit = 1 + draw_below(1 + length_ / order); orbit > 0; --orbit) {
      Mask check = 0;
      for (uint32_t weight = 3 + draw_below(5); weight > 0; --weight) check |= Mask{1} << draw_below(length_);
      for (uint32_t step = 0; step < order; ++step) {
        checks.push_back({{check}});
        Mask image = 0;
        for (; check != 0; check &= check - 1) image |= Mask{1} << successors[std::countr_zero(check)];
        check = image;
      }
    }
    return checks;
  }

  bool has_distance(const std::vector<SlotSet>& columns, size_t dimension, size_t distance) const {
    std::vector<Mask> rows(dimension);
    for (uint32_t position = 0; position < length_; ++position) {
      if (columns[position].empty()) return false;
      for (const Slot slot : columns[position]) rows[slot] |= Mask{1} << position;
    }
    Mask codeword = 0;
    for (uint64_t step = 1; step >> dimension == 0; ++step) {
      codeword ^= rows[std::countr_zero(step)];
      if (static_cast<size_t>(std::popcount(codeword)) < distance) return false;
    }
    return true;
  }

  bool serves_sample(const SetPacker& packer, size_t batch_size) {
    std::vector<Position> requests(batch_size);
    std::vector<Owner> owners(length_);
    for (int sample = 0; sample < kSampleCount; ++sample) {
      const uint32_t distinct_count = sample < 100 ? 1 : 2 + draw_below(batch_size / 2);
      for (size_t index = 0; index < batch_size; ++index) {
        requests[index] = index < distinct_count ? draw_below(length_) : requests[draw_below(distinct_count)];
      }
      if (!packer.assign_owners(requests, owners, kStepLimit)) return false;
    }
    return true;
  }

  uint32_t length_;
  std::mt19937_64 random_;
  std::array<size_t, kMaxBatchSize + 1> best_dimensions_{};
  std::set<std::string> tested_codes_;
};

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) {
  CLI::App app("Searches for small all-symbol batch codes.");
  uint32_t length = 0;
  uint32_t seconds = 30;
  uint64_t seed = 1;
  app.add_option("length", length)->required()->check(CLI::Range(4, 32));
  app.add_option("--seconds", seconds);
  app.add_option("--seed", seed);
  CLI11_PARSE(app, argc, argv);
  batchstore::CodeSearch search(length, seed);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(seconds);
  while (std::chrono::steady_clock::now() < deadline) search.try_random_code();
}
