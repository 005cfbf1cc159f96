#include "simulation/simulate/probe_report.h"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <regex>

namespace batchstore::simulation {
namespace {

std::set<std::string> list_source_probes() {
  const std::regex probe_pattern(R"re(BATCHSTORE_PROBE\("([^"]+)"\))re");
  std::set<std::string> names;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(BATCHSTORE_SOURCE_DIRECTORY)) {
    // The simulator replaces these two modules.
    const std::filesystem::path module = entry.path().parent_path().filename();
    if (!entry.is_regular_file() || module == "io" || module == "etcd") continue;
    std::ifstream file(entry.path());
    std::smatch match;
    for (std::string line; std::getline(file, line);) {
      if (std::regex_search(line, match, probe_pattern)) names.insert(match[1]);
    }
  }
  return names;
}

}  // namespace

size_t print_probe_report(const std::map<std::string, uint64_t>& seed_counts,
                          const std::set<std::string>& optional_probes) {
  size_t unreached_count = 0;
  for (const std::string& name : list_source_probes()) {
    const auto count = seed_counts.find(name);
    if (count == seed_counts.end() && !optional_probes.contains(name)) ++unreached_count;
    fmt::print("{:>9} {}\n", count == seed_counts.end() ? "UNREACHED" : std::to_string(count->second), name);
  }
  return unreached_count;
}

}  // namespace batchstore::simulation
