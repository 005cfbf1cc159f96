// Measures Layout::solve_batch under skew and failures, and checks every result. See docs/codes.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <random>

#include "common/check.h"
#include "placement/placement.h"

namespace batchstore {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kRowCount = 2'000'000'000;
constexpr int kPassCount = 3;

struct Workload {
  const char* name;
  uint32_t max_hot_rows = 0;  // If not 0, each batch draws from 1 to this many random rows.
  double zipf_exponent = 0;
};
constexpr Workload kWorkloads[] = {{"uniform"},  {"zipf1.1", 0, 1.1}, {"zipf1.3", 0, 1.3},
                                   {"1 row", 1}, {"1-4 rows", 4},     {"1-16 rows", 16}};

struct Batch {
  std::vector<SymbolRequest> requests;
  PositionSet down;
};

class BatchGenerator {
 public:
  explicit BatchGenerator(const Layout& layout)
      : layout_(layout),
        placement_({.id = 1, .options = {.row_count = kRowCount}, .shard_groups = assign_shards(1, 1)},
                   layout.get_parameters()) {}

  // Repeats are kept. In half of the batches, the down positions all hold the first requested row.
  Batch draw_batch(const Workload& workload, size_t request_count, size_t down_count) {
    std::vector<uint64_t> hot_rows(workload.max_hot_rows == 0 ? 0 : 1 + random_() % workload.max_hot_rows);
    for (uint64_t& row : hot_rows) row = random_() % kRowCount;
    Batch batch;
    PositionSet holders;
    while (batch.requests.size() < request_count) {
      const RowLocation location = placement_.locate_row(
          hot_rows.empty() ? draw_zipf_row(workload.zipf_exponent) : hot_rows[random_() % hot_rows.size()]);
      if (batch.requests.empty()) holders = layout_.get_holders(location.pattern, location.slot);
      batch.requests.push_back(
          {location.pattern, layout_.get_plain_position(location.pattern, location.slot)});
    }
    const bool is_among_holders = random_() % 2 == 0;
    while (batch.down.size() < down_count) {
      const Position position = random_() % layout_.get_parameters().position_count;
      if (!is_among_holders || holders.contains(position)) batch.down.insert(position);
    }
    return batch;
  }

  double measure_locate_nanoseconds() {
    std::vector<uint64_t> rows(4096);
    double least = INFINITY;
    for (int pass = 0; pass < 100; ++pass) {
      for (uint64_t& row : rows) row = random_() % kRowCount;
      const auto start = Clock::now();
      for (uint64_t& row : rows) row = placement_.locate_row(row).stripe;
      least = std::min(least, std::chrono::duration<double, std::nano>(Clock::now() - start).count());
    }
    return least / rows.size();
  }

 private:
  // Inverts the distribution function of a continuous power law on [1, kRowCount).
  uint64_t draw_zipf_row(double exponent) {
    const double highest = std::pow(kRowCount, 1 - exponent);
    return std::pow(1 + std::generate_canonical<double, 53>(random_) * (highest - 1), 1 / (1 - exponent)) - 1;
  }

  const Layout& layout_;
  Placement placement_;
  std::mt19937_64 random_{1};
};

void check_sets(const Layout& layout, const Batch& batch, std::span<const PositionSet> sets) {
  PositionSet used = batch.down;
  for (size_t index = 0; index < sets.size(); ++index) {
    const auto [pattern, target] = batch.requests[index];
    SlotSet residue = layout.get_symbol_slots(pattern, target);
    for (const Position position : sets[index]) residue ^= layout.get_symbol_slots(pattern, position);
    BATCHSTORE_CHECK(residue.empty() && !used.intersects(sets[index]));
    used |= sets[index];
  }
}

// A batch's time is its least over kPassCount passes through all batches. That removes preemption, and the
// passes are too long for the branch predictor to learn.
void measure_latency(const Layout& layout, const std::vector<Batch>& batches, const char* name) {
  std::vector<double> micros(batches.size(), INFINITY);
  std::vector<PositionSet> sets(batches[0].requests.size());
  size_t symbol_count = 0;
  size_t largest_size = 0;
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (size_t index = 0; index < batches.size(); ++index) {
      const auto start = Clock::now();
      BATCHSTORE_CHECK(layout.solve_batch(batches[index].requests, batches[index].down, sets));
      micros[index] =
          std::min(micros[index], std::chrono::duration<double, std::micro>(Clock::now() - start).count());
      if (pass != 0) continue;
      check_sets(layout, batches[index], sets);
      for (const PositionSet& set : sets) {
        symbol_count += set.size();
        largest_size = std::max(largest_size, set.size());
      }
    }
  }
  std::ranges::sort(micros);
  fmt::print("{:<10}{:>9}{:>6}{:>11.2f}{:>10.2f}{:>9.2f}{:>10.2f}{:>9}\n", name, sets.size(),
             batches[0].down.size(), micros[micros.size() / 2], micros[micros.size() * 999 / 1000],
             micros.back(), static_cast<double>(symbol_count) / (batches.size() * sets.size()), largest_size);
}

// Returns the largest request count at which at least 99% of 1,000 batches are served in one round.
size_t find_practical_batch_size(const Layout& layout, const Workload& workload, size_t down_count) {
  BatchGenerator generator(layout);
  size_t served = 0;
  for (size_t refused = layout.get_parameters().position_count + 1; served + 1 < refused;) {
    std::vector<PositionSet> sets((served + refused) / 2);
    int failure_count = 0;
    for (int trial = 0; trial < 1000 && failure_count <= 10; ++trial) {
      const Batch batch = generator.draw_batch(workload, sets.size(), down_count);
      const bool is_solved = layout.solve_batch(batch.requests, batch.down, sets);
      if (is_solved) check_sets(layout, batch, sets);
      failure_count += is_solved ? 0 : 1;
    }
    (failure_count <= 10 ? served : refused) = sets.size();
  }
  return served;
}

void print_latencies(const Layout& layout, size_t batch_count) {
  const LayoutParameters& parameters = layout.get_parameters();
  BatchGenerator generator(layout);
  fmt::print("{}: locate_row takes {:.1f} ns\n", parameters.spec, generator.measure_locate_nanoseconds());
  fmt::print("workload   requests  down  median_us  p99.9_us   max_us  mean_set  max_set\n");
  for (const uint32_t down_count : {0U, parameters.fault_limit / 2, parameters.fault_limit}) {
    for (const Workload& workload : kWorkloads) {
      std::vector<Batch> batches(batch_count);
      for (Batch& batch : batches)
        batch = generator.draw_batch(workload, parameters.batch_size - down_count, down_count);
      measure_latency(layout, batches, workload.name);
    }
  }
}

void print_practical_batch_sizes(const Layout& layout, size_t down_count) {
  fmt::print("{:<42}", layout.get_parameters().spec);
  for (const Workload& workload : kWorkloads) {
    fmt::print("  {}: {:>3}", workload.name, find_practical_batch_size(layout, workload, down_count));
  }
  fmt::print("\n");
}

int run_benchmark(int argc, char** argv) {
  CLI::App app("Measures the disjoint-set solver on 480 servers.");
  std::vector<std::string> specs = {"simplex15,simplex15"};
  size_t batch_count = 20000;
  size_t down_count = 0;
  app.add_option("specs", specs, "Layouts to measure");
  app.add_option("--batches", batch_count, "Batches per workload")->check(CLI::Range(1, 1000000));
  bool prints_capacity = false;
  auto* capacity =
      app.add_flag("--capacity", prints_capacity, "Print the batch size served in practice, not the latency");
  app.add_option("--down", down_count, "Down positions")->needs(capacity);
  CLI11_PARSE(app, argc, argv);
  for (const std::string& spec : specs) {
    const auto layout = make_layout(spec, 480);
    if (!layout.ok() || down_count >= (*layout)->get_parameters().distance) {
      fmt::print(stderr, "{}\n",
                 layout.ok() ? "--down must be below the distance" : layout.status().ToString());
      return 1;
    }
    prints_capacity ? print_practical_batch_sizes(**layout, down_count)
                    : print_latencies(**layout, batch_count);
  }
  return 0;
}

}  // namespace
}  // namespace batchstore

int main(int argc, char** argv) { return batchstore::run_benchmark(argc, argv); }
