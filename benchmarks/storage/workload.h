// The data set and the resource measurements that the storage benchmarks share.
#pragma once

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "common/check.h"
#include "common/types.h"

namespace batchstore {

struct Workload {
  void add_options(CLI::App& app) {
    app.add_option("--directory", directory)->required();
    app.add_option("--symbols", symbol_count);
    app.add_option("--symbol-bytes", symbol_bytes)->check(CLI::Range(16, 1 << 20));
    app.add_option("--seconds", seconds);
    app.add_option("--queue-depth", queue_depth)->check(CLI::PositiveNumber);
    app.require_subcommand(1)->fallthrough();
  }

  // The size of a server's batch of folds.
  size_t get_batch_symbol_count() const { return std::min<size_t>(4096, (size_t{4} << 20U) / symbol_bytes); }

  std::string directory;
  uint64_t symbol_count = 500'000;
  uint32_t symbol_bytes = 4240;
  double seconds = 4;
  uint32_t queue_depth = 64;
};

// Marks both ends of a symbol with its key.
inline void stamp_symbol(MutableBytes symbol, uint64_t key) {
  std::memcpy(symbol.data(), &key, sizeof key);
  std::memcpy(symbol.last(sizeof key).data(), &key, sizeof key);
}

inline void verify_symbol(Bytes symbol, uint64_t key) {
  BATCHSTORE_CHECK(symbol.size() >= sizeof key && std::memcmp(symbol.data(), &key, sizeof key) == 0 &&
                   std::memcmp(symbol.last(sizeof key).data(), &key, sizeof key) == 0);
}

inline Buffer make_incompressible_bytes(size_t size) {
  Buffer bytes(size);
  for (size_t i = 0; i < size; ++i) bytes[i] = static_cast<std::byte>(mix_bits(i));
  return bytes;
}

// Measures from its construction, for this process and its reaped children.
class UsageMeter {
 public:
  explicit UsageMeter(std::string directory) : directory_(std::move(directory)), start_(sample_usage()) {}

  double get_seconds() const {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time_).count();
  }

  void print_report(std::string_view operation, uint64_t operation_count, uint32_t symbol_bytes) const {
    const double seconds = get_seconds();
    const Usage end = sample_usage();
    const auto count = static_cast<double>(operation_count);
    fmt::print(
        "{}: {:.2f} s, {:.0f}/s, {:.0f} MB/s; each {:.2f} us of CPU, {:.2f} device reads, {:.0f} B read, "
        "{:.0f} B written; "
        "peak RSS {:.0f} MB\n",
        operation, seconds, count / seconds, count * symbol_bytes / seconds / 1e6,
        (end.cpu_micros - start_.cpu_micros) / count, (end.device_reads - start_.device_reads) / count,
        (end.read_bytes - start_.read_bytes) / count, (end.written_bytes - start_.written_bytes) / count,
        end.peak_resident_bytes / 1e6);
  }

 private:
  struct Usage {
    double cpu_micros = 0;
    double device_reads = 0;  // Of all processes.
    double read_bytes = 0;
    double written_bytes = 0;  // Of all processes.
    double peak_resident_bytes = 0;
  };

  Usage sample_usage() const {
    Usage usage;
    for (const int scope : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
      rusage used{};
      getrusage(scope, &used);
      for (const timeval& time : {used.ru_utime, used.ru_stime})
        usage.cpu_micros += static_cast<double>(time.tv_sec * 1'000'000 + time.tv_usec);
      usage.read_bytes += static_cast<double>(used.ru_inblock) * 512;
      usage.peak_resident_bytes =
          std::max(usage.peak_resident_bytes, static_cast<double>(used.ru_maxrss) * 1024);
    }
    struct stat attributes {};
    BATCHSTORE_CHECK(::stat(directory_.c_str(), &attributes) == 0);
    std::ifstream file(
        fmt::format("/sys/dev/block/{}:{}/stat", major(attributes.st_dev), minor(attributes.st_dev)));
    std::array<double, 7> counters{};
    for (double& counter : counters) file >> counter;
    usage.device_reads = counters.front();
    usage.written_bytes = counters.back() * 512;
    return usage;
  }

  std::string directory_;
  Usage start_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

}  // namespace batchstore
