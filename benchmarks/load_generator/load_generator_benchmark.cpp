// What `batchstore bench` itself spends per row. It must stay far below the client's cost.
#include <benchmark/benchmark.h>

#include "bench/row_content.h"
#include "bench/verifier.h"

namespace batchstore {
namespace {

constexpr uint64_t kRowCount = 200'000;

// The argument is the exponent times 100.
void draw_zipf_rank(benchmark::State& state) {
  const ZipfDistribution distribution(kRowCount, static_cast<double>(state.range(0)) / 100);
  RandomSource random(1);
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(distribution.draw_rank(random));
}
BENCHMARK(draw_zipf_rank)->Arg(0)->Arg(110);

// The argument is the row's size.
void check_row_content(benchmark::State& state) {
  Buffer row(state.range(0));
  fill_row(7, kImportedTag, row);
  for ([[maybe_unused]] auto iteration : state) benchmark::DoNotOptimize(decode_row_tag(7, row));
}
BENCHMARK(check_row_content)->Arg(512)->Arg(4096);

void look_up_minimum_version(benchmark::State& state) {
  const Verifier verifier({.row_count = kRowCount});
  RandomSource random(1);
  for ([[maybe_unused]] auto iteration : state) {
    const auto id = static_cast<int64_t>(random.draw_below(kRowCount));
    uint64_t version = 0;
    verifier.get_minimum_versions({&id, 1}, {&version, 1});
    benchmark::DoNotOptimize(version);
  }
}
BENCHMARK(look_up_minimum_version);

}  // namespace
}  // namespace batchstore
