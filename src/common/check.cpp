#include "common/check.h"

#include <fmt/core.h>

#include <cstdlib>
#include <mutex>

namespace batchstore {
namespace {

struct ProbeRegistry {
  std::mutex mutex;
  std::map<std::string, std::atomic<uint64_t>> counters;
};

ProbeRegistry& get_registry() {
  static auto* const registry = new ProbeRegistry;  // Never destroyed: probes may run during exit.
  return *registry;
}

}  // namespace

void abort_on_failed_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: invariant violated: {}\n", file, line, condition);
  std::abort();
}

std::atomic<uint64_t>& get_probe_counter(const char* name) {
  const std::scoped_lock lock(get_registry().mutex);
  return get_registry().counters[name];
}

std::map<std::string, uint64_t> get_probe_counts() {
  const std::scoped_lock lock(get_registry().mutex);
  return {get_registry().counters.begin(), get_registry().counters.end()};
}

}  // namespace batchstore
